//! `qvol volume import`: creates a volume with the content of an image file.

use std::path::{Path, PathBuf};

use anyhow::{Context, anyhow, bail, ensure};
use qvol_admin::{
    ApiError, Client, CreateRequest, Endpoint, ErrorKind, ResizeRequest, SnapshotReport,
    SnapshotRequest, VolumeVersion, has_unfinished_import,
};
use qvol_core::{IMPORT_MARKER, SnapshotId, VolumeSelector};
use serde_json::json;

use super::{
    chain::Chain,
    image::Image,
    labels::{Labels, is_partial_path},
    proxy::Proxy,
    qcow2::Qcow2File,
    tools::Tools,
};
use crate::{
    commands::{admin::print_warning, endpoint::EndpointArgs, volume::placement::PlacementArgs},
    config::Config,
};

/// The volume starts with this size, so that its marker counts towards no quota.
const SECTOR_BYTES: u64 = 512;

#[derive(clap::Args)]
pub struct ImportArgs {
    pub name: String,
    /// An image, or the last file of a chain of backups
    pub file: PathBuf,
    /// Such as raw, qcow2 or vmdk. Required unless the file is an export, or has its format's suffix
    #[arg(long)]
    format: Option<String>,
    /// Read any backing or data file that the image names
    #[arg(long)]
    trust_references: bool,
    #[command(flatten)]
    placement: PlacementArgs,
    #[command(flatten)]
    endpoint: EndpointArgs,
}

enum Source<'a> {
    Export(Chain<'a>),
    Image(Image),
}

/// Returns the format that the suffix of `path` states. The content proves none, because a raw disk can
/// hold any header, and any damaged or archived file is a valid raw disk.
pub fn get_named_format(path: &Path) -> Option<&'static str> {
    let suffix = path.extension()?;
    let formats = ["raw", "qcow2", "qcow", "qed", "vdi", "vhdx", "vmdk"].map(|name| (name, name));
    let mut formats = formats.into_iter().chain([("vhd", "vpc")]);
    formats.find_map(|(name, format)| suffix.eq_ignore_ascii_case(name).then_some(format))
}

