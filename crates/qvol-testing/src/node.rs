//! A gateway and one shard on one thread, with in-memory delivery between them, for tests that
//! treat a host as one actor.

use std::{
    collections::VecDeque,
    ops::{Deref, DerefMut},
    time::Duration,
};

use qvol_core::{
    CatalogCopy, Channel, DiskEvidence, Endpoint, Event, Gateway, GatewayOptions, Message, NodeId,
    RecordError, Reply, Role, Settings, Shard, ShardOptions, Slot, Storage,
};

/// See [`GatewayOptions`] and [`ShardOptions`].
#[derive(Clone, Debug)]
pub struct NodeOptions {
    pub role: Role,
    pub settings: Settings,
    pub seed: u64,
    pub start_time: Duration,
    pub catalog: CatalogCopy,
    pub evidence: DiskEvidence,
}

/// Each method is that of [`Gateway`] or [`Shard`]. Peers are whole nodes.
#[derive(Clone, Debug)]
pub struct Node<S> {
    gateway: Gateway,
    shard: Shard<S>,
    /// Those of the gateway, and the messages of the shard to other nodes.
    events: VecDeque<Event>,
}

impl<S: Storage> Node<S> {
    pub fn new(options: NodeOptions, storage: S) -> Result<Self, RecordError> {
        let NodeOptions { role, settings, seed, start_time, catalog, evidence } = options;
        let (node, slot) = (role.get_id(), Slot::default());
        let shard_options = ShardOptions {
            node,
            slot,
            host_generation: role.get_generation(),
            settings: settings.clone(),
            seed: !seed,
            start_time,
            evidence,
        };
        let slots = if matches!(role, Role::Host(_)) { vec![slot] } else { Vec::new() };
        let gateway_options = GatewayOptions {
            // Only a known machine's new boot id ends its guests' roles.
            machine: qvol_core::MachineId(role.get_id().0),
            role,
            settings,
            seed,
            start_time,
            catalog,
            slots,
        };
        let mut node = Self {
            shard: Shard::new(shard_options, storage)?,
            gateway: Gateway::new(gateway_options),
            events: VecDeque::new(),
        };
        node.deliver_to_gateway();
        Ok(node)
    }

    pub fn set_time(&mut self, now: Duration) {
        self.gateway.set_time(now);
        self.shard.set_time(now);
    }

    pub fn get_deadline(&self) -> Duration {
        self.gateway.get_deadline().min(self.shard.get_deadline())
    }

    /// The kind of `message` tells which part of `from` sent it, and to which part of this node.
    pub fn handle_message(&mut self, from: NodeId, message: Message) {
        let (gateway, shard) = (Endpoint::gateway(from), Endpoint::shard(from, Slot::default()));
        match &message {
            Message::ToReplica(..) | Message::WitnessReport(_) if self.get_id().is_frontend() => {}
            Message::ToReplica(_, request) if request.is_scan() => {
                self.shard.handle_message(shard, message)
            }
            Message::ToReplica(..) | Message::WitnessReport(_) => {
                self.shard.handle_message(gateway, message)
            }
            Message::FromReplica(_, reply) if reply.is_scan() => {
                self.shard.handle_message(shard, message)
            }
            Message::CheckReplicas(_)
            | Message::ReplicasAbsent(_)
            | Message::CheckTombstones { .. }
            | Message::TombstonesFound { .. } => self.shard.handle_message(shard, message),
            Message::FromReplica(..) => self.gateway.handle_message(shard, message),
            Message::CallReply { result: Ok(Reply::Copies(_)), .. } => {
                self.shard.handle_message(gateway, message.clone());
                self.gateway.handle_message(gateway, message);
            }
            _ => self.gateway.handle_message(gateway, message),
        }
    }

    pub fn handle_link_up(&mut self, peer: NodeId, channel: Channel) {
        self.gateway.handle_link_up(peer.into(), channel);
    }

    pub fn handle_link_down(&mut self, peer: NodeId, channel: Channel) {
        self.gateway.handle_link_down(peer.into(), channel);
        self.shard.handle_link_down(peer.into(), channel);
        if channel == Channel::Data {
            self.gateway.handle_link_down(Endpoint::shard(peer, Slot::default()), channel);
        }
    }

    /// The disk's I/O starts last, so that all messages of this poll share one WAL write.
    pub fn poll(&mut self) {
        loop {
            self.shard.start_poll();
            self.deliver_to_gateway();
            self.gateway.poll();
            if self.deliver_to_shard() {
                continue;
            }
            self.shard.finish_poll();
            if !self.deliver_to_gateway() {
                return;
            }
        }
    }

    /// Returns whether the gateway had a message for the shard.
    fn deliver_to_shard(&mut self) -> bool {
        let mut has_delivered = false;
        while let Some(event) = self.gateway.pop_event() {
            match event {
                Event::Send { to, message } if to == self.shard.get_endpoint() => {
                    has_delivered = true;
                    self.shard.handle_message(to.node.into(), message);
                }
                _ => self.events.push_back(event),
            }
        }
        has_delivered
    }

    /// Returns whether the shard had a message for the gateway.
    fn deliver_to_gateway(&mut self) -> bool {
        let mut has_delivered = false;
        while let Some((to, message)) = self.shard.pop_message() {
            if to.node != self.get_id() {
                self.events.push_back(Event::Send { to, message });
            } else if !to.node.is_frontend() {
                has_delivered = true;
                self.gateway.handle_message(self.shard.get_endpoint(), message);
            }
        }
        has_delivered
    }

    pub fn pop_event(&mut self) -> Option<Event> {
        self.deliver_to_shard();
        self.events.pop_front()
    }

    pub fn get_storage(&self) -> &S {
        self.shard.get_storage()
    }

    pub fn get_storage_mut(&mut self) -> &mut S {
        self.shard.get_storage_mut()
    }

    pub fn into_storage(self) -> S {
        self.shard.into_storage()
    }
}

impl<S> Deref for Node<S> {
    type Target = Gateway;

    fn deref(&self) -> &Gateway {
        &self.gateway
    }
}

impl<S> DerefMut for Node<S> {
    fn deref_mut(&mut self) -> &mut Gateway {
        &mut self.gateway
    }
}
