//! Creates, activates and deletes the replicas of a host.

use std::{sync::Arc, time::Duration};

use super::{
    ReplicaSet,
    acceptor::Replica,
    context::Context,
    disk::AfterSync,
    records::{ReplicaRecord, save_record},
};
use crate::{
    CallError, CallResult, Endpoint, EpochHistory, HostCall, Location, Member, Message, RecordKey,
    ReplicaCondition, ReplicaId, Reply, Storage, VolumeConfig, VolumeId,
};

/// A pending replica has never voted, so deleting one too early costs a replacement, not data.
const PENDING_TIMEOUT: Duration = Duration::from_secs(3600);

impl<S: Storage> ReplicaSet<S> {
    /// Sends `message` once everything that this host has done so far is durable.
    pub fn send_after_sync(&mut self, context: &Context, to: Endpoint, message: Message) {
        self.disk.run_after_sync(context, AfterSync::Send { to, message });
    }

    pub fn handle_call(&mut self, context: &mut Context, call: HostCall) -> CallResult {
        match call {
            HostCall::GetStatus
            | HostCall::GetBriefStatus
            | HostCall::FindReplicas(_)
            | HostCall::ListCopies(_)
            | HostCall::GetListing(_)
            | HostCall::CommandReplica(_) => {
                return Err(CallError::NotFound);
            }
            HostCall::CreateReplica { volume, required_bytes } => {
                let result = self.create_replica(context, volume, required_bytes);
                let (replica, node, slot) =
                    (result.map_err(CallError::Refused)?, context.id, context.slot);
                return Ok(Reply::Replica(Member { replica, node, slot }));
            }
            HostCall::ActivateVolume(config) => self.activate_volume(context, Arc::from(config))?,
            HostCall::DiscardPendingReplica(volume) => {
                self.delete_replicas(|replica| replica.is_pending(volume));
            }
            HostCall::TombstoneVolume(volume) => self.record_volume_deletion(volume),
            HostCall::DeclareCopyExact { boot_number } => self.declare_copy_exact(boot_number)?,
            HostCall::SetDraining(is_draining) => {
                self.disk.record.is_draining = is_draining;
                self.disk.save_node_record();
            }
            HostCall::SetResyncLimits(limits) => {
                limits
                    .as_ref()
                    .map_or(Ok(()), |limits| limits.validate())
                    .map_err(CallError::Refused)?;
                self.disk.record.resync_limits = limits;
                self.disk.save_node_record();
            }
            HostCall::StartScrub(volume) => {
                let replica = self.find_replicas(volume).find(|replica| replica.is_intact());
                let replica = replica.ok_or(CallError::NotFound)?.id;
                self.scrubber.request_scrub(replica);
                self.needs_admission = true;
            }
        }
        Ok(Reply::Done)
    }

    fn declare_copy_exact(&mut self, boot_number: u64) -> Result<(), CallError> {
        if boot_number != self.get_boot_number() {
            let reason = "the node has restarted since the request was made; check it, and repeat";
            return Err(CallError::Refused(reason.to_owned()));
        }
        for replica in self.replicas.values_mut() {
            if replica.record.condition == ReplicaCondition::Copied {
                replica.record.condition = ReplicaCondition::Intact;
                replica.save(&mut self.disk);
            }
        }
        Ok(())
    }

    fn create_replica(
        &mut self,
        context: &mut Context,
        volume: VolumeId,
        required_bytes: u64,
    ) -> Result<ReplicaId, String> {
        if let Some(pending) = self.replicas.values().find(|replica| replica.is_pending(volume)) {
            return Ok(pending.id);
        }
        let host = context.get_host_name(context.id);
        let space = self.disk.storage.get_space();
        if self.disk.record.is_draining {
            return Err(format!("host {host} is draining or stopping"));
        }
        if space.is_full || space.free_bytes < required_bytes {
            return Err(format!(
                "host {host} has too little disk space: {} bytes free, {required_bytes} required",
                space.free_bytes
            ));
        }
        let id = ReplicaId(context.rng.u64(..));
        self.disk.storage.create_replica(id).map_err(|error| format!("host {host}: {error}"))?;
        let record = ReplicaRecord::new(volume, &self.disk.record.history, None);
        let mut replica = Replica::new(id, record, context.now);
        replica.is_new = true;
        replica.save(&mut self.disk);
        self.replicas.insert(id, replica);
        Ok(id)
    }

