//! TCP connections whose bytes are held on the way, by a proxy or by an outage of the client's network.

use std::time::Duration;

use qvol_core::{ConnectionId, Event};

use super::{ClientIndex, NodeIndex, Task, World};
use crate::input::Input;

/// What a held connection has not delivered yet, in each direction.
pub(super) struct HeldTraffic {
    node: NodeIndex,
    inputs: Vec<Input>,
    events: Vec<Event>,
}

impl World {
    /// Holds the traffic of the client's connection, if it has one. That outlasts a hang-up.
    pub fn hold_connection(&mut self, client: ClientIndex) -> Option<ConnectionId> {
        let connection = self.get_open_connection(client)?;
        if self.held_traffic.contains_key(&connection) {
            return None;
        }
        self.trace(format_args!("client{client} has {connection:?} held"));
        let node = self.get_client_node(client);
        let inputs = self.take_unread_requests(node, connection);
        self.held_traffic.insert(connection, HeldTraffic { node, inputs, events: Vec::new() });
        self.history.record_hold(connection);
        Some(connection)
    }

    /// Delivers what was held. The node sees a hang-up only `close_delay` after the requests.
    pub fn release_connection(&mut self, connection: ConnectionId, close_delay: Duration) {
        let Some(HeldTraffic { node, inputs, events }) = self.held_traffic.remove(&connection)
        else {
            return;
        };
        self.trace(format_args!("{connection:?} is released"));
        for input in inputs {
            if matches!(input, Input::Close(..)) {
                let closing = HeldTraffic { node, inputs: vec![input], events: Vec::new() };
                self.held_traffic.insert(connection, closing);
                return self.schedule_after(close_delay, Task::Close(connection));
            }
            self.push_input(node, input);
        }
        events.into_iter().for_each(|event| self.handle_event(node, event));
    }

    pub fn release_all_connections(&mut self) {
        for connection in Vec::from_iter(self.held_traffic.keys().copied()) {
            self.release_connection(connection, Duration::ZERO);
        }
    }

    /// Lets the node see the hang-up of a held connection, and none of its unread requests.
    pub(super) fn close_held_connection(&mut self, connection: ConnectionId) {
        if let Some(HeldTraffic { node, mut inputs, .. }) = self.held_traffic.remove(&connection) {
            self.take_unread_requests(node, connection);
            self.push_input(node, inputs.pop().expect("a hang-up is the last input"));
        }
    }

    pub(super) fn drop_held_traffic(&mut self, node: NodeIndex) {
        self.held_traffic.retain(|_, held| held.node != node);
    }

    pub(super) fn send_to_node(&mut self, connection: ConnectionId, input: Input) {
        match self.held_traffic.get_mut(&connection) {
            Some(held) => held.inputs.push(input),
            None => self.push_input(self.history.get_connection(connection).node, input),
        }
    }

    /// Returns `event`, unless `connection` is held.
    pub(super) fn send_to_client(
        &mut self,
        connection: ConnectionId,
        event: Event,
    ) -> Option<Event> {
        let Some(held) = self.held_traffic.get_mut(&connection) else { return Some(event) };
        held.events.push(event);
        None
    }

    pub(super) fn take_unread_requests(&mut self, node: NodeIndex, id: ConnectionId) -> Vec<Input> {
        let Some(process) = &mut self.machines[node].process else { return Vec::new() };
        let is_request =
            |input: &mut Input| matches!(input, Input::Request(other, ..) if *other == id);
        process.gateway_thread.inbox.extract_if(.., is_request).collect()
    }
}
