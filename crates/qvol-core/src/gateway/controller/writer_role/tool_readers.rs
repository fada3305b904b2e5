//! Records the tools that have the volume open, so that a delete is refused even while their
//! frontend is silent. These records follow the sessions' reports, and give no client any access.

use crate::{
    ClientId, ClientRecord, ConnectionNumber, SessionId, SessionReport, WriterState,
    protocol::writer::UnrecordedReaders,
};

/// Every status carries the records.
const MAX_TOOL_READER_COUNT: usize = 32;
/// Further sessions share the entry of [`OVERFLOW_SESSION`], which no report removes.
const MAX_UNRECORDED_SESSION_COUNT: usize = 1024;
const OVERFLOW_SESSION: SessionId =
    SessionId { frontend: crate::NodeId(0), incarnation: crate::Incarnation(0), counter: 0 };

/// Returns the tools in `report` that have no record in `state.readers`.
fn list_tools_without_record<'a>(
    state: &WriterState,
    session: SessionId,
    report: &'a SessionReport,
) -> impl Iterator<Item = &'a ClientId> {
    let tools = state.readers.iter().filter(|reader| !reader.client.is_guest());
    let is_recorded = move |client: &ClientId| match client.is_plain() {
        // One record stands for all plain tools of the session.
        true => report.is_stopping || state.has_plain_reader(session),
        false => tools.clone().any(|it| it.session == session && it.client.may_be(client)),
    };
    let clients = report.clients.iter().map(|connected| &connected.client);
    clients.filter(move |client| !client.is_guest() && !is_recorded(client))
}

/// Returns a tool in `report` that nothing in `state` stands for.
pub(super) fn find_unrecorded_tool<'a>(
    state: &WriterState,
    session: SessionId,
    report: &'a SessionReport,
) -> Option<&'a ClientId> {
    let is_covered = |client: &ClientId| {
        state.unrecorded_readers.iter().any(|it| {
            it.session == OVERFLOW_SESSION
                || (it.session == session && (it.has_id || client.is_plain()))
        })
    };
    list_tools_without_record(state, session, report).find(|client| !is_covered(client))
}

/// `is_live` tells which other sessions still report.
pub(super) fn update_tool_readers(
    state: &mut WriterState,
    session: SessionId,
    report: &SessionReport,
    is_live: impl Fn(SessionId) -> bool,
) {
    state.readers.retain(|reader| {
        let is_connected = report.clients.iter().any(|it| it.client.may_be(&reader.client));
        match (reader.session == session, reader.client.is_plain()) {
            _ if reader.client.is_guest() => true,
            (true, true) => is_connected && !report.is_stopping,
            // A tool with an ID may reconnect to the frontend's next start.
            (true, false) => is_connected || report.is_stopping,
            (false, true) => true,
            (false, false) => !is_connected || is_live(reader.session),
        }
    });
    while state.readers.iter().filter(|it| !it.client.is_guest()).count() < MAX_TOOL_READER_COUNT {
        let Some(client) = list_tools_without_record(state, session, report).next() else { break };
        let (machine, connection) = (report.machine, ConnectionNumber::default());
        state.readers.push(ClientRecord { client: client.clone(), session, machine, connection });
    }
    update_unrecorded_readers(state, session, report);
}

fn update_unrecorded_readers(state: &mut WriterState, session: SessionId, report: &SessionReport) {
    let clients = Vec::from_iter(list_tools_without_record(state, session, report));
    let had_id = state.find_unrecorded_readers(session).is_some_and(|it| it.has_id);
    let has_id = (had_id && report.is_stopping) || clients.iter().any(|it| !it.is_plain());
    let entries = &mut state.unrecorded_readers;
    if clients.is_empty() && !has_id {
        entries.retain(|it| it.session != session);
    } else if let Some(entry) = entries.iter_mut().find(|it| it.session == session) {
        entry.has_id = has_id;
    } else if entries.iter().all(|it| it.session != OVERFLOW_SESSION) {
        let has_room = entries.len() < MAX_UNRECORDED_SESSION_COUNT;
        let session = if has_room { session } else { OVERFLOW_SESSION };
        entries.push(UnrecordedReaders { session, has_id });
    }
}
