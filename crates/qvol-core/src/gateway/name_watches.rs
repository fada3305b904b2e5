//! Ends the connections whose plain name turns out to belong to a newer volume.
//!
//! A handshake does not wait for slow hosts, so it can open an older volume of its name. Once a newer
//! one is known, the name is resolved again, which excludes leftovers of deleted volumes.

use std::{collections::BTreeMap, time::Duration};

use super::{Gateway, lookup::Waiter, resolution::ResolutionResult};
use crate::{ConnectionId, OpenError, VolumeLocation};

const CHECK_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Clone, Debug, Default, Hash)]
struct Watch {
    /// The newest volume that a host has named since the last resolution.
    rival: Option<VolumeLocation>,
    is_resolving: bool,
}

#[derive(Clone, Debug, Default, Hash)]
pub(super) struct NameWatches {
    watches: BTreeMap<ConnectionId, Watch>,
    checked_at: Duration,
}

impl NameWatches {
    pub fn remove_connection(&mut self, connection: ConnectionId) -> bool {
        self.watches.remove(&connection).is_some_and(|watch| watch.is_resolving)
    }
}

impl Gateway {
    /// Call this for each connection without a volume id after [`Gateway::restore_frontend`].
    pub fn watch_name(&mut self, connection: ConnectionId) {
        self.name_watches.watches.entry(connection).or_default();
    }

    /// Takes a conflict from a name check, whose handshake may have ended.
    pub(super) fn record_late_rival(&mut self, name: &str, rival: &VolumeLocation) {
        for (connection, watch) in &mut self.name_watches.watches {
            if self.frontend.find_config(*connection).is_some_and(|config| config.name == name)
                && watch
                    .rival
                    .as_ref()
                    .is_none_or(|it| it.created_unix_time < rival.created_unix_time)
            {
                watch.rival = Some(rival.clone());
            }
        }
    }

    pub(super) fn check_name_watches(&mut self) {
        if self.context.get_elapsed(self.name_watches.checked_at) < CHECK_INTERVAL {
            return;
        }
        self.name_watches.checked_at = self.context.now;
        let catalog = self.context.directory.get_catalog();
        let mut contested = Vec::new();
        let watches = self.name_watches.watches.iter_mut().filter(|(_, it)| !it.is_resolving);
        for (&connection, watch) in watches {
            let Some(config) = self.frontend.find_config(connection) else { continue };
            let reported = watch.rival.take();
            let known = catalog.list_locations(&config.name).chain(&reported);
            let newer = known.filter(|it| it.created_unix_time > config.created_unix_time);
            // A clock can be wrong, and the store's owner can be a guess. So either suffices.
            if let Some(rival) =
                newer.chain(&config.name_owner).find(|it| it.volume != config.volume)
            {
                watch.is_resolving = true;
                contested.push((connection, config.name.clone(), rival.clone()));
            }
        }
        for (connection, name, rival) in contested {
            self.start_lookup(name.as_str().into(), Waiter::Watch(connection));
            self.lookups.record_rival(&name, &rival, true);
        }
    }

    /// The socket stays open. Its client would reconnect, and later resend its writes to the newer volume.
    pub(super) fn finish_watch_lookup(
        &mut self,
        connection: ConnectionId,
        result: ResolutionResult,
    ) {
        let Some(watch) = self.name_watches.watches.get_mut(&connection) else { return };
        watch.is_resolving = false;
        if result == Err(OpenError::AmbiguousName)
            && let Some(config) = self.frontend.find_config(connection)
        {
            tracing::error!(
                volume = config.name,
                "failing a connection: a newer volume has its name"
            );
            self.frontend.fail_connection(&mut self.context, connection);
        }
    }
}
