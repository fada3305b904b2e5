//! The steps of `docs/deploy.md`, with three hosts on their own loopback addresses.

mod common;

use std::{
    fs::{self, File},
    os::unix::fs::PermissionsExt,
    path::PathBuf,
    process::Command,
};

use common::*;
use qvol_transport::credentials::{Authority, Role};
use rustix::process::Signal;
use tempfile::TempDir;

const HOSTS: [&str; 3] = ["alpha", "beta", "gamma"];

struct Deployment {
    processes: Vec<TestProcess>,
    directory: TempDir,
    /// The first three bytes of the hosts' addresses.
    network: String,
}

impl Deployment {
    /// Starts an etcd that requires client certificates, and runs `qvol init` for it.
    fn create() -> Self {
        let network = format!("127.{}.{}", fastrand::u8(1..255), fastrand::u8(..));
        let mut deployment =
            Self { processes: Vec::new(), directory: TempDir::new().unwrap(), network };
        let etcd_url = deployment.start_etcd();
        let seeds = format!("{0}.1:17400,{0}.2:17400", deployment.network);
        let mut init =
            deployment.build_command("admin", &["init", "--seeds", &seeds, "--etcd", &etcd_url]);
        init.args(["--etcd-ca-file=etcd/ca-cert.pem", "--etcd-certificate-file=etcd/cert.pem"]);
        run_command(init.arg("--etcd-key-file=etcd/key.pem"));

        let config_path = deployment.get_path("admin/qvol.toml");
        let mut text = fs::read_to_string(&config_path).unwrap();
        for (name, number) in HOSTS.into_iter().zip(1..) {
            let ip = format!("{}.{number}", deployment.network);
            text += &format!(
                "[hosts.{name}]\ndata_directory = 'data'\nnbd_socket = 'nbd.sock'\n\
                 wal_size = '8MiB'\npeer_listen = '{ip}:17400'\nadmin_listen = '{ip}:17401'\n\
                 nbd_listen = '{ip}:17402'\n"
            );
        }
        fs::write(config_path, text).unwrap();
        deployment
    }

    fn start_etcd(&mut self) -> String {
        let ip = format!("{}.9", self.network);
        let authority = Authority::create(&self.get_path("etcd-ca")).unwrap();
        authority
            .issue(Role::Host, "etcd", std::slice::from_ref(&ip), &self.get_path("etcd"))
            .unwrap();
        let (url, peer_url) = (format!("https://{ip}:17379"), format!("http://{ip}:17380"));
        let mut etcd = Command::new("etcd");
        etcd.current_dir(self.get_path("etcd"));
        etcd.args(["--listen-client-urls", &url, "--advertise-client-urls", &url]);
        etcd.args(["--listen-peer-urls", &peer_url, "--initial-advertise-peer-urls", &peer_url]);
        etcd.args(["--initial-cluster", &format!("default={peer_url}"), "--client-cert-auth"]);
        etcd.args(["--cert-file=cert.pem", "--key-file=key.pem", "--trusted-ca-file=ca-cert.pem"]);
        self.processes.push(TestProcess::spawn(&mut etcd, &self.get_path("etcd.log")));
        url
    }

    fn get_path(&self, relative_path: &str) -> PathBuf {
        self.directory.path().join(relative_path)
    }

    fn build_command(&self, machine: &str, arguments: &[&str]) -> Command {
        let mut command = build_qvol_command();
        command.env("QVOL_CONFIG", self.get_path(machine).join("qvol.toml"));
        command.current_dir(self.directory.path()).args(arguments);
        command
    }

    #[track_caller]
    fn run(&self, machine: &str, arguments: &[&str]) -> String {
        run_command(&mut self.build_command(machine, arguments))
    }

    /// Returns `qvol join` on `machine`, with a new invitation for `name` as its input.
    fn build_join_command(&self, machine: &str, name: &str) -> Command {
        let invitation = self.run("admin", &["invite", name, "--rack", &format!("rack-{name}")]);
        fs::write(self.get_path("invitation"), invitation).unwrap();
        let mut command = self.build_command(machine, &["join"]);
        command.stdin(File::open(self.get_path("invitation")).unwrap());
        command
    }

    fn start_nodes(&mut self) {
        for name in HOSTS {
            run_command(&mut self.build_join_command(name, name));
            let log_path = self.get_path(&format!("{name}.log"));
            self.processes
                .push(TestProcess::spawn(&mut self.build_command(name, &["node"]), &log_path));
        }
        wait_until("every host is listed with its rack, and the store answers", || {
            let read_output =
                |arguments| self.build_command("admin", arguments).output().unwrap().stdout;
            let status: serde_json::Value =
                serde_json::from_slice(&read_output(&["status", "--json"])).unwrap_or_default();
            status["store"]["is_available"] == true
                && HOSTS
                    .iter()
                    .all(|name| status["hosts"].to_string().contains(&format!("rack-{name}")))
        });
    }

