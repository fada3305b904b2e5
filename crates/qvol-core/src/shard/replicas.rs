//! The replicas of one disk: creates, activates and deletes them.

use std::{
    ops::{Deref, DerefMut},
    sync::Arc,
    time::Duration,
};

use super::{
    acceptor::Replica, context::Context, disk::Disk, leases::LeaseState, records::ReplicaRecord,
    replica_table::ReplicaTable, space::SpaceRequest, tombstones::Tombstones,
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
    table: ReplicaTable,
    pub tombstones: Tombstones,
}

impl Deref for Replicas {
    type Target = ReplicaTable;

    fn deref(&self) -> &ReplicaTable {
        &self.table
    }
}

impl DerefMut for Replicas {
    fn deref_mut(&mut self) -> &mut ReplicaTable {
        &mut self.table
    }
}

impl Replicas {
    pub fn new(tombstones: Tombstones) -> Self {
        Self { table: ReplicaTable::default(), tombstones }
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
        if let Some(id) = self.find_ids(volume, |replica| replica.is_pending(volume)).first()
            && let Some(pending) = self.get_mut(id)
        {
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
        let is_unused = |it: &Replica| it.is_pending(config.volume) && !config.has_member(it.id);
        self.delete_replicas(disk, &self.find_ids(config.volume, is_unused));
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
        self.update_volume(config.volume, |replica| {
            if location.is_committed && config.is_deleted {
                replica.record_deletion(disk, config);
            } else if replica.is_diverged_from(disk, config) {
                context.needs_update |= !replica.doubt.is_contradicted();
                replica.doubt.record_contradiction(config.version.epoch);
                if location.is_committed && !config.has_member(replica.id) {
                    replica.set_condition(context, disk, ReplicaCondition::Diverged);
                }
            }
        });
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
            location.is_committed
                && if config.is_deleted { replica.obeys_deletion(config) } else { is_removed }
        };
        let obsolete = self.find_ids(config.volume, is_obsolete);
        if !obsolete.is_empty() {
            tracing::info!(
                volume = config.name,
                "deleting a replica that the volume no longer has"
            );
            context.needs_update = true;
            self.replace_with_tombstone(disk, config, &obsolete);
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
        self.update_volume(volume, |replica| {
            let address = replica.get_address();
            if replica.is_intact() && replica.lease.shorten_if_idle(context, address.epoch) {
                context
                    .send(address.epoch, Message::FromReplica(address, ReplicaReply::NeedsLease));
            }
        });
    }

    /// A control connection to `node` broke, so its process has probably ended. A controller that
    /// is still there renews its lease in time.
    pub fn shorten_leases_of(&mut self, context: &Context, node: NodeId) {
        let max_expiry = context.now + LEASE_INTERVAL + SLOW_TICK * 2;
        let is_longer =
            |it: &Replica| it.record.promised.node == node && it.lease.get_expiry() > max_expiry;
        self.select_mut(is_longer).for_each(|replica| replica.lease.shorten(max_expiry));
    }

    /// Deletes the replicas `ids`, and leaves the committed `config`.
    fn replace_with_tombstone(
        &mut self,
        disk: &mut Disk<impl Storage>,
        config: &VolumeConfig,
        ids: &[ReplicaId],
    ) {
        let obsolete = ids.iter().filter_map(|id| self.table.get(id));
        let known_replicas = obsolete.flat_map(|Replica { id, record, .. }| {
            let current = record.config.iter().flat_map(|config| config.list_replicas());
            current.chain(record.former_replicas.iter().copied()).filter(|it| it.replica != *id)
        });
        self.tombstones.insert(&mut disk.storage, config, known_replicas);
        self.delete_replicas(disk, ids);
    }

    pub fn delete_expired_pending_replicas(
        &mut self,
        disk: &mut Disk<impl Storage>,
        now: Duration,
    ) {
        let expired = self.values().filter(|replica| {
            replica.record.config.is_none() && now > replica.lease.get_expiry() + PENDING_TIMEOUT
        });
        self.delete_replicas(disk, &Vec::from_iter(expired.map(|replica| replica.id)));
    }

    pub fn delete_replicas(&mut self, disk: &mut Disk<impl Storage>, ids: &[ReplicaId]) {
        for &id in ids {
            self.remove(id);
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
