//! Faults that need root: lost packets, and slow or failing system calls.

use std::{fs, process::Command};

use rustix::{
    process::{Gid, geteuid},
    thread::{UnshareFlags, set_thread_gid, unshare_unsafe},
};

use crate::{common::*, scenario::*};

/// The node setting under which disk I/O is made of system calls that strace can intercept.
pub const TRACEABLE_DISKS: &str = "io_backend=threads";
const FIRST_GROUP_ID: u32 = 61_000;

pub fn require_root() {
    assert!(geteuid().is_root(), "this test needs root");
}

/// Returns a scenario that [`inject_disk_fault`] works on.
pub fn start_traceable_scenario() -> Scenario {
    let options = ScenarioOptions { settings: &[TRACEABLE_DISKS], ..ScenarioOptions::default() };
    require_root();
    Scenario::start(options)
}

/// Applies strace's `--inject=CALLS:ACTION` to `node` until the returned process is dropped.
pub fn inject_disk_fault(scenario: &Scenario, node: &str, action: &str) -> TestProcess {
    const CALLS: &str = "pread64,pwrite64,preadv,pwritev,preadv2,pwritev2,fdatasync,fsync";
    let pid = scenario.get_node(node).pid.unwrap().to_string();
    let mut command = Command::new("strace");
    command.args(["-f", "-o", "/dev/null", "-p", &pid]);
    command.args([format!("--trace={CALLS}"), format!("--inject={CALLS}:{action}")]);
    let mut strace = scenario.spawn(&format!("strace-{node}"), &mut command);
    let tracer = format!("TracerPid:\t{}\n", strace.get_pid());
    wait_until("strace has attached", || {
        assert!(strace.is_running(), "{}", strace.read_log());
        fs::read_to_string(format!("/proc/{pid}/status")).unwrap().contains(&tracer)
    });
    strace
}

/// A private network namespace, in which packets between chosen processes are dropped.
///
/// All processes share one loopback address, so each runs under its own group id, and each connection
/// is marked with the group of the process that dialed it.
pub struct Network {
    /// The name and, for a node, the peer port of each process.
    processes: Vec<(String, Option<String>)>,
}

impl Network {
    /// Moves the calling thread, with what it starts from now on, into a new namespace.
    pub fn enter() -> Self {
        // SAFETY: only unsharing the descriptor table is unsound, and `FILES` is not set.
        unsafe { unshare_unsafe(UnshareFlags::NEWNET) }.unwrap();
        run_command(Command::new("ip").args(["link", "set", "lo", "up"]));
        Self { processes: Vec::new() }
    }

    /// Restarts every node under its own group id.
    pub fn add_nodes(&mut self, scenario: &Scenario) {
        self.add_cluster(scenario);
        scenario.wait_until_all_healthy();
    }

    /// As [`Self::add_nodes`], without a wait for any volume.
    pub fn add_cluster(&mut self, cluster: &TestCluster) {
        for node in cluster.list_nodes() {
            let port = node.peer_address.rsplit_once(':').unwrap().1.to_owned();
            cluster.control_nodes("stop", &[&node.name]);
            self.add_process(&node.name, Some(port), || {
                cluster.control_nodes("start", &[&node.name])
            });
        }
    }

    /// Starts a `qvol attach` named `attach` that prefers `node`.
    pub fn add_attach(&mut self, scenario: &Scenario, node: &str) -> Attach {
        self.add_process("attach", None, || scenario.start_attach("attach", &["--node", node]))
    }

    fn add_process<T>(&mut self, name: &str, port: Option<String>, start: impl FnOnce() -> T) -> T {
        self.processes.push((name.to_owned(), port));
        self.heal();
        set_thread_gid(Gid::from_raw(self.find_process(name).0)).unwrap();
        let result = start();
        set_thread_gid(Gid::ROOT).unwrap();
        result
    }

    fn find_process(&self, name: &str) -> (u32, Option<&String>) {
        let index = self.processes.iter().position(|(other, _)| other == name).unwrap();
        (FIRST_GROUP_ID + index as u32, self.processes[index].1.as_ref())
    }