fn blame_file(tools: &Tools, error: anyhow::Error) -> anyhow::Error {
    let interruption = tools.check_interruption().err();
    interruption.unwrap_or_else(|| ApiError::invalid(format!("{error:#}")).into())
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
        let source = self.open_source(&tools).map_err(|error| blame_file(&tools, error))?;
        let (format, size_bytes) = match &source {
            Source::Export(chain) => ("qcow2".into(), chain.get_size()),
            Source::Image(image) => (image.format.clone(), image.size_bytes),
        };
        let size_bytes = size_bytes.next_multiple_of(SECTOR_BYTES);
        qvol_core::validate_size(size_bytes).map_err(ApiError::invalid)?;
        let endpoint = self.endpoint.find_endpoint(config, client)?;
        let marker = self.create_marked_volume(client)?;
        let volume = marker.to_volume_selector();
        let request = ResizeRequest { size_bytes, allow_oversize: self.placement.allow_oversize };
        let result = (client.resize_volume(&volume, request).map_err(anyhow::Error::from))
            .and_then(|()| copy_source(&tools, source, &endpoint, &volume));
        if let Err(error) = result {
            return Err(error.context(match client.delete_volume(&volume, true) {
                Ok(()) => "the unfinished volume was deleted".to_owned(),
                Err(cause) => format!("the unfinished volume remains ({cause})"),
            }));
        }
        (client.finish_import(&marker))
            .context("the data is copied, but the volume may still be marked as unfinished")?;
        Ok((volume, format))
    }

    fn open_source<'a>(&self, tools: &'a Tools) -> anyhow::Result<Source<'a>> {
        let name = self.file.display();
        // A backing file's name is relative to the file, and not to a link such as `latest`.
        let path = self.file.canonicalize().with_context(|| format!("cannot read {name}"))?;
        ensure!(!is_partial_path(&path), "{name} is the remainder of an interrupted export");
        let format = self.format.as_deref().or(get_named_format(&self.file));
        // Earlier releases gave an export any name.
        let file = match self.format.as_deref() {
            Some("qcow2") => Qcow2File::open(&path)?,
            Some(_) => None,
            None => Qcow2File::open(&path)
                .map_err(|error| anyhow!("{error:#}. If it is no qcow2 file, pass --format"))?,
        };
        if let Some(file) = file
            && let Some(labels) = Labels::parse(&file)?
        {
            ensure!(
                format.is_none_or(|format| format == "qcow2"),
                "{name} is a qcow2 export with the suffix of another format; pass --format"
            );
            let chain = Chain::open(tools, file, self.trust_references)?;
            if labels.checksum.is_none() {
                print_warning(format_args!(
                    "{name} is an export without a checksum, so a change of its data would go unnoticed"
                ));
            }
            return Ok(Source::Export(chain));
        }
        let Some(format) = format else {
            bail!(
                "{name} is no intact export, and its suffix names no format. Unpack it if it is \
                 compressed or an archive, and otherwise pass --format, such as raw or qcow2"
            );
        };
        Image::open(tools, &path, format, self.trust_references).map(Source::Image)
    }

    /// Replaces what an interrupted import has left, and returns the marker.
    fn create_marked_volume(&self, client: &Client) -> anyhow::Result<SnapshotReport> {
        let selector = VolumeSelector::from(self.name.as_str());
        let marker_id = SnapshotId(fastrand::u64(..));
        if let Err(error) = self.create_volume(client, marker_id) {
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
            self.create_volume(client, marker_id)?;
        }
        let volume = client.pin_volume(&selector)?;
        let mut snapshots = client.get_confirmed_version(&volume)?.snapshots;
        if let Some(marker) = snapshots.pop_if(|snapshot| snapshot.id == marker_id) {
            return Ok(marker);
        }
        // A concurrent import may have replaced the volume, and even finished.
        if client.get_selected_volume(&volume)?.size_bytes != SECTOR_BYTES {
            return Err(ApiError::refused("another import has taken the name").into());
        }
        // During an upgrade, an earlier release may have created it unmarked. Another marker refuses this one.
        let request = SnapshotRequest { name: IMPORT_MARKER.into(), if_not_exists: false };
        Ok(client.create_snapshot(&volume, &request)?)
    }

    fn create_volume(&self, client: &Client, marker_id: SnapshotId) -> Result<(), ApiError> {
        let request = self.placement.build_request(std::slice::from_ref(&self.name), SECTOR_BYTES);
        let marked = CreateRequest { import_marker: Some(marker_id), ..request.clone() };
        let outcomes = match client.create_volumes(&marked) {
            // The node has yet to be upgraded.
            Err(error) if error.kind == ErrorKind::Invalid => client.create_volumes(&request),
            result => result,
        }?;
        outcomes.into_iter().find_map(|outcome| outcome.error).map_or(Ok(()), Err)
    }
}

fn copy_source(
    tools: &Tools,
    source: Source,
    endpoint: &Endpoint,
    volume: &VolumeSelector,
) -> anyhow::Result<()> {
    let (mut objects, target) =
        endpoint.build_qemu_tool_options(&format!("{volume}+{IMPORT_MARKER}"));
    let target = format!("json:{}", json!({ "driver": "raw", "file": target }));
    match source {
        Source::Image(image) => {
            let mut arguments: Vec<&dyn AsRef<_>> =
                vec![&"-W", &"-f", &image.format, &"-Oraw", &image.path, &target];
            arguments.splice(..0, objects.iter().map(|object| object as _));
            tools.convert_image(&arguments, image.size_bytes)
        }
        // The bytes that are verified are those that are written.
        Source::Export(mut chain) => {
            objects.push(target);
            let (mut writer, mut has_write_failed) = (Proxy::connect(tools, &objects)?, false);
            let result = chain.read_disk(|offset, data| {
                writer.submit_write(offset, data).inspect_err(|_| has_write_failed = true)
            });
            result
                .map_err(|error| if has_write_failed { error } else { blame_file(tools, error) })?;
            writer.finish().map(drop)
        }
    }
}
