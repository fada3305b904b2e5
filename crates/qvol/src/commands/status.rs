//! `qvol status`: the whole cluster on one screen.

use qvol_admin::{
    ErrorKind, HostState, ImportReport, IntentReport, Liveness, Problem, ProblemGroup,
    StatusReport, group_problems,
};
use qvol_core::MarkerState;

use super::admin::*;
use crate::{config::Config, credentials::connect_client};

/// Each takes two lines. With the summary, they fill 24 lines at most.
const MAX_PROBLEM_COUNT: usize = 8;

#[derive(clap::Args)]
pub struct StatusArgs {
    /// List each problem, resync, import and unfinished intent, instead of what fits on one screen
    #[arg(long)]
    all: bool,
    /// List the unfinished creates, resizes, deletes and drains instead. Needs the store
    #[arg(long, conflicts_with = "all")]
    intents: bool,
    #[command(flatten)]
    output: Output,
}

impl StatusArgs {
    pub fn run(self, config: &Config) -> anyhow::Result<()> {
        let client = connect_client(config)?;
        if self.intents {
            return self
                .output
                .print_report(&client.list_intents()?, |intents| format_intents(intents));
        }
        let status = client.get_status()?;
        let intents = match (self.all && status.store.is_available).then(|| client.list_intents()) {
            Some(Err(error)) if error.kind != ErrorKind::Forbidden => {
                eprintln!("warning: cannot list the unfinished intents: {error}");
                None
            }
            result => result.and_then(Result::ok),
        };
        self.output.print_report(&StatusWithIntents { status, intents }, |report| {
            let text = format_status(&report.status, self.all);
            match report.intents.as_deref() {
                None | Some([]) => text,
                Some(intents) => format!("{}\n\n{}", text.trim_end(), format_intents(intents)),
            }
        })
    }
}

#[derive(serde::Serialize)]
struct StatusWithIntents {
    #[serde(flatten)]
    status: StatusReport,
    /// Only with `--all`, while the store is up, and not for a tenant.
    #[serde(skip_serializing_if = "Option::is_none")]
    intents: Option<Vec<IntentReport>>,
}

fn format_intents(intents: &[IntentReport]) -> String {
    let rows = intents.iter().map(|intent| {
        let error = format_optional(intent.last_error.as_ref(), String::clone);
        [format_variant(intent.kind), intent.name.clone(), format_age(intent.age_seconds), error]
    });
    format_table(["INTENT", "NAME", "AGE", "LAST ERROR"], rows)
}

fn format_status(status: &StatusReport, shows_all: bool) -> String {
    let store_state = match (status.store.is_available, status.store.is_repairing) {
        (true, false) => "available",
        (true, true) => "available, being repaired from the replicas",
        (false, _) => "UNAVAILABLE",
    };
    let volumes = status.volumes;
    let volume_counts = [
        ("healthy", volumes.healthy),
        ("rebuilding", volumes.rebuilding),
        ("degraded", volumes.degraded),
        ("UNAVAILABLE", volumes.unavailable),
        ("UNKNOWN", volumes.unknown),
    ];
    let mut text = format!(
        "Store    {}, {store_state} (as seen from {})\nHosts    {}\nVolumes  {}\nResyncs  {}\n{}\n",
        status.store.kind,
        status.node,
        format_hosts(status),
        format_counts(&volume_counts),
        format_resyncs(status),
        format_imports(&status.imports),
    );
    if status.problems.is_empty() {
        text += "Nothing needs attention.\n";
    } else if shows_all {
        text.extend(status.problems.iter().map(format_problem));
    } else {
        let groups = group_problems(&status.problems);
        let shown = select_groups(&groups);
        text.extend(shown.iter().map(|group| format_group(group)));
        let shown_count: usize = shown.iter().map(|group| group.problem_count).sum();
        if shown_count < status.problems.len() {
            text += &format!(
                "and {} more; see `qvol status --all`",
                status.problems.len() - shown_count
            );
        }
    }
    if shows_all && !status.imports.is_empty() {
        let rows = status.imports.iter().map(format_import);
        let header = ["VOLUME", "HOST", "IMPORT", "LEFT", "UNCONFIRMED FROM OFFSET"];
        text += &format!("\n{}\n", format_table(header, rows).trim_end());
    }
    if shows_all && !status.resyncs.is_empty() {
        let rows = status.resyncs.iter().map(|resync| {
            let progress = format_resync(resync.progress, resync.size_bytes);
            [resync.volume.clone(), resync.node.clone(), progress]
        });
        text += &format!("\n{}", format_table(["VOLUME", "TARGET", "RESYNC"], rows));
    }
    text
}

