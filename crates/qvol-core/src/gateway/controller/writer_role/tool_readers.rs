//! Records the tools that have the volume open, so that a delete is refused even while their
//! frontend is silent. These records follow the sessions' reports, and give no client any access.

use crate::{ClientId, ClientRecord, ConnectionNumber, SessionId, SessionReport, WriterState};

/// Every status carries the records.
const MAX_TOOL_READER_COUNT: usize = 32;

/// Returns a tool in `report` that needs a record.
pub(super) fn find_unrecorded_tool<'a>(
    state: &WriterState,
    session: SessionId,
    report: &'a SessionReport,
) -> Option<&'a ClientId> {
    let tools = state.readers.iter().filter(|reader| !reader.client.is_guest());
    let is_recorded = |client: &ClientId| match client.is_plain() {
        // One record stands for all plain tools of the session.
        true => report.is_stopping || state.has_plain_reader(session),
        false => tools.clone().any(|it| it.session == session && it.client.may_be(client)),
    };
    let mut clients = report.clients.iter().map(|connected| &connected.client);
    clients
        .find(|client| !(client.is_guest() || state.has_unrecorded_reader || is_recorded(client)))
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
    while let Some(client) = find_unrecorded_tool(state, session, report) {
        if state.readers.iter().filter(|it| !it.client.is_guest()).count() >= MAX_TOOL_READER_COUNT
        {
            state.has_unrecorded_reader = true;
            break;
        }
        let (machine, connection) = (report.machine, ConnectionNumber::default());
        state.readers.push(ClientRecord { client: client.clone(), session, machine, connection });
    }
}
