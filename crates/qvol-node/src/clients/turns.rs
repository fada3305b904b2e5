//! The order in which connections with input are read: fairly by volume, however many each has.

use qvol_core::{
    VolumeId, Weight,
    flow::{MAX_LIGHT_BYTES, Scheduler, WorkBudget},
};
use slab::Slab;

use super::connection::Connection;

/// A connection's place in the event loop.
#[derive(Debug, Default)]
pub struct TurnState {
    /// It is in `Clients::scheduled`.
    pub is_scheduled: bool,
    /// It is in [`Turns`].
    pub is_waiting: bool,
    /// The last iteration that visited the connection may have started requests of it.
    pub has_had_turn: bool,
    /// The last iteration had no budget left to send its output.
    pub is_flush_deferred: bool,
    /// What the last turn read, as an estimate of the next.
    pub received_bytes: usize,
}

impl TurnState {
    pub fn start_turn(&mut self) {
        (self.has_had_turn, self.received_bytes) = (true, 0);
    }
}

/// Holds each connection at most once.
#[derive(Default)]
pub struct Turns {
    /// Connection indexes by volume. The handshakes are one flow.
    scheduler: Scheduler<Option<VolumeId>, usize>,
}

impl Turns {
    pub fn is_empty(&self) -> bool {
        self.scheduler.is_empty()
    }

    /// Whether the volume has so little outstanding, here and in the gateway, that `connection`
    /// need not wait for a turn.
    pub fn is_light(&self, connection: &Connection) -> bool {
        connection.get_requests().is_some_and(|requests| {
            requests.account.get_volume_bytes() <= MAX_LIGHT_BYTES
                && self.scheduler.get_backlog(get_flow(connection)).item_count == 0
        })
    }

    pub fn enqueue(&mut self, index: usize, connection: &mut Connection) {
        if !std::mem::replace(&mut connection.turn.is_waiting, true) {
            let cost = (WorkBudget::CALL_BYTES + connection.turn.received_bytes) as u64;
            self.scheduler.push(get_flow(connection), Weight::default(), cost, index);
        }
    }

    /// Returns the next connection to read. Skips those that have closed.
    pub fn pop(&mut self, connections: &mut Slab<Connection>) -> Option<usize> {
        std::iter::from_fn(|| self.scheduler.pop()).map(|(_, index)| index).find(|index| {
            connections.get_mut(*index).is_some_and(|it| std::mem::take(&mut it.turn.is_waiting))
        })
    }
}

fn get_flow(connection: &Connection) -> Option<VolumeId> {
    connection.get_requests()?.volume
}
