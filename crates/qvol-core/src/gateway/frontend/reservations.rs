//! Holds other connections' writes to the range that a request of several parts has yet to write.
//!
//! Each such write would cost the request a probe, and its connection has only four until the reply.

use std::{collections::BTreeMap, ops::Range};

use rangemap::RangeSet;

use crate::{BLOCK_BYTES, ConnectionId, is_overlapping};

/// The blocks of at most one request for each connection, oldest first.
#[derive(Clone, Debug, Default, Hash)]
pub(super) struct Reservations(Vec<(ConnectionId, Range<u64>)>);

impl Reservations {
    /// See [`crate::Gateway::reserve_range`].
    pub fn reserve_range(&mut self, connection: ConnectionId, bytes: Range<u64>) {
        let blocks = bytes.start / BLOCK_BYTES..bytes.end.div_ceil(BLOCK_BYTES);
        match self.0.iter_mut().find(|(owner, _)| *owner == connection) {
            _ if bytes.is_empty() => self.0.retain(|(owner, _)| *owner != connection),
            Some((_, reserved)) => *reserved = blocks,
            None => self.0.push((connection, blocks)),
        }
    }

    /// Only the reservations of the connections for which `can_advance` holds delay a write. The others
    /// lose their rank, or they would later interrupt a request that has started meanwhile.
    pub fn start_pass(&mut self, can_advance: impl Fn(ConnectionId) -> bool) -> ReservationPass {
        self.0.sort_by_key(|(owner, _)| !can_advance(*owner));
        let active = self.0.iter().filter(|(owner, _)| can_advance(*owner)).cloned().collect();
        ReservationPass { active, held_blocks: BTreeMap::new() }
    }
}

/// One pass over the queued writes, in their order.
pub(super) struct ReservationPass {
    active: Vec<(ConnectionId, Range<u64>)>,
    held_blocks: BTreeMap<ConnectionId, RangeSet<u64>>,
}

impl ReservationPass {
    /// Returns whether a request to `blocks` must wait, with all its pieces. Later ones of `connection` to them then wait too.
    pub fn hold_write(&mut self, connection: ConnectionId, blocks: &Range<u64>) -> bool {
        // Waiting only for older reservations excludes a deadlock.
        let own_index = self.active.iter().position(|(owner, _)| *owner == connection);
        let older = &self.active[..own_index.unwrap_or(self.active.len())];
        // A request that followed another part by part would need a probe for each.
        let own = own_index.map(|index| &self.active[index].1);
        let needed = own.filter(|own| is_overlapping(own, blocks)).unwrap_or(blocks);
        let is_held = older.iter().any(|(_, reserved)| is_overlapping(reserved, needed))
            || self.held_blocks.get(&connection).is_some_and(|held| held.overlaps(blocks));
        if is_held {
            self.held_blocks.entry(connection).or_default().insert(blocks.clone());
        }
        is_held
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_write_waits_only_for_older_reservations_that_advance() {
        let [first, second, other] = [1, 2, 3].map(ConnectionId);
        let mut reservations = Reservations::default();
        reservations.reserve_range(first, 0..20 * BLOCK_BYTES);
        reservations.reserve_range(second, 5 * BLOCK_BYTES..15 * BLOCK_BYTES);
        reservations.reserve_range(first, 10 * BLOCK_BYTES..20 * BLOCK_BYTES);
        let mut pass = reservations.start_pass(|_| true);
        assert!(pass.hold_write(second, &(5..6)) && !pass.hold_write(first, &(10..11)));
        assert!(pass.hold_write(other, &(19..21)) && pass.hold_write(other, &(20..21)));
        assert!(!pass.hold_write(other, &(21..22)));
        assert!(!reservations.start_pass(|id| id != first).hold_write(second, &(5..6)));
        assert!(reservations.start_pass(|_| true).hold_write(first, &(10..11)));
        reservations.reserve_range(first, 0..0);
        assert!(!reservations.start_pass(|_| true).hold_write(other, &(19..21)));
    }
}
