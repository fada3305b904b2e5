//! Acts on the updates of the local shards, and sends them the gateway's.

use std::time::Duration;

use super::Gateway;
use crate::{
    Endpoint, GatewayUpdate, Location, Message, NodeId, ShardUpdate, Slot, VolumeLocation,
    WitnessedStamp, timing::ORPHAN_DELAY,
};

/// Further orphans take turns. Each query is broadcast in the end, and hurries the volume's election.
const MAX_ORPHAN_COUNT: usize = 256;
/// Long enough for a search to follow the first query.
const ORPHAN_TURN: Duration = Duration::from_secs(3);

impl Gateway {
    pub(super) fn handle_shard_update(&mut self, slot: Slot, update: ShardUpdate) {
        let context = &mut self.context;
        let was_opening = self.shards.list_unopened_slots().any(|other| other == slot);
        if !self.shards.apply_update(context, slot, &update) {
            return self.send_gateway_update(slot, Vec::new());
        }
        context.is_restarted |= was_opening && self.shards.get_configs().next().is_some();
        self.lookups.is_dirty |= was_opening;
        if was_opening && self.shards.list_unopened_slots().next().is_none() {
            context.resuming_until = Duration::ZERO;
        }
        update.incidents.into_iter().for_each(|incident| context.incidents.insert(incident));
        for (node, stamps) in update.witnesses {
            stamps.into_iter().for_each(|it| self.witnesses.record_stamp(node, it));
        }
        if was_opening && self.context.is_starting() {
            self.defer_elections();
        }
        if was_opening {
            self.gossip.forget_heartbeats(None);
            self.answer_retained_broadcasts();
        }
        if update.starts_whole_state {
            self.send_gateway_update(slot, self.witnesses.list_by_node());
        } else if update.has_next_page {
            self.send_gateway_update(slot, Vec::new());
        }
        update.witness_requests.into_iter().for_each(|node| self.send_extra_heartbeat(node));
    }

    /// Sends what has changed or, if `is_whole`, everything, which makes up for a lost update.
    pub(super) fn update_shards(&mut self, is_whole: bool) {
        let changed = self.witnesses.take_changes();
        let witnesses = if is_whole { self.witnesses.list_by_node() } else { changed };
        if is_whole || !witnesses.is_empty() || !self.context.commit_times.is_empty() {
            let slots = self.shards.list_running_disks(&self.context).map(|(slot, _)| slot);
            for slot in Vec::from_iter(slots) {
                self.send_gateway_update(slot, witnesses.clone());
            }
        }
        self.context.commit_times.clear();
    }

    fn send_gateway_update(&mut self, slot: Slot, witnesses: Vec<(NodeId, Vec<WitnessedStamp>)>) {
        let context = &mut self.context;
        let update = GatewayUpdate {
            shard_incarnation: self.shards.get_incarnation(slot),
            hosts: context.directory.get_catalog().hosts.clone(),
            policy: context.directory.get_catalog().policy.clone(),
            resync_override: self.shards.resync_override,
            stopped_volumes: context.incidents.list_stopped_volumes(),
            witnesses,
            is_overloaded: context.is_overloaded,
            commit_ages: context
                .commit_times
                .iter()
                .map(|it| it.map(|at| context.now - at))
                .collect(),
        };
        context.send(Endpoint::shard(context.id, slot), Message::GatewayUpdate(Box::new(update)));
    }

    /// Asks for the location of each local replica that has no controller, which may retire it.
    pub(super) fn locate_orphans(&mut self) {
        let mut orphans = self.shards.list_orphans(&self.context, ORPHAN_DELAY);
        let (first_volume, moved_at) = &mut self.shards.orphan_cursor;
        if orphans.len() > MAX_ORPHAN_COUNT {
            orphans.sort_unstable_by_key(|config| config.volume.0.wrapping_sub(first_volume.0));
            if self.context.get_elapsed(*moved_at) >= ORPHAN_TURN {
                orphans.rotate_left(MAX_ORPHAN_COUNT);
                (*first_volume, *moved_at) = (orphans[0].volume, self.context.now);
            }
        }
        for config in orphans.into_iter().take(MAX_ORPHAN_COUNT) {
            let (context, volume) = (&mut self.context, config.volume);
            // The shard has missed the deletion, about which this gateway asks nobody again.
            let route = context.routes.get(volume).filter(|route| route.is_deleted);
            if let Some(deletion) = route.and_then(|route| route.config.clone())
                && !config.outlives_deletion(&deletion)
            {
                let location =
                    Location { config: deletion, is_committed: true, has_controller: false };
                self.send_to_holders(volume, &Message::Location(location));
                continue;
            }
            // The query would end the other members' wait.
            if self.deferred_elections.contains(volume)
                || self.candidates.get(&volume).is_some_and(|it| it.is_heard_by_quorum(context))
            {
                continue;
            }
            context.routes.add_hint(&VolumeLocation::from(&*config), context.now);
            let listed = context.directory.get_catalog().volumes.get(&config.name);
            if let Some(hint) = listed.filter(|hint| hint.volume == volume) {
                context.routes.add_hint(hint, context.now);
            }
            context.locate_volume(volume);
        }
    }
}
