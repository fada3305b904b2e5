//! Replaces the CA in steps, each of which waits for the hosts and clients that it would lock out.

use std::{
    cell::{Cell, LazyCell},
    collections::BTreeSet,
    fs,
    net::IpAddr,
    path::PathBuf,
    time::{Duration, Instant},
};

use anyhow::{Context, ensure};
use clap::ValueEnum;
use qvol_admin::{
    CertificateReport, Client, ClientReport, ClientRole, HostReport, HostState, VolumeReport,
};
use qvol_catalog::IntentKind;
use qvol_core::{ClientId, NodeId, Peer};
use qvol_transport::credentials::{Authority, CA_CERTIFICATE_FILE, CA_KEY_FILE, Role};

use super::{admin::poll_until, print_text};
use crate::{
    config::Config,
    credentials::{connect_client, create_authority, open_authority},
    files::{self, PUBLIC_MODE},
};

const END_OF_CERTIFICATE: &str = "-----END CERTIFICATE-----";
/// Outlasts the session of a dead frontend, whose clients count as connected until it expires.
const SESSION_EXPIRY_DELAY: Duration = Duration::from_secs(8);

#[derive(clap::Args)]
pub struct RotationArgs {
    step: RotationStep,
    /// Do not wait for the hosts and clients that this step locks out
    #[arg(long)]
    force: bool,
}

#[derive(Clone, Copy, ValueEnum)]
enum RotationStep {
    /// Create the new CA, trust both, and sign clients' certificates with the new one
    Prepare,
    /// Sign hosts' certificates with the new CA too
    Activate,
    /// Stop trusting the old CA
    Finish,
}

impl RotationArgs {
    pub fn run(self, config: &Config) -> anyhow::Result<()> {
        let _lock = lock_ca_directory(config)?;
        let authority = open_authority(config)?;
        let next_step = match self.step {
            RotationStep::Prepare => prepare_rotation(config, &authority)?,
            RotationStep::Activate => self.activate_successor(config)?,
            RotationStep::Finish => self.finish_rotation(config, &authority)?,
        };
        create_authority(config)?;
        print_text(format!(
            "Done. Now repeat `qvol invite | qvol join` for every host. {next_step}"
        ))
    }

