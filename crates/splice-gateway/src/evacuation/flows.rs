//! A worker's UDP flows in an evacuation. A batch has whole ports.

use std::{
    collections::BTreeSet,
    net::IpAddr,
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};
use splice_gateway_core::{Service, udp::select_worker};
use splice_proto::settings::Settings;
use tokio::time::sleep;

use super::{
    messages::{Hello, Record},
    worker::{Batch, Entry, log_export_error, run_survey, run_task},
};
use crate::{
    data_path::DataPath, descriptors::ImportedDescriptors, udp::Diversion,
    upgrade::messages::FlowExport, worker::Worker,
};

/// An evacuation needs no quorum, so it waits for a flow report's commit only this long.
const REPORT_TIMEOUT: Duration = Duration::from_secs(3);
const POLL_INTERVAL: Duration = Duration::from_millis(10);

/// Tells control that no UDP port needs to wait for this gateway, which has been evacuated.
pub(super) async fn report_evacuation(data_path: &DataPath) {
    let records = &data_path.directory.flow_records;
    records.prepare_exemption();
    run_survey(data_path).await;
    records.request_exemption();
    wait_for_report(|| !records.is_exemption_pending(Instant::now())).await;
}

/// Undoes [`report_evacuation`], so that no first datagram of a flow is dropped for that.
pub(super) async fn resume_admission(data_path: &DataPath) {
    wait_for_report(|| data_path.directory.flow_records.resume_admission()).await;
}

async fn wait_for_report(is_committed: impl Fn() -> bool) {
    let deadline = Instant::now() + REPORT_TIMEOUT;
    while !is_committed() && Instant::now() < deadline {
        sleep(POLL_INTERVAL).await;
    }
}

/// Fails unless this gateway has space and a socket for the flows of a source.
pub(super) async fn check_flows(hello: &Hello, data_path: &DataPath) -> Result<()> {
    let (flows, count) = (&data_path.udp.flows, hello.udp_flow_count);
    let available_count = data_path.config.udp.max_flows.saturating_sub(flows.count_flows());
    ensure!(
        count <= available_count,
        "its udp.max_flows leaves {available_count} for {count} flows"
    );
    let addresses = hello.udp_addresses.iter().filter(|&&address| flows.is_udp_address(address));
    let checks = addresses.map(|&address| {
        let index = select_worker(address.port(), data_path.mailboxes.get_worker_count());
        (
            address,
            run_task(data_path, index, move |worker| worker.udp.find_listener(address).is_some()),
        )
    });
    for (address, is_bound) in Vec::from_iter(checks) {
        ensure!(is_bound.await, "it has not bound UDP port {}", address.port());
    }
    resume_admission(data_path).await;
    Ok(())
}

impl Worker {
    /// Returns those of `ports` that can move now, with about `max_count` flows.
    pub(super) fn select_ports(
        &mut self,
        ports: &BTreeSet<u16>,
        ips: &[IpAddr],
        max_count: usize,
    ) -> BTreeSet<u16> {
        let flows = &self.udp.flows;
        let can_move =
            |key| flows.get_path(key).is_some_and(|it| ips.contains(&it.public_address.ip()));
        let ports = self.core.select_ports(ports, max_count, can_move);
        self.run_actions();
        ports
    }

    /// Takes the flows of `ports`, whose input must be frozen. With `false`, some have stayed, so the
    /// batch must be given back.
    pub(super) fn take_flows(
        &mut self,
        ports: &BTreeSet<u16>,
        diversion: &Diversion,
        settings: &Arc<Settings>,
    ) -> (Batch, bool) {
        self.udp.read_ports(ports, &mut self.core);
        self.core.queue_pending_actions();
        self.run_actions();
        let (mut batch, mut is_complete) = (Batch::default(), true);
        if self.select_ports(ports, &diversion.ips, usize::MAX) != *ports {
            return (batch, false);
        }
        let selection = self.core.select_flow_batch(ports);
        self.run_actions();
        let (now, flows) = (self.core.now(), &mut self.udp.flows);
        self.core.take_batch(selection, |service, backend, keys| {
            let create_entry = || {
                let port = backend.udp_port.expect("the selection has only flows");
                let tunnel = (service.clone(), backend.reserve_budget(settings, Instant::now())?);
                let flows = keys.clients.iter().map(|&key| flows.export_flow(key, now)).collect();
                let export = FlowExport { tunnel: Some((backend, Vec::new())), flows };
                Ok(Entry { tunnel: Some(tunnel), ..encode_flows(port, &export)? })
            };
            let is_added =
                create_entry().map(|it| batch.entries.push(it)).map_err(log_export_error).is_ok();
            keys.clients.iter().filter(|_| is_added).for_each(|&key| flows.release_flow(key));
            is_complete &= is_added;
            is_added
        });
        for (port, flows) in flows.take_ended_flows(ports, &diversion.ips, now) {
            let entry = encode_flows(port, &FlowExport { tunnel: None, flows });
            batch.entries.extend(entry.map_err(log_export_error));
        }
        self.udp.start_diversion(ports, diversion);
        self.run_actions();
        (batch, is_complete)
    }

    /// Continues the flows of a record, and applies the map that has changed meanwhile.
    pub(super) fn resume_flows(
        &mut self,
        port: u16,
        service: Option<Arc<Service>>,
        state: &[u8],
    ) -> Result<()> {
        self.udp.end_diversion(port);
        let descriptors = ImportedDescriptors::default();
        let result = self.import_flows(port, |_| service.clone(), state, descriptors);
        service.inspect(|service| self.core.refresh_imported_backends(service));
        self.run_actions();
        self.udp.flows.end_unlisted_flows(|address| address.port() == port, &mut self.core);
        self.run_actions();
        result
    }
}

fn encode_flows(port: u16, export: &FlowExport) -> Result<Entry> {
    let record = Record::UdpFlows(port, postcard::to_vec(export)?.into());
    Ok(Entry { connection_count: export.count_open_flows(), ..Entry::new(record, 0) })
}
