//! Converts the writer's fields in a config that 0.1.0 to 0.2.0 have stored.
//!
//! No connection outlives the upgrade, and the next controller issues higher numbers than all
//! earlier ones. So the recorded connections and floors are not needed.

use std::net::IpAddr;

use serde::Deserialize;
use serde_json::{Map, Value};

use super::{ClientRecord, ConnectionNumber, Successor, WriterChange, WriterState};
use crate::{
    ClientId, ClientName, GuestName, MachineId, NamespacedPid, Peer, ProcessId, SessionId,
};

const STATE_FIELD: &str = "writer_state";

#[derive(Deserialize)]
enum StoredClient {
    /// Of 0.1.0. `boot_id` ends in `/` and the pid namespace. A `pid` or `start_time` of 0 is unknown.
    Process {
        boot_id: String,
        pid: u32,
        start_time: u64,
    },
    /// `label` is the `ID` of either `NAME@ID` or `NAME:VOLUME_ID@ID`.
    Remote {
        address: IpAddr,
        label: Option<String>,
    },
    Labeled {
        boot_id: String,
        label: String,
    },
    Local {
        process: ProcessId,
        label: Option<String>,
    },
}

#[derive(Deserialize)]
struct StoredWriter {
    attachment: SessionId,
    clients: Vec<StoredClient>,
    #[serde(default)]
    machine: MachineId,
}

#[derive(Deserialize)]
#[serde(untagged)]
enum StoredRecord {
    Record {
        client: StoredClient,
        attachment: Option<SessionId>,
    },
    /// A fence of 0.1.0.
    Client(StoredClient),
}

#[derive(Deserialize)]
struct StoredState {
    writer: Option<StoredWriter>,
    writer_generation: u64,
    fenced_clients: Vec<StoredRecord>,
    #[serde(default)]
    readers: Vec<StoredRecord>,
}

fn build_guest_name(id: String) -> ClientName {
    ClientName::Guest(GuestName { id, suffix: 0 })
}

impl StoredClient {
    /// `build_remote_name` decides what the `label` of a TCP client stands for.
    fn convert(self, build_remote_name: fn(String) -> ClientName) -> ClientId {
        let (name, peer) = match self {
            Self::Process { boot_id, pid, start_time } => {
                let (boot_id, namespace) = boot_id.split_once('/').unwrap_or((&boot_id, ""));
                let namespace = namespace.parse().unwrap_or_default();
                let process = ProcessId {
                    boot_id: boot_id.to_owned(),
                    pidfs_inode: None,
                    pid: (pid != 0).then_some(NamespacedPid { namespace, number: pid }),
                    start_time: (start_time != 0).then_some(start_time),
                };
                (None, Peer::Process(process))
            }
            Self::Remote { address, label } => {
                (label.map(build_remote_name), Peer::Address(address))
            }
            Self::Labeled { boot_id, label } => {
                (Some(ClientName::Proxied(label)), Peer::Boot(boot_id))
            }
            Self::Local { process, label } => (label.map(build_guest_name), Peer::Process(process)),
        };
        ClientId { name: name.unwrap_or(ClientName::Plain), peer }
    }
}

impl StoredRecord {
    fn convert(self, build_remote_name: fn(String) -> ClientName) -> ClientRecord {
        let (client, session) = match self {
            Self::Record { client, attachment } => (client, attachment.unwrap_or_default()),
            Self::Client(client) => (client, SessionId::default()),
        };
        let (machine, connection) = Default::default();
        ClientRecord { client: client.convert(build_remote_name), session, machine, connection }
    }
}

