//! A planned restart, in which the next process continues this one's sessions.

use std::time::Duration;

use super::{Gateway, frontend::SavedFrontend};
use crate::{ConnectionId, NodeId};

/// A disk that takes longer to open no longer keeps the controllers away.
const MAX_RESUME_TIME: Duration = Duration::from_secs(2);

/// What [`Gateway::cancel_restart`] must undo.
#[derive(Clone, Copy, Debug)]
pub struct RestartToken {
    preferred_controller: Option<NodeId>,
}

impl Gateway {
    /// Hands the controllers to other nodes. Unlike [`Gateway::start_shutdown`], it ends no client.
    pub fn start_restart(&mut self) -> RestartToken {
        let token = RestartToken { preferred_controller: self.frontend.preferred_controller };
        self.context.is_restarting = true;
        self.start_shutdown();
        token
    }

    /// Also call this before [`Gateway::start_shutdown`].
    pub fn cancel_restart(&mut self, token: RestartToken) {
        (self.context.is_restarting, self.context.is_stopping) = (false, false);
        self.frontend.preferred_controller = token.preferred_controller;
    }

    /// Whether no controller is left that another node could take.
    pub fn has_handed_over(&self) -> bool {
        self.controllers.values().all(|it| it.list_successors(&self.context).is_empty())
    }

    /// Whether every request has ended, also those of closed connections, and every event is taken.
    pub fn is_quiescent(&self) -> bool {
        self.context.events.is_empty() && self.frontend.is_quiescent()
    }

    /// Whether a closed connection has a write in flight.
    pub fn has_orphaned_writes(&self) -> bool {
        self.frontend.has_orphaned_writes()
    }

    /// Returns when the oldest request was submitted, and how many pieces of its connection are unanswered.
    pub fn find_oldest_pieces(&self) -> Option<(Duration, usize)> {
        self.frontend.find_oldest_pieces()
    }

    /// Returns the sessions, without the connections in their handshake, which the next process
    /// opens again. Call nothing afterwards, and restore the result at most once.
    ///
    /// # Panics
    /// Unless [`Gateway::is_quiescent`].
    pub fn save_frontend(&self) -> SavedFrontend {
        assert!(self.frontend.is_quiescent(), "a request has not ended");
        self.frontend.save(&self.context)
    }

    /// Call this before any other input, so that no controller is told that the clients have left.
    /// Restores nothing if `saved` is of another id or machine.
    pub fn restore_frontend(&mut self, saved: SavedFrontend) {
        // A takeover would hold the requests again, while the start competes with it for the CPU.
        if self.is_host() {
            self.context.resuming_until = self.context.now + MAX_RESUME_TIME;
        }
        self.frontend.restore(&mut self.context, saved);
    }

    /// Whether requests may be submitted on `connection`.
    pub fn has_connection(&self, connection: ConnectionId) -> bool {
        self.frontend.has_connection(connection)
    }
}
