//! Makes the role and a fence follow a guest that migrates. Its target is another client with its ID.
//!
//! A possible target inherits a fence unless the fenced client is known to have ended before the target
//! connected. Where the writer's own migration gives the same evidence without a further fault, the
//! inherited fence has an [`Exemption`].

use super::{DepartedClients, LostTargets, RoleChange, Successor, is_observable};
use crate::{
    Claim, ClientId, ConnectionNumber, Epoch, Exemption, Fence, FenceKind, MAX_COUNTER,
    MAX_FENCE_COUNT, MachineId, Origin, Reader, SessionId, VolumeConfig, context::Context,
    gateway::controller::sessions::Sessions,
};

/// Returns the client that gets the role when the writer of `config` leaves `draft`.
/// `reset_targets`, oldest first, are the last candidates.
pub(super) fn find_migration_target<'a>(
    config: &'a VolumeConfig,
    draft: &VolumeConfig,
    sessions: &'a Sessions,
    departed_clients: &DepartedClients,
    reset_targets: &'a [Reader],
    has_disconnected: bool,
) -> Option<Successor<'a>> {
    let is_lifted = |fence: &Fence| has_disconnected && fence.exemption != Exemption::None;
    let is_target = |client: &ClientId| {
        config.list_writing_clients().iter().any(|it| client.may_be_target_of(it))
            && draft.find_fence(client).map_or(config.find_fence(client).is_none(), is_lifted)
    };
    let targets = sessions.list_reports().flat_map(|(attachment, report)| {
        let waiting = report
            .clients
            .iter()
            .filter(|it| it.last_connection.is_some() && !it.was_refused && !it.is_silent);
        waiting
            .filter(|it| is_target(&it.client) && !departed_clients.contains(it))
            .map(move |it| (attachment, report.machine, it))
    });
    let is_incoming = |client: &ClientId| client.get_origin() == Origin::Migration;
    let connected = targets
        .map(|(attachment, machine, it)| (&it.client, attachment, machine, it.last_connection));
    // A target may have yet to reconnect, or its frontend to report to this controller.
    let recorded = config.readers.iter().filter(|Reader { client, attachment, is_unseen }| {
        !is_unseen && !sessions.contains(*attachment) && is_target(client)
    });
    let recorded = (reset_targets.iter().filter(|it| is_target(&it.client)))
        .chain(recorded)
        .map(|it| (&it.client, it.attachment, MachineId::default(), None));
    let (client, attachment, machine, connection) = connected
        .chain(recorded)
        .max_by_key(|(client, .., number)| (is_incoming(client), *number))?;
    let connection = Some(connection.unwrap_or_default());
    Some(Successor::Client { client, attachment, machine, connection })
}

/// Whether the frontend of `fence` has yet to report the end of its client.
pub(super) fn may_be_running(fence: &Fence) -> bool {
    !fence.is_unseen && fence.attachment.is_some() && is_observable(&fence.client)
}

/// Whether `client` would inherit a fence if a frontend reported that its client runs.
pub(super) fn may_inherit_later(config: &VolumeConfig, client: &ClientId) -> bool {
    let target = Target { client, attachment: Default::default(), connection: Default::default() };
    let select_source = |fence: &Fence| may_be_running(fence).then_some(Exemption::None);
    build_inherited_fence(config, config.list_writing_clients(), &target, select_source).is_some()
}

/// Returns the strictest exemption among the fence of `claimant` and those that it may yet inherit.
pub(super) fn find_exemption(config: &VolumeConfig, claimant: &ClientId) -> Option<Exemption> {
    let outdated = config.fenced_clients.iter().filter(|fence| !fence.is_current);
    let exemptions = outdated.filter_map(|fence| {
        if fence.client.may_be(claimant) {
            return Some(fence.exemption);
        }
        let exemption = derive_exemption(config.list_writing_clients(), fence, claimant)?;
        may_be_running(fence).then_some(exemption.max(Exemption::WriterDisconnects))
    });
    exemptions.min()
}

/// Returns the exemption with which `target` inherits `fence` from a live client, if it inherits it.
fn derive_exemption(
    live_writers: &[ClientId],
    fence: &Fence,
    target: &ClientId,
) -> Option<Exemption> {
    let is_incoming = |client: &ClientId| client.get_origin() == Origin::Migration;
    if !target.may_be_target_of(&fence.client) {
        None
    } else if fence.kind == FenceKind::Migrated
        && live_writers.iter().any(|it| is_incoming(it) && it.shares_id_with(target))
    {
        // If its first target dies, a source can be resumed, and can migrate again.
        is_incoming(target).then_some(Exemption::WriterYields)
    } else {
        Some(fence.exemption)
    }
}