    fn activate_volume(
        &mut self,
        context: &mut Context,
        config: Arc<VolumeConfig>,
    ) -> Result<(), CallError> {
        crate::validate_name(&config.name)
            .and(crate::validate_size(config.size_bytes))
            .map_err(CallError::Refused)?;
        if self.tombstones.get(&config.volume).is_some_and(|tombstone| tombstone.is_deleted) {
            return Err(CallError::Deleted);
        }
        self.delete_replicas(|replica| {
            replica.is_pending(config.volume) && !config.has_member(replica.id)
        });
        let Some(member) =
            config.voters.iter().find(|it| Endpoint::from(**it) == context.get_endpoint())
        else {
            return Ok(());
        };
        let replica = self.replicas.get_mut(&member.replica).ok_or(CallError::NotFound)?;
        if replica.is_pending(config.volume) {
            replica.lease_expiry = context.now;
            replica.adopt_config(context, &mut self.disk, config);
        }
        Ok(())
    }

    fn record_volume_deletion(&mut self, volume: VolumeId) {
        self.save_tombstone(&VolumeConfig::for_deletion(volume));
        self.delete_replicas(|replica| replica.record.volume == volume);
    }

    /// Deletes the replicas that `location` proves to be obsolete, unless it retains them.
    pub fn retire_replicas(&mut self, context: &mut Context, location: &Location) {
        let config = &location.config;
        for replica in self.replicas.values_mut() {
            if replica.is_diverged_from(&self.disk, config) {
                context.needs_update |= !replica.is_contradicted;
                replica.is_contradicted = true;
                if location.is_committed && !config.has_member(replica.id) {
                    replica.set_condition(context, &mut self.disk, ReplicaCondition::Diverged);
                }
            }
        }
        for retained in config.retained.iter().filter(|_| location.is_committed) {
            if let Some(replica) = self.replicas.get_mut(&retained.member.replica) {
                replica.adopt_retention(context, &mut self.disk, config);
            }
        }
        let is_obsolete = |replica: &Replica| {
            let is_removed = !context.incidents.is_stopped(config.volume)
                && replica.record.condition != ReplicaCondition::Diverged
                && !config.has_member(replica.id)
                && config.get_retained(replica.id).is_none()
                && replica.record.config.as_ref().is_some_and(|own| own.version <= config.version);
            replica.record.volume == config.volume && (config.is_deleted || is_removed)
        };
        if location.is_committed && self.replicas.values().any(is_obsolete) {
            tracing::info!(
                volume = config.name,
                "deleting a replica that the volume no longer has"
            );
            context.needs_update = true;
            self.save_tombstone(config);
            self.delete_replicas(is_obsolete);
        }
    }

    /// Deposes the controller of `location` if a replica in doubt has adopted a later epoch, as an
    /// intact one would by its refusal. Only a later config can show that the replica has diverged.
    pub fn depose_outdated_controller(&self, context: &mut Context, location: &Location) {
        if !location.is_committed || !location.has_controller {
            return;
        }
        let epoch = location.config.version.epoch;
        for replica in self.find_replicas(location.config.volume) {
            if let Some(config) = replica.record.config.clone()
                && !replica.is_intact()
                && config.version.epoch > epoch
            {
                let own = Location { config, is_committed: false, has_controller: false };
                context.send(epoch, Message::Location(own));
            }
        }
    }

    fn save_tombstone(&mut self, config: &VolumeConfig) {
        let known = self.tombstones.get(&config.volume);
        if known.is_none_or(|known| {
            (known.is_deleted, known.version) < (config.is_deleted, config.version)
        }) {
            // Otherwise it stays whole: a replica checks its commits against it, or adopts it.
            let mut tombstone = config.clone();
            if config.is_deleted {
                (tombstone.epoch_history, tombstone.events) = (EpochHistory::default(), Vec::new());
            }
            save_record(&mut self.disk.storage, RecordKey::Tombstone(config.volume), &tombstone);
            let tombstone = Arc::new(tombstone);
            self.new_tombstones.push(tombstone.clone());
            self.tombstones.insert(config.volume, tombstone);
        }
    }

    pub(super) fn delete_expired_pending_replicas(&mut self, now: Duration) {
        self.delete_replicas(|replica| {
            replica.record.config.is_none() && now > replica.lease_expiry + PENDING_TIMEOUT
        });
    }

    pub(super) fn delete_replicas(&mut self, predicate: impl Fn(&Replica) -> bool) {
        for (id, _) in self.replicas.extract_if(.., |_, replica| predicate(replica)) {
            self.disk.writes.release_replica(id);
            self.disk.storage.delete_replica(id);
            self.disk.storage.delete_record(RecordKey::Replica(id));
            self.disk.storage.request_sync();
        }
    }
}

impl Replica {
    fn is_pending(&self, volume: VolumeId) -> bool {
        self.record.volume == volume && self.record.config.is_none() && self.is_intact()
    }
}
