//! A simulated gateway. It follows its group's routes, and has clients of the services that prefer it.

use std::{collections::HashMap, net::Ipv4Addr, time::Duration};

use anyhow::Result;
use parking_lot::Mutex;
use serde::Deserialize;
use splice_api::{
    Committed, GatewayHeartbeat, GatewayLoadReport, GatewayProfile, GatewayRegistration,
    HEARTBEAT_INTERVAL, Release, ServiceTraffic, path,
};
use splice_client::ControlClient;
use splice_proto::{
    id::{Incarnation, MapVersion, ServiceId},
    route::{Placement, Route},
};
use tokio::{
    sync::watch,
    time::{sleep, timeout},
};

use super::{
    plan::{Event, get_zone_name},
    worker::{Worker, get_view},
};

const HEARTBEAT_TIMEOUT: Duration = Duration::from_secs(2);
const MIN_HEARTBEAT_INTERVAL: Duration = Duration::from_millis(20);
const LOAD_INTERVAL: Duration = Duration::from_secs(2);
/// After this silence, a gateway reports a holder.
const HOLDER_TIMEOUT: Duration = Duration::from_secs(1);
/// With four gateways for each service, 20,000 services have 10,000,000 connections.
const CONNECTIONS_PER_SERVICE: u64 = 125;

/// The part of `GatewayView` that the simulation reads. All gateways share this machine's cores.
#[derive(Deserialize)]
struct PartialView {
    services: Vec<PartialService>,
}

#[derive(Deserialize)]
struct PartialService {
    route: Route,
    is_holder_suspected: bool,
    #[serde(default)]
    preferred_gateways: Vec<String>,
}

struct ServiceEntry {
    holder: Option<Placement>,
    is_suspected: bool,
    has_clients: bool,
}

struct Gateway {
    worker: Worker,
    index: usize,
    client: ControlClient,
    services: Mutex<HashMap<ServiceId, ServiceEntry>>,
    applied_version: watch::Sender<MapVersion>,
}

/// Returns only an error.
pub async fn run_gateway(worker: Worker, index: usize) -> Result<()> {
    let client = worker.create_client(&format!("gateway/gateway-{index}"))?;
    let group = Some(worker.plan.get_gateway_group(index));
    let request = client
        .post(path::GATEWAY_REGISTER)
        .json(&GatewayRegistration { group, ..Default::default() });
    let Committed { version } = request.send_until_served().await?;
    let (services, applied_version) = Default::default();
    let gateway = Gateway { worker, index, client, services, applied_version };
    let incarnation = Incarnation(version.0);
    tokio::join!(gateway.follow_view(), gateway.send_heartbeats(incarnation), gateway.send_loads());
    unreachable!("the gateway's loops never end")
}

impl Gateway {
    async fn follow_view(&self) {
        let name = format!("gateway-{}", self.index);
        let mut events = self.client.watch::<PartialView>(path::GATEWAY_WATCH);
        loop {
            let Ok(event) = events.next_event().await else { continue };
            let (version, mut rerouted_ids) = (event.version(), Vec::new());
            let is_lost = |holder: Option<Placement>| holder.map(|it| self.worker.is_lost(it));
            for service in get_view(event).into_iter().flat_map(|view| view.services) {
                let Route { service_id, holder, .. } = service.route;
                let entry = ServiceEntry {
                    holder,
                    is_suspected: service.is_holder_suspected,
                    has_clients: service.preferred_gateways.contains(&name),
                };
                let previous = self.services.lock().insert(service_id, entry);
                if previous.is_some_and(|it| is_lost(it.holder) == Some(true))
                    && is_lost(holder) == Some(false)
                {
                    rerouted_ids.push(service_id);
                }
            }
            if !rerouted_ids.is_empty() {
                self.worker.send_event(Event::Rerouted(rerouted_ids));
            }
            self.applied_version.send_if_modified(|it| std::mem::replace(it, version) != version);
        }
    }

    async fn send_heartbeats(&self, incarnation: Incarnation) {
        let mut versions = self.applied_version.subscribe();
        loop {
            let heartbeat = self.build_heartbeat(incarnation, *versions.borrow_and_update());
            let request = self.client.post(path::GATEWAY_HEARTBEAT).json(&heartbeat);
            let _ = request.timeout(HEARTBEAT_TIMEOUT).send_for_bytes().await;
            sleep(MIN_HEARTBEAT_INTERVAL).await;
            let _ = timeout(HEARTBEAT_INTERVAL, versions.changed()).await;
        }
    }

    fn build_heartbeat(
        &self,
        incarnation: Incarnation,
        applied_version: MapVersion,
    ) -> GatewayHeartbeat {
        let public_ip = Ipv4Addr::new(127, 0, 1, 0).to_bits() + self.index as u32;
        let mut heartbeat = GatewayHeartbeat {
            incarnation,
            applied_version,
            supports_extended_urls: true,
            supports_replicas: true,
            release: Some(Release::get_current()),
            profile: GatewayProfile {
                public_ips: vec![Ipv4Addr::from_bits(public_ip).into()],
                failure_domain: Some(get_zone_name(self.index)),
                wildcard_domains: Some(Vec::new()),
                ..Default::default()
            },
            ..Default::default()
        };
        let loss = *self.worker.lost_zone.borrow();
        let Some(silence) = loss.map(|it| it.time.elapsed()).filter(|&it| it >= HOLDER_TIMEOUT)
        else {
            return heartbeat;
        };
        for (&service_id, entry) in &*self.services.lock() {
            match entry.holder.filter(|_| entry.has_clients || entry.is_suspected) {
                Some(holder) if self.worker.is_lost(holder) => {
                    heartbeat.silent_services.push(service_id);
                    let silence_ms = silence.as_millis() as u64;
                    heartbeat.holder_silences_ms.insert(holder.instance_id, silence_ms);
                }
                Some(_) if entry.is_suspected => heartbeat.reachable_suspects.push(service_id),
                _ => {}
            }
        }
        heartbeat
    }

    async fn send_loads(&self) {
        sleep(LOAD_INTERVAL.mul_f64(rand::random())).await;
        loop {
            sleep(LOAD_INTERVAL).await;
            let build_traffic = |(&service_id, _)| ServiceTraffic {
                service_id,
                connection_count: CONNECTIONS_PER_SERVICE,
                arrival_count: 1,
                message_count: 100,
                packet_count: 100,
            };
            let report = GatewayLoadReport {
                interval_ms: LOAD_INTERVAL.as_millis() as u64,
                services: (self.services.lock().iter())
                    .filter(|(_, entry)| entry.has_clients)
                    .map(build_traffic)
                    .collect(),
            };
            let request = self.client.post(path::GATEWAY_LOAD).json(&report).timeout(LOAD_INTERVAL);
            let _ = request.send_for_bytes().await;
        }
    }
}
