//! Relays an operator's calls about an evacuation to the gateway, which runs it.

use std::{net::IpAddr, time::Duration};

use splice_api::{
    ApiError, ErrorCode, EvacuationCall, Gateway, GatewayAddressing, GatewayEvacuation,
    GatewayEvacuationRequest, GatewayEvacuationState as State, SharedRouteState,
};
use splice_peer::{PeerConnection, Protocol};
use tokio::time::{Instant, sleep, timeout};

use super::{
    body::{Json, NoBody},
    call::{Call, JsonResult},
};
use crate::leader_request::LeaderRequest;

/// The gateway first asks its instances, its helper and the target.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(25);
/// A gateway that has just passed an address on lists it until its next heartbeat, or until it is silent.
const STALE_ADDRESS_TIMEOUT: Duration = Duration::from_secs(5);
/// A gateway that has just started is silent until it registers, and unknown until its first heartbeat.
const STARTUP_TIMEOUT: Duration = Duration::from_secs(5);
const POLL_INTERVAL: Duration = Duration::from_millis(200);

pub(super) async fn start_evacuation(
    call: Call,
    request: GatewayEvacuationRequest,
) -> JsonResult<GatewayEvacuation> {
    let deadline = Instant::now() + STARTUP_TIMEOUT;
    let gateways = loop {
        let gateways = list_gateways(&call).await?;
        let source = find_gateway(&gateways, &call.parameter)?;
        if !may_lack_heartbeat(&gateways, source, &request) || Instant::now() >= deadline {
            break gateways;
        }
        sleep(POLL_INTERVAL).await;
    };
    let source = find_gateway(&gateways, &call.parameter)?;
    get_peer_address(source)?;
    // The target of a running evacuation may be silent by now.
    let target = select_target(&gateways, source, &request)
        .and_then(|target| Ok((target.name.clone(), get_peer_address(target)?)));
    let (target, target_address) = match target {
        Ok(target) => target,
        Err(error) => {
            let status = send_call(&call, source, EvacuationCall::GetStatus).await.ok();
            let is_running = |it: &GatewayEvacuation| it.state == State::Running;
            return status.filter(is_running).map(|it| Json::new(&it)).ok_or(error);
        }
    };
    let create_call =
        |dry_run| EvacuationCall::Start { target: target.clone(), target_address, dry_run };
    let pair = [source.name.as_str(), &target];
    let unprepared_peers = describe_unprepared_peers(&gateways, source);
    if !unprepared_peers.is_empty()
        || !describe_other_owners(&gateways, pair, get_public_ips(source)).is_empty()
    {
        // Only the source knows which of its addresses would move.
        let mut plan = send_call(&call, source, create_call(true)).await?;
        if plan.state != State::Running {
            let blockers = confirm_blockers(&call, pair, &plan.public_ips).await?;
            if !blockers.is_empty() {
                plan.state = State::Refused;
                plan.blockers.extend(blockers);
                return Ok(Json::new(&plan));
            }
        }
    }
    Ok(Json::new(&send_call(&call, source, create_call(request.dry_run)).await?))
}

/// Returns whether the next heartbeat of a gateway that has just started may change the target, or
/// avoid a refusal.
fn may_lack_heartbeat(
    gateways: &[Gateway],
    source: &Gateway,
    request: &GatewayEvacuationRequest,
) -> bool {
    // Its target is chosen.
    if source.is_live && get_addressing(source).is_some_and(|it| it.is_evacuating) {
        return false;
    }
    let has_target = select_target(gateways, source, request).is_ok();
    let is_candidate = |gateway: &&Gateway| match &request.to {
        Some(name) => gateway.name == *name,
        None => gateway.group == source.group && !request.excluded_gateways.contains(&gateway.name),
    };
    let is_starting = |gateway: &Gateway| match (gateway.is_live, &gateway.load) {
        // Most silent gateways are not starting, so they delay only a refusal.
        (false, _) => !has_target,
        (true, None) => true,
        // A target must announce its shared networks.
        (true, Some(_)) => get_addressing(gateway).is_some_and(|it| {
            let is_pending = it.route_state == SharedRouteState::Pending;
            is_pending && !it.shared_networks.is_empty() && it.route_error.is_none()
        }),
    };
    source.load.is_none() || gateways.iter().filter(is_candidate).any(is_starting)
}

