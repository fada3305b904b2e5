//! The changes of a [`WriterState`]. They need no clock and no I/O.

use super::{
    Access, ClientRecord, ConnectionNumber, Departure, Grant, MAX_CLIENT_COUNT, MAX_FENCE_COUNT,
    Refusal, Successor, WriterState, WritingGroup, find_record,
};
use crate::{ClientId, ClientName, GuestName, MachineId, SessionId};

/// The next state, while it is made. A method that fails changes nothing.
pub(crate) struct WriterChange {
    pub state: WriterState,
    /// The last number that the controller has issued.
    last_number: ConnectionNumber,
    /// What `last_number` was at the last write. A new grant counts as a write.
    pub number_at_last_write: ConnectionNumber,
}

impl WriterState {
    /// Returns the name that [`crate::CommandAction::Migrate`] gives the destination of `source`.
    /// That is `source` itself if no client has this name, as in an offline migration.
    pub fn plan_migration(&self, source: &GuestName) -> Result<GuestName, Refusal> {
        WriterChange::new(self, self.floor, self.floor).declare_successor(source)
    }
}

fn refuse_in_use<T>(record: &ClientRecord) -> Result<T, Refusal> {
    Err(Refusal::InUse(Box::new(record.clone())))
}

impl WriterChange {
    pub fn new(
        state: &WriterState,
        last_number: ConnectionNumber,
        number_at_last_write: ConnectionNumber,
    ) -> Self {
        let state = WriterState { generation: state.generation + 1, ..state.clone() };
        Self { state, last_number, number_at_last_write }
    }

    /// Returns the next state, unless it equals `previous` in all but its generation.
    pub fn finish(mut self, previous: &WriterState) -> Option<WriterState> {
        let generation = std::mem::replace(&mut self.state.generation, previous.generation);
        (self.state != *previous).then_some(WriterState { generation, ..self.state })
    }

    /// Counts the former holders and the guests among the readers too, which may become fences.
    fn check_room(&self, added_count: usize) -> Result<(), Refusal> {
        let guest_count = self.state.readers.iter().filter(|it| it.client.is_guest()).count();
        let fence_count = self.state.fences.len() + self.state.former_holders.len();
        let has_room = fence_count + guest_count + added_count <= MAX_FENCE_COUNT;
        (has_room || added_count == 0).then_some(()).ok_or(Refusal::TooManyRecords)
    }

    fn add_fences(&mut self, records: impl IntoIterator<Item = ClientRecord>) {
        for record in records {
            self.state.fences.push(record);
            self.state.fence_generation = self.state.generation;
        }
    }

    fn grant_group(&mut self, session: SessionId, group: WritingGroup, floor: ConnectionNumber) {
        self.state.grant = Some(Grant { session, group, generation: self.state.generation });
        (self.state.floor, self.number_at_last_write) = (floor, self.last_number);
    }

    fn revoke_grant(&mut self) {
        (self.state.grant, self.state.floor) = (None, self.number_at_last_write);
    }

    /// Fences the holders, and gives their role to `next`.
    fn replace_holders(&mut self, next: Option<ClientRecord>) {
        let previous = std::mem::replace(&mut self.state.holders, Vec::from_iter(next));
        self.add_fences(previous);
        self.revoke_grant();
    }

    fn add_former_holder(&mut self, holder: ClientRecord) -> Result<(), Refusal> {
        match self.state.former_holders.iter_mut().find(|it| it.client.may_be(&holder.client)) {
            // The record now stands for several connections, so no single NBD_CMD_DISC ends it.
            Some(record) => record.connection = ConnectionNumber::default(),
            None => {
                self.check_room(1)?;
                self.state.former_holders.push(holder);
            }
        }
        Ok(())
    }

    /// Drops a successor that has not connected.
    fn promote_successor(&mut self) {
        let successor = self.state.successor.take();
        self.replace_holders(successor.and_then(|successor| successor.record));
    }

    fn fence_successor(&mut self) -> Option<GuestName> {
        let Successor { name, record } = self.state.successor.take()?;
        self.add_fences(record);
        Some(name)
    }

    /// Makes `id` the volume's, and the reader `holder` its holder.
    pub(super) fn adopt_volume(&mut self, id: String, holder: ClientRecord) {
        let has_id = |reader: &mut ClientRecord| {
            reader.client.get_guest_name().is_some_and(|it| it.id == id)
        };
        let mut others = Vec::from_iter(self.state.readers.extract_if(.., has_id));
        others.retain(|other| !other.client.may_be(&holder.client));
        self.add_fences(others);
        (self.state.guest_id, self.state.holders) = (Some(id), vec![holder]);
    }

