//! The replicas of one disk: creates, activates and deletes them.

use std::{sync::Arc, time::Duration};

use indexmap::IndexMap;
use rustc_hash::FxBuildHasher;

use super::{
    acceptor::Replica, context::Context, disk::Disk, leases::LeaseState, records::ReplicaRecord,
    space::SpaceRequest, tombstones::Tombstones,
};
use crate::{
    CallError, Endpoint, Location, Message, NodeId, RecordKey, ReplicaCondition, ReplicaId,
    ReplicaReply, Storage, VolumeConfig, VolumeId,
    timing::{LEASE_INTERVAL, SLOW_TICK},
};

/// A pending replica has never voted, so deleting one too early costs a replacement, not data.
const PENDING_TIMEOUT: Duration = Duration::from_secs(3600);

#[derive(Clone, Debug)]
pub(super) struct Replicas {
    /// In the order of the ids.
    by_id: IndexMap<ReplicaId, Replica, FxBuildHasher>,
    /// For each index of `by_id`, until when the replica's published summary holds. Any mutable access ends that.
    summary_expiries: Vec<Duration>,
    pub tombstones: Tombstones,
}

impl Replicas {
    pub fn new(tombstones: Tombstones) -> Self {
        Self { by_id: IndexMap::default(), summary_expiries: Vec::new(), tombstones }
    }

    pub fn len(&self) -> usize {
        self.by_id.len()
    }

    pub fn get(&self, id: &ReplicaId) -> Option<&Replica> {
        self.by_id.get(id)
    }

    pub fn get_mut(&mut self, id: &ReplicaId) -> Option<&mut Replica> {
        let (index, _, replica) = self.by_id.get_full_mut(id)?;
        self.summary_expiries[index] = Duration::ZERO;
        Some(replica)
    }

    pub fn values(&self) -> impl Iterator<Item = &Replica> {
        self.by_id.values()
    }

    pub fn values_mut(&mut self) -> impl Iterator<Item = &mut Replica> {
        self.select_mut(|_| true)
    }

    /// Unlike a filter of [`Self::values_mut`], it keeps the summaries of the other replicas.
    pub fn select_mut(
        &mut self,
        predicate: impl Fn(&Replica) -> bool,
    ) -> impl Iterator<Item = &mut Replica> {
        let pairs = self.by_id.values_mut().zip(&mut self.summary_expiries);
        pairs.filter(move |(replica, _)| predicate(replica)).map(|(replica, expiry)| {
            *expiry = Duration::ZERO;
            replica
        })
    }

    pub fn expire_summaries(&mut self) {
        self.summary_expiries.fill(Duration::ZERO);
    }

    /// Returns each replica whose summary may have changed, with the expiry for the caller to set.
    pub fn list_expired_summaries(
        &mut self,
        now: Duration,
    ) -> impl Iterator<Item = (&Replica, &mut Duration)> {
        self.by_id.values().zip(&mut self.summary_expiries).filter(move |(_, it)| **it <= now)
    }

    /// Replaces any replica of the same id.
    pub fn insert(&mut self, replica: Replica) {
        match self.by_id.insert_sorted(replica.id, replica) {
            (index, None) => self.summary_expiries.insert(index, Duration::ZERO),
            (index, Some(_)) => self.summary_expiries[index] = Duration::ZERO,
        }
    }

    pub fn find_by_volume(&self, volume: VolumeId) -> impl Iterator<Item = &Replica> {
        self.values().filter(move |replica| replica.record.volume == volume)
    }

