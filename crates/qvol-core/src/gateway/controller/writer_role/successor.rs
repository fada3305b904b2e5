//! Resolves the `--to` and `--client` of a handover.

use crate::{
    ClientId, ConnectionNumber, MachineId, NodeId, SessionId, SessionReport, VolumeConfig,
    context::Context,
};

/// Who gets the writer role.
#[derive(Clone, Copy, Debug)]
pub(in crate::gateway::controller) enum Successor<'a> {
    Anyone,
    /// Any client of this frontend.
    Frontend(NodeId),
    /// `attachment` and `machine` are where the client is connected, or is expected.
    Client {
        client: &'a ClientId,
        attachment: SessionId,
        machine: MachineId,
        /// Its latest, if it is connected.
        connection: Option<ConnectionNumber>,
    },
    /// The current writer, so nothing changes.
    Writer,
}

impl<'a> Successor<'a> {
    /// `reports` has the last report of each attachment.
    pub fn resolve(
        context: &Context,
        config: &'a VolumeConfig,
        reports: impl Iterator<Item = (SessionId, &'a SessionReport)> + Clone,
        to: Option<NodeId>,
        client: Option<&ClientId>,
    ) -> Result<Self, String> {
        let is_target = |attachment: SessionId| to.is_none_or(|to| to == attachment.frontend);
        let has_waiting_write = reports.clone().any(|(attachment, report)| {
            is_target(attachment)
                && (!report.claims.is_empty() || report.clients.iter().any(|it| it.was_refused))
        });
        let mut connected: Vec<_> = (reports.filter(|(attachment, _)| is_target(*attachment)))
            .flat_map(|(attachment, report)| {
                report.clients.iter().map(move |other| {
                    (&other.client, attachment, report.machine, other.last_connection)
                })
            })
            .collect();
        connected.sort_by_key(|(.., connection)| std::cmp::Reverse(*connection));
        let writer = config.writer.as_ref();
        let writer_on_target = writer.filter(|writer| is_target(writer.attachment));
        let (client, attachment, machine, connection) = match (client, to) {
            (None, None) => return Ok(Self::Anyone),
            (Some(client), _) => {
                if writer_on_target.is_some_and(
                    |writer| matches!(&writer.clients[..], [sole] if sole.may_be(client)),
                ) {
                    return Ok(Self::Writer);
                }
                let own_attachment = SessionId { frontend: context.id, ..Default::default() };
                let fenced = config.fenced_clients.iter().map(|fence| {
                    (
                        &fence.client,
                        fence.attachment.unwrap_or(own_attachment),
                        MachineId::default(),
                        None,
                    )
                });
                let writing = writer.into_iter().flat_map(|writer| {
                    writer
                        .clients
                        .iter()
                        .map(|member| (member, writer.attachment, writer.machine, None))
                });
                let mut known = connected.into_iter().chain(fenced).chain(writing);
                known.find(|(other, ..)| other.may_be(client)).ok_or_else(|| {
                    format!(
                        "client {client} is neither connected, fenced nor the writer; see `qvol volume show {}`",
                        config.name
                    )
                })?
            }
            (None, Some(to)) => {
                let (fenced, others): (Vec<_>, Vec<_>) =
                    connected.into_iter().partition(|(client, ..)| config.is_fenced(client));
                let is_writing = |client| writer.is_some_and(|writer| writer.has_client(client));
                let guests = Vec::from_iter(others.iter().filter(|(client, ..)| client.has_id()));
                let has_rival =
                    has_waiting_write || writer_on_target.is_some() || !guests.is_empty();
                match fenced[..] {
                    [] if writer_on_target.is_some() => return Ok(Self::Writer),
                    [] => {
                        match (others.iter().find(|(client, ..)| is_writing(client)), &guests[..]) {
                            (Some(moved_writer), _) => *moved_writer,
                            (None, [sole]) if !has_waiting_write => **sole,
                            _ => return Ok(Self::Frontend(to)),
                        }
                    }
                    [sole] if !has_rival => sole,
                    _ => {
                        let mut names = Vec::from_iter(
                            fenced.iter().chain(&others).map(|one| one.0.to_string()),
                        );
                        names.sort();
                        return Err(format!(
                            "{} has {} fenced clients, whose caches are outdated, and the next writer is \
                             ambiguous; name one with --client: {}",
                            context.directory.get_host_name(to),
                            fenced.len(),
                            names.join(" ")
                        ));
                    }
                }
            }
        };
        Ok(Self::Client { client, attachment, machine, connection })
    }
}