    /// Matches the packets that `from` sends on the connections that it dialed to `to`.
    fn format_dialed_rule(&self, from: &str, to: &str) -> Option<String> {
        let (group, port) = (self.find_process(from).0, self.find_process(to).1?);
        Some(format!("ct mark {group} ct direction original tcp dport {port} drop\n"))
    }

    /// Matches the packets that `from` sends on the connections that it accepted from `to`.
    fn format_accepted_rule(&self, from: &str, to: &str) -> Option<String> {
        let (port, group) = (self.find_process(from).1?, self.find_process(to).0);
        Some(format!("ct mark {group} ct direction reply tcp sport {port} drop\n"))
    }

    /// Drops every packet of each (sender, receiver), and no others.
    pub fn drop_packets(&self, pairs: &[(&str, &str)]) {
        self.drop_matching_packets(pairs, "");
    }

    /// Drops the packets of each (sender, receiver) that match the nftables expression `filter`.
    pub fn drop_matching_packets(&self, pairs: &[(&str, &str)], filter: &str) {
        self.set_rules(&self.format_rules(pairs, &format!("{filter} drop")));
    }

    /// Makes the packets of each (sender, receiver) share a queue of `rate`, which loses none.
    pub fn cap_packets(&self, pairs: &[(&str, &str)], rate: &str) {
        let run_tc = |arguments: &str| run_command(Command::new("tc").args(arguments.split(' ')));
        if !run_tc("qdisc show dev lo").contains("htb") {
            run_tc("qdisc add dev lo root handle 1: htb");
        }
        run_tc(&format!("class replace dev lo parent 1: classid 1:1 htb rate {rate}"));
        self.set_chains(&self.format_rules(pairs, "meta priority set 1:1"), "");
    }

    fn format_rules(&self, pairs: &[(&str, &str)], statement: &str) -> String {
        let rules = pairs.iter().flat_map(|&(from, to)| {
            [self.format_dialed_rule(from, to), self.format_accepted_rule(from, to)]
        });
        rules.flatten().map(|rule| rule.replace("drop", statement)).collect()
    }

    /// Cuts only the connections of each (dialer, listener), as a firewall does.
    pub fn drop_dialed_connections(&self, pairs: &[(&str, &str)]) {
        let rules = pairs.iter().filter_map(|&(from, to)| self.format_dialed_rule(from, to));
        self.set_rules(&rules.collect::<String>());
    }

    /// Cuts `side` off from all other processes.
    pub fn isolate(&self, side: &[&str]) {
        let others = self.processes.iter().map(|(name, _)| name.as_str());
        let pairs = others
            .filter(|other| !side.contains(other))
            .flat_map(|other| side.iter().flat_map(move |&name| [(name, other), (other, name)]));
        self.drop_packets(&pairs.collect::<Vec<_>>());
    }

    /// Drops the packets from `port` that match the nftables expression `filter`.
    pub fn drop_from_port(&self, port: u16, filter: &str) {
        self.set_rules(&format!("tcp sport {port} {filter} drop\n"));
    }

    pub fn heal(&self) {
        self.set_rules("");
    }

    /// Drops on input, so that the sender sees a loss and not an error.
    pub fn set_rules(&self, rules: &str) {
        self.set_chains("", rules);
    }

    fn set_chains(&self, output_rules: &str, input_rules: &str) {
        let groups = (FIRST_GROUP_ID..).take(self.processes.len());
        let marks =
            groups.map(|group| format!("ct state new meta skgid {group} ct mark set {group}\n"));
        let marks: String = marks.collect();
        let ruleset = format!(
            "add table ip qvol_faults
             delete table ip qvol_faults
             table ip qvol_faults {{
                 chain output {{
                     type filter hook output priority 0
                     {marks}
                     {output_rules}
                 }}
                 chain input {{
                     type filter hook input priority 0
                     {input_rules}
                 }}
             }}"
        );
        let file = tempfile::NamedTempFile::new().unwrap();
        fs::write(&file, ruleset).unwrap();
        run_command(Command::new("nft").arg("-f").arg(file.path()));
    }
}
