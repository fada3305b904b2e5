//! The services that the agent's tasks share.

use std::{cell::RefCell, collections::BTreeMap, rc::Rc, time::Duration};

use futures::channel::oneshot;
use qvol_core::{NodeId, VolumeLocation};

use super::{
    commit::Committer,
    io::{Failure, Io},
    prefix_reader::PrefixReader,
    probe::Prober,
    survey::Surveyor,
    sync::{MAX_POLL_INTERVAL, Syncer},
};
use crate::{
    IntentError,
    records::{Action, Intent},
};

/// A survey's replies describe every replica, so its interval grows with their number.
const SURVEY_AGE_PER_NAME: Duration = Duration::from_millis(1);

/// A create's outcome has the volume's location.
pub(super) type Outcome = Result<Option<VolumeLocation>, IntentError>;

#[derive(Default)]
pub(super) struct Progress {
    pub is_active: bool,
    pub last_error: Option<String>,
    pub next_adoption_time: Duration,
    pub requester: Option<oneshot::Sender<Outcome>>,
}

/// No `RefCell` is borrowed across an `await`.
pub(super) struct Context {
    pub node: NodeId,
    pub io: Rc<Io>,
    pub syncer: Rc<Syncer>,
    pub surveyor: Rc<Surveyor>,
    pub prober: Rc<Prober>,
    pub committer: Rc<Committer>,
    pub reader: Rc<PrefixReader>,
    /// By intent id: those that this agent drives or, as the reconciler, has seen.
    pub intents: RefCell<BTreeMap<u64, Progress>>,
}

impl Context {
    pub fn new(node: NodeId, io: Rc<Io>) -> Self {
        let surveyor = Rc::new(Surveyor::new(io.clone()));
        let syncer = Rc::new(Syncer::new(node, io.clone(), surveyor.clone()));
        let prober = Rc::new(Prober::new(io.clone(), surveyor.clone()));
        let committer = Rc::new(Committer::new(io.clone(), syncer.clone()));
        let reader = Rc::new(PrefixReader::new(io.clone()));
        Self { node, io, syncer, surveyor, prober, committer, reader, intents: RefCell::default() }
    }

    pub fn spawn(self: &Rc<Self>, task: impl AsyncFnOnce(&Rc<Self>) + 'static) {
        self.io.spawn(self, task);
    }

    /// Asks the hosts for their status, unless that was done recently. Needs no store.
    pub async fn survey_recently(&self) -> Result<(), Failure> {
        let name_count = self.surveyor.state.borrow().volumes.count_names() as u32;
        let max_age = (SURVEY_AGE_PER_NAME * name_count)
            .clamp(self.syncer.state.borrow().get_poll_interval(), MAX_POLL_INTERVAL);
        self.surveyor.survey_hosts(max_age).await
    }

    pub fn build_intent(&self, action: Action) -> Intent {
        let history = Some(self.syncer.state.borrow().history);
        let (id, unix_time) = (self.io.generate_id(), self.io.get_unix_time());
        let is_import =
            matches!(&action, Action::Create { spec, .. } if spec.import_marker.is_some());
        let (format_version, predecessors) = (is_import.then_some(2), Vec::new());
        Intent { id, unix_time, action, history, last_error: None, predecessors, format_version }
    }
}
