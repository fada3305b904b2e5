//! The config file: what it accepts, and how it reports errors.

mod common;

use std::{fs, process::Command};

use common::*;
use tempfile::TempDir;

const MINIMAL: &str = "seeds = [\"a:7400\"]\n[store]\nkind = \"sqlite\"\npath = \"catalog.db\"\n";

fn build_config_command(directory: &TempDir, text: &str) -> Command {
    let path = directory.path().join("qvol.toml");
    fs::write(&path, text).unwrap();
    let mut command = build_qvol_command();
    command.args(["config", "--json", "--node", "b", "--config"]).arg(path);
    command
}

#[test]
fn host_table_overrides_node_table_and_paths_resolve_against_the_file() {
    let directory = TempDir::new().unwrap();
    let text = format!(
        "{MINIMAL}[node]\nrack = \"r1\"\nreplace_delay = \"90s\"\ndata_directory = \"data\"\n\
         [hosts.b]\nrack = \"r2\"\n"
    );
    let output = run_command(&mut build_config_command(&directory, &text));
    let config: serde_json::Value = serde_json::from_str(&output).unwrap();
    assert_eq!(config["node"]["rack"], "r2");
    assert_eq!(config["node"]["replace_delay"], "1m 30s");
    assert_eq!(config["node"]["data_directory"], directory.path().join("data").to_str().unwrap());
    assert_eq!(config["store"]["path"], directory.path().join("catalog.db").to_str().unwrap());

    let windows_text = format!("\u{feff}{}", text.replace('\n', "\r\n"));
    assert_eq!(run_command(&mut build_config_command(&directory, &windows_text)), output);
}

#[test]
fn a_setting_of_an_earlier_release_is_ignored_with_a_warning() {
    let directory = TempDir::new().unwrap();
    let text = format!("{MINIMAL}[node]\nwriter_timeout = \"3s\"\n");
    let output = build_config_command(&directory, &text).output().unwrap();
    assert!(output.status.success());
    assert_contains(&String::from_utf8_lossy(&output.stderr), "`writer_timeout` has no effect");
}

#[test]
fn errors_name_the_key() {
    let directory = TempDir::new().unwrap();
    let etcd = "seeds = [\"a:1\"]\n[store]\nkind = \"etcd\"\n";
    for (text, expected) in [
        (format!("sedes = 1\n{MINIMAL}"), "sedes"),
        (format!("{MINIMAL}endpoint = \"x\"\n"), "endpoint"),
        (format!("{MINIMAL}[node]\nreplace_dealy = \"5s\"\n"), "replace_dealy"),
        (format!("{MINIMAL}[hosts.other]\nrak = \"r\"\n"), "rak"),
        (format!("{MINIMAL}[node]\nreplace_delay = 5\n"), "replace_delay"),
        (format!("{MINIMAL}[node]\nfailure_timeout = \"0s\"\n"), "failure_timeout"),
        (format!("{MINIMAL}[node]\nfailure_timeout = \"200ms\"\n"), "at least 500ms"),
        (format!("{MINIMAL}[node]\nthird_copy_delay = \"1s\"\n"), "third_copy_delay"),
        (format!("{MINIMAL}[node]\nwal_size = \"large\"\n"), "wal_size"),
        (format!("{MINIMAL}[node]\nresync_max_rate = \"1MiB\"\n"), "resync_max_rate"),
        (format!("{MINIMAL}[node]\npeer_listen = \"7400\"\n"), "peer_listen"),
        (format!("{MINIMAL}[node]\nadvertise_host = \"a:7400\"\n"), "advertise_host"),
        (format!("{MINIMAL}[node]\nreplace_delay = \"10M\"\n"), "replace_delay"),
        (format!("{MINIMAL}[node]\nresync_max_rate = \"500Mb\"\n"), "resync_max_rate"),
        (format!("{MINIMAL}[node]\ncapacity = 0\n"), "capacity"),
        (format!("{MINIMAL}[node]\ndata_directory = \"~/data\"\n"), "data_directory"),
        (format!("{MINIMAL}[hosts.b]\nrack = \"r1 \"\n"), "`rack`"),
        (format!("{MINIMAL}[hosts.b]\nrack = \"rack\u{a0}1\"\n"), "`rack`"),
        (format!("{MINIMAL}[hosts.\"b \"]\n"), "invalid name"),
        (format!("{MINIMAL}[hosts.b.example]\nrack = \"r1\"\n"), "quote a name"),
        (MINIMAL.replace("a:7400", "a"), "seeds"),
        (format!("{etcd}endpoints = [\"https://a:2379\"]\n"), "ca_file"),
        (format!("{etcd}endpoints = [\"http://a:2379\"]\nca_file = \"ca.pem\"\n"), "must be https"),
    ] {
        let error = run_failing_command(&mut build_config_command(&directory, &text));
        assert_contains(&error, expected);
        assert_contains(&error, "qvol.toml");
    }
}

#[test]
fn init_writes_the_true_defaults_as_comments() {
    let directory = TempDir::new().unwrap();
    let path = directory.path().join("qvol.toml");
    run_command(build_qvol_command().args(["init", "--config"]).arg(&path));
    run_command(build_qvol_command().args(["invite", "a", "--rack", "r1", "--config"]).arg(&path));
    let text = fs::read_to_string(path).unwrap();
    let defaults = run_command(&mut build_config_command(&directory, &text));

    let is_setting = |line: &&str| line.starts_with(|first: char| first.is_ascii_lowercase());
    let lines = text.lines().map(|line| line.strip_prefix('#').filter(is_setting).unwrap_or(line));
    let uncommented = lines.collect::<Vec<_>>().join("\n");
    let table: toml::Table = uncommented.parse().unwrap();
    assert_eq!(table["node"]["replace_delay"].as_str(), Some("10min"));
    assert_eq!(run_command(&mut build_config_command(&directory, &uncommented)), defaults);
}