    /// Returns a command that reads the volume `disk` over TCP, with a client certificate or without TLS.
    fn build_tcp_read_command(&self, certificate_directory: Option<&str>) -> Command {
        let location = format!("{}.1:17402/disk", self.network);
        let mut command = Command::new("nbdsh");
        command.env("PATH", "/usr/bin:/bin").args(["-c", "h.set_uri_allow_local_file(True)", "-c"]);
        command.arg(match certificate_directory.map(|name| self.get_path(name)) {
            Some(path) => {
                format!("h.connect_uri('nbds://{location}?tls-certificates={}')", path.display())
            }
            None => format!("h.connect_uri('nbd://{location}')"),
        });
        command.args(["-c", "assert h.pread(512, 0) == bytes([5]) * 512"]);
        command
    }

    fn issue_client_certificate(&self, name: &str) {
        self.run(
            "admin",
            &["cert", "issue", "--all-tenants", "nbd-client", name, "--output-directory", name],
        );
    }
}

#[test]
fn joined_hosts_serve_and_rotate_their_ca_without_a_restart_or_the_store() {
    let _permit = acquire_cluster_permit();
    let mut deployment = Deployment::create();
    deployment.start_nodes();
    deployment.run("admin", &["volume", "create", "disk", "--size", "1MiB"]);
    let uri = format_unix_uri(&deployment.get_path("beta/nbd.sock"), "disk");
    run_qemu_io(&uri, &["write -P 5 0 4k"]);
    deployment.issue_client_certificate("old");
    run_command(&mut deployment.build_tcp_read_command(Some("old")));
    run_failing_command(&mut deployment.build_tcp_read_command(None));

    drop(deployment.processes.remove(0));
    for step in ["prepare", "activate", "finish"] {
        deployment.run("admin", &["cert", "rotate-ca", step]);
        for (index, name) in HOSTS.into_iter().enumerate() {
            run_command(&mut deployment.build_join_command(name, name));
            let node = &mut deployment.processes[index];
            let reload_count = node.read_log().matches("reloaded").count();
            node.send_signal(Signal::HUP);
            wait_until("the node reloads", || {
                node.read_log().matches("reloaded").count() > reload_count
            });
        }
        assert_contains(&deployment.run("admin", &["volume", "list"]), "disk");
    }
    deployment.issue_client_certificate("new");
    run_command(&mut deployment.build_tcp_read_command(Some("new")));
    // The old client trusts the new CA, so only the node's refusal can fail it.
    fs::copy(deployment.get_path("new/ca-cert.pem"), deployment.get_path("old/ca-cert.pem"))
        .unwrap();
    run_failing_command(&mut deployment.build_tcp_read_command(Some("old")));

    // A restarted node makes new peer connections, with the new certificates.
    drop(deployment.processes.remove(1));
    let mut command = deployment.build_command("beta", &["node"]);
    let node = TestProcess::spawn(&mut command, &deployment.get_path("restarted.log"));
    wait_until("the node is ready", || node.read_log().contains("the node is ready"));
    run_qemu_io(&uri, &["read -P 5 0 4k", "write -P 6 0 4k"]);
}

#[test]
fn repeated_join_neither_formats_nor_renames_the_host() {
    let deployment = Deployment::create();
    run_command(&mut deployment.build_join_command("alpha", "alpha"));
    let key = fs::metadata(deployment.get_path("alpha/credentials/host/key.pem")).unwrap();
    assert_eq!(key.permissions().mode() & 0o777, 0o600);
    assert!(!deployment.get_path("alpha/credentials/ca").exists());

    let data_directory = deployment.get_path("alpha/data");
    fs::remove_dir_all(&data_directory).unwrap();
    run_command(&mut deployment.build_join_command("alpha", "alpha"));
    assert!(!data_directory.exists());
    deployment.run("alpha", &["format", "--plain-directory"]);
    assert!(data_directory.exists());

    let error = run_failing_command(&mut deployment.build_join_command("alpha", "beta"));
    assert_contains(&error, "already host \"alpha\"");
    assert_contains(
        &run_failing_command(&mut deployment.build_command("admin", &["init"])),
        "exists",
    );
    assert_contains(
        &run_failing_command(&mut deployment.build_command("new", &["join"])),
        "invitation",
    );
}

