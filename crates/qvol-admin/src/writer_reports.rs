//! What reports say about a volume's writer, its successor and its fences.

use qvol_core::{
    ClientId, ClientName, ClientRecord, GuestName, MAX_FENCE_COUNT, NodeId, Successor, WriterState,
};

use crate::{
    frontends::Frontends,
    liveness::{MIN_OUTAGE_DURATION, Witnesses},
    survey::Survey,
    surveyed_volume::SurveyedVolume,
    *,
};

pub fn format_clients<'a>(records: impl IntoIterator<Item = &'a ClientRecord>) -> Vec<String> {
    records.into_iter().map(|record| record.client.to_string()).collect()
}

fn format_frontend(survey: &Survey, frontends: &Frontends<'_>, node: NodeId) -> String {
    frontends.get(&node).map_or_else(|| survey.get_name(node), |it| it.status.instance.clone())
}

/// Returns the recorded clients, and then the `connected` ones that have no record.
pub fn describe_clients(
    survey: &Survey,
    frontends: &Frontends<'_>,
    writer: &WriterState,
    connected: &[ClientId],
) -> Vec<ClientReport> {
    let successor = writer.successor.as_ref().and_then(|it| it.record.as_ref());
    let records = (writer.holders.iter().map(|record| (record, ClientRole::Writer)))
        .chain(successor.map(|record| (record, ClientRole::Successor)))
        .chain(writer.readers.iter().map(|record| (record, ClientRole::Reader)))
        .chain(writer.fences.iter().map(|record| (record, ClientRole::Fenced)));
    let is_recorded = |client: &ClientId| records.clone().any(|(it, _)| it.client.may_be(client));
    let unrecorded = connected.iter().filter(|client| !is_recorded(client));
    let clients = (records.clone().map(|(it, role)| (&it.client, role, Some(it.session.frontend))))
        .chain(unrecorded.map(|client| (client, ClientRole::Reader, None)));
    let reports = clients.map(|(client, role, frontend)| {
        let standalone = frontend.and_then(|it| Some(&frontends.get(&it)?.status.vm_names));
        let own = frontend.and_then(|it| Some(&survey.answers.get(&it)?.vm_names));
        let mut names = standalone.or(own).into_iter().flatten();
        let name = names.find(|(process, _)| client.get_process() == Some(process));
        ClientReport {
            id: client.to_string(),
            role,
            is_connected: connected.iter().any(|it| it.may_be(client)),
            host: frontend.map(|node| format_frontend(survey, frontends, node)),
            vm_name: name.map(|(_, name)| name.clone()),
        }
    });
    reports.collect()
}

impl VolumeReport {
    /// Whether a migration's destination has connected, and has not ended. It may hold the guest.
    pub fn has_recorded_successor(&self) -> bool {
        self.successor.as_ref().is_some_and(|it| it.client.is_some())
    }

    pub fn has_connected_client(&self, role: ClientRole) -> bool {
        self.clients.iter().any(|it| it.role == role && it.is_connected)
    }

    /// Returns what ends the record of a writer that has exited.
    pub fn describe_writer_remedy(&self) -> String {
        match self.has_recorded_successor() {
            true => {
                "let its migration's destination write (a handover would revoke that too)".into()
            }
            false => format!("run `qvol volume handover {}`", self.name),
        }
    }
}

pub fn describe_successor(survey: &Survey, successor: &Successor) -> SuccessorReport {
    let record = successor.record.as_ref();
    SuccessorReport {
        name: successor.name.to_string(),
        client: record.map(|record| record.client.to_string()),
        frontend: record.map(|record| survey.get_name(record.session.frontend)),
    }
}

/// Returns the fences with the name of the guest that holds the role.
pub fn list_migration_blockers(writer: &WriterState) -> impl Iterator<Item = &ClientRecord> {
    let name = writer.holders.first().zip(writer.guest_id.clone()).and_then(|(holder, id)| {
        let suffix = holder.client.get_guest_name().map_or(0, |name| name.suffix);
        Some(GuestName { id, suffix }).filter(|name| holder.client.has_name(name))
    });
    writer
        .fences
        .iter()
        .filter(move |it| name.as_ref().is_some_and(|name| it.client.has_name(name)))
}

