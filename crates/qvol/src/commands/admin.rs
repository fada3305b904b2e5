//! What the operator's commands share: the admin client, and their output formats.

use std::{
    io::{self, Write},
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, bail};
use bytesize::ByteSize;
use indicatif::{ProgressBar, ProgressStyle};
use qvol_admin::{BroadcastReport, Client};
use qvol_transport::credentials::Role;

use crate::config::Config;

pub fn connect_client(config: &Config) -> anyhow::Result<Client> {
    let tls_config = config.load_credentials(Role::Admin)?.build_client_config();
    Ok(Client::new(config.list_admin_addresses(), tls_config)?)
}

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
        match writeln!(io::stdout(), "{}", text.trim_end()) {
            // The reader, such as `head`, has all that it needs.
            Err(error) if error.kind() == io::ErrorKind::BrokenPipe => Ok(()),
            result => result.context("cannot write to standard output"),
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

/// Parses a size with a unit. `K`, `M`, `G` and `T` are powers of 1024, as in `qemu-img`.
pub fn parse_size(text: &str) -> Result<u64, String> {
    let digit_count = text.find(|c: char| !c.is_ascii_digit() && c != '.').unwrap_or(text.len());
    let (number, unit) = text.split_at(digit_count);
    let unit = unit.trim_start().to_ascii_lowercase();
    let suffix = if ["k", "m", "g", "t", "p"].contains(&unit.as_str()) { "ib" } else { "" };
    match format!("{number}{unit}{suffix}").parse::<ByteSize>() {
        Ok(size) if !unit.is_empty() => Ok(size.0),
        _ => Err("expected a number and a unit, such as 10GiB, 10G or 512B".into()),
    }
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sizes_need_a_unit_and_short_units_are_binary() {
        for text in ["10GiB", "10G", "10g", "10 GiB", "10240M"] {
            assert_eq!(parse_size(text), Ok(10 << 30), "{text}");
        }
        assert_eq!(parse_size("1.5K"), Ok(1536));
        assert_eq!(parse_size("10GB"), Ok(10_000_000_000));
        for text in ["", "10", "G", "-1G", "1.2.3G", "10 apples", "1e3G", "١G"] {
            assert!(parse_size(text).is_err(), "{text}");
        }
    }
}
