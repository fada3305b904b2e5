//! Refuses the certificates that the cluster's policy has revoked, by serial, or with their host or tenant.

use qvol_core::{ClusterPolicy, NodeId};

use super::*;

/// RFC 5280 allows 20 bytes.
const MAX_SERIAL_DIGIT_COUNT: usize = 40;

/// Returns `text` in the form of [`ClusterPolicy::revoked_serials`]. It may have colons and capitals.
pub fn parse_serial(text: &str) -> Result<String, String> {
    let serial = text.replace(':', "").trim_start_matches('0').to_ascii_lowercase();
    let is_valid = (1..=MAX_SERIAL_DIGIT_COUNT).contains(&serial.len())
        && serial.bytes().all(|byte| byte.is_ascii_hexdigit());
    is_valid.then_some(serial).ok_or_else(|| {
        format!(
            "the serial {text:.80?} is invalid: give up to {MAX_SERIAL_DIGIT_COUNT} hexadecimal \
             digits, as `qvol cert list` prints them"
        )
    })
}

/// Returns why `policy` refuses the certificate, if it does.
pub fn find_revocation(
    policy: &ClusterPolicy,
    identity: &Identity,
    serial: &str,
) -> Option<String> {
    if policy.revoked_serials.contains(serial) {
        return Some(format!("the certificate {serial} of {identity} is revoked"));
    }
    if identity.tenant.and_then(|id| policy.tenants.get(&id)).is_some_and(|it| it.is_deleted) {
        return Some(format!("the tenant of {identity} was deleted"));
    }
    let is_removed = identity.role == Role::Host
        && policy.is_banned(NodeId::from_name(&identity.name), identity.generation);
    is_removed.then(|| format!("{identity} was removed: empty its disks, and invite it again"))
}

impl Credentials {
    /// Applies to each later handshake, and to each later check of an open connection.
    pub fn set_policy(&self, policy: Arc<ClusterPolicy>) {
        *self.policy.write().unwrap_or_else(PoisonError::into_inner) = policy;
    }

    /// Returns why `policy` refuses this process's own certificate, if it does.
    pub fn find_own_revocation(&self, policy: &ClusterPolicy) -> Option<String> {
        let leaf = &self.get_loaded().leaf;
        find_revocation(policy, &leaf.identity, &leaf.serial)
    }

    pub(super) fn check_revocation(
        &self,
        identity: &Identity,
        serial: &str,
    ) -> Result<(), rustls::Error> {
        let policy = self.policy.read().unwrap_or_else(PoisonError::into_inner);
        find_revocation(&policy, identity, serial)
            .map_or(Ok(()), |reason| Err(tls::build_refusal(reason)))
    }
}
