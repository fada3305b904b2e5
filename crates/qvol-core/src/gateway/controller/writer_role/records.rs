//! Records in the config which clients use the volume, so that this outlives their frontend and the
//! controller. QEMU reconnects only for a request, so a missing connection does not show that it has left.

use super::RoleChange;
use crate::{
    AbsentClients, AttachmentId, AttachmentReport, ClientId, ClientState, NodeId, Reader,
    VolumeConfig, Writer, protocol::writer::MAX_READER_COUNT,
};

/// Applies the clients of `report`. `has_session` tells which attachments the controller hears.
pub(in crate::gateway::controller) fn plan_records(
    config: &VolumeConfig,
    attachment: AttachmentId,
    report: &AttachmentReport,
    has_session: impl Fn(AttachmentId) -> bool,
) -> Option<RoleChange> {
    let is_connected = |client| report.clients.iter().any(|other| other.client.may_be(client));
    let is_replaced = |other: AttachmentId| {
        other != attachment && (other.frontend == attachment.frontend || !has_session(other))
    };
    let update_reader = |reader| {
        let &Reader { ref client, attachment: old } = reader;
        let attachment = match is_connected(client) {
            false if old == attachment => return None,
            true if is_replaced(old) => attachment,
            _ => old,
        };
        Some(Reader { client: client.clone(), attachment })
    };
    let mut readers = Vec::from_iter(config.readers.iter().filter_map(update_reader));
    for client in config.list_new_readers(attachment, report) {
        let reader = Reader { client: client.clone(), attachment };
        if readers.contains(&reader) {
            continue;
        }
        if readers.len() >= MAX_READER_COUNT {
            let Some(index) = readers.iter().position(|it| !has_session(it.attachment)) else {
                break;
            };
            readers.remove(index);
        }
        readers.push(reader);
    }

    let old_stopped = config.writer.as_ref().and_then(|writer| writer.stopped_attachment);
    let stopped = match config.has_unverifiable_writer(report) {
        true => (old_stopped.filter(|other| !is_replaced(*other)))
            .or(report.is_stopping.then_some(attachment)),
        false => old_stopped.filter(|other| *other != attachment),
    };
    (readers != config.readers || stopped != old_stopped).then(|| {
        let writer = config.writer.clone().map(|it| Writer { stopped_attachment: stopped, ..it });
        RoleChange { draft: VolumeConfig { readers, writer, ..config.clone() }, description: None }
    })
}

/// Returns the state of `client`, if `frontend` is that of its `attachment` and has no connection of it.
fn find_state(
    absent: &AbsentClients,
    frontend: NodeId,
    client: &ClientId,
    attachment: AttachmentId,
) -> Option<ClientState> {
    let (_, state) = absent.states.iter().find(|(other, _)| other == client)?;
    (attachment.frontend == frontend).then_some(*state)
}

/// Whether the answer of `frontend` shows that `reader` will not return.
pub(super) fn has_reader_left(reader: &Reader, frontend: NodeId, absent: &AbsentClients) -> bool {
    find_state(absent, frontend, &reader.client, reader.attachment).is_some_and(|state| {
        matches!(state, ClientState::Exited | ClientState::OtherBoot)
            || reader.attachment.incarnation == absent.incarnation
            || !reader.client.has_id()
    })
}

/// Whether the answer of `frontend` shows that only its restart has disconnected `writer`.
pub(super) fn may_writer_return(writer: &Writer, frontend: NodeId, absent: &AbsentClients) -> bool {
    let attachment = writer.stopped_attachment.unwrap_or(writer.attachment);
    let is_expected = |client| match find_state(absent, frontend, client, attachment) {
        Some(ClientState::Running) => true,
        Some(ClientState::Unknown) => writer.stopped_attachment.is_some(),
        _ => false,
    };
    // A machine that joins under a dead host's name is another frontend.
    (attachment.frontend != writer.attachment.frontend || writer.machine == absent.machine)
        && attachment.incarnation != absent.incarnation
        && writer.clients.iter().any(|client| client.has_id() && is_expected(client))
}
