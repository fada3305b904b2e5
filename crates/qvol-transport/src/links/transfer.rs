//! Moves messages between the sockets and the caller.

use super::*;

/// The most system calls that one connection gets in each direction in one iteration, 1 MiB or so.
const BATCHES_PER_ITERATION: usize = 4;

impl Links {
    pub(super) fn serve_connection(&mut self, index: usize) -> Result<(), ConnectionError> {
        let connection = &mut self.connections[index];
        if mem::take(&mut connection.is_writable) {
            connection.stream.write_unsent()?;
            if let Some(key) = connection.link {
                self.mark_link_ready(key);
            }
        }
        for _ in 0..BATCHES_PER_ITERATION {
            if !self.connections.get(index).is_some_and(|connection| connection.is_readable) {
                return Ok(());
            }
            self.read_connection(index)?;
        }
        self.ready_connections.push_back(index);
        Ok(())
    }

    fn read_connection(&mut self, index: usize) -> Result<(), ConnectionError> {
        let connection = &mut self.connections[index];
        let mut inputs = mem::take(&mut self.inputs);
        let result = connection.stream.read(&mut self.read_buffer, &mut inputs);
        connection.is_readable = matches!(result, Ok((_, true)));
        connection.postpone_idle_timeout(self.now);
        if let Some(key) = connection.link.filter(|_| connection.is_established())
            && matches!(inputs.first(), Some(Input::Message(_)))
        {
            // The peer has chosen this connection, so the answer to our own hello need not be awaited.
            self.ensure_sender(key, index);
        }
        if matches!(result, Ok((1.., _))) {
            self.record_input(index);
        }
        for input in inputs.drain(..) {
            match input {
                Input::Authenticated(identity, chain) => {
                    self.handle_identity(index, identity, &chain)?
                }
                Input::Hello(hello) => self.handle_hello(index, hello)?,
                Input::Message(envelope) => self.handle_envelope(index, envelope)?,
                Input::CloseNotify => self.close_connection(index, None),
            }
            if !self.connections.contains(index) {
                return Ok(());
            }
        }
        self.inputs = inputs;
        self.metrics.received_bytes += result?.0 as u64;
        Ok(())
    }

    /// Writes the queue of link `key` to its sender, connection `index`.
    pub(super) fn write_link(&mut self, key: LinkKey, index: usize) {
        let connection = &mut self.connections[index];
        connection.postpone_idle_timeout(self.now);
        for _ in 0..BATCHES_PER_ITERATION {
            if connection.stream.is_blocked() {
                return;
            }
            let messages = self.peers.drain_queue(key).inspect(|_| self.metrics.sent_messages += 1);
            match connection.stream.write_messages(messages, &mut self.write_buffer) {
                Ok(written_bytes) => self.metrics.sent_bytes += written_bytes as u64,
                Err(error) => return self.close_connection(index, Some(error)),
            }
            if !self.peers.get_or_insert_link(key).has_messages() {
                return;
            }
        }
        self.mark_link_ready(key);
    }
}

impl Connection {
    fn postpone_idle_timeout(&mut self, now: Instant) {
        if self.is_established() {
            self.deadline = now + IDLE_TIMEOUT;
        }
    }
}
