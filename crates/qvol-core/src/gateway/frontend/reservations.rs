//! Holds other connections' writes to the range that a request of several parts has yet to write.
//!
//! Each such write would cost the request a probe, and its connection has only four until the reply.

use std::{collections::BTreeMap, ops::Range};

use rangemap::RangeSet;

use crate::{BLOCK_BYTES, ConnectionId, is_overlapping};

#[derive(Clone, Debug, Hash)]
struct Reservation {
    owner: ConnectionId,
    blocks: Range<u64>,
    /// The queue's requests up to this id are older. It is `u64::MAX` until a pass finds that `owner` can advance.
    last_older_request: u64,
}

/// The blocks of at most one request for each connection, oldest first.
#[derive(Clone, Debug, Default, Hash)]
pub(super) struct Reservations(Vec<Reservation>);

impl Reservations {
    /// See [`crate::Gateway::reserve_range`].
    pub fn reserve_range(&mut self, owner: ConnectionId, bytes: Range<u64>) {
        let blocks = bytes.start / BLOCK_BYTES..bytes.end.div_ceil(BLOCK_BYTES);
        match self.0.iter().position(|it| it.owner == owner) {
            _ if bytes.is_empty() => self.0.retain(|it| it.owner != owner),
            Some(index) if self.0[index].blocks == blocks => {}
            // A part has finished, and each older write that resumed now would cost `owner` a probe.
            // So the reservation precedes all writes, except those that precede an older reservation.
            Some(index) => {
                let previous = self.0[..index].last().map_or(0, |it| it.last_older_request);
                self.0[index] = Reservation { owner, blocks, last_older_request: previous };
            }
            None => self.0.push(Reservation { owner, blocks, last_older_request: u64::MAX }),
        }
    }

    /// `queued_writes` has the arguments of [`ReservationPass::hold_write`], with ascending ids up to `last_request`.
    ///
    /// Only the connections for which `can_advance` holds delay a write. The reservations of the others
    /// lose their rank, or they would later interrupt a request that has started meanwhile.
    pub fn start_pass<'a>(
        &mut self,
        last_request: u64,
        queued_writes: impl Iterator<Item = (ConnectionId, u64, &'a Range<u64>)> + Clone,
        can_advance: impl Fn(ConnectionId) -> bool,
    ) -> ReservationPass {
        self.0.sort_by_key(|it| !can_advance(it.owner));
        for it in &mut self.0 {
            it.last_older_request = if can_advance(it.owner) {
                it.last_older_request.min(last_request)
            } else {
                u64::MAX
            };
        }
        let active = Vec::from_iter(self.0.iter().filter(|it| can_advance(it.owner)).cloned());
        // The older writes start first, so that one probe covers them all.
        let has_older_write = |reservation: &&Reservation| {
            let mut older = (queued_writes.clone())
                .take_while(|(_, request, _)| *request <= reservation.last_older_request);
            older.any(|(connection, _, blocks)| {
                is_overlapping(blocks, &reservation.blocks)
                    && can_advance(connection)
                    && active.iter().all(|it| it.owner != connection)
            })
        };
        let held_blocks = (active.iter().filter(has_older_write))
            .map(|it| (it.owner, RangeSet::from_iter([it.blocks.clone()])))
            .collect();
        ReservationPass { active, held_blocks }
    }
}

/// One pass over the queued writes, in their order.
pub(super) struct ReservationPass {
    active: Vec<Reservation>,
    held_blocks: BTreeMap<ConnectionId, RangeSet<u64>>,
}

impl ReservationPass {
    /// Returns whether `request` to `blocks` must wait, with all its pieces. Later ones of `connection` to them then wait too.
    pub fn hold_write(
        &mut self,
        connection: ConnectionId,
        request: u64,
        blocks: &Range<u64>,
    ) -> bool {
        // Waiting only for older reservations excludes a deadlock. An owner's writes have its reservation's age.
        let own_index = self.active.iter().position(|it| it.owner == connection);
        let older_count = own_index
            .unwrap_or_else(|| self.active.partition_point(|it| it.last_older_request < request));
        // A request that followed another part by part would need a probe for each.
        let own = own_index.map(|index| &self.active[index].blocks);
        let needed = own.filter(|own| is_overlapping(own, blocks)).unwrap_or(blocks);
        let is_held =
            self.active[..older_count].iter().any(|it| is_overlapping(&it.blocks, needed))
                || self.held_blocks.get(&connection).is_some_and(|held| held.overlaps(blocks));
        if is_held {
            self.held_blocks.entry(connection).or_default().insert(blocks.clone());
        }
        is_held
    }
}

#[cfg(test)]
mod tests {
    use std::iter::{empty, once};

    use super::*;

