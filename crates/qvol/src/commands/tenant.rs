//! `qvol tenant`.

use qvol_admin::{QuotaRequest, TenantReport};

use super::admin::*;
use crate::{
    config::{Config, parse_size},
    credentials::connect_client,
};

#[derive(clap::Args)]
pub struct TenantArgs {
    #[command(subcommand)]
    command: TenantCommand,
    #[command(flatten)]
    output: Output,
}

#[derive(clap::Subcommand)]
enum TenantCommand {
    /// Create a tenant, for `--tenant` of `qvol cert issue` and `qvol volume create`
    Create {
        name: String,
        /// The most that the sizes of its volumes and snapshots may add up to
        #[arg(long, value_name = "SIZE|none", default_value = "none", value_parser = parse_quota)]
        quota: QuotaRequest,
    },
    /// Change a tenant's quota
    Set {
        name: String,
        /// The most that the sizes of its volumes and snapshots may add up to
        #[arg(long, value_name = "SIZE|none", value_parser = parse_quota)]
        quota: QuotaRequest,
    },
    /// List tenants, with their quotas and what they have provisioned
    List,
    /// Delete a tenant that has no volumes, and revoke its certificates for good
    Delete { name: String },
}

fn parse_quota(text: &str) -> Result<QuotaRequest, String> {
    Ok(QuotaRequest { quota_bytes: (text != "none").then(|| parse_size(text)).transpose()? })
}

impl TenantArgs {
    pub fn run(self, config: &Config) -> anyhow::Result<()> {
        let client = connect_client(config)?;
        let (result, name, verb) = match &self.command {
            TenantCommand::Create { name, quota } => {
                (client.create_tenant(name, *quota), name, "created")
            }
            TenantCommand::Set { name, quota } => (client.set_quota(name, *quota), name, "changed"),
            TenantCommand::Delete { name } => (client.delete_tenant(name), name, "deleted"),
            TenantCommand::List => {
                return self.output.print_report(&client.list_tenants()?, |it| format_tenants(it));
            }
        };
        result?;
        self.output.print_report(&serde_json::json!({ "name": name }), |_| {
            format!("{verb} the tenant {name}")
        })
    }
}

pub fn format_tenants(tenants: &[TenantReport]) -> String {
    let rows = tenants.iter().map(|tenant| {
        [
            tenant.name.clone(),
            tenant.volume_count.to_string(),
            format_size(tenant.used_bytes),
            format_size(tenant.provisioned_bytes),
            format_optional(tenant.quota_bytes, format_size),
        ]
    });
    format_table(["TENANT", "VOLUMES", "USED", "PROVISIONED", "QUOTA"], rows)
}
