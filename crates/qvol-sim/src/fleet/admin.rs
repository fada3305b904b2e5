//! Calls the fleet's hosts, and reads the status of their volumes.

use std::{collections::BTreeMap, time::Duration};

use qvol_catalog::records::{HostReport, STATUS_PREFIX};
use qvol_core::{Call, HostCall, HostStatus, Reply, VolumeState, VolumeStatus};

use super::cluster::{Fleet, HostIndex, OWN_CALL_BIT};
use crate::{from_millis, input::Input};

impl Fleet {
    pub fn run_calls(&mut self, calls: Vec<(HostIndex, Call)>) -> Vec<Reply> {
        let call_count = calls.len();
        for (token, (host, call)) in (OWN_CALL_BIT..).zip(calls) {
            self.schedule_input(
                self.get_time(),
                host,
                Input::Call(token, call, Duration::from_secs(60)),
            );
        }
        let timeout = Duration::from_secs(60);
        self.wait_until(from_millis(1), timeout, |fleet| fleet.call_results.len() == call_count);
        let results = std::mem::take(&mut self.call_results).into_values();
        results.map(|result| result.expect("a local call succeeds")).collect()
    }

    pub fn run_host_calls(
        &mut self,
        calls: impl Iterator<Item = (HostIndex, HostCall)>,
    ) -> Vec<Reply> {
        let calls = calls.map(|(host, call)| (host, Call::Host(self.hosts[host].id, call)));
        self.run_calls(calls.collect())
    }

    /// Returns the status of each running host.
    pub fn list_host_statuses(&mut self) -> Vec<HostStatus> {
        let hosts = Vec::from_iter((0..self.hosts.len()).filter(|host| self.is_running(*host)));
        let replies =
            self.run_host_calls(hosts.into_iter().map(|host| (host, HostCall::GetStatus)));
        let to_status = |reply| match reply {
            Reply::Host(status) => *status,
            other => panic!("GetStatus returned {other:?}"),
        };
        replies.into_iter().map(to_status).collect()
    }

    /// By volume index. `None` if the volume has no controller.
    pub fn list_volume_statuses(&mut self) -> Vec<Option<VolumeStatus>> {
        let mut newest: Vec<Option<VolumeStatus>> = vec![None; self.guests.len()];
        for status in self.list_host_statuses().into_iter().flat_map(|host| host.volumes) {
            let volume: usize = status.config.name["volume".len()..].parse().expect("an index");
            if newest[volume].as_ref().is_none_or(|old| old.config.version < status.config.version)
            {
                newest[volume] = Some(status);
            }
        }
        newest
    }

    pub fn count_volumes(&mut self, states: &[VolumeState]) -> usize {
        let statuses = self.list_volume_statuses();
        statuses.iter().flatten().filter(|status| states.contains(&status.state)).count()
    }

    pub fn is_healthy(&mut self) -> bool {
        self.count_volumes(&[VolumeState::Healthy]) == self.guests.len()
    }

    /// Counts the running hosts whose record in the store differs from their status.
    pub fn count_outdated_reports(&mut self) -> usize {
        let statuses = self.list_host_statuses();
        let stored = BTreeMap::from_iter(self.store.memory.list_values(STATUS_PREFIX));
        let is_current = |status: &HostStatus| {
            let value = stored.get(&*format!("{STATUS_PREFIX}{}", status.host.name));
            let report = value.and_then(|value| serde_json::from_str::<HostReport>(value).ok());
            report.is_some_and(|report| report.is_equivalent(&status.into()))
        };
        statuses.iter().filter(|status| !is_current(status)).count()
    }
}
