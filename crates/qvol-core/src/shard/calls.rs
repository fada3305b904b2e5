//! Runs the administrative calls that the gateway passes on. Each is answered once its effect is durable.

use std::{sync::Arc, time::Duration};

use super::{
    ReplicaSet,
    commands::{check_command, finish_command},
    context::Context,
    disk::{AfterSync, Disk},
    images::ImageWorker,
    majority_probes::{Caller, MajorityProbes},
    repair::scrub::Scrubber,
    replicas::Replicas,
    rollback::verdict::declare_copy_exact,
    space::SpaceRequest,
};
use crate::{CallError, CallResult, Copies, HostCall, Message, Reply, Storage};

#[derive(Clone, Debug, Default)]
pub(super) struct Calls {
    probes: MajorityProbes,
}

impl Calls {
    pub fn answer_call(
        &mut self,
        context: &mut Context,
        ReplicaSet { disk, replicas, scrubber, image_worker, .. }: &mut ReplicaSet<impl Storage>,
        caller: Caller,
        call: HostCall,
    ) {
        context.needs_update = true;
        let result = match call {
            HostCall::CommandReplica(command) => {
                match check_command(context, disk, replicas, &command) {
                    Ok(config) => return self.probes.start_probe(context, caller, command, config),
                    Err(outcome) => Ok(Reply::Outcome(outcome)),
                }
            }
            _ => run_call(context, disk, replicas, scrubber, image_worker, call),
        };
        reply_after_sync(context, disk, caller, result);
    }

    /// Takes a host's answer to a majority probe.
    pub fn handle_copies(&mut self, token: u64, copies: &Copies) {
        self.probes.handle_answer(token, copies);
    }

    /// Obeys or refuses each command whose probe has ended. `uptime` includes the thread's pauses.
    pub fn advance_commands(
        &mut self,
        context: &mut Context,
        disk: &mut Disk<impl Storage>,
        replicas: &mut Replicas,
        uptime: Duration,
    ) {
        for (caller, command, finding) in self.probes.poll_probes(context, uptime) {
            let outcome = finish_command(context, disk, replicas, &command, finding);
            reply_after_sync(context, disk, caller, Ok(Reply::Outcome(outcome)));
        }
    }
}

fn reply_after_sync(
    context: &Context,
    disk: &mut Disk<impl Storage>,
    (to, token): Caller,
    result: CallResult,
) {
    let message = Message::CallReply { token, result };
    disk.run_after_sync(context, AfterSync::Send { to, message });
}

fn run_call(
    context: &mut Context,
    disk: &mut Disk<impl Storage>,
    replicas: &mut Replicas,
    scrubber: &mut Scrubber,
    image_worker: &mut ImageWorker,
    call: HostCall,
) -> CallResult {
    match call {
        HostCall::GetStatus
        | HostCall::GetBriefStatus
        | HostCall::GetNamedStatus(_)
        | HostCall::GetStatusPage { .. }
        | HostCall::ListBusyVolumes { .. }
        | HostCall::FindReplicas(_)
        | HostCall::ListCopies(_)
        | HostCall::ListUnrecordedDeletions { .. }
        | HostCall::GetListing(_)
        | HostCall::ChangeDisk(_)
        | HostCall::MergePolicy(_)
        | HostCall::SetResyncLimits(_)
        | HostCall::CommandReplica(_) => {
            return Err(CallError::NotFound);
        }
        HostCall::CreateReplica { volume, required_bytes, is_learner, image } => {
            let request = SpaceRequest { volume, required_bytes, is_learner, image };
            let result = replicas.create_replica(context, disk, request);
            return Ok(Reply::Replica(context.build_member(result.map_err(CallError::Refused)?)));
        }
        HostCall::Image(call) => {
            let totals = replicas.update_totals(context, disk);
            return image_worker.run_call(context, disk, totals, call);
        }
        HostCall::ActivateVolume(config) => {
            replicas.activate_volume(context, disk, Arc::from(config))?
        }
        HostCall::DiscardPendingReplica(volume) => {
            replicas.delete_replicas(disk, &replicas.find_ids(volume, |it| it.is_pending(volume)));
        }
        HostCall::ForgetDeletion { volume, epoch } => {
            replicas.tombstones.forget_deletion(&mut disk.storage, volume, epoch);
        }
        HostCall::ConfirmRecordedDeletions(volumes) => {
            for volume in volumes {
                replicas.tombstones.confirm_store(&mut disk.storage, volume);
            }
        }
        HostCall::DeclareCopyExact { boot_number }
        | HostCall::DeclareDiskExact { boot_number, .. } => {
            declare_copy_exact(context, disk, replicas, boot_number)?
        }
        HostCall::SyncDisks | HostCall::SyncSlots(_) => disk.save_node_record(),
        HostCall::StoreResyncOverride(other) => disk.merge_resync_override(other),
        HostCall::StartScrub(volume) => {
            // The disk can also hold a pending or a former member of the volume.
            let mut intact = replicas.find_by_volume(volume).filter(|it| it.is_intact()).peekable();
            intact.peek().ok_or(CallError::NotFound)?;
            for replica in intact {
                scrubber.request_scrub(replica.id);
                if let Some(image) = replica.record.get_image() {
                    image_worker.request_scrub(disk, image.get_id());
                }
            }
        }
    }
    Ok(Reply::Done)
}
