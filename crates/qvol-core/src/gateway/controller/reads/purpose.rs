//! Why blocks are read, and which query that takes under the volume's snapshots.

use std::ops::Range;

use crate::{
    IoError, LIVE_CUT, LogIndex, MAX_ENTRY_BLOCKS, Member, NodeId, Patch, Query, ReadKind,
    SessionId, SnapshotId, VolumeConfig, gateway::controller::meter::Receipt,
};

#[derive(Clone, Copy, Debug, Hash)]
pub(crate) enum Requester {
    Session { session: SessionId, number: u64, receipt: Receipt },
    Call { from: NodeId, token: u64 },
}

impl Requester {
    pub(super) fn is_request(&self, id: SessionId, expected_number: u64) -> bool {
        matches!(*self, Self::Session { session, number, .. } if (session, number) == (id, expected_number))
    }
}

#[derive(Clone, Debug, Hash)]
pub(crate) struct ClientRead {
    pub requester: Requester,
    /// `None` reads the live volume.
    pub snapshot: Option<SnapshotId>,
    pub kind: ReadKind,
    pub bytes: Range<u64>,
}

#[derive(Clone, Debug, Hash)]
pub(super) enum Purpose {
    /// The reply also waits until a quorum has confirmed the epoch in `round`.
    Client { read: ClientRead, round: u64 },
    /// Needs no confirmation: under a superseded epoch the entry that follows is rejected.
    Patch { number: u64, patch: Patch },
    /// Reads the layer of `version`. Goes on until `suspects` have answered: the member that reported
    /// corruption, or two that differ.
    Repair { suspects: [Member; 2], version: LogIndex },
}

impl Purpose {
    /// A deletion that is only `proposed` may be undone, so a client's snapshot is taken from `committed`.
    pub fn build_query(
        &self,
        committed: &VolumeConfig,
        proposed: &VolumeConfig,
        blocks: Range<u64>,
    ) -> Result<Query, IoError> {
        match self {
            Self::Client { read, .. } => read.build_query(committed, proposed.size_bytes, blocks),
            Self::Patch { .. } => Ok(Query::Blocks(blocks)),
            Self::Repair { version, .. } => {
                let cut = proposed.snapshots.list_cuts().find(|cut| cut >= version);
                Ok(Query::new_blocks(blocks, cut.unwrap_or(LIVE_CUT)))
            }
        }
    }
}

impl ClientRead {
    fn build_query(
        &self,
        config: &VolumeConfig,
        live_size_bytes: u64,
        blocks: Range<u64>,
    ) -> Result<Query, IoError> {
        let find_snapshot = |id| config.snapshots.find_by_id(id).ok_or(IoError::SnapshotDeleted);
        let snapshot = self.snapshot.map(find_snapshot).transpose()?;
        let (cut, size_bytes) =
            snapshot.map_or((LIVE_CUT, live_size_bytes), |it| (it.cut, it.size_bytes));
        if self.bytes.is_empty() || self.bytes.end > size_bytes {
            return Err(IoError::OutOfRange);
        }
        match self.kind {
            ReadKind::Data if blocks.end - blocks.start > MAX_ENTRY_BLOCKS => {
                Err(IoError::OutOfRange)
            }
            ReadKind::Data => Ok(Query::new_blocks(blocks, cut)),
            ReadKind::Extents => Ok(Query::new_extents(blocks, cut)),
            ReadKind::Changes { base } => {
                let base = find_snapshot(base)?;
                let is_comparable = snapshot.is_some_and(|snapshot| {
                    base.cut <= snapshot.cut && !base.is_incomplete && !snapshot.is_incomplete
                });
                let query = Query::Differences { blocks, base_cut: base.cut, cut };
                is_comparable.then_some(query).ok_or(IoError::NotComparable)
            }
        }
    }
}