    pub fn create_replica(
        &mut self,
        context: &mut Context,
        disk: &mut Disk<impl Storage>,
        request: SpaceRequest,
    ) -> Result<ReplicaId, String> {
        let host = context.get_host_name(context.id);
        let space = disk.storage.get_space();
        let missing_bytes = self.get_missing_bytes(context, disk, &request);
        let SpaceRequest { volume, required_bytes, is_learner, image } = request;
        if let Some(image) = &image
            && !is_learner
            && disk.images.find_tree(image).is_none()
        {
            return Err(format!("host {host} has no whole copy of image {}", image.get_id()));
        }
        if space.is_full || missing_bytes > 0 {
            return Err(format!(
                "host {host} has too little disk space: {} bytes free, {} required with its reserve and other rebuilds",
                space.free_bytes,
                space.free_bytes.saturating_add(missing_bytes)
            ));
        }
        if let Some(pending) = self.select_mut(|replica| replica.is_pending(volume)).next() {
            (pending.record.required_bytes, pending.lease) =
                (required_bytes, LeaseState::new(context.now));
            return Ok(pending.id);
        }
        let id = ReplicaId(context.rng.u64(..));
        disk.storage.create_replica(id).map_err(|error| format!("host {host}: {error}"))?;
        let cohort = disk.choose_cohort(context, self);
        let record = ReplicaRecord {
            required_bytes,
            pending_image: image,
            ..ReplicaRecord::new(volume, &disk.record.history, cohort, None)
        };
        let replica = Replica::new(id, record, context.now);
        replica.save(disk);
        self.insert(replica);
        Ok(id)
    }

    pub fn activate_volume(
        &mut self,
        context: &mut Context,
        disk: &mut Disk<impl Storage>,
        config: Arc<VolumeConfig>,
    ) -> Result<(), CallError> {
        crate::validate_name(&config.name)
            .and(crate::validate_size(config.size_bytes))
            .map_err(CallError::Refused)?;
        if self.tombstones.is_deleted(config.volume) {
            return Err(CallError::Deleted);
        }
        self.delete_replicas(disk, |replica| {
            replica.is_pending(config.volume) && !config.has_member(replica.id)
        });
        let Some(member) =
            config.voters.iter().find(|it| Endpoint::from(**it) == context.get_endpoint())
        else {
            return Ok(());
        };
        self.get(&member.replica).ok_or(CallError::NotFound)?;
        self.activate_voter(context, disk, &config);
        Ok(())
    }

    /// Gives `config` to a pending replica that is one of its voters. That replica has promised nothing,
    /// so this equals a delayed activation, or a delayed `Configure` from the config's controller.
    pub fn activate_voter(
        &mut self,
        context: &mut Context,
        disk: &mut Disk<impl Storage>,
        config: &Arc<VolumeConfig>,
    ) {
        let is_usable = !config.is_deleted && context.settings.supports_config(config);
        for voter in config.voters.iter().filter(|_| is_usable) {
            if Endpoint::from(*voter) == context.get_endpoint()
                && let Some(replica) = self.get_mut(&voter.replica)
                && replica.is_pending(config.volume)
            {
                replica.lease = LeaseState::new(context.now);
                replica.record.promised = config.version.epoch;
                replica.adopt_config(context, disk, config.clone());
            }
        }
    }

    /// Deletes the replicas that `location` proves to be obsolete, unless it retains them.
    pub fn retire_replicas(
        &mut self,
        context: &mut Context,
        disk: &mut Disk<impl Storage>,
        location: &Location,
    ) {
        let config = &location.config;
        for replica in self.select_mut(|replica| replica.record.volume == config.volume) {
            if location.is_committed && config.is_deleted {
                replica.record_deletion(disk, config);
            } else if replica.is_diverged_from(disk, config) {
                context.needs_update |= !replica.doubt.is_contradicted();
                replica.doubt.record_contradiction(config.version.epoch);
                if location.is_committed && !config.has_member(replica.id) {
                    replica.set_condition(context, disk, ReplicaCondition::Diverged);
                }
            }
        }
        for retained in
            config.retained.iter().filter(|_| location.is_committed && !config.is_deleted)
        {
            if let Some(replica) = self.get_mut(&retained.member.replica) {
                replica.adopt_retention(context, disk, config);
            }
        }
        let is_obsolete = |replica: &Replica| {
            let is_removed = !context.incidents.is_stopped(config.volume)
                && replica.record.condition != ReplicaCondition::Diverged
                && !config.has_member(replica.id)
                && config.get_retained(replica.id).is_none()
                && replica.record.config.as_ref().is_some_and(|own| own.version <= config.version);
            replica.record.volume == config.volume
                && if config.is_deleted { replica.obeys_deletion(config) } else { is_removed }
        };
        if location.is_committed && self.values().any(is_obsolete) {
            tracing::info!(
                volume = config.name,
                "deleting a replica that the volume no longer has"
            );
            context.needs_update = true;
            self.replace_with_tombstone(disk, config, is_obsolete);
        }
    }