/// Returns what other gateways do to prevent the evacuation, unless a stale heartbeat explains it.
async fn confirm_blockers(
    call: &Call,
    pair: [&str; 2],
    ips: &[IpAddr],
) -> Result<Vec<String>, ApiError> {
    let deadline = Instant::now() + STALE_ADDRESS_TIMEOUT;
    loop {
        let gateways = list_gateways(call).await?;
        let mut blockers = describe_other_owners(&gateways, pair, ips);
        blockers.extend(describe_unprepared_peers(&gateways, find_gateway(&gateways, pair[0])?));
        if blockers.is_empty() || Instant::now() >= deadline {
            return Ok(blockers);
        }
        sleep(POLL_INTERVAL).await;
    }
}

/// Names each live gateway outside `pair` that has one of `ips`. The hook would reset its clients.
fn describe_other_owners(gateways: &[Gateway], pair: [&str; 2], ips: &[IpAddr]) -> Vec<String> {
    let others = gateways.iter().filter(|it| it.is_live && !pair.contains(&it.name.as_str()));
    let describe_owner = |gateway: &Gateway| {
        let (name, ip) =
            (&gateway.name, get_public_ips(gateway).iter().find(|ip| ips.contains(ip))?);
        Some(format!(
            "gateway {name} has {ip} too: use --to {name}, or remove the address from one"
        ))
    };
    others.filter_map(describe_owner).collect()
}

/// Names each live gateway of the group that would reset the moved connections on shared addresses.
fn describe_unprepared_peers(gateways: &[Gateway], source: &Gateway) -> Vec<String> {
    let networks = get_addressing(source).map_or(&[][..], |it| &it.shared_networks);
    let peers = gateways.iter().filter(|it| it.is_live && it.group == source.group);
    let describe_peer = |peer: &Gateway| {
        let steering = get_addressing(peer).filter(|it| it.is_steering);
        let is_steered =
            |network: &&_| steering.is_some_and(|it| it.shared_networks.contains(network));
        let (name, network) = (&peer.name, networks.iter().find(|it| !is_steered(it))?);
        Some(format!("gateway {name} does not steer {network} of evacuation.shared_networks"))
    };
    peers.filter(|peer| peer.name != source.name).filter_map(describe_peer).collect()
}

fn get_addressing(gateway: &Gateway) -> Option<&GatewayAddressing> {
    gateway.load.as_ref()?.addressing.as_ref()
}

fn get_public_ips(gateway: &Gateway) -> &[IpAddr] {
    gateway.load.as_ref().map_or(&[], |load| &load.profile.public_ips)
}

pub(super) async fn get_evacuation(call: Call, _: NoBody) -> JsonResult<GatewayEvacuation> {
    Ok(Json::new(&relay_call(&call, EvacuationCall::GetStatus).await?))
}

pub(super) async fn cancel_evacuation(call: Call, _: NoBody) -> JsonResult<GatewayEvacuation> {
    let status = relay_call(&call, EvacuationCall::Cancel).await?;
    let (name, target, detail) = (&call.parameter, &status.target, status.detail.as_deref());
    let message = match status.state {
        State::Cancelled => return Ok(Json::new(&status)),
        State::Running => format!(
            "the evacuation of gateway {name} cannot be cancelled while moved connections depend on it: \
             wait for its end, and evacuate {target} to {name}"
        ),
        _ => format!("gateway {name}: {}", detail.unwrap_or_default()),
    };
    Err(ApiError::new(ErrorCode::Refused, message))
}

/// Sends `message` to the gateway that `call` names.
async fn relay_call(call: &Call, message: EvacuationCall) -> Result<GatewayEvacuation, ApiError> {
    send_call(call, find_gateway(&list_gateways(call).await?, &call.parameter)?, message).await
}

async fn list_gateways(call: &Call) -> Result<Vec<Gateway>, ApiError> {
    call.call_leader(LeaderRequest::ListGateways).await?.decode()
}

async fn send_call(
    call: &Call,
    gateway: &Gateway,
    message: EvacuationCall,
) -> Result<GatewayEvacuation, ApiError> {
    let (name, address) = (&gateway.name, get_peer_address(gateway)?);
    let exchange_messages = async {
        let credentials = &call.node.certificates.credentials;
        let mut peer =
            PeerConnection::dial_gateway(credentials, name, address, Protocol::EvacuationCall)
                .await?;
        peer.sender.send_message(&serde_json::to_string(&message)?).await?;
        let answer: String = timeout(ANSWER_TIMEOUT, peer.receiver.receive_message()).await??;
        anyhow::Ok(serde_json::from_str::<Option<_>>(&answer)?)
    };
    let answer = exchange_messages.await.map_err(|error| {
        ApiError::new(ErrorCode::Unavailable, format!("gateway {name} does not answer: {error:#}"))
    })?;
    answer.ok_or_else(|| {
        ApiError::new(
            ErrorCode::NotFound,
            format!("gateway {name} has had no evacuation since its start"),
        )
    })
}