    fn activate_successor(&self, config: &Config) -> anyhow::Result<&'static str> {
        let (directory, next_directory) = (config.get_ca_directory(), get_next_directory(config));
        let next_key_path = next_directory.join(CA_KEY_FILE);
        if let Some(successor) = open_successor(config)? {
            self.wait_for_cluster(config, &successor, |_, trusted| {
                is_trusted(trusted, &successor)
            })?;
            fs::rename(next_key_path, directory.join(CA_KEY_FILE))?;
        } else {
            // An earlier run may have been interrupted after the rename.
            let bundle = files::read_text(&directory.join(CA_CERTIFICATE_FILE))?;
            ensure!(
                !next_key_path.exists()
                    && open_authority(config)?.is_newest()
                    && bundle.matches(END_OF_CERTIFICATE).count() > 1,
                "no new CA is prepared; run `qvol cert rotate-ca prepare` first"
            );
        }
        fs::File::open(&directory)?.sync_all()?;
        if next_directory.exists() {
            fs::remove_dir_all(next_directory)?;
        }
        Ok("Then run `qvol cert rotate-ca finish`.")
    }

    fn finish_rotation(
        &self,
        config: &Config,
        authority: &Authority,
    ) -> anyhow::Result<&'static str> {
        ensure!(
            !get_next_directory(config).join(CA_KEY_FILE).exists(),
            "the new CA is unused; run `qvol cert rotate-ca activate` first"
        );
        ensure!(
            authority.is_newest(),
            "the new CA's key is missing; run `qvol cert rotate-ca prepare` again"
        );
        self.wait_for_cluster(config, authority, |issuer, _| issuer == authority.get_name())?;
        let bundle_path = config.get_ca_directory().join(CA_CERTIFICATE_FILE);
        let bundle = files::read_text(&bundle_path)?;
        let newest = bundle.split(END_OF_CERTIFICATE).next().unwrap_or_default();
        files::write_atomically(
            &bundle_path,
            &format!("{newest}{END_OF_CERTIFICATE}\n"),
            PUBLIC_MODE,
        )?;
        Ok("Then copy ca-cert.pem to the clients, so that they too stop trusting the old CA, and \
            back up credentials/ca again.")
    }

    /// Waits until every host `is_host_ready`, and every client is known to be of `new_authority`.
    /// `is_host_ready` gets the CA of a host's certificate, and the CAs that its process trusts.
    fn wait_for_cluster(
        &self,
        config: &Config,
        new_authority: &Authority,
        is_host_ready: impl Fn(&str, &[String]) -> bool,
    ) -> anyhow::Result<()> {
        if self.force {
            return Ok(());
        }
        let last_blocked_at = Cell::new(Instant::now());
        wait_until_unblocked("--force locks them out instead", || {
            let reports = collect_reports(config)
                .context("cannot list the connected clients; --force rotates without that")?;
            let mut blockers = list_absent_clients(config, &reports)
                .context("cannot list the volumes' clients; --force rotates without that")?;
            // A host of 0.3.0 names no instance, so only `is_connected` shows a frontend's absence.
            let has_unnamed_frontend = (reports.iter().flat_map(|(_, report)| report))
                .flat_map(|report| &report.clients)
                .any(|peer| peer.instance.is_none() && peer.role != Role::NbdClient.as_str());
            for (host, report) in reports {
                let Some(report) = report else {
                    blockers.push(format!("host {host} does not answer: start it"));
                    continue;
                };
                if !is_host_ready(&report.authority, &report.trusted_authorities) {
                    blockers.push(describe_outdated_host(&host));
                }
                let clients = report.clients.into_iter();
                for client in clients.filter(|client| client.authority != new_authority.get_name())
                {
                    if client.role == Role::Host.as_str() {
                        if !is_host_ready(&client.authority, &client.trusted_authorities) {
                            let advice = describe_outdated_host(&client.name);
                            blockers.push(format!("`qvol attach` on {advice}"));
                        }
                        continue;
                    }
                    let usage = match &client.volume {
                        Some(volume) => format!(
                            "has {volume} open on {host}: reissue its certificate, then restart or \
                             migrate it"
                        ),
                        None => format!("is connected to {host}: reissue its certificate"),
                    };
                    blockers.push(format!(
                        "{} {:?} at {} {usage}",
                        client.role, client.name, client.address
                    ));
                }
            }
            if !blockers.is_empty() {
                last_blocked_at.set(Instant::now());
            } else if has_unnamed_frontend && last_blocked_at.get().elapsed() < SESSION_EXPIRY_DELAY
            {
                blockers.push(format!(
                    "hosts of 0.3.0 need {SESSION_EXPIRY_DELAY:?} to notice a stopped `qvol attach`"
                ));
            }
            blockers.sort();
            blockers.dedup();
            Ok(blockers)
        })
    }
}

/// Returns what ends the wait for a client with `role` that has exited. A handover fences the writer,
/// and so suits no other role.
fn describe_remedy(role: ClientRole, volume: &VolumeReport) -> String {
    match role {
        ClientRole::Writer => volume.describe_writer_remedy(),
        ClientRole::Successor => format!("run `qvol volume migrate {} --cancel`", volume.name),
        ClientRole::Reader | ClientRole::Fenced => {
            "pass --force once only ended clients are listed".into()
        }
    }
}

