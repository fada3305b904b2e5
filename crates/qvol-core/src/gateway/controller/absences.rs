//! Follows which members are of no use and for how long, and decides when one is to be replaced.

use std::{collections::BTreeMap, time::Duration};

use super::replication::{Follower, Group};
use crate::{
    Member, context::Context, flow::Exchange, protocol::elapsed::MemberAbsence,
    timing::STARTUP_GRACE,
};

/// An absence ends once the member has answered for this long and is complete, or a flapping one is
/// never replaced. Nothing is replaced sooner, even if that is urgent.
const MAX_RECOVERY_TIME: Duration = Duration::from_secs(10);

/// The first and the latest time at which a condition held. It may have paused in between.
#[derive(Clone, Copy, Debug, Hash)]
struct Period {
    started_at: Duration,
    seen_at: Duration,
    /// Its length under earlier controllers.
    inherited_length: Duration,
}

impl Period {
    fn new(inherited_length: Duration, seen_at: Duration) -> Self {
        Self { started_at: seen_at, seen_at, inherited_length }
    }

    fn get_length(period: Option<Self>) -> Duration {
        let get_length = |it: Self| it.inherited_length.saturating_add(it.seen_at - it.started_at);
        period.map(get_length).unwrap_or_default()
    }

    fn update(period: &mut Option<Self>, holds: bool, now: Duration, max_pause: Duration) {
        if holds {
            period.get_or_insert(Self::new(Duration::ZERO, now)).seen_at = now;
        }
        period.take_if(|period| now > period.seen_at.saturating_add(max_pause));
    }

    fn lasts(period: Option<Self>, length: Duration) -> bool {
        period.is_some() && Self::get_length(period) >= length
    }
}

#[derive(Clone, Copy, Debug, Default, Hash)]
struct Absence {
    /// Of being unreachable, full or skipped. A resync neither ends nor extends it.
    period: Option<Period>,
    /// How often the member has answered again in that period.
    return_count: u32,
    is_unreachable: bool,
    /// Of answering, and being skipped or storing entries much later than another member.
    slow_period: Option<Period>,
    /// Of silence, until the member's first reply to this controller.
    silent_period: Option<Period>,
    resync_chunk_count: Option<u32>,
}

#[derive(Clone, Debug, Default, Hash)]
pub(super) struct Absences {
    members: BTreeMap<Member, Absence>,
}

fn is_unhealthy(context: &Context, follower: &Follower) -> bool {
    !follower.is_reachable(context) || follower.is_full() || !follower.is_following()
}

fn get_recovery_time(context: &Context) -> Duration {
    MAX_RECOVERY_TIME.min(context.settings.replace_delay / 2)
}

fn find_write_latency(context: &Context, follower: &Follower) -> Option<Duration> {
    let mean = match follower.get_report().is_some_and(|report| report.is_stalled) {
        true => Some(context.settings.failure_timeout),
        false => context
            .latencies
            .get(follower.get_member(), Exchange::Write)
            .find_recent_mean(context.now),
    };
    mean.filter(|_| follower.is_reachable(context))
}

/// Whether the member's writes are slow for a guest, and those of another member are not. If all
/// are slow, a new replica would only add to their load.
fn has_slow_writes(context: &Context, group: &Group, follower: &Follower) -> bool {
    let find_mean = |follower: &Follower| find_write_latency(context, follower);
    let fastest = group.get_followers().iter().filter_map(find_mean).min().unwrap_or_default();
    find_mean(follower) > Some((fastest * 4).max(context.settings.failure_timeout / 20))
}

impl Absences {
    pub fn new(inherited: &[MemberAbsence], now: Duration) -> Self {
        let to_period = |length: Duration, pause| {
            (!length.is_zero()).then(|| Period::new(length, now.saturating_sub(pause)))
        };
        let to_entry = |&MemberAbsence { member, silence, length, pause }: &MemberAbsence| {
            let (period, silent_period) =
                (to_period(length, pause), to_period(silence, Duration::ZERO));
            (member, Absence { period, silent_period, ..Absence::default() })
        };
        Self { members: inherited.iter().map(to_entry).collect() }
    }

    /// Returns the input of a successor's [`Self::new`].
    pub fn list_elapsed(&self, context: &Context, group: &Group) -> Vec<MemberAbsence> {
        let to_elapsed = |follower: &Follower| {
            let Absence { period, silent_period, .. } = self.get_absence(follower);
            let silence = match follower.get_heard_at() {
                Some(_) if follower.is_reachable(context) => Duration::ZERO,
                Some(heard_at) => context.get_elapsed(heard_at),
                None => Period::get_length(silent_period),
            };
            let pause = period.map(|it| context.get_elapsed(it.seen_at)).unwrap_or_default();
            let (member, length) = (follower.get_member(), Period::get_length(period));
            (silence.max(length) > Duration::ZERO).then_some(MemberAbsence {
                member,
                silence,
                length,
                pause,
            })
        };
        group.get_followers().iter().filter_map(to_elapsed).collect()
    }

