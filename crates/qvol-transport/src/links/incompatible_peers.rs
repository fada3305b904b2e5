//! Remembers the peers that share no wire version with this process. They look dead to the protocol,
//! although they may serve their volumes.

use std::{
    collections::BTreeMap,
    time::{Duration, Instant},
};

use qvol_core::IncompatiblePeer;

use crate::credentials::{Identity, Role};

/// Several times the longest interval at which a running peer redials.
const RETENTION: Duration = Duration::from_secs(30);
const MAX_PEER_COUNT: usize = 4096;
const LAST_LEGACY_VERSION: u8 = 4;

#[derive(Default)]
pub(super) struct IncompatiblePeers(BTreeMap<IncompatiblePeer, Instant>);

impl IncompatiblePeers {
    pub fn record(&mut self, identity: &Identity, wire_version: u8, now: Instant) {
        let (name, is_host) = (identity.name.clone(), identity.role == Role::Host);
        // A dialer cannot tell the earlier versions apart, and each peer must have one entry.
        let wire_version = wire_version.max(LAST_LEGACY_VERSION);
        let peer = IncompatiblePeer { name, is_host, wire_version };
        if self.0.len() < MAX_PEER_COUNT || self.0.contains_key(&peer) {
            self.0.insert(peer, now);
        }
    }

    pub fn list_recent(&mut self, now: Instant) -> Vec<IncompatiblePeer> {
        self.0.retain(|_, seen_at| now < *seen_at + RETENTION);
        self.0.keys().cloned().collect()
    }
}
