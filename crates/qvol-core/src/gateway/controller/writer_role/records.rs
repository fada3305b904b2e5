//! Records in the config which clients use the volume, so that this outlives their frontend and the
//! controller. QEMU reconnects only for a request, so a missing connection does not show that it has left.

use super::RoleChange;
use crate::{
    AbsentClients, ClientId, ClientState, Fence, MachineId, NodeId, Reader, SessionId,
    SessionReport, VolumeConfig, Writer, protocol::writer::MAX_READER_COUNT,
};

/// Applies the clients of `report`. `has_session` tells which attachments the controller hears.
pub(in crate::gateway::controller) fn plan_records(
    config: &VolumeConfig,
    attachment: SessionId,
    report: &SessionReport,
    has_session: impl Fn(SessionId) -> bool,
) -> Option<RoleChange> {
    let is_replaced = |other: SessionId| {
        other != attachment && (other.frontend == attachment.frontend || !has_session(other))
    };
    let update_reader = |reader: &Reader| {
        let &Reader { ref client, attachment: old, is_unseen } = reader;
        let attachment = match reader.is_confirmed_by(report) {
            false if old == attachment => return None,
            true if is_replaced(old) => attachment,
            _ => old,
        };
        Some(Reader {
            client: client.clone(),
            attachment,
            is_unseen: is_unseen && attachment == old,
        })
    };
    let mut readers = Vec::from_iter(config.readers.iter().filter_map(update_reader));
    let mut new_readers = Vec::from_iter(config.list_new_readers(attachment, report));
    new_readers.sort_by_cached_key(|client| !config.may_be_target(client));
    for client in new_readers {
        let reader = Reader { client: client.clone(), attachment, is_unseen: false };
        if readers.contains(&reader) {
            continue;
        }
        if readers.len() >= MAX_READER_COUNT {
            let Some(index) = find_replaced_reader(config, &readers, client, &has_session) else {
                break;
            };
            readers.remove(index);
        }
        readers.push(reader);
    }

    let has_returned = |fence: &Fence| {
        fence.is_unseen
            && report.clients.iter().any(|it| !it.is_silent && it.client.may_be(&fence.client))
    };
    (readers != config.readers || config.fenced_clients.iter().any(has_returned)).then(|| {
        let mut draft = VolumeConfig { readers, ..config.clone() };
        draft.fenced_clients.iter_mut().for_each(|fence| fence.is_unseen &= !has_returned(fence));
        RoleChange { draft, description: None }
    })
}

/// Returns the index in `readers` of the record that `client` replaces. A fence or the role passes
/// to a disconnected target only through its record, so no other reader replaces that.
fn find_replaced_reader(
    config: &VolumeConfig,
    readers: &[Reader],
    client: &ClientId,
    has_session: impl Fn(SessionId) -> bool,
) -> Option<usize> {
    let priorities =
        readers.iter().map(|it| (config.is_target_record(it), has_session(it.attachment)));
    let (index, lowest) = priorities.enumerate().min_by_key(|(_, priority)| *priority)?;
    (lowest < (config.may_be_target(client), true)).then_some(index)
}

/// Fences the clients that a recovery has missed. Handshakes and claims must wait for the change.
pub(in crate::gateway::controller) fn plan_missed_fences(
    config: &VolumeConfig,
    attachment: SessionId,
    report: &SessionReport,
) -> Option<RoleChange> {
    let missed = report.missed_writers.as_ref()?;
    (missed.writer_generation > config.recovered_writer_generation?).then(|| {
        let mut change = RoleChange::new(config);
        change.draft.fence_missed_writers(attachment, missed);
        change
    })
}

/// Returns the state of `client`, if `frontend` is that of its `attachment` and has no connection of it.
pub(super) fn find_state(
    absent: &AbsentClients,
    frontend: NodeId,
    client: &ClientId,
    attachment: SessionId,
) -> Option<ClientState> {
    let (_, state) = absent.states.iter().find(|(other, _)| other == client)?;
    (attachment.frontend == frontend).then_some(*state)
}

/// Whether the answer of `frontend` shows that `reader` will not return.
pub(super) fn has_reader_left(reader: &Reader, frontend: NodeId, absent: &AbsentClients) -> bool {
    let has_exited =
        |(client, state): &(_, _)| *client == reader.client && *state == ClientState::Exited;
    (reader.client.owns_its_socket() && absent.states.iter().any(has_exited))
        || find_state(absent, frontend, &reader.client, reader.attachment).is_some_and(|state| {
            matches!(
                state,
                ClientState::Exited | ClientState::Disconnected | ClientState::OtherBoot
            ) || reader.attachment.incarnation == absent.incarnation
                || !reader.client.has_id()
        })
}

/// Updates [`Reader::is_unseen`] from the answer of `frontend`.
pub(super) fn update_sighting(reader: &mut Reader, frontend: NodeId, absent: &AbsentClients) {
    if let Some(state) = find_state(absent, frontend, &reader.client, reader.attachment) {
        reader.is_unseen = !matches!(state, ClientState::Running | ClientState::Reset);
    }
}

/// Updates [`Fence::is_unseen`] from the answer of `frontend`.
pub(super) fn update_fence_sighting(fence: &mut Fence, frontend: NodeId, absent: &AbsentClients) {
    let state = fence.attachment.and_then(|it| find_state(absent, frontend, &fence.client, it));
    if let Some(state) = state {
        fence.is_unseen = state != ClientState::Running;
    }
}

/// Whether the answer of `frontend` shows that only its restart has disconnected `writer`.
pub(super) fn may_writer_return(writer: &Writer, frontend: NodeId, absent: &AbsentClients) -> bool {
    let is_running = |client| {
        find_state(absent, frontend, client, writer.attachment) == Some(ClientState::Running)
    };
    // A machine that joins under a dead host's name is another frontend.
    [absent.machine, MachineId::default()].contains(&writer.machine)
        && writer.attachment.incarnation != absent.incarnation
        && writer.clients.iter().any(|it| (it.has_id() || it.owns_its_socket()) && is_running(it))
}
