//! Administrative calls to a controller, and the status that answers them.

use std::time::Duration;

use super::{Controller, commands::PendingCommand};
use crate::{
    CallError, CallResult, MemberState, MemberStatus, Message, NodeId, Reply, VolumeCall,
    VolumeState, VolumeStatus, context::Context,
};

const MAX_CALL_COUNT: usize = 64;
/// A caller repeats its call twice a second, so after this long it has given up.
const CALL_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Clone, Debug, Hash)]
pub(super) struct PendingCall {
    from: NodeId,
    token: u64,
    call: VolumeCall,
    heard_at: Duration,
    is_started: bool,
    /// The call waits until a quorum has confirmed this round.
    round: u64,
    command: Option<PendingCommand>,
}

impl Controller {
    pub fn handle_call(&mut self, context: &Context, from: NodeId, token: u64, call: VolumeCall) {
        let heard_at = context.now;
        if let Some(pending) =
            self.calls.iter_mut().find(|pending| (pending.from, pending.token) == (from, token))
        {
            pending.heard_at = heard_at;
        } else if self.calls.len() < MAX_CALL_COUNT {
            let command = match &call {
                VolumeCall::Command(command) => Some(PendingCommand::new(command.clone())),
                _ => None,
            };
            let needs_round = command.is_some() || call == VolumeCall::GetStatus;
            let round = if needs_round { self.confirmations.request_round() } else { 0 };
            let is_started = false;
            self.calls.push(PendingCall {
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

    pub(super) fn advance_calls(&mut self, context: &mut Context) {
        for mut pending in std::mem::take(&mut self.calls) {
            if context.get_elapsed(pending.heard_at) > CALL_TIMEOUT {
                continue;
            }
            let can_run = self.is_config_settled()
                && self.has_progress(context)
                && self.confirmations.is_confirmed(pending.round);
            match can_run.then(|| self.advance_call(context, &mut pending)).flatten() {
                Some(result) => {
                    context.send(pending.from, Message::CallReply { token: pending.token, result })
                }
                None => self.calls.push(pending),
            }
        }
    }

    /// Returns the result once there is one. The config is settled.
    fn advance_call(
        &mut self,
        context: &mut Context,
        pending: &mut PendingCall,
    ) -> Option<CallResult> {
        let is_first = !std::mem::replace(&mut pending.is_started, true);
        if self.config.is_deleted {
            return Some(pending.call.get_result_after_deletion(&self.config));
        }
        let is_done = match pending.call {
            VolumeCall::GetStatus => Ok(true),
            VolumeCall::Resize { size_bytes } => self.advance_resize(context, size_bytes),
            VolumeCall::Move { from, to } => self.advance_move(context, from, to, is_first),
            VolumeCall::AbortMove => Ok(self.advance_abort(context)),
            VolumeCall::Command(_) => {
                let outcome = pending.command.as_mut()?.advance(context, self).transpose()?;
                return Some(outcome.map(Reply::Outcome));
            }
        };
        match is_done {
            Ok(true) => {
                self.build_status(context).map(|status| Ok(Reply::Volume(Box::new(status))))
            }
            Ok(false) => None,
            Err(error) => Some(Err(error)),
        }
    }

    fn advance_resize(
        &mut self,
        context: &mut Context,
        size_bytes: u64,
    ) -> Result<bool, CallError> {
        crate::validate_size(size_bytes).map_err(CallError::Refused)?;
        let old_bytes = self.config.size_bytes;
        if size_bytes < old_bytes {
            let reason = format!(
                "a volume cannot shrink: it has {old_bytes} bytes, and {size_bytes} were requested"
            );
            return Err(CallError::Refused(reason));
        }
        if size_bytes > old_bytes {
            let description = format!("resized from {old_bytes} to {size_bytes} bytes");
            self.propose_config(context, Some(description), |config| {
                config.size_bytes = size_bytes
            });
        }
        Ok(size_bytes == old_bytes)
    }

    pub(super) fn compute_state(&self, context: &Context) -> VolumeState {
        let has_state =
            |state| self.followers.iter().any(|follower| follower.get_state(context) == state);
        if !self.has_progress(context) {
            VolumeState::Unavailable
        } else if self.is_changing_members() {
            VolumeState::Rebuilding
        } else if [MemberState::Unreachable, MemberState::Full, MemberState::Lost]
            .into_iter()
            .any(has_state)
            || self.config.voters.len() < crate::REPLICA_COUNT
        {
            VolumeState::Degraded
        } else if has_state(MemberState::Stale) {
            VolumeState::Rebuilding
        } else {
            VolumeState::Healthy
        }
    }

    pub fn build_status(&self, context: &Context) -> Option<VolumeStatus> {
        let config = self.committed_config.clone()?;
        let members = config
            .get_members()
            .filter_map(|member| self.get_follower(member))
            .map(|follower| MemberStatus {
                member: follower.member,
                is_voter: config.has_voter(follower.member.replica),
                state: follower.get_state(context),
                complete_index: follower.get_complete_index(),
            })
            .collect();
        let state = self.compute_state(context);
        Some(VolumeStatus {
            state,
            state_age: if state == self.state.0 {
                context.get_elapsed(self.state.1)
            } else {
                Duration::ZERO
            },
            commit_index: self.commit_index,
            members,
            frontends: self.list_frontends(),
            connected_clients: self.list_connected_clients(),
            failed_read_count: self.failed_read_count,
            config,
        })
    }
}