/// Fences a claimant whose exemption has not applied in time.
pub(super) fn fence_claimant(draft: &mut VolumeConfig, claim: &Claim, attachment: SessionId) {
    let target = Target { client: &claim.client, attachment, connection: claim.connection };
    add_fence(draft, target.build_fence(false, Exemption::None));
}

/// Stores the conditional fence of a TCP `client` that [`may_inherit_later`]. After a reset it has no
/// connection and no record, but may still hold the guest. `last_number` is the last that was issued.
pub(super) fn store_conditional_fence(
    draft: &mut VolumeConfig,
    client: &ClientId,
    attachment: SessionId,
    last_number: ConnectionNumber,
) {
    let target = Target { client, attachment, connection: last_number };
    let select_source = |it: &Fence| may_be_running(it).then_some(Exemption::WriterDisconnects);
    let writers = draft.list_writing_clients();
    if let Some(fence) = build_inherited_fence(draft, writers, &target, select_source) {
        add_fence(draft, fence);
    }
}

/// A client that is not the writer, and could be the target of a migration.
struct Target<'a> {
    client: &'a ClientId,
    attachment: SessionId,
    /// NBD_CMD_DISC on an earlier connection can be a delayed request of another process.
    connection: ConnectionNumber,
}

impl<'a> Target<'a> {
    fn from_reader(reader: &'a Reader) -> Self {
        Self {
            client: &reader.client,
            attachment: reader.attachment,
            connection: ConnectionNumber::default(),
        }
    }

    fn build_fence(&self, is_current: bool, exemption: Exemption) -> Fence {
        let epoch = Epoch { number: MAX_COUNTER, ..Epoch::default() };
        Fence {
            client: self.client.clone(),
            attachment: Some(self.attachment),
            connections: self.connection..=ConnectionNumber { epoch, counter: 0 },
            kind: match exemption {
                Exemption::None => FenceKind::Inherited,
                _ => FenceKind::WritesOnly,
            },
            is_current,
            exemption,
            is_unseen: false,
            has_target: false,
        }
    }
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
    config.readers.iter().filter(|it| !it.is_unseen).map(Target::from_reader)
}

/// Returns the TCP clients with a conditional fence, which is their only record after a reset.
fn list_conditional_targets(config: &VolumeConfig) -> impl Iterator<Item = Target<'_>> {
    config.fenced_clients.iter().filter_map(|fence| {
        let (client, attachment, connection) =
            (&fence.client, fence.attachment?, *fence.connections.start());
        (client.is_remote() && fence.exemption != Exemption::None).then_some(Target {
            client,
            attachment,
            connection,
        })
    })
}

/// Returns the fence that `target` lacks in `config`. `select_source` returns the strictest exemption
/// with which a fence passes on, or nothing if `target` cannot have migrated from its client.
fn build_inherited_fence(
    config: &VolumeConfig,
    live_writers: &[ClientId],
    target: &Target<'_>,
    select_source: impl Fn(&Fence) -> Option<Exemption>,
) -> Option<Fence> {
    let client = target.client;
    if !client.has_id() || config.writer.as_ref().is_some_and(|it| it.has_client(client)) {
        return None;
    }
    let sources = config.fenced_clients.iter().filter_map(|fence| {
        let exemption = derive_exemption(live_writers, fence, client)?;
        Some((fence.is_current, exemption.max(select_source(fence)?)))
    });
    let (is_current, exemption) =
        sources.reduce(|first, second| (first.0 && second.0, first.1.min(second.1)))?;
    let is_needed = (config.find_fence(client))
        .is_none_or(|own| (own.is_current && !is_current) || exemption < own.exemption);
    is_needed.then(|| target.build_fence(is_current, exemption))
}