/// Takes groups from each kind in turn, so that the volumes of 20 dead hosts do not hide a full disk.
fn select_groups(groups: &[ProblemGroup]) -> Vec<&ProblemGroup> {
    let kinds = groups.chunk_by(|left, right| left.oldest.kind == right.oldest.kind);
    let mut ranked = Vec::from_iter(kinds.flat_map(|kind| kind.iter().enumerate()));
    ranked.sort_by_key(|(rank, _)| *rank);
    ranked.truncate(MAX_PROBLEM_COUNT);
    ranked.sort_by_key(|(_, group)| (group.oldest.severity, group.oldest.kind));
    ranked.into_iter().map(|(_, group)| group).collect()
}

fn format_group(ProblemGroup { problem_count, subjects, oldest }: &ProblemGroup) -> String {
    if *problem_count == 1 {
        return format_problem(oldest);
    }
    let subject = match problem_count - subjects.len() {
        0 => subjects.join(", "),
        other_count => format!("{} and {other_count} more", subjects.join(", ")),
    };
    let action = format!("for {}: {}", oldest.subject, oldest.action);
    format_problem(&Problem { subject, action, ..oldest.clone() })
}

pub fn format_problem(problem: &Problem) -> String {
    let age = problem.age_seconds.map(|age| format!(", for {}", format_age(age)));
    format!(
        "{:<8} {}{}: {}\n         -> {}\n",
        format_variant(problem.severity).to_uppercase(),
        problem.subject,
        age.unwrap_or_default(),
        problem.cause,
        problem.action
    )
}

pub fn format_resync(progress: qvol_admin::ResyncProgress, size_bytes: u64) -> String {
    if !progress.is_running {
        return "waiting".into();
    }
    let percent = progress.scanned_bytes.min(size_bytes) * 100 / size_bytes.max(1);
    format!("{percent}% scanned, {} copied", format_size(progress.copied_bytes))
}

/// Returns the total, and its parts that are not 0.
fn format_counts(counts: &[(&str, usize)]) -> String {
    let parts = counts.iter().filter(|(_, count)| *count > 0);
    let parts: Vec<String> = parts.map(|(label, count)| format!("{count} {label}")).collect();
    match counts.iter().map(|(_, count)| count).sum::<usize>() {
        0 => "none".into(),
        total => format!("{total}: {}", parts.join(", ")),
    }
}

fn format_hosts(status: &StatusReport) -> String {
    let count_hosts = |state| status.hosts.iter().filter(|host| host.state == state).count();
    let down_count = status.hosts.iter().filter(|host| host.liveness == Liveness::Down).count();
    let counts = format_counts(&[
        ("up", count_hosts(HostState::Up)),
        ("draining", count_hosts(HostState::Draining)),
        ("FULL", count_hosts(HostState::Full)),
        ("DOWN", down_count),
        ("WITHOUT ANSWER", count_hosts(HostState::Unreachable).saturating_sub(down_count)),
    ]);
    let free_bytes = status.hosts.iter().filter_map(|host| host.free_bytes).sum();
    let capacity_bytes = status.hosts.iter().filter_map(|host| host.capacity_bytes).sum();
    let mut text =
        format!("{counts}; {} of {} free", format_size(free_bytes), format_size(capacity_bytes));
    let disks = || status.hosts.iter().filter_map(|host| host.disk);
    let notes = [
        (
            disks().filter(|disk| disk.marker == MarkerState::SameFileSystem).count(),
            "with `state_directory` on the data disk, whose rollback it cannot reveal",
        ),
        (
            disks().filter(|disk| disk.is_available && !disk.is_pinned).count(),
            "with an unpinned disk, which an `mv` or `rm` can damage; run `qvol pin` there as root",
        ),
    ];
    for (count, note) in notes.into_iter().filter(|(count, _)| *count > 0) {
        text += &format!("\n         {count} {note}");
    }
    text
}

