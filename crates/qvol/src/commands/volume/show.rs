//! The text of `qvol volume list` and `qvol volume show`.

use std::time::{Duration, UNIX_EPOCH};

use qvol_admin::{
    ClientReport, ClientRole, ReplicaReport, ReplicaRole, ReplicaState, VolumeReport,
    diagnose_volume, has_unfinished_import,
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
            format_optional(volume.used_bytes, format_size),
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
    let successor = volume.successor.as_ref().filter(|it| it.client.is_none());
    let expected = successor.map(|it| ClientReport {
        id: it.name.clone(),
        role: ClientRole::Successor,
        is_connected: false,
        host: None,
        vm_name: None,
    });
    let rows = Vec::from_iter(volume.clients.iter().chain(&expected).map(|client| {
        [
            format_variant(client.role),
            if client.is_connected { "yes" } else { "no" }.to_owned(),
            format_optional(client.host.as_ref(), String::clone),
            format_optional(client.vm_name.as_ref(), String::clone),
            format_client_id(client),
        ]
    }));
    (!rows.is_empty()).then(|| format_table(["ROLE", "CONNECTED", "HOST", "VM", "CLIENT"], rows))
}

/// Omits the attributes of a process, except where `unfence` needs them.
fn format_client_id(client: &ClientReport) -> String {
    let id = client.id.parse::<qvol_core::ClientId>().ok();
    let id = id.filter(|_| client.role != ClientRole::Fenced);
    match id.as_ref().map(|id| (id.get_guest_name(), id.get_process())) {
        Some((Some(guest), Some(_))) => guest.to_string(),
        Some((None, Some(process))) => {
            process.pid.map_or("a tool".into(), |pid| format!("a tool with pid {}", pid.number))
        }
        _ => client.id.clone(),
    }
}

pub fn format_volume(volume: &VolumeReport) -> String {
    let age = volume.state_age_seconds.map(|age| format!(" for {}", format_age(age)));
    let writer = volume.clients.iter().rfind(|client| client.role == ClientRole::Writer);
    let writer_host = writer.and_then(|client| client.host.as_ref());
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
        ("Writer", format_optional(writer_host.or(volume.writer.as_ref()), String::clone)),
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
