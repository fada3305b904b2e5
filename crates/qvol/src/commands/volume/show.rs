//! The text of `qvol volume list` and `qvol volume show`.

use std::time::{Duration, UNIX_EPOCH};

use qvol_admin::{
    ReplicaReport, ReplicaRole, ReplicaState, VolumeReport, diagnose_volume, has_unfinished_import,
};

use crate::commands::{
    admin::*,
    image::format_path,
    snapshot::format_snapshots,
    status::{format_problem, format_resync},
    top::{format_limits, format_usage},
};

pub fn format_list(volumes: &[VolumeReport]) -> String {
    // The list is sorted by name.
    let namesakes = volumes.chunk_by(|left, right| left.name == right.name);
    let volumes = namesakes.flat_map(|group| group.iter().map(|volume| (volume, group.len() > 1)));
    let rows = volumes.map(|(volume, is_ambiguous)| {
        let replicas: Vec<String> = volume.replicas.iter().map(format_member).collect();
        [
            if is_ambiguous {
                format!("{} (id {})", volume.name, volume.id)
            } else {
                volume.name.clone()
            },
            format_volume_size(volume),
            format_optional(
                volume.replicas.iter().filter_map(|it| it.allocated_bytes).max(),
                format_size,
            ),
            format_state(volume),
            format_optional(volume.controller.as_ref(), String::clone),
            format_optional(volume.writer.as_ref(), String::clone),
            format_optional(volume.image.as_ref(), format_path),
            format_optional(volume.tenant.as_ref(), String::clone),
            replicas.join(", "),
        ]
    });
    format_table(
        ["NAME", "SIZE", "USED", "STATE", "CONTROLLER", "WRITER", "IMAGE", "TENANT", "REPLICAS"],
        rows,
    )
}

fn format_state(volume: &VolumeReport) -> String {
    let remark = if has_unfinished_import(&volume.snapshots) { " (import unfinished)" } else { "" };
    format_variant(volume.state) + remark
}

fn format_volume_size(volume: &VolumeReport) -> String {
    format_optional(Some(volume.size_bytes).filter(|size_bytes| *size_bytes > 0), format_size)
}

fn format_member(replica: &ReplicaReport) -> String {
    match (replica.role, replica.state) {
        (ReplicaRole::Voter, ReplicaState::Complete) => replica.node.clone(),
        (ReplicaRole::Voter, _) => format!("{} ({})", replica.node, format_replica_state(replica)),
        (ReplicaRole::Learner, _) => format!("{} (learner)", replica.node),
    }
}

fn format_replica_state(replica: &ReplicaReport) -> String {
    replica.fault.map_or_else(|| format_variant(replica.state), format_variant)
}

fn format_clients(volume: &VolumeReport) -> Option<String> {
    let VolumeReport { writing_clients, fenced_clients, connected_clients, .. } = volume;
    let successor = volume.successor.as_ref().map(|it| it.client.as_ref().unwrap_or(&it.name));
    let readers = connected_clients.iter().filter(|client| {
        !writing_clients.iter().chain(successor).chain(fenced_clients).any(|it| it == *client)
    });
    let rows: Vec<_> = (writing_clients.iter().map(|client| (client, "writer")))
        .chain(successor.map(|client| (client, "successor")))
        .chain(readers.map(|client| (client, "reader")))
        .chain(fenced_clients.iter().map(|client| (client, "fenced")))
        .map(|(client, role)| {
            let is_connected = if connected_clients.contains(client) { "yes" } else { "no" };
            [role.to_owned(), is_connected.to_owned(), client.clone()]
        })
        .collect();
    (!rows.is_empty()).then(|| format_table(["ROLE", "CONNECTED", "CLIENT"], rows))
}

pub fn format_volume(volume: &VolumeReport) -> String {
    let age = volume.state_age_seconds.map(|age| format!(" for {}", format_age(age)));
    let fields = [
        ("Name", format!("{} (id {})", volume.name, volume.id)),
        ("Size", format_volume_size(volume)),
        ("Tenant", format_optional(volume.tenant.as_ref(), String::clone)),
        (
            "Image",
            format_optional(volume.image.as_ref(), |it| {
                format!("{}:{}", format_path(it), it.snapshot_id)
            }),
        ),
        ("State", format_state(volume) + &age.unwrap_or_default()),
        ("Epoch", format!("{}, generation {}", volume.epoch, volume.generation)),
        ("Controller", format_optional(volume.controller.as_ref(), String::clone)),
        ("Writer", format_optional(volume.writer.as_ref(), String::clone)),
        ("Guest ID", format_optional(volume.guest_id.as_ref(), String::clone)),
        ("Open on", join_names(&volume.frontends)),
        ("Limits", format_optional(volume.limits, format_limits)),
    ];
    let replicas = volume.replicas.iter().map(|replica| {
        [
            replica.node.clone(),
            format_variant(replica.role),
            format_replica_state(replica),
            format_optional(replica.slot, |slot| slot.to_string()),
            format_optional(replica.allocated_bytes, format_size),
            format_optional(replica.resync, |progress| format_resync(progress, volume.size_bytes)),
        ]
    });
    let mut sections = vec![
        fields.map(|(label, value)| format!("{label:<12}{value}\n")).concat(),
        format_table(["REPLICA", "ROLE", "STATE", "DISK", "ALLOCATED", "RESYNC"], replicas),
    ];
    sections.extend(format_clients(volume));
    sections.extend((!volume.snapshots.is_empty()).then(|| format_snapshots(&volume.snapshots)));
    sections.extend(volume.usage.as_ref().map(format_usage));
    if !volume.events.is_empty() {
        let events = volume.events.iter().map(|event| {
            let time = UNIX_EPOCH + Duration::from_secs(event.unix_time);
            [
                humantime::format_rfc3339_seconds(time).to_string(),
                event.epoch.to_string(),
                event.generation.to_string(),
                event.description.clone(),
            ]
        });
        sections.push(format_table(["TIME", "EPOCH", "GENERATION", "EVENT"], events));
    }
    sections.extend(diagnose_volume(volume).iter().map(format_problem));
    sections.join("\n")
}
