//! `splice outbound`, and the same settings of one service.

use std::{str::FromStr, time::Duration};

use anyhow::{Result, ensure};
use clap::{Args, Subcommand};
use serde_json::Value;
use splice_api::{
    ClusterOutbound, DEFAULT_MAX_OUTBOUND_CONNECTIONS, Destination, Gateway, OutboundSettings,
    OutboundUpdate, Service, path,
};

use super::{output::format_table, session::Session};

const CONNECTIONS_KEY: &str = "outbound_connections";
const GATEWAY_LIST_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Subcommand)]
pub enum OutboundCommand {
    /// Show the cluster's lists, and the gateways that carry the connections.
    Get,
    /// Replace the cluster's lists that are given. Existing connections keep their path.
    Set {
        /// Gateways carry the TCP connections to these, so they survive moves. `none` empties the list.
        #[arg(long, value_name = "NETWORK[:PORTS],...")]
        destinations: Vec<DestinationList>,
        /// A move resets the other connections to these, instead of being refused.
        #[arg(long, value_name = "NETWORK[:PORTS],...")]
        resettable: Vec<DestinationList>,
        /// The most connections of one service on one gateway. 0 returns to the default, 1024.
        #[arg(long, value_name = "COUNT")]
        max_connections: Option<u32>,
    },
}

/// A service's or template's own settings. Its lists add to the cluster's.
#[derive(Args)]
pub struct OutboundArguments {
    /// Gateways carry the program's TCP connections to these destinations, so they survive moves.
    /// `none` empties the list.
    #[arg(long, value_name = "NETWORK[:PORTS],...")]
    outbound: Vec<DestinationList>,
    /// A move resets the program's other connections to these destinations, instead of being refused.
    #[arg(long, value_name = "NETWORK[:PORTS],...")]
    outbound_resettable: Vec<DestinationList>,
    /// The most connections of the program on one gateway. 0 returns to the cluster's value.
    #[arg(long, value_name = "COUNT")]
    outbound_max_connections: Option<u32>,
}

/// One argument: `none`, or destinations with commas between them.
#[derive(Clone)]
pub struct DestinationList(Vec<Destination>);

impl FromStr for DestinationList {
    type Err = <Destination as FromStr>::Err;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let is_none = text.eq_ignore_ascii_case("none");
        text.split(',').filter(|_| !is_none).map(str::parse).collect::<Result<_, _>>().map(Self)
    }
}

impl OutboundArguments {
    pub fn into_update(self) -> OutboundUpdate {
        build_update(self.outbound, self.outbound_resettable, self.outbound_max_connections)
    }

    pub fn into_settings(self) -> OutboundSettings {
        self.into_update().apply_to(OutboundSettings::default())
    }
}

pub async fn run_command(session: &Session, command: OutboundCommand) -> Result<()> {
    if let OutboundCommand::Set { destinations, resettable, max_connections } = command {
        let update = build_update(destinations, resettable, max_connections);
        ensure!(!update.is_empty(), "no change is given; see `splice outbound set --help`");
        let request = session.client.patch(path::OUTBOUND).json(&update);
        return session.commit(request, "set the cluster's outbound settings".to_owned()).await;
    }
    let gateways: Vec<Gateway> = session.client.get(path::GATEWAYS).send().await?;
    let format_cluster = |ClusterOutbound { settings, .. }| {
        let limit = settings.max_connections.unwrap_or(DEFAULT_MAX_OUTBOUND_CONNECTIONS);
        let rows = [
            ["resettable".to_owned(), format_destinations(&settings.resettable)],
            ["max connections".to_owned(), limit.to_string()],
        ];
        let lists =
            format_table(["destinations", &format_destinations(&settings.destinations)], rows);
        let header = ["GATEWAY", "ADDRESS", "DEDICATED", "CONNECTIONS"];
        format!("{lists}\n\n{}", format_table(header, gateways.iter().map(format_gateway)))
    };
    session.output.print_response(session.client.get(path::OUTBOUND), format_cluster).await
}

/// Returns a service and its JSON document, to which this adds the number of its outbound
/// connections on each live gateway that has any. Only an operator or a viewer may read those.
pub async fn fetch_service(session: &Session, name: &str) -> Result<(Service, Value)> {
    let request = session.client.get(path::fill_parameter(path::SERVICE, name));
    let mut document: Value = request.send().await?;
    let service = serde_json::from_str::<Service>(&document.to_string())?;
    let request = session.client.get(path::GATEWAYS).timeout(GATEWAY_LIST_TIMEOUT);
    let count_connections = |gateway: Gateway| {
        let counts = gateway.load.filter(|_| gateway.is_live)?.outbound_connection_counts;
        Some((gateway.name, Value::from(*counts.get(&service.service_id)?)))
    };
    if let Ok(gateways) = request.send::<Vec<Gateway>>().await {
        document[CONNECTIONS_KEY] = gateways.into_iter().filter_map(count_connections).collect();
    }
    Ok((service, document))
}

/// Describes the connections in a `document` of [`fetch_service`].
pub fn format_connections(document: &Value) -> String {
    let counts = document[CONNECTIONS_KEY].as_object().into_iter().flatten();
    Vec::from_iter(counts.map(|(gateway, count)| format!("{count} on {gateway}"))).join(", ")
}

/// Returns an empty text for a service without settings of its own.
pub fn format_settings(settings: &OutboundSettings) -> String {
    let OutboundSettings { destinations, resettable, max_connections } = settings;
    let parts = [
        (!destinations.is_empty()).then(|| format_destinations(destinations)),
        (!resettable.is_empty()).then(|| format!("resettable {}", format_destinations(resettable))),
        max_connections.map(|count| format!("at most {count} connections")),
    ];
    Vec::from_iter(parts.into_iter().flatten()).join("; ")
}

fn build_update(
    destinations: Vec<DestinationList>,
    resettable: Vec<DestinationList>,
    max_connections: Option<u32>,
) -> OutboundUpdate {
    let [destinations, resettable] = [destinations, resettable]
        .map(|lists| (!lists.is_empty()).then(|| lists.into_iter().flat_map(|it| it.0).collect()));
    OutboundUpdate { destinations, resettable, max_connections }
}

fn format_destinations(destinations: &[Destination]) -> String {
    match destinations {
        [] => "none".to_owned(),
        _ => Vec::from_iter(destinations.iter().map(Destination::to_string)).join(","),
    }
}

fn format_gateway(gateway: &Gateway) -> [String; 4] {
    let load = gateway.load.as_ref().filter(|_| gateway.is_live);
    let Some((load, listener)) = load.and_then(|it| Some((it, it.profile.outbound?))) else {
        return [gateway.name.as_str(), "-", "-", "-"].map(str::to_owned);
    };
    let count: u64 = load.outbound_connection_counts.values().sum();
    let dedicated = if listener.is_dedicated { "yes" } else { "no" };
    [gateway.name.clone(), listener.address.to_string(), dedicated.to_owned(), count.to_string()]
}
