//! Makes the role and a fence follow a guest that migrates. Its target is another client with its ID.

use super::{RoleChange, Successor};
use crate::{
    AttachmentId, ClientId, ConnectionNumber, Epoch, Fence, FenceKind, MAX_COUNTER,
    MAX_FENCE_COUNT, Origin, VolumeConfig, context::Context,
    gateway::controller::sessions::Sessions,
};

/// Returns the connected client that gets the role when the writer of `config` leaves.
pub(super) fn find_migration_target<'a>(
    context: &Context,
    config: &VolumeConfig,
    sessions: &'a Sessions,
) -> Option<Successor<'a>> {
    let targets = sessions.list_live_clients(context.now).filter(|(.., connected)| {
        config.list_writing_clients().iter().any(|it| connected.client.may_be_target_of(it))
            && connected.last_connection.is_some()
            && !connected.was_refused
            && config.find_fence(&connected.client).is_none()
    });
    let (attachment, machine, target) = targets
        .max_by_key(|(.., it)| (it.client.get_origin() == Origin::Migration, it.last_connection))?;
    let (client, connection) = (&target.client, target.last_connection);
    Some(Successor::Client { client, attachment, machine, connection })
}

/// A client that is not the writer, and could be the target of a migration.
struct Target<'a> {
    client: &'a ClientId,
    attachment: AttachmentId,
    /// NBD_CMD_DISC on an earlier connection can be a delayed request of another process.
    connection: ConnectionNumber,
}

/// `last_number` is the last that was issued.
fn list_connected_targets<'a>(
    context: &Context,
    sessions: &'a Sessions,
    last_number: ConnectionNumber,
) -> impl Iterator<Item = Target<'a>> {
    sessions.list_live_clients(context.now).map(move |(attachment, _, connected)| Target {
        client: &connected.client,
        attachment,
        connection: connected.last_connection.unwrap_or(last_number),
    })
}

/// Returns the fence that `target` lacks in `config`, if it may have migrated from a fenced client for
/// which `is_source` holds.
fn build_inherited_fence(
    config: &VolumeConfig,
    &Target { client, attachment, connection }: &Target<'_>,
    is_source: impl Fn(&ClientId) -> bool,
) -> Option<Fence> {
    if !client.has_id() || config.writer.as_ref().is_some_and(|it| it.has_client(client)) {
        return None;
    }
    // If its target has died, a source can be resumed, and can migrate again.
    let is_target_writing = (config.list_writing_clients().iter())
        .any(|it| it.get_origin() == Origin::Migration && it.shares_id_with(client));
    let sources = config.fenced_clients.iter().filter(|fence| {
        fence.kind != FenceKind::WritesOnly
            && !(fence.kind == FenceKind::Migrated && is_target_writing)
            && client.may_be_target_of(&fence.client)
            && is_source(&fence.client)
    });
    let is_current = sources.map(|fence| fence.is_current).min()?;
    let epoch = Epoch { number: MAX_COUNTER, ..Epoch::default() };
    let is_needed = config.find_fence(client).is_none_or(|own| own.is_current && !is_current);
    is_needed.then(|| Fence {
        client: client.clone(),
        attachment: Some(attachment),
        connections: connection..=ConnectionNumber { epoch, counter: 0 },
        kind: FenceKind::Inherited,
        is_current,
    })
}

fn add_fence(draft: &mut VolumeConfig, fence: Fence) {
    let fences = &mut draft.fenced_clients;
    if let Some(own) = fences.iter_mut().find(|it| it.client.may_be(&fence.client)) {
        own.is_current &= fence.is_current;
    } else if fences.len() < MAX_FENCE_COUNT {
        fences.push(fence);
    }
}

/// Fences the clients that were using the volume with the ID of a writer that `draft` displaces.
/// `last_number` is the last that was issued.
pub(super) fn fence_early_targets(
    context: &Context,
    config: &VolumeConfig,
    draft: &mut VolumeConfig,
    sessions: &Sessions,
    last_number: ConnectionNumber,
) {
    let is_source = |client: &ClientId| config.list_writing_clients().contains(client);
    // The record of a reader outlives its frontend's restart, and a takeover.
    let recorded = config.readers.iter().map(|reader| Target {
        client: &reader.client,
        attachment: reader.attachment,
        connection: ConnectionNumber::default(),
    });
    for target in list_connected_targets(context, sessions, last_number).chain(recorded) {
        if let Some(mut fence) = build_inherited_fence(draft, &target, is_source) {
            if target.client.get_origin() == Origin::Unknown {
                fence.kind = FenceKind::WritesOnly;
            }
            add_fence(draft, fence);
        }
    }
}

/// Fences the connected clients that have the ID of a fenced client which is connected too, or is one
/// of `running_clients`. Handshakes must wait for the change. `last_number` is the last that was issued.
pub(in crate::gateway::controller) fn plan_inherited_fences(
    context: &Context,
    config: &VolumeConfig,
    sessions: &Sessions,
    running_clients: &[&ClientId],
    last_number: ConnectionNumber,
) -> Option<RoleChange> {
    let is_alive = |client: &ClientId| {
        running_clients.contains(&client)
            || sessions.list_live_clients(context.now).any(|(.., it)| it.client.may_be(client))
    };
    let mut fences = list_connected_targets(context, sessions, last_number)
        .filter_map(|target| build_inherited_fence(config, &target, is_alive))
        .peekable();
    fences.peek()?;
    let mut change = RoleChange::new(config);
    fences.for_each(|fence| add_fence(&mut change.draft, fence));
    (change.draft.fenced_clients != config.fenced_clients).then_some(change)
}