/// A client that already has a fence keeps the stricter attributes of both.
fn add_fence(draft: &mut VolumeConfig, fence: Fence) {
    let fences = &mut draft.fenced_clients;
    if let Some(own) = fences.iter_mut().find(|it| it.client.may_be(&fence.client)) {
        own.is_current &= fence.is_current;
        if fence.exemption < own.exemption {
            (own.kind, own.exemption) = (fence.kind, fence.exemption);
        }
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
    let is_displaced = |fence: &Fence| {
        config.list_writing_clients().contains(&fence.client).then_some(Exemption::None)
    };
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

/// Gives a conditional fence to those of `lost_targets` that have the ID of a writer that `draft` displaces.
pub(super) fn fence_lost_targets<'a>(
    config: &VolumeConfig,
    draft: &mut VolumeConfig,
    lost_targets: impl Iterator<Item = &'a Reader>,
) {
    let select_source = |it: &Fence| {
        config.list_writing_clients().contains(&it.client).then_some(Exemption::WriterDisconnects)
    };
    for target in lost_targets.map(Target::from_reader) {
        let writers = draft.list_writing_clients();
        if let Some(fence) = build_inherited_fence(draft, writers, &target, select_source) {
            add_fence(draft, Fence { is_unseen: true, ..fence });
        }
    }
}

/// Passes on the fences of `config` that `draft` ends or marks as unseen. Their clients may have migrated
/// while their frontend was cut off. `select_ended` gets an ended fence and a target,
/// and is otherwise as `select_source` of [`build_inherited_fence`].
pub(super) fn pass_on_fences(
    context: &Context,
    config: &VolumeConfig,
    draft: &mut VolumeConfig,
    sessions: &Sessions,
    lost_targets: &LostTargets,
    select_ended: impl Fn(&Fence, &ClientId) -> Option<Exemption>,
) {
    if draft.fenced_clients == config.fenced_clients {
        return;
    }
    // No guest has migrated to a client that is still in its first handshake.
    let unnumbered = ConnectionNumber::default();
    let connected = list_connected_targets(context, sessions, unnumbered)
        .filter(|target| target.connection != unnumbered);
    // The record of a reader that has left is removed by a later change.
    let recorded = list_recorded_targets(config).filter(|target| {
        let mut reports = sessions.list_reports().filter(|(id, _)| *id == target.attachment);
        reports.all(|(_, report)| report.clients.iter().any(|it| it.client.may_be(target.client)))
    });
    for target in connected.chain(recorded) {
        let select_source = |old: &Fence| match draft.find_fence(&old.client) {
            None => select_ended(old, target.client),
            Some(new) => (new.is_unseen && !old.is_unseen).then_some(Exemption::WriterDisconnects),
        };
        let has_left =
            config.find_fence(target.client).is_some() && draft.find_fence(target.client).is_none();
        let writers = config.list_writing_clients();
        if !has_left
            && let Some(fence) = build_inherited_fence(config, writers, &target, select_source)
        {
            add_fence(draft, fence);
        }
    }
    let has_ended = |old: &&Fence| draft.find_fence(&old.client).is_none();
    let ended = Vec::from_iter(config.fenced_clients.iter().filter(has_ended));
    for target in list_conditional_targets(config).filter(|_| !ended.is_empty()) {
        // Without an answer, those of `fence_lost_targets` are left out, because the writer's fault
        // alone can abort their migration.
        let may_be_reset =
            target.connection != unnumbered && !lost_targets.has_closed(target.client);
        let select_source = |old: &Fence| {
            let is_reset =
                lost_targets.was_reset(target.client) || (old.has_target && may_be_reset);
            select_ended(old, target.client).filter(|_| is_reset && ended.contains(&old))
        };
        let writers = config.list_writing_clients();
        if draft.find_fence(target.client).is_some()
            && let Some(fence) = build_inherited_fence(config, writers, &target, select_source)
        {
            add_fence(draft, fence);
        }
    }
}

/// Fences the connected and the reset clients that have the ID of one of `live_sources`, which are fenced.
/// Handshakes must wait for the change. `last_number` is the last that was issued.
pub(super) fn plan_inherited_fences(
    context: &Context,
    config: &VolumeConfig,
    sessions: &Sessions,
    lost_targets: &LostTargets,
    live_sources: &[&ClientId],
    live_writers: &[ClientId],
    last_number: ConnectionNumber,
) -> Option<RoleChange> {
    let is_alive = |fence: &Fence| live_sources.contains(&&fence.client).then_some(Exemption::None);
    let mut fences = list_connected_targets(context, sessions, last_number)
        .chain(list_conditional_targets(config).filter(|it| lost_targets.was_reset(it.client)))
        .filter_map(|target| build_inherited_fence(config, live_writers, &target, is_alive))
        .peekable();
    fences.peek()?;
    let mut change = RoleChange::new(config);
    fences.for_each(|fence| add_fence(&mut change.draft, fence));
    (change.draft.fenced_clients != config.fenced_clients).then_some(change)
}
