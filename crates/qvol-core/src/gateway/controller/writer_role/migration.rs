//! Makes the role and a fence follow a guest that migrates. Its target is another client with its ID.

use super::{RoleChange, Successor};
use crate::{
    AttachmentId, AttachmentReport, ClientId, ConnectionNumber, Epoch, Fence, MAX_COUNTER,
    MAX_FENCE_COUNT, VolumeConfig, context::Context, gateway::controller::sessions::Sessions,
};

/// Returns the connected client that gets the role when the writer of `config` leaves.
pub(super) fn find_migration_target<'a>(
    context: &Context,
    config: &VolumeConfig,
    sessions: &'a Sessions,
) -> Option<Successor<'a>> {
    let targets = sessions.list_live_clients(context.now).filter(|(.., connected)| {
        config.list_writing_clients().iter().any(|it| it.shares_id_with(&connected.client))
            && connected.last_connection.is_some()
            && !connected.was_refused
            && !config.is_fenced(&connected.client)
    });
    let (attachment, machine, target) = targets.max_by_key(|(.., it)| it.last_connection)?;
    let (client, connection) = (&target.client, target.last_connection);
    Some(Successor::Client { client, attachment, machine, connection })
}

/// Fences each client of `report` that is in its handshake, and has the ID of a fenced client that is
/// connected. That handshake must wait for the change. `last_number` is the last that was issued.
pub(in crate::gateway::controller) fn plan_inherited_fences(
    context: &Context,
    config: &VolumeConfig,
    sessions: &Sessions,
    attachment: AttachmentId,
    report: &AttachmentReport,
    last_number: ConnectionNumber,
) -> Option<RoleChange> {
    let has_fenced_source = |client: &ClientId| {
        let mut others = sessions.list_live_clients(context.now).map(|(.., other)| &other.client);
        config.fenced_clients.iter().any(|fence| fence.client.shares_id_with(client))
            && others.any(|other| other.shares_id_with(client) && config.is_fenced(other))
    };
    let is_writer = |client| config.writer.as_ref().is_some_and(|it| it.has_client(client));
    let epoch = Epoch { number: MAX_COUNTER, ..Epoch::default() };
    let opening =
        report.clients.iter().filter(|it| it.last_connection.is_none()).map(|it| &it.client);
    let fences = opening
        .filter(|client| {
            has_fenced_source(client) && !is_writer(*client) && !config.has_fence(client)
        })
        .take(MAX_FENCE_COUNT.saturating_sub(config.fenced_clients.len()))
        .map(|client| Fence {
            client: client.clone(),
            attachment: Some(attachment),
            connections: last_number..=ConnectionNumber { epoch, counter: 0 },
            is_inherited: true,
        });
    let fences = Vec::from_iter(fences);
    (!fences.is_empty()).then(|| {
        let mut change = RoleChange::new(config);
        change.draft.fenced_clients.extend(fences);
        change
    })
}
