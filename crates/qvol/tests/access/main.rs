//! What each certificate may do, and what a client without one cannot prevent.

#[path = "../common/mod.rs"]
mod common;

mod clients;
mod floods;
mod format;
mod peer_port;
mod roles;
mod rotation;
mod tenants;

use std::path::PathBuf;

use common::*;
use qvol_transport::credentials::{Authority, Role};

/// Starts three nodes that require TLS of NBD clients over TCP, and creates the volume `disk`.
fn start_cluster() -> TestCluster {
    let cluster = TestCluster::start(&["--nodes", "3", "--set", "nbd_allowed_networks=[]"]);
    cluster.create_volume("disk", "4MiB", &[]);
    cluster
}

fn open_authority(cluster: &TestCluster) -> Authority {
    Authority::open(&cluster.get_directory().join("credentials/ca")).unwrap()
}

/// Runs `qvol cert issue`, and returns the certificate's directory.
fn issue_certificate(cluster: &TestCluster, role: Role, name: &str) -> PathBuf {
    let directory = cluster.get_directory().join(name);
    let path = directory.to_str().unwrap();
    cluster.run(&[
        "cert",
        "issue",
        "--all-tenants",
        role.as_str(),
        name,
        "--output-directory",
        path,
    ]);
    directory
}
