//! Administrative calls to a controller.

use std::time::Duration;

use super::{
    commands::PendingCommand,
    confirmations::Confirmations,
    membership::{Membership, MoveRequest},
    replication::Replication,
    sessions::Sessions,
    writer_role::WriterRole,
};
use crate::{
    CallError, CallResult, Command, CommandAction, IoError, IoReply, Message, NodeId, Reply,
    VolumeCall, VolumeStatus, context::Context,
};

const MAX_CALL_COUNT: usize = 64;
/// A caller repeats its call twice a second, so after this long it has given up.
const CALL_TIMEOUT: Duration = Duration::from_secs(2);

/// The parts of the controller that calls act on.
pub(super) struct CallTarget<'a> {
    pub replication: &'a mut Replication,
    pub membership: &'a mut Membership,
    pub role: &'a mut WriterRole,
    pub sessions: &'a Sessions,
    pub build_status: &'a dyn Fn(&Context, &Replication, &Membership) -> Option<VolumeStatus>,
}

#[derive(Clone, Debug, Hash)]
struct PendingCall {
    from: NodeId,
    token: u64,
    call: VolumeCall,
    heard_at: Duration,
    is_started: bool,
    /// The call waits until a quorum has confirmed this round.
    round: u64,
    command: Option<PendingCommand>,
}

#[derive(Clone, Debug, Default, Hash)]
pub(super) struct Calls {
    pending: Vec<PendingCall>,
}

impl Calls {
    pub fn get_count(&self) -> usize {
        self.pending.len()
    }

    pub fn add_call(
        &mut self,
        context: &Context,
        confirmations: &mut Confirmations,
        from: NodeId,
        token: u64,
        call: VolumeCall,
    ) {
        let heard_at = context.now;
        if let Some(pending) =
            self.pending.iter_mut().find(|it| (it.from, it.token) == (from, token))
        {
            pending.heard_at = heard_at;
        } else if self.pending.len() < MAX_CALL_COUNT {
            let command = match &call {
                VolumeCall::Command(command) => Some(PendingCommand::new(command.clone())),
                _ => None,
            };
            let needs_round = command.is_some() || call == VolumeCall::GetStatus;
            let round = if needs_round { confirmations.request_round() } else { 0 };
            let is_started = false;
            self.pending.push(PendingCall {
                from,
                token,
                call,
                heard_at,
                is_started,
                round,
                command,
            });
        }
    }

    /// Advances each call, and answers those that are done.
    pub fn advance(
        &mut self,
        context: &mut Context,
        confirmations: &Confirmations,
        target: &mut CallTarget<'_>,
    ) {
        self.pending.retain_mut(|pending| {
            if context.get_elapsed(pending.heard_at) > CALL_TIMEOUT {
                return false;
            }
            let can_run = target.replication.get_group().is_settled()
                && target.replication.is_responding(context)
                && (target.replication.is_serving() || !pending.needs_recovered_entries())
                && confirmations.is_confirmed(pending.round);
            let Some(result) = can_run.then(|| pending.advance(context, target)).flatten() else {
                return true;
            };
            context.send(pending.from, Message::CallReply { token: pending.token, result });
            false
        });
    }
}

impl PendingCall {
    /// A deletion does not, since it may free the space for which those entries wait. Nor does a change
    /// of the writer, whose requests still follow them.
    fn needs_recovered_entries(&self) -> bool {
        use CommandAction::{Cancel, Delete, DeleteSnapshot, FenceWriter, Handover};
        !matches!(
            self.call,
            VolumeCall::GetStatus
                | VolumeCall::Command(Command {
                    action: Delete(_) | DeleteSnapshot(_) | FenceWriter | Handover { .. } | Cancel,
                    ..
                })
        )
    }

    /// Returns the result once there is one. The config is settled.
    fn advance(
        &mut self,
        context: &mut Context,
        target: &mut CallTarget<'_>,
    ) -> Option<CallResult> {
        let CallTarget { replication, membership, role, sessions, build_status } = target;
        let is_first = !std::mem::replace(&mut self.is_started, true);
        if replication.get_config().is_deleted {
            return Some(self.call.get_result_after_deletion(replication.get_config()));
        }
        let is_done = match self.call {
            VolumeCall::GetStatus => Ok(true),
            VolumeCall::Resize { size_bytes } => advance_resize(context, replication, size_bytes),
            VolumeCall::Move { from, to } => {
                let request = MoveRequest { from, to, slot: None, is_pinned: true };
                membership.advance_move(context, replication, request, is_first)
            }
            VolumeCall::Relocate { from, to, slot } => {
                let request = MoveRequest { from, to, slot, is_pinned: false };
                membership.advance_move(context, replication, request, is_first)
            }
            VolumeCall::AbortMove => Ok(membership.advance_abort(context, replication)),
            VolumeCall::ReconnectGuest(ref name) => {
                sessions.reconnect_guest(context, replication.get_group(), name).map(|()| true)
            }
            VolumeCall::ListChanges { .. } | VolumeCall::ReadSnapshot { .. } => {
                unreachable!("the controller starts a read for it")
            }
            VolumeCall::Command(_) => {
                let outcome = self.command.as_mut()?.advance(context, replication, role, sessions);
                return Some(outcome.transpose()?.map(Reply::Outcome));
            }
        };
        match is_done {
            Ok(true) => {
                Some(Ok(Reply::Volume(Box::new(build_status(context, replication, membership)?))))
            }
            Ok(false) => None,
            Err(error) => Some(Err(error)),
        }
    }
}

/// Returns the answer to [`VolumeCall::ListChanges`] or [`VolumeCall::ReadSnapshot`].
pub(super) fn convert_read_result(result: Result<IoReply, IoError>) -> CallResult {
    match result {
        Ok(IoReply::Changes(extents)) => Ok(Reply::Changes(extents)),
        Ok(reply) => Ok(Reply::Read(reply)),
        Err(IoError::SnapshotDeleted) => Err(CallError::NotFound),
        Err(error) => Err(CallError::Refused(error.to_string())),
    }
}

fn advance_resize(
    context: &mut Context,
    replication: &mut Replication,
    size_bytes: u64,
) -> Result<bool, CallError> {
    crate::validate_size(size_bytes).map_err(CallError::Refused)?;
    let old_bytes = replication.get_config().size_bytes;
    if size_bytes < old_bytes {
        let reason = format!(
            "a volume cannot shrink: it has {old_bytes} bytes, and {size_bytes} were requested"
        );
        return Err(CallError::Refused(reason));
    }
    if size_bytes > old_bytes {
        let description = format!("resized from {old_bytes} to {size_bytes} bytes");
        replication
            .propose_config(context, Some(description), |config| config.size_bytes = size_bytes);
    }
    Ok(size_bytes == old_bytes)
}
