//! Ends the connections whose certificates are out of date.

use super::*;

impl Links {
    /// Applies to every connection of this process that uses the same credentials.
    pub fn set_policy(&self, policy: std::sync::Arc<qvol_core::ClusterPolicy>) {
        self.credentials.set_policy(policy);
    }

    pub(super) fn close_untrusted_connections(&mut self) {
        let untrusted = self.connections.iter_mut().filter_map(|(index, connection)| {
            Some((index, connection.certificate.as_mut()?.check_validity().err()?))
        });
        for (index, error) in Vec::from_iter(untrusted) {
            self.close_connection(index, Some(error.into()));
        }
        self.tunnels.close_untrusted();
    }

    /// Makes a frontend that has loaded a new CA or certificate close its connections as if they
    /// were idle, and dial again: a CA rotation and the warning of an expiry go by what the hosts see.
    pub(super) fn expire_connections_before_rotation(&mut self) {
        let rotation_count = self.credentials.get_rotation_count();
        for (_, connection) in &mut self.connections {
            if self.id.is_frontend()
                && connection.is_established()
                && connection.rotation_count != rotation_count
            {
                connection.deadline = self.now;
            }
        }
    }
}
