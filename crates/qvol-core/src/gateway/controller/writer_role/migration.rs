//! Makes the role and a fence follow a guest that migrates. Its target is another client with its ID.

use std::collections::BTreeSet;

use super::{RoleChange, Successor, is_observable};
use crate::{
    AttachmentId, Claim, ClientId, ConnectionNumber, Epoch, Fence, FenceKind, MAX_COUNTER,
    MAX_FENCE_COUNT, MachineId, NodeId, Origin, Reader, VolumeConfig, context::Context,
    gateway::controller::sessions::Sessions,
};

/// Returns the client that gets the role when the writer of `config` leaves `draft`.
pub(super) fn find_migration_target<'a>(
    config: &'a VolumeConfig,
    draft: &VolumeConfig,
    sessions: &'a Sessions,
) -> Option<Successor<'a>> {
    let is_target = |client: &ClientId| {
        config.list_writing_clients().iter().any(|it| client.may_be_target_of(it))
            && config.find_fence(client).or(draft.find_fence(client)).is_none()
    };
    let targets = sessions.list_reports().flat_map(|(attachment, report)| {
        let waiting = report
            .clients
            .iter()
            .filter(|it| it.last_connection.is_some() && !it.was_refused && !it.is_silent);
        waiting.filter(|it| is_target(&it.client)).map(move |it| (attachment, report.machine, it))
    });
    let is_incoming = |client: &ClientId| client.get_origin() == Origin::Migration;
    let connected = targets
        .map(|(attachment, machine, it)| (&it.client, attachment, machine, it.last_connection));
    // A target may have yet to reconnect, or its frontend to report to this controller.
    let recorded = config.readers.iter().filter(|Reader { client, attachment, is_unseen }| {
        !is_unseen && !sessions.contains(*attachment) && is_target(client)
    });
    let recorded = recorded.map(|it| (&it.client, it.attachment, MachineId::default(), None));
    let (client, attachment, machine, connection) = connected
        .chain(recorded)
        .max_by_key(|(client, .., number)| (is_incoming(client), *number))?;
    let connection = Some(connection.unwrap_or_default());
    Some(Successor::Client { client, attachment, machine, connection })
}

/// Whether `client` may have migrated from a fenced guest on which no frontend in `answers` has reported.
pub(super) fn has_unverified_source(
    config: &VolumeConfig,
    client: &ClientId,
    answers: &BTreeSet<NodeId>,
) -> bool {
    config.fenced_clients.iter().any(|fence| {
        is_source(config.list_writing_clients(), fence, client)
            && !fence.is_current
            && is_observable(&fence.client)
            && fence.attachment.is_some_and(|it| !answers.contains(&it.frontend))
    })
}

/// Whether `target` would inherit `fence` if its client were alive.
fn is_source(live_writers: &[ClientId], fence: &Fence, target: &ClientId) -> bool {
    // If its target has died, a source can be resumed, and can migrate again.
    let is_guest_writing = || {
        let mut writers = live_writers.iter();
        writers.any(|it| it.get_origin() == Origin::Migration && it.shares_id_with(target))
    };
    target.may_be_target_of(&fence.client)
        && !(fence.kind == FenceKind::Migrated && is_guest_writing())
}

/// Fences a claimant whose source stays unverified.
pub(super) fn fence_claimant(draft: &mut VolumeConfig, claim: &Claim, attachment: AttachmentId) {
    let target = Target { client: &claim.client, attachment, connection: claim.connection };
    if let Some(fence) =
        build_inherited_fence(draft, draft.list_writing_clients(), &target, |_| true)
    {
        add_fence(draft, fence);
    }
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

/// The record of a reader outlives its frontend's restart, and a takeover.
fn list_recorded_targets(config: &VolumeConfig) -> impl Iterator<Item = Target<'_>> {
    config.readers.iter().filter(|it| !it.is_unseen).map(|reader| Target {
        client: &reader.client,
        attachment: reader.attachment,
        connection: ConnectionNumber::default(),
    })
}

/// Returns the fence that `target` lacks in `config`, if it may have migrated from a fenced client for
/// which `is_alive` holds.
fn build_inherited_fence(
    config: &VolumeConfig,
    live_writers: &[ClientId],
    &Target { client, attachment, connection }: &Target<'_>,
    is_alive: impl Fn(&ClientId) -> bool,
) -> Option<Fence> {
    if !client.has_id() || config.writer.as_ref().is_some_and(|it| it.has_client(client)) {
        return None;
    }
    let sources = (config.fenced_clients.iter())
        .filter(|fence| is_source(live_writers, fence, client) && is_alive(&fence.client));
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
    let is_displaced = |client: &ClientId| config.list_writing_clients().contains(client);
    let recorded = list_recorded_targets(config);
    for target in list_connected_targets(context, sessions, last_number).chain(recorded) {
        if let Some(mut fence) =
            build_inherited_fence(draft, draft.list_writing_clients(), &target, is_displaced)
        {
            if target.client.get_origin() == Origin::Unknown {
                fence.kind = FenceKind::WritesOnly;
            }
            add_fence(draft, fence);
        }
    }
}

/// Passes on the fences of `config` that `draft` ends, unless `was_observed` holds for their client. It may
/// have migrated before it left, while its frontend was cut off.
pub(super) fn pass_on_ended_fences(
    context: &Context,
    config: &VolumeConfig,
    draft: &mut VolumeConfig,
    sessions: &Sessions,
    was_observed: impl Fn(&ClientId) -> bool,
) {
    // No guest has migrated to a client that is still in its first handshake.
    let unnumbered = ConnectionNumber::default();
    let connected = list_connected_targets(context, sessions, unnumbered)
        .filter(|target| target.connection != unnumbered);
    for target in connected.chain(list_recorded_targets(config)) {
        let has_left = |client: &ClientId| {
            config.find_fence(client).is_some() && draft.find_fence(client).is_none()
        };
        let is_source = |client: &ClientId| has_left(client) && !was_observed(client);
        let writers = config.list_writing_clients();
        if !has_left(target.client)
            && let Some(fence) = build_inherited_fence(config, writers, &target, is_source)
        {
            add_fence(draft, fence);
        }
    }
}

/// Fences the connected clients that have the ID of one of `live_sources`, which are fenced.
/// Handshakes must wait for the change. `last_number` is the last that was issued.
pub(super) fn plan_inherited_fences(
    context: &Context,
    config: &VolumeConfig,
    sessions: &Sessions,
    live_sources: &[&ClientId],
    live_writers: &[ClientId],
    last_number: ConnectionNumber,
) -> Option<RoleChange> {
    let is_alive = |client: &ClientId| live_sources.contains(&client);
    let mut fences = list_connected_targets(context, sessions, last_number)
        .filter_map(|target| build_inherited_fence(config, live_writers, &target, is_alive))
        .peekable();
    fences.peek()?;
    let mut change = RoleChange::new(config);
    fences.for_each(|fence| add_fence(&mut change.draft, fence));
    (change.draft.fenced_clients != config.fenced_clients).then_some(change)
}
