//! `splice gateway evacuate`.

use std::time::Duration;

use anyhow::{Result, bail, ensure};
use clap::Args;
use splice_api::{
    Gateway, GatewayEvacuation, GatewayEvacuationRequest, GatewayEvacuationState as State,
    SharedRouteState,
    path::{self, fill_parameter},
};

use crate::operator::{
    output::ProgressReporter,
    parse::parse_name,
    session::{Progress, Session},
};

const RECHECK_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Args)]
pub struct EvacuateArguments {
    /// The gateways' names. They are evacuated one after another.
    #[arg(required = true, value_name = "NAME", value_parser = parse_name)]
    names: Vec<String>,
    /// The gateway that takes the connections. Default: one without a public address, or else the
    /// one with the fewest connections.
    #[arg(long, value_name = "NAME", value_parser = parse_name)]
    to: Option<String>,
    /// Name whatever cannot move, and change nothing.
    #[arg(long)]
    dry_run: bool,
}

pub async fn run_command(session: &Session, arguments: EvacuateArguments) -> Result<()> {
    let EvacuateArguments { names, to, dry_run } = arguments;
    if let Some(target) = to.as_ref().filter(|target| names.contains(target)) {
        bail!("--to {target} is one of the gateways to evacuate");
    }
    let request = GatewayEvacuationRequest { to, excluded_gateways: names.clone(), dry_run };
    let evacuations = evacuate_gateways(session, &names, &request).await?;
    match &evacuations[..] {
        [evacuation] => session.output.print(evacuation, format_evacuation),
        _ => (session.output)
            .print(&evacuations, |it| Vec::from_iter(it.iter().map(format_evacuation)).join("\n")),
    }
}

/// Checks every gateway before the first one starts.
pub async fn evacuate_gateways(
    session: &Session,
    names: &[String],
    request: &GatewayEvacuationRequest,
) -> Result<Vec<GatewayEvacuation>> {
    let mut evacuations = Vec::new();
    if request.dry_run || names.len() > 1 {
        let check = GatewayEvacuationRequest { dry_run: true, ..request.clone() };
        for name in names {
            evacuations.push(send_request(session, name, &check).await?);
        }
        check_refusals(&evacuations)?;
    }
    if !request.dry_run {
        evacuations.clear();
        for name in names {
            let started = send_request(session, name, request).await?;
            check_refusals(std::slice::from_ref(&started))?;
            evacuations.push(wait_for_evacuation(session, name).await?);
        }
        // Another command may have chosen an earlier gateway as its target meanwhile.
        for name in names.iter().rev().skip(1) {
            let request = session.client.get(fill_parameter(path::GATEWAY_EVACUATION, name));
            // One that does not answer may be powered off already.
            let request = request.timeout(RECHECK_TIMEOUT);
            if let Ok(GatewayEvacuation { state: State::Failed, detail, .. }) = request.send().await
            {
                bail!("gateway {name} was evacuated, but {}", detail.unwrap_or_default());
            }
        }
    }
    Ok(evacuations)
}

/// Returns once `gateway` announces its shared networks. It leaves a silent one as it is.
pub async fn cancel_evacuation(session: &Session, gateway: Gateway) -> Result<Gateway> {
    let get_addressing = |it: &Gateway| it.load.as_ref()?.addressing.clone();
    if !gateway.is_live || get_addressing(&gateway).is_none() {
        return Ok(gateway);
    }
    let request = session.client.delete(fill_parameter(path::GATEWAY_EVACUATION, &gateway.name));
    request.send::<GatewayEvacuation>().await?;
    let poll = async || {
        let gateway = super::get_gateway(session, &gateway.name).await?;
        Ok(match get_addressing(&gateway) {
            Some(it) if it.is_evacuating => Progress::WaitingFor("the gateway's heartbeat".into()),
            Some(it)
                if it.shared_networks.is_empty()
                    || it.route_state == SharedRouteState::Announced =>
            {
                Progress::Done(gateway)
            }
            addressing => Progress::WaitingFor(
                addressing.and_then(|it| it.route_error).unwrap_or("evacuation.route_hook".into()),
            ),
        })
    };
    session.wait_until(poll).await
}

async fn send_request(
    session: &Session,
    name: &str,
    request: &GatewayEvacuationRequest,
) -> Result<GatewayEvacuation> {
    let post = session.client.post(fill_parameter(path::GATEWAY_EVACUATION, name));
    let evacuation: GatewayEvacuation = post.json(request).send().await?;
    let target = &evacuation.target;
    ensure!(
        request.to.as_ref().is_none_or(|expected| expected == target),
        "gateway {name} is already being evacuated to {target}"
    );
    Ok(evacuation)
}

fn check_refusals(evacuations: &[GatewayEvacuation]) -> Result<()> {
    let refused = evacuations.iter().filter(|it| it.state == State::Refused);
    let messages =
        Vec::from_iter(refused.map(|GatewayEvacuation { gateway, blockers, .. }| {
            format!("gateway {gateway} cannot be evacuated:\n  {}", blockers.join("\n  "))
        }));
    ensure!(messages.is_empty(), "{}", messages.join("\n"));
    Ok(())
}

async fn wait_for_evacuation(session: &Session, name: &str) -> Result<GatewayEvacuation> {
    let mut progress = ProgressReporter::new();
    let poll = async || {
        let request = session.client.get(fill_parameter(path::GATEWAY_EVACUATION, name));
        let evacuation: GatewayEvacuation = request.send().await?;
        let (moved_count, remaining_count) =
            (evacuation.moved_connection_count, evacuation.remaining_connection_count);
        let detail = evacuation.detail.clone().unwrap_or(format!("{remaining_count} connections"));
        match evacuation.state {
            State::Succeeded => Ok(Progress::Done(evacuation)),
            State::Running => {
                progress.update(moved_count, moved_count + remaining_count, "connections moved");
                Ok(Progress::WaitingFor(format!("{detail}; the evacuation continues")))
            }
            State::Cancelled => bail!(
                "the evacuation of gateway {name} was cancelled after {moved_count} connections"
            ),
            _ => bail!(
                "the evacuation of gateway {name} has failed after {moved_count} connections: {detail}"
            ),
        }
    };
    session.wait_until(poll).await
}

fn format_evacuation(evacuation: &GatewayEvacuation) -> String {
    let GatewayEvacuation { gateway, target, public_ips, .. } = evacuation;
    let ips = Vec::from_iter(public_ips.iter().map(ToString::to_string)).join(", ");
    let ips = if ips.is_empty() { "no address" } else { &ips };
    let (moved_count, remaining_count) =
        (evacuation.moved_connection_count, evacuation.remaining_connection_count);
    match evacuation.state {
        State::Succeeded => format!(
            "gateway {gateway} has passed {moved_count} connections and {ips} to {target}, and can be powered off"
        ),
        State::Running => {
            format!("dry run: gateway {gateway} is already being evacuated to {target}")
        }
        _ => format!(
            "dry run: gateway {gateway} would pass {remaining_count} connections and {ips} to {target}"
        ),
    }
}
