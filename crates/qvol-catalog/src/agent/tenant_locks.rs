//! The store's lock of each tenant. See [`crate::Operation::LockTenant`].

use qvol_core::TenantId;

use super::{context::Context, io::Failure};
use crate::{Guard, OperationReply, Revision, StoreError, Transaction, records::*};

pub(super) async fn lock_tenant(
    context: &Context,
    tenant: TenantId,
    holder: u64,
    expired_revision: Option<Revision>,
) -> Result<OperationReply, Failure> {
    let key = format!("{TENANT_LOCK_PREFIX}{tenant}");
    let entry = context.io.get_entry(&key).await?;
    if let Some(entry) = &entry
        && decode(entry) != Some(holder)
        && expired_revision != Some(entry.revision)
    {
        return Ok(OperationReply::Locked(entry.revision));
    }
    let guards = vec![Guard::Equals(key.clone(), entry.and_then(|entry| entry.value))];
    let writes = vec![(key, Some(encode(&holder)))];
    context.committer.commit(Transaction { guards, writes }).await?;
    Ok(OperationReply::Done)
}

pub(super) async fn unlock_tenant(
    context: &Context,
    tenant: TenantId,
    holder: u64,
) -> Result<OperationReply, Failure> {
    let key = format!("{TENANT_LOCK_PREFIX}{tenant}");
    let guards = vec![Guard::Equals(key.clone(), Some(encode(&holder)))];
    match context.committer.commit(Transaction { guards, writes: vec![(key, None)] }).await {
        Ok(()) | Err(StoreError::Conflict) => Ok(OperationReply::Done),
        Err(error) => Err(error.into()),
    }
}
