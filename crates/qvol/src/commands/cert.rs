//! `qvol cert`: issues, lists and revokes certificates, and rotates the CA.

use std::path::PathBuf;

use clap::{Subcommand, ValueEnum};
use qvol_admin::ApiError;
use qvol_transport::credentials::{Role, find_revocation, parse_serial};

use super::{
    admin::{Output, format_table, print_warning},
    print_text,
    rotation::{RotationArgs, collect_reports, open_client_authority},
};
use crate::{
    config::Config,
    credentials::{connect_client, open_authority},
};

#[derive(Subcommand)]
pub enum CertCommand {
    /// Issue or renew a client's certificate; `qvol invite` issues a host's
    Issue {
        role: ClientRole,
        /// Who or what uses the certificate
        name: String,
        /// Where to write the key, the certificate and the CA certificate
        #[arg(long, value_name = "DIR")]
        output_directory: PathBuf,
        #[command(flatten)]
        scope: ScopeArgs,
    },
    /// List the certificates that this machine's CA has issued since release 0.3.0
    List(Output),
    /// Revoke one certificate for good, and close its connections
    Revoke {
        /// From `qvol cert list` or `openssl x509 -noout -serial`
        #[arg(value_parser = parse_serial)]
        serial: String,
        #[command(flatten)]
        output: Output,
    },
    /// Replace the CA in three steps, each of which says what to do next
    RotateCa(RotationArgs),
}

/// Has no default, because a renewal must not widen a tenant's certificate.
#[derive(clap::Args)]
#[group(required = true, multiple = false)]
pub struct ScopeArgs {
    /// Confine the certificate to this tenant's volumes
    #[arg(long, value_name = "NAME")]
    tenant: Option<String>,
    /// Let the certificate cover every volume of the cluster
    #[arg(long)]
    all_tenants: bool,
}

#[derive(Clone, Copy, ValueEnum)]
pub enum ClientRole {
    /// For `qvol volume`, `qvol host` and `qvol status`
    Admin,
    /// For Prometheus, and for the commands that change nothing
    Monitor,
    /// For `qvol attach`
    Frontend,
    /// For QEMU and libnbd over TCP
    NbdClient,
}

impl CertCommand {
    pub fn run(self, config: &Config) -> anyhow::Result<()> {
        match self {
            Self::Issue { role, name, output_directory, scope: ScopeArgs { tenant, .. } } => {
                let role = match role {
                    ClientRole::Admin => Role::Admin,
                    ClientRole::Monitor => Role::Monitor,
                    ClientRole::Frontend => Role::Frontend,
                    ClientRole::NbdClient => Role::NbdClient,
                };
                let mut authority = open_client_authority(config)?;
                authority.share_issued_list(&open_authority(config)?);
                if let Some(tenant) = &tenant {
                    let id = connect_client(config)?.get_policy()?.find_tenant(tenant);
                    authority.set_tenant(Some(id.ok_or_else(|| {
                        ApiError::invalid(format!("no tenant {tenant:?}; see `qvol tenant list`"))
                    })?));
                }
                authority.issue(role, &name, &[], &output_directory)?;
                let scope = tenant.map_or("all volumes".into(), |it| format!("the tenant {it}"));
                print_text(format!(
                    "Wrote the {role} certificate for {scope} to {}.",
                    output_directory.display()
                ))
            }
            Self::List(output) => list_certificates(config, output),
            Self::Revoke { serial, output } => {
                connect_client(config)?.revoke_certificate(&serial)?;
                let issued = open_authority(config).ok().and_then(|it| it.list_issued().ok());
                if issued.is_some_and(|issued| issued.iter().all(|other| other.serial != serial)) {
                    print_warning(format_args!(
                        "`qvol cert list` has no serial {serial}. Unless a release before 0.3.0 issued it, it is mistyped, and the intended certificate is still valid."
                    ));
                }
                output.print_report(&serde_json::json!({ "serial": serial }), |_| {
                    format!("the certificate {serial} is revoked")
                })
            }
            Self::RotateCa(arguments) => arguments.run(config),
        }
    }
}

#[derive(PartialEq, Eq, PartialOrd, Ord, serde::Serialize)]
struct IssuedCertificate {
    role: &'static str,
    name: String,
    serial: String,
    is_revoked: bool,
    state: &'static str,
    tenant: Option<String>,
}

fn list_certificates(config: &Config, output: Output) -> anyhow::Result<()> {
    let issued = open_authority(config)?.list_issued()?;
    let policy = connect_client(config)?.get_policy()?;
    let has_rotated = issued.iter().any(|certificate| certificate.is_withdrawn);
    let reports = if has_rotated { collect_reports(config)? } else { Vec::new() };
    // A host trusts the old CA until its next join.
    let may_be_trusted = |authority: &String| {
        let mut reports = reports.iter().map(|(_, report)| report.as_ref());
        reports.any(|report| report.is_none_or(|it| it.trusted_authorities.contains(authority)))
    };
    let mut certificates = Vec::from_iter(issued.into_iter().map(|issued| {
        let identity = issued.identity;
        let is_revoked = find_revocation(&policy, &identity, &issued.serial).is_some();
        IssuedCertificate {
            state: match (is_revoked, issued.is_withdrawn, issued.is_expired) {
                (true, ..) => "revoked",
                (.., true) => "expired",
                (_, true, _) if may_be_trusted(&issued.authority) => "withdrawing",
                (_, true, _) => "withdrawn",
                _ => "valid",
            },
            is_revoked,
            role: identity.role.as_str(),
            tenant: identity.tenant.map(|id| policy.format_tenant(id)),
            name: identity.name,
            serial: issued.serial,
        }
    }));
    certificates.sort();
    output.print_report(&certificates, |certificates| {
        let rows = certificates.iter().map(|it| {
            [it.role, &it.name, &it.serial, it.state, it.tenant.as_deref().unwrap_or("-")]
                .map(String::from)
        });
        format_table(["ROLE", "NAME", "SERIAL", "STATE", "TENANT"], rows)
    })
}
