//! What the operator's commands share: their output formats.

use std::{
    thread,
    time::{Duration, Instant},
};

use anyhow::bail;
use bytesize::ByteSize;
use indicatif::{ProgressBar, ProgressStyle};
use qvol_admin::BroadcastReport;

pub use crate::config::parse_size;

/// Where a command's report goes: standard output, as text or as JSON.
#[derive(Clone, Copy, clap::Args)]
pub struct Output {
    /// Print JSON
    #[arg(long, global = true)]
    pub json: bool,
}

impl Output {
    pub fn print_report<T: serde::Serialize>(
        self,
        report: &T,
        format_text: impl FnOnce(&T) -> String,
    ) -> anyhow::Result<()> {
        let text =
            if self.json { serde_json::to_string_pretty(report)? } else { format_text(report) };
        super::print_text(text)
    }

    /// Tells a person what the command is doing. `--json` omits it, unlike [`print_warning`].
    pub fn print_notice(self, text: impl std::fmt::Display) {
        if !self.json {
            eprintln!("{text}");
        }
    }

    /// Prints where a call to several hosts took effect, and fails unless it did on all.
    pub fn print_broadcast(self, report: &BroadcastReport, effect: &str) -> anyhow::Result<()> {
        self.print_report(report, |report| {
            format!("{effect} on {}", join_names(&report.succeeded))
        })?;
        if report.failed.is_empty() {
            return Ok(());
        }
        let failures: Vec<String> = report
            .failed
            .iter()
            .map(|failure| format!("{} ({})", failure.node, failure.error))
            .collect();
        bail!("failed on {}; repeat the command when that is resolved", join_names(&failures))
    }
}

pub fn print_warning(text: impl std::fmt::Display) {
    eprintln!("warning: {text}");
}

pub fn format_size(bytes: u64) -> String {
    ByteSize(bytes).to_string()
}

pub fn format_optional<T>(value: Option<T>, format_value: impl FnOnce(T) -> String) -> String {
    value.map_or_else(|| "-".into(), format_value)
}

/// Returns the two most significant units, such as `3h 12m`.
pub fn format_age(seconds: u64) -> String {
    match seconds {
        0..60 => format!("{seconds}s"),
        60..3600 => format!("{}m {}s", seconds / 60, seconds % 60),
        3600..86_400 => format!("{}h {}m", seconds / 3600, seconds % 3600 / 60),
        _ => format!("{}d {}h", seconds / 86_400, seconds % 86_400 / 3600),
    }
}

/// Returns an enum variant's name as it appears in JSON.
pub fn format_variant(variant: impl serde::Serialize) -> String {
    serde_json::json!(variant).as_str().unwrap_or_default().to_owned()
}

/// Joins the first few names, and counts the others.
pub fn join_names(names: &[impl AsRef<str>]) -> String {
    const MAX_NAMES: usize = 6;
    let shown: Vec<&str> = names.iter().take(MAX_NAMES).map(AsRef::as_ref).collect();
    match names.len() {
        0 => "none".into(),
        1..=MAX_NAMES => shown.join(", "),
        count => format!("{} and {} more", shown.join(", "), count - MAX_NAMES),
    }
}

pub fn format_table<const N: usize>(
    header: [&str; N],
    rows: impl IntoIterator<Item = [String; N]>,
) -> String {
    let mut table = comfy_table::Table::new();
    table.load_style(comfy_table::presets::NOTHING).set_header(header).add_rows(rows);
    table.column_iter_mut().for_each(|column| _ = column.set_padding((0, 2)));
    table.trim_fmt() + "\n"
}

/// Returns a bar on standard error, which is hidden unless that is a terminal.
pub fn create_progress_bar(length: u64, counter_template: &str) -> anyhow::Result<ProgressBar> {
    let template = format!("[{{bar:30}}] {counter_template} {{elapsed}} {{wide_msg}}");
    let style = ProgressStyle::with_template(&template)?.progress_chars("=> ");
    Ok(ProgressBar::new(length).with_style(style))
}

/// Calls `poll` until it returns a value. A slow poll, as in a large cluster, is repeated less often.
pub fn poll_until<T>(mut poll: impl FnMut() -> anyhow::Result<Option<T>>) -> anyhow::Result<T> {
    loop {
        let start = Instant::now();
        if let Some(value) = poll()? {
            return Ok(value);
        }
        let interval = 4 * start.elapsed();
        thread::sleep(interval.clamp(Duration::from_millis(200), Duration::from_secs(2)));
    }
}
