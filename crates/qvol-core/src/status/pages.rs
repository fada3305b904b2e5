//! Fetches a host's status in pages that the caller's thread decodes, so that its gateway, which serves
//! guests, only passes bytes on. See `journal/cluster-view.md`.

use bytes::Bytes;

use crate::{
    CallError, CallResult, DecodeBudget, HostCall, HostStatus, MAX_MESSAGE_BYTES, Reply,
    ShardState, StatusScope, VolumeId,
};

impl HostStatus {
    /// `call_host` makes one call to the host.
    pub async fn fetch_pages<F: Future<Output = CallResult>>(
        scope: StatusScope,
        mut call_host: impl FnMut(HostCall) -> F,
    ) -> Result<Box<Self>, CallError> {
        let (mut first_volume, mut earlier) = (VolumeId::default(), None);
        loop {
            let call = HostCall::GetStatusPage {
                first_volume,
                scope: scope.clone(),
                is_paged_by_caller: true,
            };
            let (page, next_volume) = match call_host(call).await? {
                Reply::CompressedHostPage { page, next_volume } => {
                    (decompress_page(&page), next_volume)
                }
                Reply::HostPage { status, next_volume } => (Some(status), Some(next_volume)),
                Reply::Host(status) => (Some(status), None),
                _ => (None, None),
            };
            let page = page.filter(|_| next_volume.is_none_or(|next| next > first_volume));
            let page =
                page.ok_or_else(|| CallError::Refused("the host sent a malformed status".into()))?;
            let status = join_pages(earlier, page);
            let Some(next_volume) = next_volume else { return Ok(status) };
            (first_volume, earlier) = (next_volume, Some(status));
        }
    }
}

/// Returns an LZ4 block of CBOR with field names, after the CBOR's length as a little-endian `u32`.
pub(crate) fn compress_page(page: &HostStatus) -> Option<Bytes> {
    Some(lz4_flex::block::compress_prepend_size(&minicbor_serde::to_vec(page).ok()?).into())
}

fn decompress_page(page: &[u8]) -> Option<Box<HostStatus>> {
    let sized_block = lz4_flex::block::uncompressed_size(page).ok();
    let (length, block) = sized_block.filter(|(length, _)| *length <= MAX_MESSAGE_BYTES)?;
    let encoding = lz4_flex::block::decompress(block, length).ok()?;
    DecodeBudget::default().deserialize(&mut minicbor_serde::Deserializer::new(&encoding)).ok()
}

/// Appends `page` to the `earlier` ones. A disk that did not run during one of them counts as not running.
pub(crate) fn join_pages(
    earlier: Option<Box<HostStatus>>,
    page: Box<HostStatus>,
) -> Box<HostStatus> {
    let Some(mut status) = earlier else { return page };
    status.shards.extend(page.shards.into_iter().filter(|(_, it)| *it != ShardState::Running));
    status.volumes.extend(page.volumes);
    status.replicas.extend(page.replicas);
    status.attachments.extend(page.attachments);
    status.deleted_volumes.extend(page.deleted_volumes);
    status
}
