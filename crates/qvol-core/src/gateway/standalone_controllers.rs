//! Controllers in a standalone frontend, which has no disk and which no host can dial. The members'
//! hosts store its witnesses, report its volumes' status and forward calls to it.
//! See `journal/controllers-in-attach.md`.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use super::{Gateway, rendezvous::list_rendezvous_hosts};
use crate::{
    Epoch, Message, NodeId, VolumeCall, VolumeId, VolumeStatus, WitnessedStamp,
    timing::{IDLE_LEASE_INTERVAL, LEASE_INTERVAL},
};

/// An unchanged status is repeated at this interval, and is forgotten after two.
const STATUS_INTERVAL: Duration = IDLE_LEASE_INTERVAL;

/// The last status of each volume with such a controller, and when it was sent or received.
#[derive(Clone, Debug, Default)]
pub(super) struct PublishedStatuses(BTreeMap<VolumeId, (VolumeStatus, Duration)>);

impl Gateway {
    /// Sends the members' stamps to the hosts that store them: all stamps if `is_whole`, which makes up
    /// for a lost message, and otherwise those of the nodes that have changed.
    pub(super) fn forward_stamps(&mut self, is_whole: bool) {
        let changed = self.witnesses.take_changes();
        let stamps = if is_whole { self.witnesses.list_by_node() } else { changed };
        if stamps.is_empty() {
            return;
        }
        let rendezvous_hosts = list_rendezvous_hosts(self.get_catalog(), self.context.id);
        let mut subjects = BTreeMap::<NodeId, BTreeSet<NodeId>>::new();
        for controller in self.controllers.values() {
            let members = Vec::from_iter(controller.get_config().get_members().map(|it| it.node));
            // It takes the role of a controller's own host, as a witness that outlives any member.
            let other_host = rendezvous_hosts.iter().find(|node| !members.contains(node));
            for witness in members.iter().chain(other_host) {
                let others = members.iter().filter(|node| *node != witness);
                subjects.entry(*witness).or_default().extend(others);
            }
        }
        for (witness, nodes) in subjects {
            let selected =
                Vec::from_iter(stamps.iter().filter(|it| nodes.contains(&it.0)).cloned());
            if !selected.is_empty() {
                self.context.send(witness, Message::ForwardedStamps(selected));
            }
        }
    }

    pub(super) fn record_forwarded_stamps(&mut self, stamps: Vec<(NodeId, Vec<WitnessedStamp>)>) {
        for (node, stamps) in stamps {
            if node != self.context.id && self.get_catalog().hosts.contains_key(&node) {
                stamps.into_iter().for_each(|stamp| self.witnesses.record_stamp(node, stamp));
            }
        }
    }

    /// Publishes the status at once after a config change, so that a command's caller finds its effect.
    pub(super) fn publish_new_config(&mut self, volume: VolumeId) {
        let location = self.controllers.get(&volume).and_then(|it| it.get_location(&self.context));
        let published = self.published_statuses.0.get(&volume).map(|it| it.0.config.version);
        if location.is_some_and(|it| it.has_controller && Some(it.config.version) != published) {
            self.publish_status(volume);
        }
    }

    fn publish_status(&mut self, volume: VolumeId) {
        let context = &mut self.context;
        let controller = self.controllers.get(&volume);
        let Some(status) = controller.and_then(|it| it.build_status(context)) else { return };
        let is_published = self.published_statuses.0.get(&volume).is_some_and(|(old, sent_at)| {
            context.get_elapsed(*sent_at) < STATUS_INTERVAL - LEASE_INTERVAL
                && *old == VolumeStatus { state_age: old.state_age, ..status.clone() }
        });
        if !is_published {
            for member in status.config.get_members() {
                context.send(member.node, Message::ControllerStatus(Box::new(status.clone())));
            }
            self.published_statuses.0.insert(volume, (status, context.now));
        }
    }

    /// Publishes each status, and hands over the volumes that have no session here any more.
    pub(super) fn maintain_standalone_controllers(&mut self, round: u64) {
        for volume in Vec::from_iter(self.controllers.keys().copied()) {
            self.publish_status(volume);
            let controller = self.controllers.get_mut(&volume);
            // The owner's node comes first, because a member would only pass the volume on to it.
            if !self.frontend.has_session(volume)
                && !controller.is_some_and(|it| it.invite_owner_once(&mut self.context))
            {
                self.hand_over_controller(volume, round as usize);
            }
        }
    }

    pub(super) fn record_controller_status(&mut self, from: NodeId, status: VolumeStatus) {
        let (volume, version) = (status.config.volume, status.config.version);
        let statuses = &self.published_statuses.0;
        if from.is_frontend()
            && from == version.epoch.node
            && statuses.get(&volume).is_none_or(|(old, _)| old.config.version <= version)
            && self.get_location(volume).is_some()
        {
            self.published_statuses.0.insert(volume, (status, self.context.now));
        }
    }

    pub(super) fn remove_old_statuses(&mut self) {
        let context = &self.context;
        self.published_statuses.0.retain(|_, it| context.get_elapsed(it.1) < STATUS_INTERVAL * 2);
    }

    /// Returns the epoch of a standalone frontend's controller that a local replica hears.
    fn find_standalone_controller(&self, volume: VolumeId) -> Option<Epoch> {
        let location = self.get_location(volume).filter(|location| location.has_controller)?;
        Some(location.config.version.epoch).filter(|epoch| epoch.node.is_frontend())
    }

    /// Returns the statuses from `first_volume` on, in order: those of this host's controllers, and
    /// those of the standalone frontends' controllers that its replicas hear.
    pub(super) fn list_volume_statuses(
        &self,
        first_volume: VolumeId,
        is_selected: impl Fn(&str) -> bool,
    ) -> impl Iterator<Item = VolumeStatus> {
        let find_volume = |first: VolumeId| {
            let published = self.published_statuses.0.range(first..).map(|(volume, _)| volume);
            let own = self.controllers.range(first..).map(|(volume, _)| volume);
            published.take(1).chain(own.take(1)).min()
        };
        let find_next = move |last: &&VolumeId| find_volume(VolumeId(last.0.checked_add(1)?));
        std::iter::successors(find_volume(first_volume), find_next).filter_map(move |volume| {
            if let Some(controller) = self.controllers.get(volume) {
                let is_selected = is_selected(&controller.get_config().name);
                return is_selected.then(|| controller.build_status(&self.context))?;
            }
            let (status, received_at) = &self.published_statuses.0[volume];
            let state_age = status.state_age.saturating_add(self.context.get_elapsed(*received_at));
            (is_selected(&status.config.name)
                && self.find_standalone_controller(*volume) == Some(status.config.version.epoch))
            .then(|| VolumeStatus { state_age, ..status.clone() })
        })
    }

    /// The controller answers `caller` directly, because it can dial every host.
    pub(super) fn forward_call(
        &mut self,
        caller: NodeId,
        token: u64,
        volume: VolumeId,
        call: VolumeCall,
    ) {
        if let Some(epoch) = self.find_standalone_controller(volume) {
            self.context.send(epoch, Message::ForwardedCall { caller, token, volume, call });
        }
    }
}
