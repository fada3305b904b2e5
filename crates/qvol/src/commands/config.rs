//! `qvol config`: checks the config file and prints the settings in force.

use crate::config::Config;

#[derive(clap::Args)]
pub struct ConfigArgs {
    /// Apply this host's `[hosts.NAME]` table
    #[arg(long, value_name = "NAME")]
    node: Option<String>,
    /// Print JSON instead of TOML
    #[arg(long)]
    json: bool,
}

#[derive(serde::Serialize)]
struct EffectiveConfig<'a> {
    seeds: &'a [String],
    credentials_directory: &'a std::path::Path,
    store: &'a crate::config::StoreConfig,
    node: &'a crate::config::NodeConfig,
}

impl ConfigArgs {
    pub fn run(self, config: &Config) -> anyhow::Result<()> {
        let effective = EffectiveConfig {
            seeds: &config.seeds,
            credentials_directory: &config.credentials_directory,
            store: &config.store,
            node: config.get_node(self.node.as_deref().unwrap_or_default()),
        };
        super::print_text(if self.json {
            serde_json::to_string_pretty(&effective)?
        } else {
            toml::to_string(&effective)?
        })
    }
}
