//! `qvol volume import`: creates a volume with the content of an image file.

use std::path::PathBuf;

use anyhow::Context;
use qvol_admin::{
    ApiError, Client, Endpoint, ErrorKind, ResizeRequest, SnapshotReport, SnapshotRequest,
    VolumeVersion, has_unfinished_import,
};
use qvol_core::{IMPORT_MARKER, VolumeSelector};
use serde_json::json;

use super::{image::Image, tools::Tools};
use crate::{
    commands::{endpoint::EndpointArgs, volume::placement::PlacementArgs},
    config::Config,
};

/// The volume has this size until it has its marker, so that it never passes for the image.
const SECTOR_BYTES: u64 = 512;

#[derive(clap::Args)]
pub struct ImportArgs {
    pub name: String,
    /// An image, or the last file of a chain of backups
    pub file: PathBuf,
    /// Such as raw, qcow2 or vmdk. Always give it for a raw disk that a guest has written [default:
    /// raw for *.raw, otherwise what qemu-img detects]
    #[arg(long)]
    format: Option<String>,
    /// Read any backing or data file that the image names, unchecked
    #[arg(long)]
    trust_references: bool,
    #[command(flatten)]
    placement: PlacementArgs,
    #[command(flatten)]
    endpoint: EndpointArgs,
}

impl ImportArgs {
    /// Returns the volume, and the image's format.
    pub fn import_image(
        &self,
        config: &Config,
        client: &Client,
    ) -> anyhow::Result<(VolumeSelector, String)> {
        qvol_core::validate_chosen_name(&self.name).map_err(ApiError::invalid)?;
        let tools = Tools::new()?;
        let image =
            self.inspect_image(&tools).map_err(|error| ApiError::invalid(format!("{error:#}")))?;
        let size_bytes = image.size_bytes.next_multiple_of(SECTOR_BYTES);
        qvol_core::validate_size(size_bytes).map_err(ApiError::invalid)?;
        let endpoint = self.endpoint.find_endpoint(config, client)?;
        let marker = self.create_marked_volume(client)?;
        let volume = marker.to_volume_selector();
        let request = ResizeRequest { size_bytes, allow_oversize: self.placement.allow_oversize };
        let result = (client.resize_volume(&volume, request).map_err(anyhow::Error::from))
            .and_then(|()| copy_image(&tools, &image, &endpoint, &volume));
        if let Err(error) = result {
            return Err(error.context(match client.delete_volume(&volume, true) {
                Ok(()) => "the unfinished volume was deleted".to_owned(),
                Err(cause) => format!("the unfinished volume remains ({cause})"),
            }));
        }
        (client.finish_import(&marker))
            .context("the data is copied, but the volume may still be marked as unfinished")?;
        Ok((volume, image.format))
    }

    fn inspect_image(&self, tools: &Tools) -> anyhow::Result<Image> {
        let is_raw = self.file.extension().is_some_and(|extension| extension == "raw");
        let format = self.format.as_deref().or(is_raw.then_some("raw"));
        let image = Image::inspect(tools, &self.file, format, self.trust_references)?;
        match self.trust_references {
            true => image.check_structure(tools)?,
            false => image.check_chain(tools)?,
        }
        Ok(image)
    }

    /// Replaces what an interrupted import has left, and returns the marker.
    fn create_marked_volume(&self, client: &Client) -> anyhow::Result<SnapshotReport> {
        let selector = VolumeSelector::from(self.name.as_str());
        if let Err(error) = self.create_volume(client) {
            let existing = client.get_selected_volume(&selector);
            let (ErrorKind::Refused, Ok(existing)) = (error.kind, existing) else {
                return Err(error.into());
            };
            let is_remainder = |version: &VolumeVersion| {
                let is_blank = existing.size_bytes == SECTOR_BYTES && version.commit_index == 0;
                version.id.to_string() == existing.id
                    && (self.placement.tenant.is_none() || existing.tenant == self.placement.tenant)
                    && (is_blank || has_unfinished_import(&version.snapshots))
            };
            client.delete_volume_if(&selector, is_remainder)?;
            self.create_volume(client)?;
        }
        let request = SnapshotRequest { name: IMPORT_MARKER.into(), if_not_exists: false };
        let volume = client.pin_volume(&selector)?;
        // A concurrent import may have replaced the volume, and even finished.
        if client.get_selected_volume(&volume)?.size_bytes != SECTOR_BYTES {
            return Err(ApiError::refused("another import has taken the name").into());
        }
        Ok(client.create_snapshot(&volume, &request)?)
    }

    fn create_volume(&self, client: &Client) -> Result<(), ApiError> {
        let request = self.placement.build_request(std::slice::from_ref(&self.name), SECTOR_BYTES);
        let outcomes = client.create_volumes(&request)?;
        outcomes.into_iter().find_map(|outcome| outcome.error).map_or(Ok(()), Err)
    }
}

fn copy_image(
    tools: &Tools,
    image: &Image,
    endpoint: &Endpoint,
    volume: &VolumeSelector,
) -> anyhow::Result<()> {
    let (objects, target) = endpoint.build_qemu_tool_options(&format!("{volume}+{IMPORT_MARKER}"));
    let target = format!("json:{}", json!({ "driver": "raw", "file": target }));
    let mut arguments: Vec<&dyn AsRef<_>> =
        vec![&"-W", &"-f", &image.format, &"-Oraw", &image.path, &target];
    arguments.splice(..0, objects.iter().map(|object| object as _));
    tools.convert_image(&arguments, image.size_bytes)
}
