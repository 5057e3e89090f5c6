//! `splice zone`.

mod evacuation;

use anyhow::{Result, ensure};
use clap::{Args, Subcommand};
use splice_api::{
    Committed, Gateway, Host, Zone,
    path::{self, fill_parameter},
};

use super::{
    gateway::{commit_unless_live, uncordon_gateway},
    host::cancel_evacuations,
    output::{format_table, format_variant},
    parse::parse_name,
    session::Session,
};

#[derive(Subcommand)]
pub enum ZoneCommand {
    /// List the failure domains with their nodes and services.
    List,
    /// Move every service and replica off a zone's hosts, and drain its gateways. Ctrl-C cancels
    /// the remaining moves.
    Evacuate(evacuation::EvacuationArguments),
    /// Return a zone's hosts and gateways to use, and cancel their evacuation.
    Uncordon(ZoneName),
    /// Assert that every host and gateway of a silent zone is powered off, so that its services
    /// restart elsewhere. If one still runs, two instances may serve one service.
    ConfirmOff(ZoneName),
}

#[derive(Args)]
pub struct ZoneName {
    /// The `failure_domain` of the zone's nodes.
    #[arg(value_name = "FAILURE_DOMAIN", value_parser = parse_name)]
    name: String,
}

/// The nodes inside and outside one zone.
struct ZoneNodes {
    hosts: Vec<Host>,
    gateways: Vec<Gateway>,
    other_hosts: Vec<Host>,
    other_gateways: Vec<Gateway>,
}

pub async fn run_command(session: &Session, command: ZoneCommand) -> Result<()> {
    let Session { client, output, .. } = session;
    match command {
        ZoneCommand::List => output.print_response(client.get(path::ZONES), format_zones).await,
        ZoneCommand::Evacuate(arguments) => evacuation::evacuate_zone(session, arguments).await,
        ZoneCommand::Uncordon(ZoneName { name }) => uncordon_zone(session, &name).await,
        ZoneCommand::ConfirmOff(ZoneName { name }) => {
            let request = client.post(fill_parameter(path::ZONE_POWER_OFF, &name));
            let committed = commit_unless_live(&request).await?;
            output.print(&committed, |_| format!("confirmed the power-off of zone {name}"))
        }
    }
}

pub fn format_zones(zones: Vec<Zone>) -> String {
    let format_count = |live_count, count, (restricted_count, restriction)| match restricted_count {
        0 => format!("{live_count}/{count}"),
        _ => format!("{live_count}/{count} ({restricted_count} {restriction})"),
    };
    let rows = zones.into_iter().map(|zone| {
        let cordons = (zone.cordoned_host_count, "cordoned");
        let drains = (zone.draining_gateway_count, "draining");
        [
            zone.name,
            format_variant(zone.state),
            format_count(zone.live_host_count, zone.host_count, cordons),
            format_count(zone.live_gateway_count, zone.gateway_count, drains),
            format!("{}/{}", zone.live_voter_count, zone.voter_count),
            zone.service_count.to_string(),
            zone.instance_count.to_string(),
        ]
    });
    let header =
        ["ZONE", "STATE", "LIVE HOSTS", "LIVE GATEWAYS", "LIVE VOTERS", "SERVICES", "INSTANCES"];
    format_table(header, rows)
}

async fn list_nodes(session: &Session, name: &str) -> Result<ZoneNodes> {
    let is_member = |domain: &Option<String>| domain.as_deref() == Some(name);
    let hosts: Vec<Host> = session.client.get(path::HOSTS).send().await?;
    let gateways: Vec<Gateway> = session.client.get(path::GATEWAYS).send().await?;
    let (hosts, other_hosts): (Vec<_>, _) =
        hosts.into_iter().partition(|host| is_member(&host.failure_domain));
    let (gateways, other_gateways): (Vec<_>, _) =
        gateways.into_iter().partition(|gateway| is_member(&gateway.failure_domain));
    ensure!(
        !hosts.is_empty() || !gateways.is_empty(),
        "no host or gateway has the failure_domain {name}"
    );
    Ok(ZoneNodes { hosts, gateways, other_hosts, other_gateways })
}

async fn uncordon_zone(session: &Session, name: &str) -> Result<()> {
    let ZoneNodes { hosts, gateways, .. } = list_nodes(session, name).await?;
    cancel_evacuations(session, |name| hosts.iter().any(|host| host.name == name)).await?;
    let mut committed = Committed::default();
    for Host { name, .. } in &hosts {
        committed = session.client.delete(fill_parameter(path::HOST_CORDON, name)).send().await?;
    }
    for Gateway { name, .. } in &gateways {
        (_, committed) = uncordon_gateway(session, name).await?;
    }
    let (host_count, gateway_count) = (hosts.len(), gateways.len());
    session.output.print(&committed, |_| {
        format!("uncordoned {host_count} hosts and {gateway_count} gateways of zone {name}")
    })
}
