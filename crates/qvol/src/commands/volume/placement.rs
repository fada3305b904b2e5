//! The options of every command that creates a volume.

use qvol_admin::CreateRequest;

#[derive(clap::Args)]
pub struct PlacementArgs {
    /// Accept a size above both 256 GiB and ten times the largest disk
    #[arg(long)]
    pub allow_oversize: bool,
    /// Put a replica on each of these hosts, and place the others by rack and free space
    #[arg(long, value_name = "A,B,C", value_delimiter = ',')]
    pub nodes: Vec<String>,
    /// The tenant that owns the volume [default: the certificate's]
    #[arg(long, value_name = "NAME")]
    pub tenant: Option<String>,
}

impl PlacementArgs {
    pub fn build_request(&self, names: &[String], size_bytes: u64) -> CreateRequest {
        CreateRequest {
            names: names.to_vec(),
            generate_names: false,
            size_bytes,
            allow_oversize: self.allow_oversize,
            nodes: self.nodes.clone(),
            tenant: self.tenant.clone(),
            import_marker: None,
        }
    }
}
