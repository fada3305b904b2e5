//! A real QEMU, and its monitor.

use std::{
    io::{self, BufRead, BufReader, PipeWriter, Write},
    os::unix::net::UnixStream,
    path::{Path, PathBuf},
    process::Command,
    sync::LazyLock,
};

use serde_json::{Value, json};

use crate::common::*;

pub fn print_disk_options(cluster: &TestCluster, uri_options: &[&str]) -> String {
    let arguments = [&["volume", "uri", "disk", "--format", "qemu"], uri_options].concat();
    cluster.run(&arguments).trim().to_owned()
}

/// Declares the migration of the guest with `source_options`, and returns the destination's options.
pub fn declare_migration(cluster: &TestCluster, source_options: &str, node: &str) -> String {
    let source = find_option(source_options, "export");
    cluster.run(&["volume", "migrate", "disk", "--from", source, "--node", node]).trim().to_owned()
}

/// Returns the first value of `key` in QEMU's `options`.
pub fn find_option<'a>(options: &'a str, key: &str) -> &'a str {
    options.split(',').find_map(|option| option.strip_prefix(key)?.strip_prefix('=')).unwrap()
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Migration {
    PreCopy,
    PostCopy,
}

pub struct Guest {
    pub process: TestProcess,
    console_input: PipeWriter,
    monitor: BufReader<UnixStream>,
    migration_uri: String,
}

impl Guest {
    /// `options` are split at spaces, as `$(...)` does.
    pub fn start(cluster: &TestCluster, cache: &Path, name: &str, options: &str) -> Self {
        let monitor_path = cluster.get_directory().join(format!("{name}.qmp"));
        let migration_uri = format!("unix:{}/{name}.migration", cluster.get_directory().display());
        let (console_reader, console_input) = io::pipe().unwrap();
        let mut command = Command::new(cache.join("qemu"));
        command.args("-accel tcg -nodefaults -display none -serial stdio -no-reboot".split(' '));
        // With a multiple of 256 KiB, a migration under QEMU 7.2's TCG loses writes to guest memory.
        command.args(["-m", "196616k"]);
        command
            .arg("-kernel")
            .arg(cache.join("kernel"))
            .arg("-initrd")
            .arg(cache.join("initramfs"));
        command.args(["-append", "console=ttyS0 quiet panic=-1 no_timer_check"]);
        command.args(["-qmp", &format!("unix:{},server=on,wait=off", monitor_path.display())]);
        command.args(options.split_whitespace()).stdin(console_reader);
        let mut process = cluster.spawn(name, &mut command);
        let mut stream = None;
        wait_until("QEMU's monitor listens", || {
            assert!(process.is_running(), "QEMU exited:\n{}", process.read_log());
            stream = UnixStream::connect(&monitor_path).ok();
            stream.is_some()
        });
        let stream = stream.unwrap();
        stream.set_read_timeout(Some(WAIT_TIMEOUT)).unwrap();
        let mut guest =
            Self { process, console_input, monitor: BufReader::new(stream), migration_uri };
        guest.run_monitor_command("qmp_capabilities", json!({}));
        guest
    }

    pub fn run_monitor_command(&mut self, command: &str, arguments: Value) -> Value {
        writeln!(self.monitor.get_mut(), "{}", json!({"execute": command, "arguments": arguments}))
            .unwrap();
        for line in (&mut self.monitor).lines() {
            let mut message: Value = serde_json::from_str(&line.unwrap()).unwrap();
            assert!(message.get("error").is_none(), "{command}: {message}");
            assert_ne!(message["event"], "BLOCK_IO_ERROR", "{message}");
            if let Some(result) = message.get_mut("return") {
                return result.take();
            }
        }
        panic!("QEMU closed its monitor:\n{}", self.process.read_log());
    }

    /// Waits until the guest has written and verified a few more files.
    pub fn wait_for_progress(&mut self, after: &str) {
        let count_iterations = |guest: &Self| guest.process.read_log().matches("verified").count();
        let initial_count = count_iterations(self);
        wait_until(&format!("the guest makes progress after {after}"), || {
            assert_eq!(self.run_monitor_command("query-status", json!({}))["status"], "running");
            count_iterations(self) >= initial_count + 5
        });
    }

    pub fn run_human_command(&mut self, command: &str) -> Value {
        self.run_monitor_command("human-monitor-command", json!({"command-line": command}))
    }

    pub fn wait_for_job(&mut self, status: &str) {
        wait_until(&format!("the block job is {status}"), || {
            let jobs = self.run_monitor_command("query-jobs", json!({}));
            assert!(jobs[0].is_object() && jobs[0].get("error").is_none(), "{jobs}");
            jobs[0]["status"] == status
        });
    }

    /// Migrates to `destination`, which has `-incoming defer`. This QEMU stays, paused.
    pub fn migrate(&mut self, destination: &mut Self, kind: Migration) {
        let uri = json!({"uri": destination.migration_uri});
        if kind == Migration::PostCopy {
            let capabilities =
                json!({"capabilities": [{"capability": "postcopy-ram", "state": true}]});
            self.run_monitor_command("migrate-set-capabilities", capabilities.clone());
            destination.run_monitor_command("migrate-set-capabilities", capabilities);
            // Keeps the pre-copy phase from finishing first.
            self.run_monitor_command("migrate-set-parameters", json!({"max-bandwidth": 1 << 20}));
        }
        destination.run_monitor_command("migrate-incoming", uri.clone());
        self.run_monitor_command("migrate", uri);
        if kind == Migration::PostCopy {
            self.run_monitor_command("migrate-start-postcopy", json!({}));
        }
        for guest in [self, destination] {
            wait_until("the migration completes", || {
                let migration = guest.run_monitor_command("query-migrate", json!({}));
                assert_ne!(migration["status"], "failed", "{migration}");
                migration["status"] == "completed"
            });
        }
    }

    /// Lets the guest unmount its file system and power off.
    pub fn shut_down(mut self) {
        writeln!(self.console_input).unwrap();
        assert_contains(&self.process.wait_for_success(), "guest finished");
    }
}

/// Returns the directory that `prepare` fills.
pub fn prepare_guest_files() -> &'static Path {
    static CACHE: LazyLock<PathBuf> = LazyLock::new(|| {
        let cache = Path::new(env!("CARGO_TARGET_TMPDIR")).join("guest");
        let script = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/guest/prepare");
        run_command(Command::new(script).arg(&cache));
        cache
    });
    &CACHE
}
