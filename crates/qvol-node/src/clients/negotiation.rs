//! A connection's handshake, from its greeting until it serves a volume.

use std::{io, sync::Arc};

use qvol_core::{
    ClientId, ClientName, ConnectionId, Gateway, IMPORT_MARKER, NAME_SILENCE_TIMEOUT, OpenedVolume,
    Peer, Snapshot, SnapshotSelector, VolumeSelector,
};
use qvol_nbd::{
    Bitmap, Export, Handshake, HandshakeEvent, Input, Output, ProtocolError, Refusal, Session,
    TlsPolicy,
};
use rustls::ServerConfig;
use serde::{Deserialize, Serialize};

use super::{ExportPolicy, export_name::ExportName, stream::Stream};

/// How long a client that has listed the exports waits for one of them. It outlasts the longest name
/// check and a takeover.
const LISTED_EXPORT_TIMEOUT_SECONDS: u64 = NAME_SILENCE_TIMEOUT.as_secs() + 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Step {
    Options,
    /// The reply to NBD_OPT_STARTTLS is being sent in plaintext.
    StartingTls,
    /// Waits until the node knows of the hangups that precede the request.
    OpenRequested,
    /// Waits for [`qvol_core::Event::Opened`].
    #[serde(skip)]
    Opening(ConnectionId),
    /// Only the reply to NBD_OPT_ABORT is left to send.
    Aborted,
}

/// What the last export name asked for, and the identity that it gives the client.
#[derive(Debug, Serialize, Deserialize)]
pub struct Target {
    pub volume: VolumeSelector,
    pub client: ClientId,
    pub tag: Option<String>,
    #[serde(default)]
    pub snapshot: Option<SnapshotSelector>,
}

/// What a handshake tells the client about its target.
#[derive(Default)]
pub struct Description {
    pub size_bytes: u64,
    /// One for each earlier snapshot that the target can be compared with.
    pub bitmaps: Vec<Bitmap>,
}

impl Target {
    pub fn new(
        peer: &Peer,
        ExportName { volume, client: name, tag, snapshot }: ExportName,
    ) -> Self {
        let peer = match (peer, &name) {
            // The process may be a proxy, whose exit proves nothing.
            (Peer::Process(process), ClientName::Proxied(_)) => Peer::Boot(process.boot_id.clone()),
            _ => peer.clone(),
        };
        Self { volume, client: ClientId { name, peer }, tag, snapshot }
    }

    /// Refuses a volume whose import is unfinished, except to the importer.
    pub fn describe(&self, opened: OpenedVolume, node: &Gateway) -> Result<Description, Refusal> {
        let snapshots = node.get_snapshots(opened.volume).into_iter();
        let snapshots = Vec::from_iter(snapshots.flat_map(|state| state.list_snapshots()));
        if snapshots.iter().any(|snapshot| snapshot.name == IMPORT_MARKER)
            && self.tag.as_deref() != Some(IMPORT_MARKER)
        {
            return Err(Refusal::Forbidden(format!(
                "the import of volume {} is unfinished; wait for `qvol volume import`, or repeat it",
                self.volume.name
            )));
        }
        let is_target =
            |snapshot: &&Snapshot| Some(snapshot.id) == opened.snapshot && !snapshot.is_incomplete;
        let earlier = &snapshots[..snapshots.iter().position(is_target).unwrap_or(0)];
        let bitmaps = earlier.iter().filter(|base| !base.is_incomplete).map(|base| Bitmap {
            name: base.name.clone(),
            alias: format!("{}:{}", base.name, base.id),
            key: base.id.0,
        });
        Ok(Description { size_bytes: opened.size_bytes, bitmaps: bitmaps.collect() })
    }
}

/// The export that a client has last asked for, after NBD_OPT_LIST.
#[derive(Default)]
pub struct ListedExport {
    name: String,
    waited_seconds: u64,
}

impl ListedExport {
    fn check_timeout(&self) -> Result<(), Refusal> {
        if self.waited_seconds <= LISTED_EXPORT_TIMEOUT_SECONDS {
            return Ok(());
        }
        Err(Refusal::Unknown(format!(
            "export {:.200?} did not answer within {LISTED_EXPORT_TIMEOUT_SECONDS} s; see `qvol status`",
            self.name
        )))
    }
}

pub struct Negotiation {
    /// `None` until the client lists the exports. It then asks for each in turn, as `nbdinfo --list`
    /// does, so a volume without a majority must not block it. A guest lists none.
    pub listed_export: Option<ListedExport>,
    pub step: Step,
    pub handshake: Handshake,
    pub peer: Peer,
    pub tls_config: Option<Arc<ServerConfig>>,
    pub allows_multi_connection: bool,
}