    /// Deposes the controller of `location` if a replica in doubt has adopted a later epoch, as an
    /// intact one would by its refusal. Only a later config can show that the replica has diverged.
    pub fn depose_outdated_controller(&self, context: &mut Context, location: &Location) {
        if !location.is_committed || !location.has_controller {
            return;
        }
        let epoch = location.config.version.epoch;
        for replica in self.find_by_volume(location.config.volume) {
            if let Some(config) = replica.record.config.clone()
                && !replica.is_intact()
                && config.version.epoch > epoch
            {
                let own = Location { config, is_committed: false, has_controller: false };
                context.send(epoch, Message::Location(own));
            }
        }
    }

    /// Gives the controller of an idle `volume` one `failure_timeout` to show that it is there.
    pub fn shorten_idle_lease(&mut self, context: &mut Context, volume: VolumeId) {
        // Most queries then only mean that an answer is late, and each would cost three more packets.
        if context.is_overloaded {
            return;
        }
        for replica in self.select_mut(|it| it.record.volume == volume && it.is_intact()) {
            let address = replica.get_address();
            if replica.lease.shorten_if_idle(context, address.epoch) {
                context
                    .send(address.epoch, Message::FromReplica(address, ReplicaReply::NeedsLease));
            }
        }
    }

    /// A control connection to `node` broke, so its process has probably ended. A controller that
    /// is still there renews its lease in time.
    pub fn shorten_leases_of(&mut self, context: &Context, node: NodeId) {
        for replica in self.select_mut(|replica| replica.record.promised.node == node) {
            replica.lease.shorten(context.now + LEASE_INTERVAL + SLOW_TICK * 2);
        }
    }

    /// Deletes the replicas that satisfy `predicate`, and leaves the committed `config`.
    fn replace_with_tombstone(
        &mut self,
        disk: &mut Disk<impl Storage>,
        config: &VolumeConfig,
        predicate: impl Fn(&Replica) -> bool,
    ) {
        let obsolete = self.by_id.values().filter(|replica| predicate(replica));
        let known_replicas = obsolete.flat_map(|Replica { id, record, .. }| {
            let current = record.config.iter().flat_map(|config| config.list_replicas());
            current.chain(record.former_replicas.iter().copied()).filter(|it| it.replica != *id)
        });
        self.tombstones.insert(&mut disk.storage, config, known_replicas);
        self.delete_replicas(disk, predicate);
    }

    pub fn delete_expired_pending_replicas(
        &mut self,
        disk: &mut Disk<impl Storage>,
        now: Duration,
    ) {
        self.delete_replicas(disk, |replica| {
            replica.record.config.is_none() && now > replica.lease.get_expiry() + PENDING_TIMEOUT
        });
    }

    pub fn delete_replicas(
        &mut self,
        disk: &mut Disk<impl Storage>,
        predicate: impl Fn(&Replica) -> bool,
    ) {
        let ids = Vec::from_iter(self.values().filter(|it| predicate(it)).map(|it| it.id));
        for id in ids {
            if let Some((index, ..)) = self.by_id.shift_remove_full(&id) {
                self.summary_expiries.remove(index);
            }
            disk.record_change_count += 1;
            disk.writes.release_replica(id);
            disk.storage.delete_replica(id);
            disk.storage.delete_record(RecordKey::Replica(id));
            disk.storage.request_sync();
        }
    }
}

impl Replica {
    pub fn is_pending(&self, volume: VolumeId) -> bool {
        self.record.volume == volume && self.record.config.is_none() && self.is_intact()
    }
}
