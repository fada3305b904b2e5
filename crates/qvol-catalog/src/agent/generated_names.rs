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
    survey::Surveyor,
};
use crate::{IMAGE_REQUIREMENT, IntentError, VolumeSpec};

/// Covers a few hosts that fail between the survey and the creation of their replica.
const ALLOCATION_TIMEOUT: Duration = Duration::from_secs(12);
/// A busy host can miss a survey, and asking all hosts would then make them busier.
const SAMPLE_ATTEMPT_COUNT: usize = 3;

/// Returns the first config of a volume whose replicas are all pending. `spec.name` is the prefix of its name.
async fn place_replicas(
    context: &Rc<Context>,
    surveyor: &Surveyor,
    spec: &VolumeSpec,
) -> Result<VolumeConfig, Failure> {
    let volume = VolumeId(context.io.generate_id());
    let members = create_pending_replicas(context, surveyor, spec, volume).await?;
    let name = NameKind::Generated.format_name(&spec.name, volume);
    Ok(build_first_config(spec, name, volume, &members))
}

/// Asks only [`VolumeSpec::sampled_hosts`], so that concurrent creates on all hosts do not connect every pair.
pub(super) async fn allocate_in_sample(
    context: &Rc<Context>,
    spec: &VolumeSpec,
) -> Option<VolumeConfig> {
    // Its later surveys do not wait for the hosts that an earlier one found silent.
    let surveyor = Rc::new(Surveyor::for_sample(context.io.clone(), spec.sampled_hosts.clone()));
    let allocate = async || {
        surveyor.survey_hosts(Duration::ZERO).await.ok()?;
        surveyor.state.borrow().has_enough_racks(spec).then_some(())?;
        place_replicas(context, &surveyor, spec).await.ok()
    };
    for _ in (0..SAMPLE_ATTEMPT_COUNT).filter(|_| !spec.sampled_hosts.is_empty()) {
        if let Some(config) = allocate().await {
            return Some(config);
        }
    }
    None
}

/// As [`place_replicas`], among all hosts and with retries.
pub(super) async fn allocate_volume(
    context: &Rc<Context>,
    spec: &VolumeSpec,
    deadline: Duration,
) -> Result<VolumeConfig, IntentError> {
    let io = &context.io;
    let deadline = deadline.min(io.get_time() + ALLOCATION_TIMEOUT);
    let allocate = async || -> Result<_, Failure> {
        context.survey_recently().await?;
        place_replicas(context, &context.surveyor, spec).await
    };
    let mut backoff = Backoff::default();
    loop {
        match allocate().await {
            Ok(config) => return Ok(config),
            // Only the caller can give an image another holder.
            Err(cause)
                if io.get_time() >= deadline || cause.to_string().contains(IMAGE_REQUIREMENT) =>
            {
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
/// Returns when the volume is writable.
pub(super) async fn start_volume(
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