fn format_resyncs(status: &StatusReport) -> String {
    let running_count = status.resyncs.iter().filter(|resync| resync.progress.is_running).count();
    let counts = format_counts(&[
        ("running", running_count),
        ("waiting", status.resyncs.len() - running_count),
    ]);
    match status.resyncs.iter().map(|resync| resync.progress.copied_bytes).sum() {
        0 => counts,
        copied_bytes => format!("{counts}; {} copied", format_size(copied_bytes)),
    }
}

fn get_import_label(import: &ImportReport) -> &'static str {
    use qvol_core::ImportState::{Blocked, Comparing, Confirming, Copying, Waiting};
    match import.state {
        Copying | Waiting if import.is_waiting_for_space => "waiting for space",
        Copying => "copying",
        Comparing => "comparing",
        Waiting => "waiting",
        Confirming => "confirming",
        Blocked => "BLOCKED",
    }
}

fn format_import(import: &ImportReport) -> [String; 5] {
    [
        import.volume.clone(),
        import.node.clone(),
        get_import_label(import).to_owned(),
        format_size(import.remaining_bytes),
        format_optional(import.unconfirmed_offset, |offset| offset.to_string()),
    ]
}

/// Returns a line, or nothing if there is no import.
fn format_imports(imports: &[ImportReport]) -> String {
    if imports.is_empty() {
        return String::new();
    }
    let labels = ["copying", "comparing", "waiting", "waiting for space", "confirming", "BLOCKED"];
    let counts = labels
        .map(|label| (label, imports.iter().filter(|it| get_import_label(it) == label).count()));
    let remaining_bytes = imports.iter().map(|import| import.remaining_bytes).sum();
    format!("Imports  {}; {} left\n", format_counts(&counts), format_size(remaining_bytes))
}

#[cfg(test)]
mod tests {
    use qvol_admin::{ProblemKind, Severity, StoreReport, VolumeCounts};

    use super::*;

    #[test]
    fn thousands_of_problems_fit_one_screen_and_hide_no_kind() {
        let kinds = [
            (Severity::Critical, ProblemKind::VolumeUnavailable, 300),
            (Severity::Warning, ProblemKind::HostFull, 1),
            (Severity::Warning, ProblemKind::VolumeDegraded, 4000),
        ];
        let problems = kinds.into_iter().flat_map(|(severity, kind, count)| {
            (0..count).map(move |index| Problem {
                severity,
                kind,
                subject: format!("{kind:?}-{index}"),
                age_seconds: Some(3725),
                cause: format!("cause {index}"),
                shared_cause: (kind == ProblemKind::VolumeDegraded).then(|| "shared".into()),
                action: "action".into(),
            })
        });
        let status = StatusReport {
            node: "node1".into(),
            store: StoreReport {
                kind: "etcd".into(),
                is_available: true,
                state_age_seconds: Some(0),
                is_repairing: false,
                reconciler: None,
                error: None,
            },
            hosts: Vec::new(),
            volumes: VolumeCounts::default(),
            resyncs: Vec::new(),
            imports: Vec::new(),
            problems: problems.collect(),
            problem_groups: Vec::new(),
        };

        let text = format_status(&status, false);
        assert!(text.lines().count() <= 24, "{text}");
        for expected in [
            "VolumeUnavailable-0, for 1h 2m",
            "HostFull-0",
            "VolumeDegraded-2 and 3997 more, for 1h 2m: shared",
            "and 294 more;",
        ] {
            assert!(text.contains(expected), "{text}");
        }
        assert!(format_status(&status, true).contains("VolumeDegraded-3999"));
    }
}