fn find_gateway<'a>(gateways: &'a [Gateway], name: &str) -> Result<&'a Gateway, ApiError> {
    let gateway = gateways.iter().find(|gateway| gateway.name == name);
    gateway
        .ok_or_else(|| ApiError::new(ErrorCode::NotFound, format!("gateway {name} does not exist")))
}

fn get_peer_address(gateway: &Gateway) -> Result<std::net::SocketAddr, ApiError> {
    let (code, problem) = match gateway.load.as_ref().map(|load| load.peer_address) {
        Some(Some(address)) => return Ok(address),
        Some(None) => (ErrorCode::Refused, "has no [evacuation] table in its configuration"),
        // A new leader has not heard from it yet.
        None if gateway.is_live => (ErrorCode::Unavailable, "has not sent a heartbeat yet"),
        None => (ErrorCode::Refused, "is silent"),
    };
    Err(ApiError::new(code, format!("gateway {} {problem}", gateway.name)))
}

fn select_target<'a>(
    gateways: &'a [Gateway],
    source: &Gateway,
    request: &GatewayEvacuationRequest,
) -> Result<&'a Gateway, ApiError> {
    let refuse = |message| ApiError::new(ErrorCode::Refused, message);
    let find_problem = |target: &Gateway| match () {
        () if target.name == source.name => Some("is the gateway to evacuate"),
        () if target.group != source.group => Some("belongs to another group"),
        () if !target.is_live => Some("is silent"),
        () if target.is_draining => Some("is draining"),
        () => None,
    };
    if let Some(name) = &request.to {
        let target = find_gateway(gateways, name)?;
        return find_problem(target)
            .map_or(Ok(target), |it| Err(refuse(format!("gateway {name} {it}"))));
    }
    let candidates = (gateways.iter())
        .filter(|it| find_problem(it).is_none() && !request.excluded_gateways.contains(&it.name))
        .filter(|it| {
            get_addressing(it).is_none_or(|it| it.route_state != SharedRouteState::Withdrawn)
        })
        .filter_map(|it| Some((it, it.load.as_ref().filter(|load| load.peer_address.is_some())?)));
    let target =
        candidates.min_by_key(|(_, load)| (load.profile.public_ips.len(), load.connection_count));
    target.map(|(gateway, _)| gateway).ok_or_else(|| {
        let group = &source.group;
        refuse(format!("group {group} has no other live gateway with an [evacuation] table that accepts clients"))
    })
}

#[cfg(test)]
mod tests {
    use splice_api::GatewayHeartbeat;
    use splice_proto::id::Incarnation;

    use super::*;

    /// Returns a gateway whose name is its state.
    fn create_gateway(name: &str) -> Gateway {
        let peer_address = Some(([192, 0, 2, 1], 7404).into());
        let addressing = (name == "unannounced").then(|| GatewayAddressing {
            shared_networks: vec!["192.0.2.0/24".parse().unwrap()],
            ..GatewayAddressing::default()
        });
        let load = GatewayHeartbeat { peer_address, addressing, ..GatewayHeartbeat::default() };
        Gateway {
            name: name.into(),
            group: "default".into(),
            failure_domain: None,
            incarnation: Incarnation(1),
            is_live: name != "silent",
            is_draining: name == "draining",
            map_lag: 0,
            load: (name != "registered").then_some(load),
        }
    }

    #[test]
    fn evacuation_waits_only_for_a_gateway_that_may_be_starting() {
        for (names, to, is_wait_expected) in [
            (["ready", "registered"], None, true),
            (["ready", "unannounced"], None, true),
            (["draining", "silent"], None, true),
            (["ready", "silent"], Some("silent"), true),
            (["ready", "registered"], Some("registered"), true),
            (["ready", "silent"], None, false),
            (["ready", "registered"], Some("ready"), false),
            (["draining", "silent"], Some("draining"), false),
        ] {
            let gateways = ["source", names[0], names[1]].map(create_gateway);
            let request = GatewayEvacuationRequest {
                to: to.map(str::to_owned),
                excluded_gateways: Vec::new(),
                dry_run: false,
            };
            let should_wait = may_lack_heartbeat(&gateways, &gateways[0], &request);
            assert_eq!(should_wait, is_wait_expected, "{names:?}, {to:?}");
        }
    }
}