    /// Removes the records that `has_ended` selects. Its second argument is set for a fence.
    pub fn end_records(&mut self, has_ended: impl Fn(&ClientRecord, bool) -> bool) {
        let state = &mut self.state;
        let had_holder = state.has_holder();
        state.fences.retain(|fence| !has_ended(fence, true));
        state.readers.retain(|reader| !has_ended(reader, false));
        state.holders.retain(|holder| !has_ended(holder, false));
        state.former_holders.retain(|holder| !has_ended(holder, false));
        state.successor.take_if(|it| it.record.as_ref().is_some_and(|it| has_ended(it, false)));
        if had_holder && !state.has_holder() {
            self.promote_successor();
        }
    }

    pub fn apply_departure(&mut self, session: SessionId, departure: &Departure) {
        // The tools among the readers follow their session's report instead.
        let readers = self.state.readers.clone();
        self.end_records(|record, is_fence| departure.ends_record(session, record, is_fence));
        self.state.readers = readers;
        (self.state.readers)
            .retain(|it| !(it.client.is_guest() && departure.ends_record(session, it, false)));
    }

    /// Records a guest's handshake. `is_connected` tells whether a recorded connection is open.
    pub fn admit_guest(
        &mut self,
        new: ClientRecord,
        is_connected: impl Fn(&ClientRecord) -> bool,
    ) -> Result<(), Refusal> {
        let (state, client) = (&self.state, &new.client);
        let name = client.get_guest_name().ok_or(Refusal::Revoked)?;
        let own = state.find_guest_record(client);
        let has_other_id = state.has_other_guest_id(name);
        if has_other_id && !own.is_some_and(|own| state.readers.contains(own)) {
            return Err(Refusal::Revoked);
        } else if state.is_fenced(client) {
            return Err(Refusal::FencedGuest);
        }
        match own {
            _ if new.connection > self.last_number => return Err(Refusal::Superseded),
            Some(own) if own.connection == new.connection => return Ok(()),
            Some(own) if own.connection > new.connection => return Err(Refusal::Superseded),
            // A second guest can have this identity.
            Some(own) if !client.is_one_process() && is_connected(own) => {
                return refuse_in_use(own);
            }
            _ => {}
        }

        if state.guest_id.is_none() || has_other_id {
            let is_own =
                |reader: &ClientRecord| reader.client.is_guest() && reader.client.may_be(client);
            self.check_room(usize::from(!state.readers.iter().any(is_own)))?;
            self.state.readers.retain(|reader| !is_own(reader));
            self.state.readers.push(new);
            return Ok(());
        }
        if let Some(successor) = &mut self.state.successor
            && successor.name == *name
            && successor.record.as_ref().is_none_or(|record| record.client.may_be(client))
        {
            successor.record = Some(new);
            return Ok(());
        }
        if let Some(holder) = self.state.holders.last().filter(|it| !it.is_of_client(client)) {
            // The guest restarts at the holder's address, from XML with another suffix.
            let is_restart = client.is_remote()
                && holder.client.is_guest()
                && holder.client.peer == client.peer
                && self.state.successor.is_none();
            if !is_restart || is_connected(holder) {
                return refuse_in_use(holder);
            }
            self.check_room(1)?;
            self.replace_holders(None);
        }
        // The holder's handshake counts as a write, so no earlier connection's late write follows it.
        let group = WritingGroup::Connection(new.connection);
        self.grant_group(new.session, group, ConnectionNumber::default());
        self.state.holders = vec![new];
        Ok(())
    }

    /// Lets the connection of `new` write, and `group` with it.
    pub fn grant_claim(
        &mut self,
        new: ClientRecord,
        group: WritingGroup,
        is_connected: impl Fn(&ClientRecord) -> bool,
    ) -> Result<(), Refusal> {
        let (state, client) = (&self.state, &new.client);
        if let Some(Access::ReadOnly(refusal) | Access::Refused(refusal)) =
            state.get_restriction(client)
        {
            return Err(refusal);
        }
        let is_successor =
            client.is_guest() && find_record(state.get_successor_record(), client).is_some();
        let mut blockers = state.holders.iter().filter(|it| !may_share(it, &new, &is_connected));
        let is_full = state.holders.len() >= MAX_CLIENT_COUNT && !state.is_holder(client);
        if let Some(holder) = blockers.next_back().filter(|_| !is_successor) {
            return refuse_in_use(holder);
        } else if is_full {
            return refuse_in_use(&state.holders[0]);
        }
        let is_granted = state.is_granted(new.session, &group);
        let floor = if is_granted { state.floor } else { self.number_at_last_write };
        let own = state.find_guest_record(client).filter(|_| client.is_guest());
        if new.connection <= floor
            || new.connection > self.last_number
            || own.is_some_and(|own| own.connection > new.connection)
        {
            return Err(Refusal::Superseded);
        } else if is_granted && state.is_holder(client) {
            return Ok(());
        }

        if matches!(client.name, ClientName::Proxied(_))
            && let Some(holder) = find_record(&state.holders, client)
            && holder.connection != new.connection
        {
            self.add_former_holder(holder.clone())?;
        } else if is_successor {
            self.promote_successor();
        } else if let Some(name) = client.get_guest_name().filter(|_| state.guest_id.is_none()) {
            self.adopt_volume(name.id.clone(), new.clone());
        }
        if !is_granted {
            self.grant_group(new.session, group, floor);
        }
        self.state.holders.retain(|holder| !holder.client.may_be(client));
        self.state.holders.push(new);
        Ok(())
    }

