//! A process that simulates some of one zone's hosts and gateways.

use std::{sync::Arc, time::Duration};

use anyhow::{Context, Result};
use splice_api::WatchEvent;
use splice_client::ControlClient;
use splice_identity::{Authority, Credentials, DEFAULT_LIFETIME};
use splice_init::layout::AUTHORITY_DIRECTORY;
use splice_proto::route::Placement;
use tokio::{
    io::{AsyncBufReadExt, AsyncWriteExt, BufReader, BufWriter},
    net::TcpStream,
    runtime::{Builder, Handle},
    sync::{mpsc, watch},
    task::JoinSet,
    time::{Instant, sleep},
};

use super::{
    agent::run_agent,
    gateway::run_gateway,
    plan::{Event, FleetPlan, LostZone, get_placement_zone},
};

/// Spreads the phases of the heartbeats.
const HOST_START_INTERVAL: Duration = Duration::from_millis(20);

#[derive(Clone)]
pub struct Worker {
    pub plan: Arc<FleetPlan>,
    pub root: Arc<Authority>,
    pub lost_zone: watch::Receiver<Option<ZoneLoss>>,
    /// As in a real agent, the relay has its own thread.
    pub relay_runtime: Handle,
    events: mpsc::UnboundedSender<Event>,
}

#[derive(Clone, Copy)]
pub struct ZoneLoss {
    zone: LostZone,
    pub time: Instant,
}

/// Runs worker `index` of the JSON `plan` until the driver disconnects.
pub fn run_worker(plan: &str, index: usize) -> Result<()> {
    splice_node::raise_descriptor_limit();
    let plan: FleetPlan = serde_json::from_str(plan)?;
    let create_runtime = || Builder::new_multi_thread().worker_threads(1).enable_all().build();
    let (relay_runtime, gateway_runtime) = (create_runtime()?, create_runtime()?);
    let directory = plan.directory.join(AUTHORITY_DIRECTORY);
    let root = Authority::load(&directory.join("root.pem"), &directory.join("root-key.pem"))?;
    let (loss_sender, lost_zone) = watch::channel(None);
    let (events, mut queue) = mpsc::unbounded_channel();
    let worker = Worker {
        plan: plan.into(),
        root: root.into(),
        lost_zone,
        relay_runtime: relay_runtime.handle().clone(),
        events,
    };
    Builder::new_current_thread().enable_all().build()?.block_on(async {
        let stream = TcpStream::connect(worker.plan.driver_address).await?;
        stream.set_nodelay(true)?;
        let (reader, writer) = stream.into_split();
        let (mut lines, mut writer) = (BufReader::new(reader).lines(), BufWriter::new(writer));
        let (mut nodes, step) = (JoinSet::new(), worker.plan.count_workers());
        for gateway_index in (index..worker.plan.count_gateways()).step_by(step) {
            nodes.spawn_on(run_gateway(worker.clone(), gateway_index), gateway_runtime.handle());
        }
        for host_index in (index..worker.plan.count_hosts()).step_by(step) {
            nodes.spawn(run_agent(worker.clone(), host_index));
            sleep(HOST_START_INTERVAL).await;
        }
        loop {
            tokio::select! {
                line = lines.next_line() => {
                    let Some(line) = line? else { return Ok(()) };
                    loss_sender.send_replace(Some(ZoneLoss { zone: line.parse()?, time: Instant::now() }));
                }
                Some(event) = queue.recv() => {
                    writer.write_all((serde_json::to_string(&event)? + "\n").as_bytes()).await?;
                    if queue.is_empty() {
                        writer.flush().await?;
                    }
                }
                Some(result) = nodes.join_next() => result?.context("a simulated node failed")?,
            }
        }
    })
}

impl Worker {
    /// Returns a client whose identity is `role/name`.
    pub fn create_client(&self, identity: &str) -> Result<ControlClient> {
        let identity = format!("splice://{identity}").parse()?;
        let pem = self.root.issue_certificate(&identity, &[], DEFAULT_LIFETIME)?;
        let ca_pem = self.root.certificate_pem();
        let credentials =
            Credentials::from_pem(ca_pem, &pem.certificate_chain_pem, &pem.private_key_pem)?;
        Ok(ControlClient::new(self.plan.control_addresses.clone(), &credentials))
    }

    pub fn is_lost(&self, placement: Placement) -> bool {
        self.lost_zone.borrow().is_some_and(|loss| loss.zone == get_placement_zone(placement))
    }

    pub fn send_event(&self, event: Event) {
        let _ = self.events.send(event);
    }
}

pub fn get_view<View>(event: WatchEvent<View>) -> Option<View> {
    match event {
        WatchEvent::Snapshot { view, .. } | WatchEvent::Delta { view, .. } => Some(view),
        WatchEvent::Keepalive { .. } => None,
    }
}
