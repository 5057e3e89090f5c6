//! Simulated gateways, agents and instances. They make the same calls as real ones, each with its
//! own certificate and TLS connections, but start no process and carry no traffic.

use std::{collections::HashSet, sync::Arc, time::Duration};

use serde::de::IgnoredAny;
use splice_api::{
    AgentHeartbeat, AgentInstance, AgentReport, AgentView, Committed, Directive, GatewayHeartbeat,
    GatewayRegistration, HEARTBEAT_INTERVAL, HostRegistration, InstanceReport, InstanceView,
    LaunchRequest, LaunchResponse, WatchEvent, path,
};
use splice_client::ControlClient;
use splice_identity::{Credentials, SigningRequest};
use splice_proto::id::{Incarnation, MapVersion};
use tokio::{
    sync::watch,
    time::{sleep, timeout},
};

/// Only the instances of services with this name prefix keep a watch stream, and can move.
pub const MOVING_PREFIX: &str = "moving";
const MIN_HEARTBEAT_INTERVAL: Duration = Duration::from_millis(20);

/// Follows the group's routes, and publishes each applied version to `applied`.
pub async fn run_gateway(client: ControlClient, group: String, applied: watch::Sender<MapVersion>) {
    let registration = GatewayRegistration { group: Some(group), ..Default::default() };
    let committed: Committed =
        client.post(path::GATEWAY_REGISTER).json(&registration).send().await.unwrap();
    let mut events = client.watch::<IgnoredAny>(path::GATEWAY_WATCH);
    let mut versions = applied.subscribe();
    tokio::spawn(async move {
        while let Ok(event) = events.next_event().await {
            applied.send_replace(event.version());
        }
    });
    loop {
        let heartbeat = GatewayHeartbeat {
            incarnation: Incarnation(committed.version.0),
            applied_version: *versions.borrow_and_update(),
            ..Default::default()
        };
        let _ = client.post(path::GATEWAY_HEARTBEAT).json(&heartbeat).send_for_bytes().await;
        sleep(MIN_HEARTBEAT_INTERVAL).await;
        let _ = timeout(HEARTBEAT_INTERVAL, versions.changed()).await;
    }
}

pub async fn run_agent(client: ControlClient, index: usize, ca_pem: Arc<str>) {
    let pool = format!("127.1.{}.{}:7000-7999", index / 256, index % 256).parse().unwrap();
    let registration =
        HostRegistration { pool, max_instances: None, failure_domain: None, origin: None };
    client.post(path::AGENT_REGISTER).json(&registration).send_for_bytes().await.unwrap();
    let mut events = client.watch::<AgentView>(path::AGENT_WATCH);
    tokio::spawn(send_agent_heartbeats(client.clone()));
    let mut started = HashSet::new();
    while let Ok(event) = events.next_event().await {
        for instance in get_view(event).unwrap_or_default().instances {
            if started.insert(instance.instance_id) {
                tokio::spawn(run_instance(client.clone(), instance, ca_pem.clone()));
            }
        }
    }
}

async fn send_agent_heartbeats(client: ControlClient) {
    let request = client.post(path::AGENT_HEARTBEAT).json(&AgentHeartbeat::default());
    loop {
        let _ = request.send_for_bytes().await;
        sleep(HEARTBEAT_INTERVAL).await;
    }
}

async fn run_instance(
    agent: ControlClient,
    instance: AgentInstance,
    ca_pem: Arc<str>,
) -> anyhow::Result<()> {
    let instance_id = instance.instance_id;
    let SigningRequest { csr_pem, private_key_pem } = SigningRequest::generate()?;
    let LaunchResponse { launch, certificate_chain_pem } = agent
        .post(path::AGENT_LAUNCH)
        .json(&LaunchRequest { instance_id, csr_pem })
        .send_until_served()
        .await?;
    let credentials = Credentials::from_pem(&ca_pem, &certificate_chain_pem, &private_key_pem)?;
    let client = ControlClient::new(agent.addresses(), &credentials);
    let send_report = async |report: InstanceReport| {
        client.post(path::INSTANCE_REPORTS).json(&[report]).send_until_served::<Committed>().await
    };
    send_report(InstanceReport::Ready { pid: 1 }).await?;
    if !launch.service_name.starts_with(MOVING_PREFIX) {
        return Ok(());
    }
    let mut events = client.watch::<InstanceView>(path::INSTANCE_WATCH);
    let mut is_active = !launch.is_move_target;
    loop {
        let Some(view) = get_view(events.next_event().await?) else { continue };
        let Some(route) = view.route.filter(|_| view.directive == Directive::Run) else { break };
        if route.holder != Some(launch.placement) {
            continue;
        }
        if !std::mem::replace(&mut is_active, true) {
            send_report(InstanceReport::Active { epoch: launch.placement.epoch }).await?;
        }
        if let Some(grant) = route.pending {
            send_report(InstanceReport::Released {
                epoch: grant.target.epoch,
                statistics: Default::default(),
            })
            .await?;
        }
    }
    let report = AgentReport::Exited { instance_id, reason: "exit status 0".into(), cause: None };
    agent.post(path::AGENT_REPORTS).json(&[report]).send_until_served::<Committed>().await?;
    Ok(())
}

fn get_view<View>(event: WatchEvent<View>) -> Option<View> {
    match event {
        WatchEvent::Snapshot { view, .. } | WatchEvent::Delta { view, .. } => Some(view),
        WatchEvent::Keepalive { .. } => None,
    }
}