/// The volume may be healthy, but its guest reaches it only through that node or `qvol attach`.
pub fn diagnose_guest_node(
    survey: &Survey,
    frontends: &Frontends<'_>,
    witnesses: &Witnesses<'_>,
    SurveyedVolume { config, report, .. }: &SurveyedVolume,
) -> Option<Problem> {
    let writer = &config.as_ref()?.writer;
    let id =
        writer.holders.last().filter(|it| it.client.name != ClientName::Plain)?.session.frontend;
    let silence = frontends.get(&id).map(|frontend| frontend.silence);
    if writer.guest_id.is_none() || !(id.is_frontend() || survey.catalog.hosts.contains_key(&id)) {
        return None;
    }
    let is_down = match witnesses.get_liveness(id) {
        Liveness::Alive => return None,
        liveness => liveness == Liveness::Down || silence >= Some(MIN_OUTAGE_DURATION),
    };
    // The controller has no session of that node, which a guest's disconnection also causes.
    let is_absent = silence.is_none()
        && !witnesses.has_witness(id)
        && report.controller.is_some()
        && report.has_lasting_state();
    if !is_down && !is_absent {
        return None;
    }
    let (name, host) = (&report.name, format_frontend(survey, frontends, id));
    let process = if id.is_frontend() { "`qvol attach`" } else { "node" };
    let (cause, action) = match is_down {
        true if report.has_recorded_successor() => (
            format!("its migration's source has no I/O, because its {process} {host} is down"),
            format!(
                "start the {process} on {host} or, if the guest has moved, {}",
                report.describe_writer_remedy()
            ),
        ),
        true => (
            format!("its guest has no I/O, because its {process} {host} is down"),
            format!(
                "start the {process} on {host} or, if the guest is gone too, run `qvol volume \
                 handover {name}` and start it elsewhere"
            ),
        ),
        false => (
            format!("its guest is not connected, and its {process} {host} does not answer"),
            format!("check the {process} and the guest on {host} (runbook: QvolNodeDown)"),
        ),
    };
    let problem = Problem::new(ProblemKind::GuestNodeDown, format!("volume {name}"), cause, action);
    Some(Problem { age_seconds: silence.map(|silence| silence.as_secs()), ..problem })
}

pub fn diagnose_writer(volume: &VolumeReport) -> Vec<Problem> {
    let name = &volume.name;
    let mut problems = Vec::new();
    let mut add_problem = |kind, cause, action| {
        problems.push(Problem::new(kind, format!("volume {name}"), cause, action));
    };
    let fence_count = volume.fenced_clients.len();
    if fence_count >= MAX_FENCE_COUNT / 2 {
        add_problem(
            ProblemKind::TooManyFences,
            format!(
                "{fence_count} clients are fenced; at {MAX_FENCE_COUNT}, no writer can be replaced"
            ),
            format!("run `qvol volume unfence {name} CLIENT...` for those that no longer run"),
        );
    }
    if !volume.migration_blockers.is_empty() {
        let clients = volume.migration_blockers.join(" ");
        add_problem(
            ProblemKind::MigrationBlocked,
            "its guest cannot migrate, because a fenced guest has the same name".into(),
            format!(
                "stop that guest or, if it no longer runs, run `qvol volume unfence {name} {clients}`"
            ),
        );
    }
    if let Some(address) = &volume.untagged_writer {
        add_problem(
            ProblemKind::UntaggedWriter,
            format!(
                "a TCP connection from {address} was closed at a write, because another connection \
                 had written since its handshake"
            ),
            format!(
                "give the connections that write together one export name {name}+TAG, as \
                 `qvol volume uri {name} --tcp` prints"
            ),
        );
    }
    if let Some(SuccessorReport { name: guest, frontend, .. }) = &volume.successor {
        let state = frontend.as_ref().map_or_else(
            || "has not connected".into(),
            |frontend| format!("has connected to {frontend}, and has not written"),
        );
        add_problem(
            ProblemKind::MigrationDeclared,
            format!("its guest is migrating: the destination {guest} {state}"),
            format!("if the migration has failed, run `qvol volume migrate {name} --cancel`"),
        );
    }
    problems
}