    #[test]
    fn a_write_waits_only_for_older_reservations_that_advance() {
        let [first, second, other] = [1, 2, 3].map(ConnectionId);
        let mut reservations = Reservations::default();
        reservations.reserve_range(first, 0..20 * BLOCK_BYTES);
        reservations.reserve_range(second, 5 * BLOCK_BYTES..15 * BLOCK_BYTES);
        reservations.reserve_range(first, 10 * BLOCK_BYTES..20 * BLOCK_BYTES);
        let mut pass = reservations.start_pass(2, empty(), |_| true);
        assert!(pass.hold_write(second, 1, &(5..6)) && !pass.hold_write(first, 2, &(10..11)));
        assert!(pass.hold_write(other, 3, &(19..21)) && pass.hold_write(other, 4, &(20..21)));
        assert!(!pass.hold_write(other, 5, &(21..22)));
        assert!(!reservations.start_pass(5, empty(), |id| id != first).hold_write(
            second,
            1,
            &(5..6)
        ));
        assert!(reservations.start_pass(5, empty(), |_| true).hold_write(first, 2, &(10..11)));
        reservations.reserve_range(first, 0..0);
        assert!(!reservations.start_pass(6, empty(), |_| true).hold_write(other, 6, &(19..21)));
    }

    #[test]
    fn a_reservation_waits_for_older_writes_that_advance() {
        let [owner, other] = [1, 2].map(ConnectionId);
        let (mut reservations, blocks) = (Reservations::default(), 10..30);
        reservations.reserve_range(owner, 0..20 * BLOCK_BYTES);
        let mut pass = reservations.start_pass(2, once((other, 1, &blocks)), |_| true);
        assert!(!pass.hold_write(other, 1, &blocks) && pass.hold_write(owner, 2, &(0..1)));
        let mut pass = reservations.start_pass(2, once((other, 1, &blocks)), |id| id == owner);
        assert!(!pass.hold_write(owner, 2, &(0..1)));
        let mut pass = reservations.start_pass(3, once((other, 3, &blocks)), |_| true);
        assert!(!pass.hold_write(owner, 2, &(0..1)) && pass.hold_write(other, 3, &blocks));
    }

    #[test]
    fn an_older_write_that_resumes_waits_for_a_started_reservation() {
        let [owner, other] = [1, 2].map(ConnectionId);
        let (mut reservations, blocks) = (Reservations::default(), 10..30);
        reservations.reserve_range(owner, 0..20 * BLOCK_BYTES);
        reservations.start_pass(2, once((other, 1, &blocks)), |id| id == owner);
        reservations.reserve_range(owner, BLOCK_BYTES..20 * BLOCK_BYTES);
        let mut pass = reservations.start_pass(3, once((other, 1, &blocks)), |_| true);
        assert!(pass.hold_write(other, 1, &blocks) && !pass.hold_write(owner, 3, &(1..2)));
    }

    #[test]
    fn reservations_and_writes_never_deadlock() {
        for seed in 0..500 {
            let mut random = fastrand::Rng::with_seed(seed);
            let (mut reservations, mut writes) = (Reservations::default(), Vec::new());
            for request in 1..60 {
                let (connection, start) = (ConnectionId(random.u64(..4)), random.u64(..12));
                let mut blocks = start..start + random.u64(1..8);
                let is_part =
                    random.bool() && reservations.0.iter().all(|it| it.owner != connection);
                if is_part {
                    reservations
                        .reserve_range(connection, start * BLOCK_BYTES..blocks.end * BLOCK_BYTES);
                    blocks.end = start + 1;
                }
                writes.push((connection, request, blocks, is_part));
                if let Some(it) = reservations.0.get(random.usize(..8)).cloned()
                    && it.blocks.end - it.blocks.start > 1
                {
                    let start = it.blocks.start + 1;
                    reservations
                        .reserve_range(it.owner, start * BLOCK_BYTES..it.blocks.end * BLOCK_BYTES);
                    let part =
                        writes.iter_mut().find(|(id, .., is_part)| *id == it.owner && *is_part);
                    part.unwrap().2 = start..start + 1;
                }
                let denied = ConnectionId(random.u64(..12));
                let queued = writes.iter().map(|(id, request, blocks, _)| (*id, *request, blocks));
                let mut pass = reservations.start_pass(request, queued.clone(), |id| id != denied);
                let index = queued.clone().position(|(id, request, blocks)| {
                    id != denied && !pass.hold_write(id, request, blocks)
                });
                assert!(
                    index.is_some() || queued.clone().all(|(id, ..)| id == denied),
                    "seed {seed}"
                );
                if let Some((owner, .., true)) =
                    index.filter(|_| random.u8(..4) > 0).map(|index| writes.remove(index))
                {
                    reservations.reserve_range(owner, 0..0);
                }
            }
        }
    }
}
