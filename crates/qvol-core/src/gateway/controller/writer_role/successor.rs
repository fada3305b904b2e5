//! Resolves the `--to` and `--client` of a handover.

use crate::{
    AttachmentId, AttachmentReport, ClientId, MachineId, NodeId, VolumeConfig, context::Context,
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
        attachment: AttachmentId,
        machine: MachineId,
    },
    /// The current writer, so nothing changes.
    Writer,
}

impl<'a> Successor<'a> {
    /// `reports` has the last report of each attachment.
    pub fn resolve(
        context: &Context,
        config: &'a VolumeConfig,
        reports: impl Iterator<Item = (AttachmentId, &'a AttachmentReport)>,
        to: Option<NodeId>,
        client: Option<&ClientId>,
    ) -> Result<Self, String> {
        let is_target = |attachment: AttachmentId| to.is_none_or(|to| to == attachment.frontend);
        let connected: Vec<_> = (reports.filter(|(attachment, _)| is_target(*attachment)))
            .flat_map(|(attachment, report)| {
                report.clients.iter().map(move |other| (&other.client, attachment, report.machine))
            })
            .collect();
        let writer = config.writer.as_ref();
        let writer_on_target = writer.filter(|writer| is_target(writer.attachment));
        let (client, attachment, machine) = match (client, to) {
            (None, None) => return Ok(Self::Anyone),
            (Some(client), _) => {
                if writer_on_target.is_some_and(
                    |writer| matches!(&writer.clients[..], [sole] if sole.may_be(client)),
                ) {
                    return Ok(Self::Writer);
                }
                let own_attachment = AttachmentId { frontend: context.id, ..Default::default() };
                let fenced = config.fenced_clients.iter().map(|fence| {
                    (
                        &fence.client,
                        fence.attachment.unwrap_or(own_attachment),
                        MachineId::default(),
                    )
                });
                let writing = writer.into_iter().flat_map(|writer| {
                    writer.clients.iter().map(|member| (member, writer.attachment, writer.machine))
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
                let fenced = connected.iter().filter(|(client, ..)| config.is_fenced(client));
                let is_writing = |client| writer.is_some_and(|writer| writer.has_client(client));
                match Vec::from_iter(fenced)[..] {
                    [] if writer_on_target.is_some() => return Ok(Self::Writer),
                    [] => match connected.iter().find(|(client, ..)| is_writing(client)) {
                        Some(moved_writer) => *moved_writer,
                        None => return Ok(Self::Frontend(to)),
                    },
                    [sole] => *sole,
                    ref several => {
                        let names = Vec::from_iter(several.iter().map(|one| one.0.to_string()));
                        return Err(format!(
                            "{} fenced clients are connected to {}; name one with --client: {}",
                            names.len(),
                            context.directory.get_host_name(to),
                            names.join(" ")
                        ));
                    }
                }
            }
        };
        Ok(Self::Client { client, attachment, machine })
    }
}