#[test]
fn format_syncs_the_parent_of_the_directory_that_it_creates() {
    let deployment = Deployment::create();
    run_command(&mut deployment.build_join_command("alpha", "alpha"));
    fs::remove_dir_all(deployment.get_path("alpha/data")).unwrap();
    let format = deployment.build_command("alpha", &["format", "--plain-directory"]);
    let mut strace = Command::new("strace");
    strace.args(["-y", "-e", "trace=fsync"]).arg(format.get_program()).args(format.get_args());
    strace.envs(format.get_envs().filter_map(|(name, value)| Some((name, value?))));
    let trace = String::from_utf8(strace.output().unwrap().stderr).unwrap();
    let parent = deployment.get_path("alpha").canonicalize().unwrap();
    assert_contains(&trace, &format!("<{}>)", parent.display()));
}

#[test]
fn service_user_can_reach_what_join_creates_under_a_strict_umask() {
    let directory = TempDir::new().unwrap();
    let get_path = |relative_path: &str| directory.path().join(relative_path);
    let config_path = get_path("admin/qvol.toml");
    run_command(build_qvol_command().args(["init", "--config"]).arg(&config_path));
    let host_table = "[hosts.alpha]\ndata_directory = 'disks/0'\nwal_size = '1MiB'\n";
    fs::write(&config_path, fs::read_to_string(&config_path).unwrap() + host_table).unwrap();
    let script = r#"umask 077; "$0" invite alpha --config admin/qvol.toml | "$0" join --dir host"#;
    let mut shell = Command::new("sh");
    run_command(shell.current_dir(&directory).args(["-c", script, env!("CARGO_BIN_EXE_qvol")]));
    let get_mode = |path| fs::metadata(get_path(path)).unwrap().permissions().mode() & 0o777;
    assert_eq!(["host", "host/credentials", "host/disks"].map(get_mode), [0o755; 3]);
    assert_eq!(["host/disks/0", "host/credentials/host/key.pem"].map(get_mode), [0o700, 0o600]);
}

#[test]
fn status_names_the_expiring_certificates_of_other_hosts_and_of_clients() {
    let _permit = acquire_cluster_permit();
    let mut deployment = Deployment::create();
    deployment.start_nodes();
    for (authority, role, name, directory) in [
        ("admin/credentials/ca", Role::Host, "gamma", "gamma/credentials/host"),
        ("admin/credentials/ca", Role::Admin, "alice", "admin/credentials/admin"),
        ("etcd-ca", Role::Host, "etcd", "gamma/credentials/etcd"),
    ] {
        let mut authority = Authority::open(&deployment.get_path(authority)).unwrap();
        authority.set_certificate_lifetime(5 * 86_400 + 3600);
        authority.issue(role, name, &[], &deployment.get_path(directory)).unwrap();
    }
    // Only the seeds alpha and beta answer the command.
    wait_until("status names the three certificates", || {
        let text = deployment.run("admin", &["status", "--all"]);
        ["host certificate \"gamma\"", "admin certificate \"alice\"", "etcd/cert.pem\""]
            .iter()
            .all(|name| text.contains(&format!("{name} expires in 5 days")))
    });
}

#[test]
fn join_renews_the_etcd_files_that_it_created_and_never_mixes_a_key_pair() {
    let deployment = Deployment::create();
    let config_path = deployment.get_path("admin/qvol.toml");
    let config = fs::read_to_string(&config_path).unwrap();
    // This leads to a directory beside each machine's own.
    fs::write(config_path, config.replace("credentials/etcd/", "credentials/../../shared/"))
        .unwrap();
    let authority = Authority::open(&deployment.get_path("etcd-ca")).unwrap();
    let issue_pair = |directory| {
        authority.issue(Role::Host, "etcd", &[], &deployment.get_path(directory)).unwrap();
        fs::read_to_string(deployment.get_path(directory).join("cert.pem")).unwrap()
    };
    let installed_path = deployment.get_path("machine/shared/cert.pem");
    fs::create_dir_all(deployment.get_path("machine/alpha/credentials")).unwrap();
    for _ in 0..2 {
        let expected = issue_pair("shared");
        run_command(&mut deployment.build_join_command("machine/alpha", "alpha"));
        assert_contains(&fs::read_to_string(&installed_path).unwrap(), &expected);
    }
    let own_certificate = issue_pair("machine/shared");
    run_command(&mut deployment.build_join_command("machine/alpha", "alpha"));
    assert_eq!(fs::read_to_string(&installed_path).unwrap(), own_certificate);

    let key_path = deployment.get_path("machine/shared/key.pem");
    fs::remove_file(&key_path).unwrap();
    let error = run_failing_command(&mut deployment.build_join_command("machine/alpha", "alpha"));
    assert_contains(&error, "certificate for etcd is unusable");
    assert!(!key_path.exists());

    let mut init = deployment.build_command("other", &["init", "--etcd=https://etcd.invalid:2379"]);
    init.args(["--etcd-ca-file=etcd/ca-cert.pem", "--etcd-certificate-file=etcd/cert.pem"]);
    assert_contains(&run_failing_command(init.arg("--etcd-key-file=shared/key.pem")), "unusable");
}
