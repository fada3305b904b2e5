//! What standalone frontends say about themselves. No host can dial one, so its rendezvous hosts
//! keep its last status, and report that.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use crate::{FrontendStatus, NodeId, ReportedFrontend};

/// A dead frontend keeps its name in reports for this long.
const RETENTION: Duration = Duration::from_secs(24 * 3600);
/// These keep a host's status far below [`crate::MAX_MESSAGE_BYTES`].
const MAX_FRONTEND_COUNT: usize = 1024;
const MAX_VM_NAME_COUNT: usize = 4096;
const MAX_TEXT_BYTES: usize = 512;

/// Each status, and when it was received.
#[derive(Clone, Debug, Default)]
pub(super) struct FrontendStatuses(BTreeMap<NodeId, (Arc<FrontendStatus>, Duration)>);

impl FrontendStatuses {
    /// A tenant may control the sender, and the texts are printed to a terminal.
    pub fn record_status(&mut self, from: NodeId, mut status: Arc<FrontendStatus>, now: Duration) {
        let names = status.vm_names.iter().flat_map(|(process, name)| [&process.boot_id, name]);
        let is_invalid =
            |text: &String| text.len() > MAX_TEXT_BYTES || text.contains(char::is_control);
        if !from.is_frontend() || names.chain([&status.instance, &status.release]).any(is_invalid) {
            return;
        }
        self.0.retain(|id, (_, received_at)| *id != from && now < *received_at + RETENTION);
        if self.0.len() >= MAX_FRONTEND_COUNT {
            let oldest = self.0.iter().min_by_key(|(_, (_, time))| time).map(|(id, _)| *id);
            self.0.retain(|id, _| Some(*id) != oldest);
        }
        let name_count: usize = self.0.values().map(|(other, _)| other.vm_names.len()).sum();
        if name_count + status.vm_names.len() > MAX_VM_NAME_COUNT {
            Arc::make_mut(&mut status).vm_names = Vec::new();
        }
        self.0.insert(from, (status, now));
    }

    pub fn list_frontends(&self, now: Duration) -> Vec<ReportedFrontend> {
        let frontends = self.0.iter().map(|(id, (status, received_at))| ReportedFrontend {
            id: *id,
            silence: now.saturating_sub(*received_at),
            status: status.clone(),
        });
        frontends.collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn statuses_are_bounded_and_have_no_control_characters() {
        let mut statuses = FrontendStatuses::default();
        let process = crate::ProcessId {
            boot_id: "1".into(),
            pidfs_inode: None,
            pid: None,
            start_time: None,
        };
        let mut record_status = |index: u64, instance: &str| {
            let vm_names = vec![(process.clone(), "vm".to_owned()); 8];
            let status = FrontendStatus { instance: instance.into(), vm_names, ..<_>::default() };
            let id = NodeId::for_frontend(None, index);
            statuses.record_status(id, status.into(), Duration::from_secs(index));
        };
        (0..2000).for_each(|index| record_status(index, "host:/socket"));
        record_status(2000, "\x1b[2J");
        let frontends = statuses.list_frontends(Duration::from_secs(2000));
        let silences = frontends.iter().map(|it| it.silence.as_secs());
        assert!(silences.rev().eq(1..=MAX_FRONTEND_COUNT as u64));
        let name_count: usize = frontends.iter().map(|it| it.status.vm_names.len()).sum();
        assert_eq!(name_count, MAX_VM_NAME_COUNT);
    }
}
