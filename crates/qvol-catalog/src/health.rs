//! The store's health, as one node sees it from its own requests.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{StoreError, StoreResult};

/// One failure may be of one member only; the next request goes to another.
const UNAVAILABLE_FAILURE_COUNT: u64 = 2;
/// Successful reads do not disprove failed writes, but a node may have nothing more to write.
const WRITE_FAILURE_RETENTION: Duration = Duration::from_secs(20);

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Access {
    Get,
    /// Succeeds in a locked SQLite file too, so it says nothing in the store's favour.
    Scan,
    Write,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum StoreState {
    /// No request has completed yet.
    #[default]
    Unknown,
    Available,
    /// Requests fail or time out.
    Unavailable,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoreHealth {
    /// `"sqlite"` or `"etcd"`; empty from an [`Agent`](crate::Agent) alone.
    pub kind: String,
    pub state: StoreState,
    /// When `state` began, in seconds on the agent's clock. [`Catalog`](crate::Catalog) counts
    /// from 1970.
    pub since_unix_time: u64,
    pub last_error: Option<String>,
    /// The store was empty or restored, and its repair from the replicas has not finished.
    pub is_repairing: bool,
    /// The node has restarted, and uses its cached catalog until its first full sync.
    pub is_sync_deferred: bool,
    /// The name of the host that was last seen to run the reconciler.
    pub reconciler: Option<String>,
    /// Transactions that this node has sent since it started.
    pub write_count: u64,
    /// Those of `write_count` that failed or timed out.
    pub failed_write_count: u64,
    pub consecutive_failure_count: u64,
    pub consecutive_write_failure_count: u64,
    pub last_write_failure_unix_time: u64,
}

impl StoreHealth {
    pub fn is_unavailable(&self) -> bool {
        self.state == StoreState::Unavailable
    }

    pub(crate) fn record_result(&mut self, now: Duration, access: Access, result: &StoreResult) {
        if let Err(StoreError::Unavailable(cause)) = result {
            self.last_error = Some(cause.clone());
            self.consecutive_failure_count += 1;
            if access == Access::Write {
                self.failed_write_count += 1;
                self.consecutive_write_failure_count += 1;
                self.last_write_failure_unix_time = now.as_secs();
            }
        } else if access != Access::Scan {
            self.consecutive_failure_count = 0;
            let write_failure_age = now.as_secs() - self.last_write_failure_unix_time;
            if access == Access::Write || write_failure_age > WRITE_FAILURE_RETENTION.as_secs() {
                self.consecutive_write_failure_count = 0;
            }
        }
        let state = match self.consecutive_failure_count.max(self.consecutive_write_failure_count) {
            UNAVAILABLE_FAILURE_COUNT.. => StoreState::Unavailable,
            _ if self.consecutive_failure_count == 0 => StoreState::Available,
            _ => self.state,
        };
        if state != self.state {
            match (state, &self.last_error) {
                (StoreState::Unavailable, Some(error)) => {
                    tracing::warn!(error, "the store is unavailable; volumes keep serving");
                }
                _ => tracing::info!("the store is available"),
            }
            self.state = state;
            self.since_unix_time = now.as_secs();
        }
    }
}