    /// Returns the longest absence of a member that is not complete now, including its resync.
    pub fn get_max_length(&self, context: &Context, group: &Group) -> Duration {
        let incomplete = group.get_followers().iter().filter(|it| !it.is_complete(context));
        incomplete
            .filter_map(|it| self.get_absence(it).period)
            .map(|it| Period::get_length(Some(it)).saturating_add(context.get_elapsed(it.seen_at)))
            .max()
            .unwrap_or_default()
    }

    pub fn update(&mut self, context: &Context, group: &Group) {
        let (now, followers) = (context.now, group.get_followers());
        self.members.retain(|member, _| group.find_index(*member).is_some());
        for follower in followers {
            let absence = self.members.entry(follower.get_member()).or_default();
            // The wait for each new controller's first reply must not add up to an absence.
            let is_unheard = follower.get_heard_at().is_none();
            Period::update(&mut absence.silent_period, is_unheard, now, Duration::ZERO);
            let is_awaited = is_unheard
                && !Period::lasts(absence.silent_period, context.settings.failure_timeout);
            let is_absent = !is_awaited && is_unhealthy(context, follower);
            let max_pause = match follower.is_complete(context) {
                true => get_recovery_time(context),
                false => Duration::MAX,
            };
            Period::update(&mut absence.period, is_absent, now, max_pause);
            // A learner whose copy advances is of use, however often it is skipped.
            if let Some(count) = follower.get_report().map(|report| report.resync_chunk_count)
                && absence.resync_chunk_count.replace(count).is_some_and(|old| old != count)
                && !group.get_config().has_voter(follower.get_member().replica)
            {
                absence.period = None;
            }
            let is_unreachable =
                follower.get_heard_at().is_some() && !follower.is_reachable(context);
            absence.return_count += u32::from(absence.is_unreachable && !is_unreachable);
            absence.is_unreachable = is_unreachable;
            if absence.period.is_none() {
                absence.return_count = 0;
            }
            let is_skipped = follower.is_reachable(context) && !follower.is_following();
            let is_slow = is_skipped || has_slow_writes(context, group, follower);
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

    /// Returns the member's absence, unless it has resynced without interruption for the recovery time.
    fn find_recent_period(&self, context: &Context, follower: &Follower) -> Option<Period> {
        let period = self.get_absence(follower).period;
        period.filter(|it| context.get_elapsed(it.seen_at) <= get_recovery_time(context))
    }

    /// Whether the member has been mostly of no use for `delay`, and is not complete now.
    pub fn is_absent(&self, context: &Context, follower: &Follower, delay: Duration) -> bool {
        Period::lasts(self.find_recent_period(context, follower), delay)
            && !follower.is_complete(context)
    }

    /// Whether the member is complete, and has been for the recovery time if it was absent.
    pub fn has_recovered(&self, context: &Context, follower: &Follower) -> bool {
        follower.is_complete(context) && self.get_absence(follower).period.is_none()
    }

    /// Returns a member to replace, and why. One that seldom answers is replaced as a dead one is:
    /// most of the time, the volume has only two copies.
    pub fn find_replaceable(
        &self,
        context: &Context,
        group: &Group,
    ) -> Option<(Member, &'static str)> {
        // An absence can be older than this process, which cannot tell a mass outage yet.
        if context.now < STARTUP_GRACE.min(context.settings.replace_delay) / 2 {
            return None;
        }
        // Without the missing member, every commit waits for the slow one.
        let is_urgent = group.get_followers().iter().any(|it| {
            !is_unhealthy(context, it)
                && Period::lasts(self.get_absence(it).slow_period, MAX_RECOVERY_TIME)
                && find_write_latency(context, it) >= Some(context.settings.failure_timeout / 5)
        });
        group.get_followers().iter().find_map(|follower| {
            let reason = if self.is_absent(context, follower, context.settings.replace_delay) {
                match self.is_slow(context, follower) {
                    true => "is slow, not dead",
                    false => "has been unreachable, full or skipped for replace_delay",
                }
            } else if is_urgent
                && !follower.is_reachable(context)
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
        let Absence { return_count, slow_period, .. } = self.get_absence(follower);
        let period = self.find_recent_period(context, follower);
        // It is dead once its silence is twice as long as its usual one.
        let is_intermittent = |(period, heard_at): (Period, Duration)| {
            let cycle = heard_at.saturating_sub(period.started_at) / return_count;
            context.get_elapsed(heard_at) < cycle * 2
        };
        (return_count >= 2 && period.zip(follower.get_heard_at()).is_some_and(is_intermittent))
            || Period::lasts(slow_period, MAX_RECOVERY_TIME / 2)
    }
}
