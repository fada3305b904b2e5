//! Real etcd members on loopback.

use std::{
    fs,
    net::{Ipv4Addr, TcpListener},
    path::{Path, PathBuf},
    process::{Child, Command, Stdio},
    time::{Duration, Instant},
};

use qvol_catalog::*;
use rcgen::{BasicConstraints, CertificateParams, CertifiedIssuer, DnType, IsCa, KeyPair};
use rustix::process::{Pid, Signal, kill_process};
use tempfile::TempDir;

pub struct EtcdCluster {
    pub endpoints: Vec<String>,
    pub tls: Option<EtcdTls>,
    members: Vec<Child>,
    _directory: TempDir,
}

/// Writes a new CA, and a certificate for `address` that serves both servers and clients.
pub fn write_certificates(directory: &Path, address: Ipv4Addr) -> EtcdTls {
    let mut parameters = CertificateParams::default();
    parameters.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
    parameters.distinguished_name.push(DnType::CommonName, "test CA");
    let ca = CertifiedIssuer::self_signed(parameters, KeyPair::generate().unwrap()).unwrap();
    let key = KeyPair::generate().unwrap();
    let certificate = CertificateParams::new([address.to_string()]).unwrap().signed_by(&key, &ca);
    let write_file = |name: &str, text: String| -> PathBuf {
        fs::write(directory.join(name), text).unwrap();
        directory.join(name)
    };
    let certificate_file = write_file("certificate.pem", certificate.unwrap().pem());
    EtcdTls {
        ca_file: write_file("ca.pem", ca.pem()),
        identity_files: Some((certificate_file, write_file("key.pem", key.serialize_pem()))),
    }
}

impl EtcdCluster {
    pub async fn start(member_count: usize, uses_tls: bool) -> Self {
        let directory = TempDir::new().unwrap();
        // On an address of its own, no other process takes a port before etcd binds it.
        let address = Ipv4Addr::from(
            0x7f00_0000 | fastrand::Rng::with_seed(get_seed()).u32(0x1_0001..0xfe_ffff),
        );
        let listeners =
            Vec::from_iter((0..2 * member_count).map(|_| TcpListener::bind((address, 0)).unwrap()));
        let addresses =
            Vec::from_iter(listeners.into_iter().map(|listener| listener.local_addr().unwrap()));
        let (client_addresses, peer_addresses) = addresses.split_at(member_count);
        let tls = uses_tls.then(|| write_certificates(directory.path(), address));
        let scheme = if uses_tls { "https" } else { "http" };
        let endpoints =
            Vec::from_iter(client_addresses.iter().map(|address| format!("{scheme}://{address}")));
        let peers = peer_addresses
            .iter()
            .enumerate()
            .map(|(index, peer)| format!("member{index}=http://{peer}"));
        let peers = Vec::from_iter(peers).join(",");
        let start_member = |index: usize| {
            let mut command = Command::new("etcd");
            command.current_dir(directory.path()).stderr(Stdio::null()).args([
                format!("--name=member{index}"),
                format!("--listen-client-urls={}", endpoints[index]),
                format!("--advertise-client-urls={}", endpoints[index]),
                format!("--listen-peer-urls=http://{}", peer_addresses[index]),
                format!("--initial-advertise-peer-urls=http://{}", peer_addresses[index]),
                format!("--initial-cluster={peers}"),
            ]);
            if uses_tls {
                command.args(["--client-cert-auth", "--trusted-ca-file=ca.pem"]);
                command.args(["--cert-file=certificate.pem", "--key-file=key.pem"]);
            }
            command.spawn().expect("etcd is on PATH")
        };
        let members = (0..member_count).map(start_member).collect();
        let cluster = Self { endpoints, tls, members, _directory: directory };
        wait_until_writable(&*cluster.get_config().open(crate::CLUSTER).unwrap()).await;
        cluster
    }

    pub fn get_config(&self) -> StoreConfig {
        StoreConfig::Etcd { endpoints: self.endpoints.clone(), tls: self.tls.clone() }
    }

    pub fn send_signal(&self, member_index: usize, signal: Signal) {
        kill_process(Pid::from_child(&self.members[member_index]), signal).unwrap();
    }
}

fn get_seed() -> u64 {
    std::hash::BuildHasher::hash_one(&std::hash::RandomState::new(), 0)
}

pub async fn wait_until_writable(store: &dyn Store) {
    let deadline = Instant::now() + Duration::from_secs(90);
    while let Err(error) = store.execute(crate::build_commit(&[], &[("probe", Some("1"))])).await {
        assert!(Instant::now() < deadline, "the store accepts no writes: {error}");
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
}

impl Drop for EtcdCluster {
    fn drop(&mut self) {
        for member in &mut self.members {
            let _ = member.kill();
            let _ = member.wait();
        }
    }
}
