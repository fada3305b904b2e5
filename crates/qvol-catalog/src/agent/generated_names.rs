//! Creates a volume whose name contains its id. That needs no store, and records no intent.
//!
//! Each attempt has a new random id, and only this task activates it, with one config. If the task
//! ends early, pending replicas expire, and one active replica activates the others. The reconciler
//! lists the volume once a host reports it.

use std::{rc::Rc, time::Duration};

use qvol_core::{
    CallError, NameKind, VolumeCall, VolumeConfig, VolumeId, VolumeLocation, flow::Backoff,
};

use super::{
    context::Context,
    create::{activate_replicas, build_deleted_error, build_first_config, create_pending_replicas},
    io::Failure,
};
use crate::{IntentError, VolumeSpec};

/// Covers a few hosts that fail between the survey and the creation of their replica.
const ALLOCATION_TIMEOUT: Duration = Duration::from_secs(12);

/// `spec.name` is the prefix of the name. Returns when the volume is writable.
pub(super) async fn create_generated_volume(
    context: &Rc<Context>,
    spec: &VolumeSpec,
    deadline: Duration,
) -> Result<VolumeLocation, IntentError> {
    let config = allocate_volume(context, spec, deadline).await?;
    start_volume(context, &config, deadline).await
}

/// Returns the first config of a volume whose replicas are all pending.
async fn allocate_volume(
    context: &Rc<Context>,
    spec: &VolumeSpec,
    deadline: Duration,
) -> Result<VolumeConfig, IntentError> {
    let io = &context.io;
    let deadline = deadline.min(io.get_time() + ALLOCATION_TIMEOUT);
    let allocate = async || -> Result<_, Failure> {
        context.survey_recently().await?;
        let volume = VolumeId(io.generate_id());
        let members = create_pending_replicas(context, spec, volume).await?;
        let name = NameKind::Generated.format_name(&spec.name, volume);
        Ok(build_first_config(spec, name, volume, &members))
    };
    let mut backoff = Backoff::default();
    loop {
        match allocate().await {
            Ok(config) => return Ok(config),
            Err(cause) if io.get_time() >= deadline => {
                return Err(IntentError::Unavailable(format!(
                    "cannot place a volume with the prefix {}: {cause}. No volume was created: see \
                     `qvol host list`, and retry",
                    spec.name
                )));
            }
            Err(_) => io.wait_for_retry(&mut backoff).await,
        }
    }
}

/// An activation creates no replica, so a repeated or delayed one cannot revive a deleted volume.
async fn start_volume(
    context: &Context,
    config: &VolumeConfig,
    deadline: Duration,
) -> Result<VolumeLocation, IntentError> {
    let (io, location) = (&context.io, VolumeLocation::from(config));
    let mut backoff = Backoff::default();
    loop {
        let missing_count = activate_replicas(context, config).await;
        match io.call_volume(&location, VolumeCall::GetStatus).await {
            Ok(status) => return Ok(VolumeLocation::from(&*status.config)),
            Err(CallError::Deleted) => return Err(build_deleted_error(&config.name)),
            Err(cause) if missing_count * 2 > config.voters.len() || io.get_time() >= deadline => {
                return Err(IntentError::UnknownOutcome(format!(
                    "volume {0} has not started ({cause}), and may start when its hosts return: \
                     see `qvol volume show {0}`",
                    config.name
                )));
            }
            Err(_) => io.wait_for_retry(&mut backoff).await,
        }
    }
}
