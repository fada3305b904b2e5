//! Follows which members are of no use and for how long, and decides when one is to be replaced.

use std::{collections::BTreeMap, time::Duration};

use super::replication::{Follower, Group};
use crate::{Member, context::Context, flow::Exchange};

/// A member must be well for this long to end an unhealthy period, or a flapping one is never
/// replaced. Nothing is replaced sooner, even if that is urgent.
const MAX_RECOVERY_TIME: Duration = Duration::from_secs(10);

/// The first and the latest time at which a condition held. It may have paused in between.
#[derive(Clone, Copy, Debug, Hash)]
struct Period {
    started_at: Duration,
    seen_at: Duration,
}

impl Period {
    fn update(period: &mut Option<Self>, holds: bool, now: Duration, max_pause: Duration) {
        if holds {
            period.get_or_insert(Self { started_at: now, seen_at: now }).seen_at = now;
        }
        period.take_if(|period| now > period.seen_at + max_pause);
    }

    fn lasts(period: Option<Self>, length: Duration) -> bool {
        period.is_some_and(|period| period.seen_at - period.started_at >= length)
    }
}

#[derive(Clone, Copy, Debug, Default, Hash)]
struct Absence {
    /// Of being unreachable, full or skipped.
    period: Option<Period>,
    /// How often the member has answered again in that period.
    return_count: u32,
    is_unreachable: bool,
    /// Of answering, and storing entries much later than another member.
    slow_period: Option<Period>,
}

#[derive(Clone, Debug, Default, Hash)]
pub(super) struct Absences {
    members: BTreeMap<Member, Absence>,
}

fn is_unhealthy(context: &Context, follower: &Follower) -> bool {
    !follower.is_reachable(context) || follower.is_full() || !follower.is_following()
}

/// Whether the member's writes are slow for a guest, and those of another member are not. If all
/// are slow, a new replica would only add to their load.
fn has_slow_writes(context: &Context, group: &Group, follower: &Follower) -> bool {
    let find_mean = |follower: &Follower| {
        let latency = context.latencies.get(follower.get_member(), Exchange::Write);
        let is_stalled = follower.get_report().is_some_and(|report| report.is_stalled);
        let mean = if is_stalled {
            Some(context.settings.failure_timeout)
        } else {
            latency.find_recent_mean(context.now)
        };
        mean.filter(|_| follower.is_reachable(context))
    };
    let fastest = group.get_followers().iter().filter_map(find_mean).min().unwrap_or_default();
    find_mean(follower) > Some((fastest * 4).max(context.settings.failure_timeout / 20))
}

impl Absences {
    pub fn update(&mut self, context: &Context, group: &Group) {
        let (now, followers) = (context.now, group.get_followers());
        let recovery_time = MAX_RECOVERY_TIME.min(context.settings.replace_delay / 2);
        self.members.retain(|member, _| group.find_index(*member).is_some());
        for follower in followers {
            let absence = self.members.entry(follower.get_member()).or_default();
            Period::update(
                &mut absence.period,
                is_unhealthy(context, follower),
                now,
                recovery_time,
            );
            // The silence before a new controller's first reply is none.
            let is_unreachable =
                follower.get_heard_at().is_some() && !follower.is_reachable(context);
            absence.return_count += u32::from(absence.is_unreachable && !is_unreachable);
            absence.is_unreachable = is_unreachable;
            if absence.period.is_none() {
                absence.return_count = 0;
            }
            let is_slow = has_slow_writes(context, group, follower);
            Period::update(
                &mut absence.slow_period,
                is_slow,
                now,
                context.settings.failure_timeout * 2,
            );
        }
    }

    fn get_absence(&self, follower: &Follower) -> Absence {
        self.members.get(&follower.get_member()).copied().unwrap_or_default()
    }

    /// Whether the member has been mostly of no use for `delay`, and is not complete now.
    pub fn is_absent(&self, context: &Context, follower: &Follower, delay: Duration) -> bool {
        Period::lasts(self.get_absence(follower).period, delay) && !follower.is_complete(context)
    }

    /// Returns a member to replace, and why. One that seldom answers is replaced as a dead one is:
    /// most of the time, the volume has only two copies.
    pub fn find_replaceable(
        &self,
        context: &Context,
        group: &Group,
    ) -> Option<(Member, &'static str)> {
        // Without the missing member, every commit waits for the slow one.
        let is_urgent = group.get_followers().iter().any(|it| {
            !is_unhealthy(context, it)
                && Period::lasts(self.get_absence(it).slow_period, MAX_RECOVERY_TIME)
        });
        group.get_followers().iter().find_map(|follower| {
            let reason = if self.is_absent(context, follower, context.settings.replace_delay) {
                match self.is_slow(context, follower) {
                    true => "is slow, not dead",
                    false => "has been unreachable, full or skipped for replace_delay",
                }
            } else if is_urgent
                && is_unhealthy(context, follower)
                && self.is_absent(context, follower, MAX_RECOVERY_TIME)
            {
                "is missing while another member is very slow"
            } else {
                return None;
            };
            Some((follower.get_member(), reason))
        })
    }

    /// Whether the member is alive, and answers only now and then or much later than the others.
    pub fn is_slow(&self, context: &Context, follower: &Follower) -> bool {
        let Absence { period, return_count, slow_period, .. } = self.get_absence(follower);
        // It is dead once its silence is twice as long as its usual one.
        let is_intermittent = |(period, heard_at): (Period, Duration)| {
            let cycle = heard_at.saturating_sub(period.started_at) / return_count;
            context.get_elapsed(heard_at) < cycle * 2
        };
        (return_count >= 2 && period.zip(follower.get_heard_at()).is_some_and(is_intermittent))
            || Period::lasts(slow_period, MAX_RECOVERY_TIME / 2)
    }
}
