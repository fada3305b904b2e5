//! The timers that outlive a controller. Its leases carry them to the replicas, whose promises pass
//! them to the successor. They are durations, so no two clocks are compared.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::Member;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ElapsedTimes {
    pub absences: Vec<MemberAbsence>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct MemberAbsence {
    pub member: Member,
    /// For how long no controller has heard the member. Zero while it is reachable.
    pub silence: Duration,
    /// For how long it was mostly unreachable, full or skipped.
    pub length: Duration,
    /// For how long it has been well since.
    pub pause: Duration,
}
