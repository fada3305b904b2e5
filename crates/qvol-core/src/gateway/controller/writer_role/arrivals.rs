//! Orders the first handshake of a possible migration target against the end of a fenced client.

use std::{collections::BTreeMap, time::Duration};

use super::{
    RoleChange,
    migration::{may_be_running, may_inherit_later, store_conditional_fence},
};
use crate::{
    ClientId, ConnectionNumber, Exemption, Fence, MAX_CLIENT_COUNT, SessionId, SessionReport,
    VolumeConfig, context::Context, gateway::controller::sessions::Sessions, timing::from_millis,
};

/// How long a handshake waits for the frontend of a fence to tell whether its client still runs.
const ANSWER_TIMEOUT: Duration = from_millis(500);

/// The `uptime` at which first handshakes started. A missing entry is safe: it counts as before any fence ended.
#[derive(Clone, Debug, Default, Hash)]
pub(in crate::gateway::controller) struct Arrivals {
    /// For each client that may yet inherit a fence.
    by_target: BTreeMap<ClientId, Duration>,
    /// That of the first possible target of each fenced client, if this controller has set [`Fence::has_target`].
    by_source: BTreeMap<ClientId, Duration>,
}

impl Arrivals {
    pub fn record_report(
        &mut self,
        context: &Context,
        config: &VolumeConfig,
        sessions: &Sessions,
        report: &SessionReport,
    ) {
        self.by_source.retain(|client, _| config.find_fence(client).is_some());
        self.by_target.retain(|client, _| {
            let mut connected = sessions.list_reports().flat_map(|(_, report)| &report.clients);
            // A TCP client whose connection breaks loses its record as a reader, and may return.
            (client.is_remote() || connected.any(|it| it.client == *client))
                && may_inherit_later(config, client)
        });
        for client in list_unnumbered_clients(report) {
            if self.by_target.len() < MAX_CLIENT_COUNT
                && may_inherit_later(config, client)
                && !config.readers.iter().any(|reader| reader.client.may_be(client))
            {
                self.by_target.entry(client.clone()).or_insert(context.uptime);
            }
        }
    }

    /// Whether the handshakes of `report` must wait. An exit that is reported meanwhile passes no fence on.
    pub fn must_wait(&self, context: &Context, report: &SessionReport) -> bool {
        list_unnumbered_clients(report)
            .any(|it| is_newer_than(context, self.by_target.get(it), ANSWER_TIMEOUT))
    }

    /// Records the possible targets among the handshakes of `report`, which must wait for the change.
    /// `last_number` is the last that was issued.
    pub fn plan_target_records(
        &mut self,
        config: &VolumeConfig,
        attachment: SessionId,
        report: &SessionReport,
        last_number: ConnectionNumber,
    ) -> Option<RoleChange> {
        let targets = list_unnumbered_clients(report).filter(|it| may_inherit_later(config, it));
        let targets = Vec::from_iter(targets);
        if targets.is_empty() {
            return None;
        }
        let mut change = RoleChange::new(config);
        let fences = change.draft.fenced_clients.iter_mut();
        for fence in fences.filter(|it| !it.has_target && may_be_running(it)) {
            let own_targets = targets.iter().filter(|it| it.may_be_target_of(&fence.client));
            match own_targets.map(|it| self.by_target.get(it)).min() {
                Some(Some(time)) => self.by_source.insert(fence.client.clone(), *time),
                Some(None) => self.by_source.remove(&fence.client),
                None => continue,
            };
            fence.has_target = true;
        }
        for client in targets.into_iter().filter(|it| it.is_remote()) {
            store_conditional_fence(&mut change.draft, client, attachment, last_number);
        }
        (change.draft.fenced_clients != config.fenced_clients).then_some(change)
    }

    /// Returns the exemption with which `target` inherits `source`, whose client left `age` ago, if it inherits it.
    pub(super) fn select_exemption(
        &self,
        context: &Context,
        source: &Fence,
        target: &ClientId,
        age: Duration,
    ) -> Option<Exemption> {
        // An earlier target may have passed the guest on, or may be `target` before a reconnection.
        let times = [self.by_source.get(&source.client), self.by_target.get(target)];
        if !times.into_iter().all(|it| is_newer_than(context, it, age)) {
            return Some(Exemption::None);
        }
        // Nothing records a connection that a reset or a proxy ended before the fence was set.
        (!target.owns_its_socket()).then_some(Exemption::WriterDisconnects)
    }
}

/// Whether `arrived_at` is known, and is less than `age` ago.
fn is_newer_than(context: &Context, arrived_at: Option<&Duration>, age: Duration) -> bool {
    arrived_at.is_some_and(|it| context.uptime.saturating_sub(*it) < age)
}

fn list_unnumbered_clients(report: &SessionReport) -> impl Iterator<Item = &ClientId> {
    report.clients.iter().filter(|it| it.last_connection.is_none()).map(|it| &it.client)
}
