//! Asks other voters for their versions and checksums of blocks that a replica has just read.

use std::{collections::BTreeMap, ops::Range, time::Duration};

use crate::{
    Member, ReplicaRequest,
    shard::{VersionList, acceptor::Replica, context::Context, repair::scrub::COMPARISON_TIMEOUT},
};

#[derive(Clone, Debug, Hash)]
pub(crate) struct PeerComparison {
    /// The peers that have not answered, by token.
    pub pending: BTreeMap<u64, Member>,
    /// Each covers a non-empty prefix of the blocks.
    pub answers: Vec<(Member, VersionList)>,
    deadline: Duration,
}

impl PeerComparison {
    pub fn start(
        context: &mut Context,
        replica: &Replica,
        peers: impl IntoIterator<Item = Member>,
        blocks: Range<u64>,
    ) -> Self {
        let (address, mut pending) = (replica.get_address(), BTreeMap::new());
        for peer in peers {
            let token = context.allocate_token();
            let request = ReplicaRequest::ListVersions { token, blocks: blocks.clone() };
            context.send_to_replica(address.volume, address.epoch, peer, request);
            pending.insert(token, peer);
        }
        Self { pending, answers: Vec::new(), deadline: context.now + COMPARISON_TIMEOUT }
    }

    pub fn handle_versions(&mut self, token: u64, versions: &VersionList) {
        self.answers.extend(self.pending.remove(&token).map(|peer| (peer, versions.clone())));
    }

    pub fn is_finished(&self, now: Duration) -> bool {
        self.pending.is_empty() || now >= self.deadline
    }
}

impl Replica {
    /// Returns the other voters, also those of the next config.
    pub fn list_peer_voters(&self) -> impl Iterator<Item = Member> {
        self.record.config.iter().flat_map(|config| {
            let is_peer = |it: &Member| it.replica != self.id && config.has_voter(it.replica);
            config.get_members().filter(is_peer)
        })
    }
}