    /// Returns the name of the destination. See [`WriterState::plan_migration`].
    pub fn declare_successor(&mut self, source: &GuestName) -> Result<GuestName, Refusal> {
        let state = &self.state;
        let is_source = |record: &&ClientRecord| record.client.has_name(source);
        if state.has_other_guest_id(source) {
            return Err(Refusal::Revoked);
        } else if let Some(fence) = state.fences.iter().find(is_source) {
            return Err(Refusal::FencedName(Box::new(fence.clone())));
        }
        // The source and the replaced successor may both need a fence.
        self.check_room(2)?;
        if state.guest_id.is_none() {
            let readers = state.readers.iter().filter(|reader| reader.client.is_guest());
            match Vec::from_iter(readers.filter(is_source))[..] {
                [] => return Ok(source.clone()),
                [reader] if !state.has_holder() => {
                    self.adopt_volume(source.id.clone(), reader.clone())
                }
                _ => return Err(Refusal::AmbiguousSource),
            }
        } else if state.get_successor_record().filter(is_source).is_some() {
            self.promote_successor();
        } else if state.holders.last().filter(is_source).is_none() {
            return Ok(source.clone());
        }
        self.fence_successor();
        self.state.last_suffix += 1;
        let name = GuestName { id: source.id.clone(), suffix: self.state.last_suffix };
        self.state.successor = Some(Successor { name: name.clone(), record: None });
        Ok(name)
    }

    /// Returns the name of the successor, which is fenced if it has connected.
    pub fn cancel_migration(&mut self) -> Result<GuestName, Refusal> {
        self.fence_successor().ok_or(Refusal::NoSuccessor)
    }

    /// Fences the holders, the former holders and the successor, even beyond [`MAX_FENCE_COUNT`].
    pub fn fence_writers(&mut self) {
        self.fence_successor();
        let former_holders = std::mem::take(&mut self.state.former_holders);
        self.add_fences(former_holders);
        self.replace_holders(None);
    }

    /// No guest needs a record afterwards, because `guest_id` refuses them all.
    pub fn hand_over(&mut self, guest_id: String) -> Result<(), Refusal> {
        let is_tool = |record: &ClientRecord| !record.client.is_guest();
        let count_tools =
            |records: &[ClientRecord]| records.iter().filter(|it| is_tool(it)).count();
        let added_count = count_tools(&self.state.holders);
        let fence_count = count_tools(&self.state.fences) + self.state.former_holders.len();
        if added_count > 0 && fence_count + added_count > MAX_FENCE_COUNT {
            return Err(Refusal::TooManyRecords);
        }
        self.fence_writers();
        let state = &mut self.state;
        state.fences.retain(is_tool);
        state.readers.retain(is_tool);
        (state.guest_id, state.last_suffix) = (Some(guest_id), 0);
        state.fence_generation = state.generation;
        Ok(())
    }

    /// Ends the fences of `clients` on an operator's word, or their records as revoked readers.
    pub fn unfence_clients(&mut self, clients: &[ClientId]) -> Result<(), Refusal> {
        let (readers, fenced): (Vec<_>, Vec<_>) =
            clients.iter().partition(|client| self.state.is_revoked_reader(client));
        if let Some(client) = fenced.into_iter().find(|client| !self.state.is_fenced(client)) {
            return Err(Refusal::NotFenced(Box::new(client.clone())));
        }
        (self.state.readers).retain(|it| {
            !(it.client.is_guest() && readers.iter().any(|client| client.may_be(&it.client)))
        });
        self.state.fences.retain(|fence| !clients.iter().any(|it| it.may_be(&fence.client)));
        // Their writes may still be on their way.
        self.number_at_last_write = self.last_number;
        if self.state.grant.is_none() {
            self.revoke_grant();
        }
        Ok(())
    }
}

/// Whether `holder` may keep the role when `new` gets it, or is the same client.
fn may_share(
    holder: &ClientRecord,
    new: &ClientRecord,
    is_connected: impl Fn(&ClientRecord) -> bool,
) -> bool {
    let (client, is_same_client) = (&new.client, holder.client.may_be(&new.client));
    if !client.is_plain() || client.is_remote() {
        return is_same_client && holder.client.is_guest() == client.is_guest();
    }
    // A machine that joins under a dead host's name is another frontend.
    let is_same_frontend = holder.session.frontend == new.session.frontend
        && [new.machine, MachineId::default()].contains(&holder.machine);
    match is_same_frontend {
        true => holder.client.is_plain() && holder.client.is_on_same_machine(client),
        false => is_same_client && !is_connected(holder),
    }
}
