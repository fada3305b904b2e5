//! Checks the counters in a peer's message once, so that no role's arithmetic on them overflows.

use crate::{
    ClientId, ClientName, ControllerMessage, Credit, FrontendMessage, GuestName, HostCall,
    MAX_CLIENT_COUNT, MAX_COUNTER, Message, NameAnswer, ReplicaReply, ReplicaRequest,
    SessionReport, VolumeConfig,
};

impl Message {
    /// Whether every index, epoch number, boot number and generation that a node may adopt is plausible.
    pub(crate) fn has_valid_counters(&self) -> bool {
        let max_counter = match self {
            Self::ToReplica(address, request) => {
                address.epoch.number.max(get_max_request_counter(request))
            }
            Self::FromReplica(_, reply) => get_max_reply_counter(reply),
            Self::ToFrontend(_, ControllerMessage::Status(status)) => {
                get_max_config_counter(&status.config)
            }
            Self::ToController(_, FrontendMessage::Report { report, .. }) => {
                return is_bounded(report);
            }
            Self::ToController(_, FrontendMessage::ClientStates(answer)) => {
                return answer.states.len() <= MAX_CLIENT_COUNT;
            }
            Self::CheckNames { checks, .. } | Self::StartNameChecks(checks) => {
                return checks.len() <= crate::MAX_NAME_CHECK_COUNT
                    && checks.iter().all(|check| {
                        check.name.len() <= crate::MAX_NAME_LENGTH
                            && check.predecessors.len() <= crate::MAX_PREDECESSOR_COUNT
                    });
            }
            Self::WitnessReport(report) => {
                report.stamps.iter().map(|it| it.stamp.boot_number).fold(0, u64::max)
            }
            Self::ForwardedStamps(stamps) => {
                stamps.iter().flat_map(|it| &it.1).map(|it| it.stamp.boot_number).fold(0, u64::max)
            }
            Self::ControllerStatus(status) => get_max_config_counter(&status.config),
            Self::TakeOver(config) | Self::FailOver(config) => get_max_config_counter(config),
            Self::NameFound(NameAnswer { locations, .. }) => locations
                .iter()
                .map(|location| get_max_config_counter(&location.config))
                .fold(0, u64::max),
            Self::Location(location) => get_max_config_counter(&location.config),
            Self::CallHost { call: HostCall::ActivateVolume(config), .. } => {
                get_max_config_counter(config)
            }
            _ => 0,
        };
        max_counter <= MAX_COUNTER
    }
}

/// A report's clients can enter the config, which every member stores.
fn is_bounded(report: &SessionReport) -> bool {
    const MAX_TEXT_BYTES: usize = 128;
    let is_short = |client: &ClientId| {
        let id = match &client.name {
            ClientName::Plain => "",
            ClientName::Proxied(id) | ClientName::Guest(GuestName { id, .. }) => id,
        };
        id.len().max(client.get_boot_id().map_or(0, str::len)) <= MAX_TEXT_BYTES
    };
    let SessionReport { clients, unnumbered_connections, admissions, claims, departures, .. } =
        report;
    let lengths = [
        clients.len(),
        unnumbered_connections.len(),
        admissions.len(),
        claims.len(),
        departures.len(),
    ];
    lengths.iter().all(|length| *length <= MAX_CLIENT_COUNT)
        && clients.iter().all(|connected| is_short(&connected.client))
        && admissions.iter().chain(claims).all(|connection| {
            is_short(&connection.client)
                && connection.tag.as_ref().is_none_or(|tag| tag.len() <= MAX_TEXT_BYTES)
        })
}

fn get_max_config_counter(config: &VolumeConfig) -> u64 {
    let history = config.epoch_history.0.iter().map(|(epoch, index)| epoch.number.max(*index));
    let counters = [
        config.version.epoch.number,
        config.version.generation,
        config.writer.generation,
        config.writer.last_suffix,
        config.snapshots.get_max_counter(),
    ];
    let retained = config.retained.iter().map(|retained| retained.commit_index);
    let archived = config.epoch_archives.iter().map(|archive| archive.get_last_index());
    history.chain(counters).chain(retained).chain(archived).fold(0, u64::max)
}

fn get_max_request_counter(request: &ReplicaRequest) -> u64 {
    match request {
        ReplicaRequest::Configure(config) => get_max_config_counter(config),
        ReplicaRequest::Append { entry, commit_index, .. } => entry.index.max(*commit_index),
        ReplicaRequest::Lease(lease) => lease.commit_index,
        ReplicaRequest::Query { commit_index, .. } | ReplicaRequest::Scan { commit_index, .. } => {
            *commit_index
        }
        _ => 0,
    }
}

fn get_max_credit_counter(credit: &Credit) -> u64 {
    let max_time = credit.queue_time.max(credit.service_time).max(credit.total_service_time);
    max_time.as_nanos().try_into().unwrap_or(u64::MAX)
}

fn get_max_reply_counter(reply: &ReplicaReply) -> u64 {
    match reply {
        ReplicaReply::PreVote { promised, config, .. }
        | ReplicaReply::Refused { promised, config } => {
            promised.number.max(get_max_config_counter(config))
        }
        ReplicaReply::Promise(promise) => {
            let indexes = [promise.commit_index, promise.complete_index];
            indexes.into_iter().fold(get_max_config_counter(&promise.config), u64::max)
        }
        ReplicaReply::Report(report) => {
            [report.commit_index, report.complete_index, report.durable_complete_index]
                .into_iter()
                .fold(get_max_credit_counter(&report.credit), u64::max)
        }
        ReplicaReply::Ack { credit, .. } => get_max_credit_counter(credit),
        _ => 0,
    }
}