impl StoredState {
    /// A TCP client with an ID becomes whichever kind is stricter: a handover keeps a tool's fence,
    /// and an adoption fences only guests. A holder becomes a guest at its next handshake as one.
    fn convert(self) -> WriterState {
        let fences = self.fenced_clients.into_iter().map(|it| it.convert(ClientName::Proxied));
        let readers = self.readers.into_iter().map(|it| it.convert(build_guest_name));
        let holders = self.writer.into_iter().flat_map(|writer| {
            writer.clients.into_iter().map(move |client| ClientRecord {
                client: client.convert(ClientName::Proxied),
                session: writer.attachment,
                machine: writer.machine,
                connection: ConnectionNumber::default(),
            })
        });
        let state = WriterState {
            generation: self.writer_generation,
            holders: holders.collect(),
            fences: fences.collect(),
            readers: readers.collect(),
            ..WriterState::default()
        };
        let (id, holder) = match &state.holders[..] {
            [holder] => match &holder.client.name {
                ClientName::Guest(name) => (&name.id, holder),
                ClientName::Proxied(id) if holder.client.is_remote() => (id, holder),
                _ => return state,
            },
            _ => return state,
        };
        let mut change = WriterChange::new(&state, state.floor, state.floor);
        let restarts = Vec::from_iter(state.readers.iter().filter(|it| is_restart(it, holder)));
        let name = GuestName { id: id.clone(), suffix: 0 };
        let namesakes = Vec::from_iter(restarts.iter().filter(|it| it.client.has_name(&name)));
        if let [&record] = namesakes[..]
            && !state.is_fenced(&record.client)
        {
            change.state.readers.retain(|reader| reader != record);
            change.state.successor = Some(Successor { name, record: Some(record.clone()) });
        }
        change.adopt_volume(id.clone(), holder.clone());
        if namesakes.is_empty() && !restarts.is_empty() {
            // The guest has restarted with another ID, which its first write makes the volume's.
            change.state.guest_id = None;
        }
        change.state
    }
}

/// Whether `reader` is a guest on the Unix socket of the frontend of `holder`, with another boot id.
///
/// Earlier releases moved the role to a guest that started after a reboot only at its first write.
/// One of the two processes has ended with its boot, so neither can displace a running guest.
fn is_restart(reader: &ClientRecord, holder: &ClientRecord) -> bool {
    let boot_ids = reader.client.get_boot_id().zip(holder.client.get_boot_id());
    reader.client.is_guest()
        && reader.session.frontend == holder.session.frontend
        && boot_ids.is_some_and(|(reader_boot_id, holder_boot_id)| reader_boot_id != holder_boot_id)
}