/// Returns the `qvol attach` of a guest or writer, if no host has reported its certificate.
fn find_absent_frontend<'a>(
    client: &'a ClientReport,
    reports: &[(String, Option<CertificateReport>)],
) -> Option<&'a str> {
    // A frontend of 0.3.0, or one that no host has heard from, has only its id.
    let frontend = (client.host.as_deref())
        .filter(|it| it.contains(':') || it.parse::<NodeId>().is_ok_and(|id| id.is_frontend()))?;
    let is_guest = client.id.parse::<ClientId>().is_ok_and(|id| id.is_guest());
    let mut peers = reports.iter().flat_map(|(_, report)| report).flat_map(|it| &it.clients);
    let is_reported = peers.any(|peer| match &peer.instance {
        Some(instance) => instance == frontend || peer.frontend_id.as_deref() == Some(frontend),
        // A host of 0.3.0 names no instance.
        None => client.is_connected && peer.role != Role::NbdClient.as_str(),
    });
    ((is_guest || client.role == ClientRole::Writer) && !is_reported).then_some(frontend)
}

/// Describes the clients that a volume records, and whose certificate no host has reported. After a
/// restart of its node, a guest stays disconnected until its next request.
fn list_absent_clients(
    config: &Config,
    reports: &[(String, Option<CertificateReport>)],
) -> anyhow::Result<Vec<String>> {
    let clients = reports.iter().flat_map(|(_, report)| report).flat_map(|report| &report.clients);
    let reported = BTreeSet::from_iter(clients.filter_map(|client| {
        Some((client.volume.as_deref()?, client.address.parse::<IpAddr>().ok()?.to_canonical()))
    }));
    let mut blockers = Vec::new();
    for volume in connect_client(config)?.list_volumes()? {
        let name = &volume.name;
        for client in volume.clients.iter().filter(|client| client.role != ClientRole::Fenced) {
            let remedy = describe_remedy(client.role, &volume);
            if let Some(frontend) = find_absent_frontend(client, reports) {
                blockers.push(format!(
                    "`qvol attach` {frontend} serves {name}, and is not connected: start it with a new \
                     certificate or, if its client has ended, {remedy}"
                ));
            }
            let (Ok(ClientId { peer: Peer::Address(address), .. }), Some(host)) =
                (client.id.parse(), &client.host)
            else {
                continue;
            };
            let address = address.to_canonical();
            let networks = &config.get_node(host).nbd_allowed_networks;
            let may_lack_certificate = networks.iter().any(|network| network.contains(&address));
            let is_reported = reported.contains(&(name.as_str(), address));
            if !(client.is_connected && (is_reported || may_lack_certificate)) {
                blockers.push(format!(
                    "{} uses {name}, and is not connected to {host}: restart it with a new \
                     certificate or, if it has ended, {remedy}",
                    client.id
                ));
            }
        }
    }
    Ok(blockers)
}

/// A step's checks precede its wait, so no other step may run meanwhile.
fn lock_ca_directory(config: &Config) -> anyhow::Result<Option<fs::File>> {
    // `open_authority` explains a directory that does not open.
    let Ok(directory) = fs::File::open(config.get_ca_directory()) else { return Ok(None) };
    // A file system without locks must not prevent a rotation.
    ensure!(
        !matches!(directory.try_lock(), Err(fs::TryLockError::WouldBlock)),
        "another `qvol cert rotate-ca` is running; wait for it, or interrupt it"
    );
    Ok(Some(directory))
}

fn prepare_rotation(config: &Config, authority: &Authority) -> anyhow::Result<&'static str> {
    let next_directory = get_next_directory(config);
    let next_bundle_path = next_directory.join(CA_CERTIFICATE_FILE);
    let next_key_path = next_directory.join(CA_KEY_FILE);
    // An earlier `prepare`'s CA may have signed the certificate to withdraw, so it is replaced too.
    // It stays trusted until `finish`.
    let previous_successor = open_successor(config).ok().flatten();
    let _ = fs::remove_file(&next_key_path);
    let _ = fs::remove_file(&next_bundle_path);
    previous_successor.as_ref().unwrap_or(authority).create_successor(&next_directory)?;
    let bundle_path = config.get_ca_directory().join(CA_CERTIFICATE_FILE);
    files::write_atomically(&bundle_path, &files::read_text(&next_bundle_path)?, PUBLIC_MODE)?;
    Ok("Then repeat `qvol cert issue` for every client, and run `qvol cert rotate-ca activate`.")
}

