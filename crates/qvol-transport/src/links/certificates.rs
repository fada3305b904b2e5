//! Ends the connections whose certificates are out of date.

use super::*;

impl Links {
    pub(super) fn close_untrusted_connections(&mut self) {
        let untrusted = self.connections.iter_mut().filter_map(|(index, connection)| {
            Some((index, connection.certificate.as_mut()?.check_validity().err()?))
        });
        for (index, error) in Vec::from_iter(untrusted) {
            self.close_connection(index, Some(error.into()));
        }
    }

    /// Makes a frontend's connections from before its last reload time out, which loses no message.
    /// A CA rotation waits until the hosts have seen the frontend's new certificate.
    pub(super) fn expire_connections_before_reload(&mut self) {
        let reload_count = self.credentials.get_reload_count();
        for (_, connection) in &mut self.connections {
            if self.id.is_frontend()
                && connection.is_established()
                && connection.reload_count != reload_count
            {
                connection.deadline = self.now;
            }
        }
    }
}