/// Returns the config with `fields`, and with the writer's state if that is missing.
pub(crate) fn convert_stored_config(mut fields: Map<String, Value>) -> serde_json::Result<Value> {
    if !fields.contains_key(STATE_FIELD) {
        let state = StoredState::deserialize(&fields)?.convert();
        fields.insert(STATE_FIELD.to_owned(), serde_json::to_value(state)?);
        fields.insert("may_have_imports".to_owned(), true.into());
        // These releases did not record whether an operator had chosen the hosts.
        let voters = fields.get("voters").and_then(Value::as_array).into_iter().flatten();
        let replicas = voters.filter_map(|voter| voter.get("replica").cloned()).collect();
        fields.insert("pinned_replicas".to_owned(), replicas);
    }
    Ok(Value::Object(fields))
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use crate::{ClientId, GuestName, Refusal, VolumeConfig, WriterState};

    /// Returns the state of a stored config with `fields`, after checking that it is stored unchanged.
    fn convert_fields(fields: serde_json::Value) -> WriterState {
        let mut json = serde_json::to_value(VolumeConfig::default()).unwrap();
        let object = json.as_object_mut().unwrap();
        object.remove(super::STATE_FIELD).unwrap();
        object.extend(fields.as_object().unwrap().clone());
        let config: VolumeConfig = serde_json::from_value(json).unwrap();
        let stored = serde_json::to_vec(&config).unwrap();
        assert_eq!(serde_json::from_slice::<VolumeConfig>(&stored).unwrap(), config);
        config.writer
    }

    #[test]
    fn voters_of_an_earlier_release_are_pinned() {
        let (replica, node, slot) = (crate::ReplicaId(7), crate::NodeId(1), crate::Slot(0));
        let voters = vec![crate::Member { replica, node, slot, host_generation: 0 }];
        let read_pins = |json: &serde_json::Value| {
            serde_json::from_value::<VolumeConfig>(json.clone()).unwrap().pinned_replicas
        };
        let mut json = serde_json::to_value(VolumeConfig { voters, ..<_>::default() }).unwrap();
        assert_eq!(read_pins(&json), []);
        json.as_object_mut().unwrap().remove(super::STATE_FIELD).unwrap();
        (json["writer_generation"], json["fenced_clients"]) = (json!(0), json!([]));
        assert_eq!(read_pins(&json), [replica]);
    }

    fn parse_client(text: &str) -> ClientId {
        text.parse().unwrap()
    }

    #[test]
    fn a_config_of_0_1_0_keeps_its_writers_and_its_fences() {
        let state = convert_fields(json!({
            "writer": {
                "attachment": {"frontend": "1", "incarnation": "2", "counter": 3},
                "clients": [
                    {"Remote": {"address": "192.0.2.1", "label": "new"}},
                    {"Process": {"boot_id": "boot/2", "pid": 7, "start_time": 0}},
                ],
            },
            "writer_generation": 4,
            "fenced_clients": [
                {"Process": {"boot_id": "boot/2", "pid": 1, "start_time": 3}},
                {"Labeled": {"boot_id": "boot", "label": "old"}},
            ],
        }));
        assert_eq!((state.generation, &state.guest_id, &state.grant), (4, &None, &None));
        for client in ["new@192.0.2.1", "boot/process,pid=7,ns=2,start=9,inode=5"] {
            assert!(state.is_holder(&parse_client(client)), "{client}");
        }
        for client in ["boot/process,pid=1,ns=2,start=3,inode=4", "old@boot"] {
            assert!(state.is_fenced(&parse_client(client)), "{client}");
        }
        assert!(!state.is_fenced(&parse_client("boot/process,pid=5,ns=2,start=3,inode=6")));
    }

    #[test]
    fn a_config_of_0_2_0_takes_its_guests_id_and_fences_its_namesakes() {
        let attachment = json!({"frontend": "1", "incarnation": "2", "counter": 3});
        let build_guest = |label: &str, inode: u64| {
            let process = json!({
                "boot_id": "boot", "pidfs_inode": inode, "pid": null, "start_time": null,
                "origin": "Migration",
            });
            json!({"Local": {"process": process, "label": label}})
        };
        let remote = json!({"Remote": {"address": "192.0.2.1", "label": "vm"}});
        let state = convert_fields(json!({
            "writer": {"attachment": attachment, "clients": [build_guest("vm", 1)], "machine": "5"},
            "writer_generation": 4,
            "fenced_clients": [{"client": remote, "attachment": attachment, "kind": "WritesOnly"}],
            "readers": [
                {"client": build_guest("vm", 2), "attachment": attachment},
                {"client": build_guest("other", 3), "attachment": attachment, "is_unseen": true},
            ],
        }));
        assert_eq!(state.guest_id.as_deref(), Some("vm"));
        assert!(state.is_holder(&parse_client("vm@boot/process,inode=1")));
        for client in ["vm@192.0.2.1", "vm@boot/process,inode=2"] {
            assert!(state.is_fenced(&parse_client(client)), "{client}");
        }
        let readers = Vec::from_iter(state.readers.iter().map(|it| it.client.to_string()));
        assert_eq!(readers, ["other@boot/process,inode=3"]);
        let source = GuestName { id: "vm".into(), suffix: 0 };
        assert!(matches!(state.plan_migration(&source), Err(Refusal::FencedName(_))));
    }

    #[test]
    fn only_a_reader_from_another_boot_of_the_writers_frontend_becomes_the_successor() {
        let build_session = |id: &str| json!({"frontend": id, "incarnation": "2", "counter": 3});
        let build_guest = |boot_id: &str, inode: u64| {
            let process = json!({"boot_id": boot_id, "pidfs_inode": inode});
            json!({"Local": {"process": process, "label": "vm"}})
        };
        for (readers, is_successor) in [
            (&[("1", "new", 2)][..], true),
            (&[("1", "new", 2), ("9", "other", 3)], true),
            (&[("1", "old", 2)], false),
            (&[("9", "new", 2)], false),
            (&[("1", "new", 2), ("1", "new", 3)], false),
        ] {
            let records = readers.iter().map(|&(frontend, boot_id, inode)| {
                json!({"client": build_guest(boot_id, inode), "attachment": build_session(frontend)})
            });
            let state = convert_fields(json!({
                "writer": {"attachment": build_session("1"), "clients": [build_guest("old", 1)]},
                "writer_generation": 4,
                "fenced_clients": [],
                "readers": Vec::from_iter(records),
            }));
            let client = parse_client(&format!("vm@{}/process,inode=2", readers[0].1));
            let successor = state.get_successor_record().map(|record| &record.client);
            assert_eq!(successor, is_successor.then_some(&client), "{readers:?}");
            assert_eq!(state.fences.len(), readers.len() - usize::from(is_successor));
            assert!(state.is_holder(&parse_client("vm@old/process,inode=1")));
            assert!(state.readers.is_empty());
        }
    }
}
