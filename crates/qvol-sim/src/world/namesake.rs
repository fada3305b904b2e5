//! A second machine that joins under the name of a host, which may still run.

use std::collections::BTreeSet;

use qvol_core::{CatalogCopy, ClientId, NodeId};

use super::{NodeIndex, World, machine::Machine};
use crate::ClientIdentity;

pub(super) struct Namesake {
    node: NodeIndex,
    /// The nodes whose latest connection under the name is with the original machine.
    peers_of_original: BTreeSet<NodeIndex>,
}

impl World {
    /// Starts a machine with an empty disk and the name of `host`, unless there has been one before.
    /// [`Self::list_nodes`] leaves it out.
    pub fn add_namesake(&mut self, host: NodeIndex) -> Option<NodeIndex> {
        if self.namesake.is_some() {
            return None;
        }
        let (node, role) = (self.machines.len(), self.machines[host].role.clone());
        self.trace(format_args!("n{node} joins under the name of n{host}"));
        let catalog = CatalogCopy { hosts: self.catalog.hosts.clone(), ..Default::default() };
        let image = self.options.storage.create_image(self.rng.u64(..));
        self.machines.push(Machine::new(role, image, catalog));
        self.namesake = Some(Namesake { node, peers_of_original: BTreeSet::new() });
        self.start_node(node);
        Some(node)
    }

    /// Switches the second machine off for good, if there is one.
    pub fn retire_namesake(&mut self) {
        if let Some(namesake) = &mut self.namesake {
            namesake.peers_of_original.extend(0..self.machines.len());
            let node = namesake.node;
            self.cut_power(node);
        }
    }

    /// Whether `client` is a process of the second machine.
    pub(crate) fn is_on_namesake(&self, client: &ClientId) -> bool {
        self.namesake.as_ref().is_some_and(|namesake| {
            let identity = ClientIdentity { machine: Some(namesake.node), ..Default::default() };
            identity.build_client_id(0).is_on_same_machine(client)
        })
    }

    /// Returns the machine that gets what `sender` sends to `id`.
    pub(super) fn find_receiver(&self, sender: NodeIndex, id: NodeId) -> NodeIndex {
        let namesake = self.namesake.as_ref().filter(|namesake| {
            self.get_node_id(namesake.node) == id && !namesake.peers_of_original.contains(&sender)
        });
        namesake.map_or(self.get_node_index(id), |namesake| namesake.node)
    }

    /// A new connection replaces the receiver's old one under the same name.
    pub(super) fn record_sender(&mut self, sender: NodeIndex, receiver: NodeIndex) {
        let Some(namesake) = &mut self.namesake else { return };
        if sender == namesake.node && self.machines[sender].process.is_some() {
            namesake.peers_of_original.remove(&receiver);
        } else if self.machines[sender].id == self.machines[namesake.node].id {
            namesake.peers_of_original.insert(receiver);
        }
    }
}