/// Returns the CA that signs clients' certificates. After `prepare` that is the new one, so that a
/// guest, whose QEMU loads its certificates once, restarts once for the whole rotation.
pub fn open_client_authority(config: &Config) -> anyhow::Result<Authority> {
    while let Some(successor) = open_successor(config)? {
        wait_until_trusted(config, &successor)?;
        // Another `prepare` may have replaced `successor` during the wait.
        if open_successor(config)?.is_some_and(|it| it.get_name() == successor.get_name()) {
            return Ok(successor);
        }
    }
    open_authority(config)
}

fn wait_until_trusted(config: &Config, successor: &Authority) -> anyhow::Result<()> {
    wait_until_unblocked("they would refuse the certificate", || {
        // A host that is down refuses nobody, and `activate` waits for it.
        let reports = collect_reports(config).unwrap_or_default().into_iter();
        let outdated = reports.filter(|(_, report)| {
            report
                .as_ref()
                .is_some_and(|report| !is_trusted(&report.trusted_authorities, successor))
        });
        Ok(outdated.map(|(host, _)| describe_outdated_host(&host)).collect())
    })
}

fn get_next_directory(config: &Config) -> PathBuf {
    config.get_ca_directory().join("next")
}

/// Returns the new CA, between a complete `prepare` and `activate`.
fn open_successor(config: &Config) -> anyhow::Result<Option<Authority>> {
    let directory = get_next_directory(config);
    let is_prepared = directory.join(CA_KEY_FILE).exists()
        && files::read_text(&config.get_ca_directory().join(CA_CERTIFICATE_FILE))?
            == files::read_text(&directory.join(CA_CERTIFICATE_FILE))?;
    Ok(is_prepared.then(|| Authority::open(&directory)).transpose()?)
}

fn is_trusted(trusted_names: &[String], authority: &Authority) -> bool {
    trusted_names.iter().any(|name| name == authority.get_name())
}

fn describe_outdated_host(host: &str) -> String {
    format!("host {host} has old certificates: repeat its `qvol invite | qvol join`")
}

/// Returns each host's name, with its report if it answers. Omits drained hosts that are down,
/// which are retired.
pub fn collect_reports(
    config: &Config,
) -> anyhow::Result<Vec<(String, Option<CertificateReport>)>> {
    let tls_config = config.load_credentials(Role::Admin)?.build_client_config();
    let fetch_report = |host: &HostReport| {
        let client = Client::new(vec![host.admin_address.clone()], tls_config.clone()).ok()?;
        client.get_certificates().ok().filter(|report| report.name == host.name)
    };
    let mut reports = Vec::new();
    let client = connect_client(config)?;
    // A host that was drained in its absence has not set its own flag.
    let intents = LazyCell::new(|| client.list_intents().unwrap_or_default());
    let is_drained = |host: &HostReport| {
        host.is_draining
            || intents.iter().any(|it| it.kind == IntentKind::Drain && it.name == host.name)
    };
    for host in client.list_hosts()? {
        if host.state != HostState::Unreachable {
            reports.push((host.name.clone(), fetch_report(&host)));
        } else if host.replica_count > 0 || !is_drained(&host) {
            reports.push((host.name, None));
        }
    }
    Ok(reports)
}

/// Polls until `list_blockers` returns none, and prints them whenever they change.
fn wait_until_unblocked(
    remark: &str,
    list_blockers: impl Fn() -> anyhow::Result<Vec<String>>,
) -> anyhow::Result<()> {
    let mut printed_blockers = Vec::new();
    poll_until(|| {
        let blockers = list_blockers()?;
        if blockers.is_empty() {
            return Ok(Some(()));
        }
        if blockers != printed_blockers {
            eprintln!("Waiting for these ({remark}):\n  {}", blockers.join("\n  "));
            printed_blockers = blockers;
        }
        Ok(None)
    })
}