impl Negotiation {
    /// Queues the greeting.
    pub fn new(
        peer: Peer,
        tls_policy: TlsPolicy,
        tls_config: Option<Arc<ServerConfig>>,
        output: &mut Output,
    ) -> Self {
        let handshake = Handshake::new(tls_policy, output);
        Self {
            step: Step::Options,
            handshake,
            peer,
            tls_config,
            allows_multi_connection: false,
            listed_export: None,
        }
    }

    /// Called once a second. Returns the answer to an open that has timed out.
    pub fn count_opening_second(&mut self) -> Option<(ConnectionId, Refusal)> {
        let (Step::Opening(id), Some(export)) = (self.step, &mut self.listed_export) else {
            return None;
        };
        export.waited_seconds += 1;
        Some((id, export.check_timeout().err()?))
    }

    /// Time spent waiting for the cluster does not count towards the handshake's timeout.
    pub fn is_waiting_for_client(&self) -> bool {
        !matches!(self.step, Step::OpenRequested | Step::Opening(_))
    }

    /// Handles at most one option. Returns whether that needs more input.
    pub fn decode_option(
        &mut self,
        input: &mut Input,
        output: &mut Output,
        target: &mut Target,
        stream: &Stream,
        node: &Gateway,
        policy: &ExportPolicy,
    ) -> Result<bool, ProtocolError> {
        match self.handshake.decode_option(input, output)? {
            HandshakeEvent::NeedInput => return Ok(true),
            HandshakeEvent::Answered => {}
            HandshakeEvent::StartTls => self.step = Step::StartingTls,
            HandshakeEvent::Abort => self.step = Step::Aborted,
            HandshakeEvent::List => {
                let names = node.list_volume_names(stream.find_tenant());
                let names = names.iter().map(String::as_str).filter(|name| policy.allows(name));
                self.handshake.answer_list(names, output);
                self.listed_export = Some(ListedExport::default());
            }
            HandshakeEvent::Open(export_name) => match self.select_target(&export_name, policy) {
                Ok(selected) => (*target, self.step) = (selected, Step::OpenRequested),
                Err(refusal) => _ = self.handshake.answer_open(Err(refusal), output)?,
            },
        }
        Ok(false)
    }

    fn select_target(&mut self, text: &str, policy: &ExportPolicy) -> Result<Target, Refusal> {
        let mut export: ExportName = text.parse().map_err(Refusal::Unknown)?;
        let name = &export.volume.name;
        if !policy.allows(name) {
            return Err(Refusal::Forbidden(format!("this socket does not serve volume {name:?}")));
        }
        policy.boot_scope.check_peer(&self.peer).map_err(Refusal::Forbidden)?;
        if let Some(last) = &mut self.listed_export {
            // libnbd follows a failed NBD_OPT_INFO with NBD_OPT_GO, which need not wait again.
            let last =
                std::mem::replace(last, ListedExport { name: text.into(), waited_seconds: 0 });
            if last.name == text {
                last.check_timeout()?;
            }
        }
        let is_remote = matches!(self.peer, Peer::Address(_));
        self.allows_multi_connection =
            policy.is_read_only || export.snapshot.is_some() || export.has_shared_group(is_remote);
        // A query only asks for the size or the contexts, and must not take a guest's role.
        if self.handshake.is_query() {
            export = ExportName { snapshot: export.snapshot, ..export.volume.into() };
        }
        let mut target = Target::new(&self.peer, export);
        // Nor must a guest that cannot write. As a tool with an ID, it stays recorded as a reader while
        // it has not reconnected. It keeps its process, whose exit ends that record.
        if let Some(name) = target.client.get_guest_name().filter(|_| policy.is_read_only) {
            target.client.name = ClientName::Proxied(name.id.clone());
        }
        Ok(target)
    }

    /// Call this once the reply to NBD_OPT_STARTTLS is sent.
    pub fn start_tls(&mut self, stream: &mut Stream) -> io::Result<()> {
        self.step = Step::Options;
        stream.start_tls(self.tls_config.clone().ok_or(io::Error::other("TLS is not configured"))?)
    }

    /// Answers the option that asked for `target`. Returns a session if the handshake is over.
    pub fn answer_open(
        &mut self,
        result: Result<Description, Refusal>,
        target: &Target,
        policy: &ExportPolicy,
        output: &mut Output,
    ) -> Result<Option<Session>, ProtocolError> {
        self.step = Step::Options;
        let mut bitmaps = Vec::new();
        let result = result.map(|description| {
            bitmaps = description.bitmaps;
            Export {
                size_bytes: description.size_bytes,
                is_read_only: policy.is_read_only || target.snapshot.is_some(),
                allows_multi_connection: self.allows_multi_connection,
            }
        });
        self.handshake.answer_open_with_bitmaps(result, &bitmaps, output)
    }
}
