//! The clients that have left a session, until the config no longer records them.

use std::time::Duration;

use super::{connections::RoleView, restart::SavedDeparture};
use crate::{ClientId, Departure};

/// A departure without effect, and a closed session, stay this long in case a claim is on its way.
pub(super) const LINGER_TIME: Duration = Duration::from_secs(2);

#[derive(Clone, Debug, Hash)]
struct PendingDeparture {
    departure: Departure,
    /// [`LINGER_TIME`] counts from here.
    closed_at: Duration,
    /// The connection closed with a claim waiting, which may still commit.
    has_claim: bool,
    /// It can take effect at any time now.
    is_reported: bool,
}

#[derive(Clone, Debug, Default, Hash)]
pub(super) struct Departures(Vec<PendingDeparture>);

impl Departures {
    pub fn save(&self) -> Vec<SavedDeparture> {
        let save = |PendingDeparture { departure, has_claim, is_reported, .. }| SavedDeparture {
            departure,
            has_claim,
            is_reported,
        };
        self.0.iter().cloned().map(save).collect()
    }

    /// [`LINGER_TIME`] starts again.
    pub fn restore(saved: Vec<SavedDeparture>) -> Self {
        let restore = |SavedDeparture { departure, has_claim, is_reported }| PendingDeparture {
            departure,
            closed_at: Duration::ZERO,
            has_claim,
            is_reported,
        };
        Self(saved.into_iter().map(restore).collect())
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn insert(&mut self, now: Duration, mut departure: Departure, mut has_claim: bool) {
        let is_repeated = |it: &mut PendingDeparture| {
            !it.is_reported
                && departure.client.is_plain()
                && it.departure.client == departure.client
        };
        for earlier in Vec::from_iter(self.0.extract_if(.., is_repeated)) {
            has_claim |= earlier.has_claim;
            departure.is_writer_disconnect |= earlier.departure.is_writer_disconnect;
        }
        self.0.push(PendingDeparture { departure, closed_at: now, has_claim, is_reported: false });
    }

    /// Returns the clients whose departure has yet to change the config.
    pub fn list_leaving_clients(&self, view: RoleView<'_>) -> impl Iterator<Item = &ClientId> {
        let departures = self.0.iter().map(|pending| &pending.departure);
        departures.filter(move |it| view.is_changed_by(it)).map(|departure| &departure.client)
    }

    /// Whether the role of the plain tool `client` may be released at any time, so that it must not write.
    pub fn is_releasing(&self, client: &ClientId) -> bool {
        client.is_plain()
            && self.0.iter().any(|it| it.is_reported && it.departure.client.may_be(client))
    }

    /// Forgets the reported departures that have taken effect.
    pub fn apply_config(&mut self, view: RoleView<'_>) {
        self.0.retain(|pending| !pending.is_reported || view.is_changed_by(&pending.departure));
    }

    /// Forgets the departures that have had no effect for [`LINGER_TIME`]. Time without `has_status`
    /// does not count after a claim, which may commit when the outage ends.
    pub fn remove_expired(&mut self, now: Duration, view: RoleView<'_>, has_status: bool) {
        self.0.retain_mut(|pending| {
            if pending.has_claim && !has_status {
                pending.closed_at = now;
            }
            now <= pending.closed_at + LINGER_TIME || view.is_changed_by(&pending.departure)
        });
    }

    /// Starts to report the departures that would change the config. It drops those for which
    /// `is_connected` holds, because another close will follow.
    pub fn start_reports(
        &mut self,
        view: RoleView<'_>,
        mut is_connected: impl FnMut(&Departure) -> bool,
    ) {
        self.0.retain_mut(|PendingDeparture { departure, is_reported, .. }| {
            if *is_reported || !view.is_changed_by(departure) {
                return true;
            }
            *is_reported = !is_connected(departure);
            *is_reported
        });
    }

    pub fn list_reported(&self) -> impl Iterator<Item = &Departure> {
        self.0.iter().filter(|pending| pending.is_reported).map(|pending| &pending.departure)
    }
}
