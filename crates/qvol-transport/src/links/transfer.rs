//! Moves messages between the sockets and the caller.

use qvol_core::flow::{MAX_LIGHT_BYTES, WorkBudget};

use super::*;

impl Links {
    pub(super) fn serve_connection(
        &mut self,
        index: usize,
        budget: &mut WorkBudget,
    ) -> Result<(), ConnectionError> {
        let connection = &mut self.connections[index];
        if mem::take(&mut connection.is_writable) {
            connection.stream.write_unsent()?;
            if let Some(key) = connection.link {
                self.mark_link_ready(key);
            }
        }
        if self.connections[index].is_readable {
            self.read_connection(index, budget)?;
        }
        if self.connections.get(index).is_some_and(|connection| connection.is_readable) {
            self.ready_connections.push_back(index);
        }
        self.answer_pings(index)
    }

    /// A pong cannot wait for a message, because its delay would count as a queue.
    fn answer_pings(&mut self, index: usize) -> Result<(), ConnectionError> {
        if let Some(connection) = self.connections.get_mut(index)
            && connection.is_established()
            && connection.stream.needs_pong()
        {
            self.metrics.sent_bytes +=
                connection.stream.write_messages(|_| None, &mut self.frames, None, self.now)?
                    as u64;
        }
        Ok(())
    }

    fn read_connection(
        &mut self,
        index: usize,
        budget: &mut WorkBudget,
    ) -> Result<(), ConnectionError> {
        let connection = &mut self.connections[index];
        let mut inputs = mem::take(&mut self.inputs);
        let was_window_open = connection.stream.is_window_open();
        let length = if budget.has_room() { READ_BUFFER_BYTES } else { MAX_LIGHT_BYTES };
        let result = connection.stream.read(&mut self.read_buffer[..length], &mut inputs, self.now);
        budget.charge_call(result.as_ref().map_or(0, |(read_bytes, _)| *read_bytes));
        connection.is_readable = matches!(result, Ok((_, true)));
        connection.postpone_idle_timeout(self.now);
        if let Some(key) = connection.link.filter(|_| connection.is_established())
            && matches!(inputs.first(), Some(Input::Message(_)))
        {
            // The peer has chosen this connection, so the answer to our own hello need not be awaited.
            self.ensure_sender(key, index);
        }
        if let Some(key) = self.connections[index].link.filter(|_| !was_window_open) {
            self.mark_link_ready(key);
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
                Input::EchoRequest(padding) => self.answer_echo(index, padding)?,
                Input::EchoReply(peer_delay) => self.handle_echo_reply(index, peer_delay)?,
                Input::PrecheckRequest(request) => self.handle_precheck_request(index, request),
                Input::PrecheckReply(reply) => self.handle_precheck_reply(index, reply),
                Input::UnknownFrame => self.metrics.unknown_frames += 1,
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
    pub(super) fn write_link(&mut self, key: LinkKey, index: usize, budget: &mut WorkBudget) {
        let connection = &mut self.connections[index];
        connection.postpone_idle_timeout(self.now);
        if connection.stream.is_blocked() {
            return;
        }
        // Set if only a pong can make the link ready again.
        let mut is_waiting = false;
        let pop_message = |is_window_open| {
            let message = self.peers.pop_message(key, is_window_open && budget.has_room());
            is_waiting = message.is_none() && !is_window_open;
            message.inspect(|_| self.metrics.sent_messages += 1)
        };
        let io_threads = self.io_threads.get_if_enabled();
        match connection.stream.write_messages(pop_message, &mut self.frames, io_threads, self.now)
        {
            Ok(written_bytes) => {
                self.metrics.sent_bytes += written_bytes as u64;
                budget.charge_call(written_bytes);
            }
            Err(error) => return self.close_connection(index, Some(error)),
        }
        if connection.stream.has_write_task() {
            self.writing_connections.push(index);
        } else if !is_waiting {
            self.mark_link_ready(key);
        }
    }

    pub(super) fn finish_write_tasks(&mut self) {
        let mut position = 0;
        while let Some(&index) = self.writing_connections.get(position) {
            let Some(result) = self.connections[index].stream.finish_write_task().transpose()
            else {
                position += 1;
                continue;
            };
            self.writing_connections.swap_remove(position);
            self.schedule_path_check();
            if let Some(key) = self.connections[index].link {
                self.mark_link_ready(key);
            }
            let result = result.map(|bytes| self.metrics.sent_bytes += bytes as u64);
            if let Err(error) = result.and_then(|()| self.answer_pings(index)) {
                // That may close others.
                self.close_connection(index, Some(error));
                position = 0;
            }
        }
    }
}

impl Connection {
    fn postpone_idle_timeout(&mut self, now: Instant) {
        if self.is_established() {
            self.deadline = now + IDLE_TIMEOUT;
        }
    }
}
