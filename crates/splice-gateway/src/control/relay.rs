//! Relays control's refusals to an instance that may be cut off from control, and probes replicas.

use std::{collections::BTreeMap, mem, sync::Arc, time::Duration};

use anyhow::{Result, ensure};
use rustls::pki_types::ServerName;
use splice_gateway_core::{Fences, REPLICA_PROBE_INTERVAL, RefusalRelay};
use splice_proto::{
    frame::{LinkMessage, Message},
    id::{Incarnation, InstanceId},
};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
    task::JoinHandle,
    time::{sleep, timeout},
};
use tokio_rustls::TlsConnector;

use crate::data_path::DataPath;

pub(super) const RELAY_INTERVAL: Duration = Duration::from_millis(250);
pub(super) const MAX_CONCURRENT_RELAYS: usize = 32;

/// One task for each queried replica, so that a dead one delays no other.
#[derive(Default)]
pub(super) struct ReplicaProbes(BTreeMap<InstanceId, JoinHandle<()>>);

impl ReplicaProbes {
    pub(super) fn update_tasks(
        &mut self,
        fences: &Fences,
        incarnation: Incarnation,
        data_path: &Arc<DataPath>,
    ) {
        let mut previous_tasks = mem::take(&mut self.0);
        for probe in fences.iter_replica_probes() {
            let instance_id = probe.placement.instance_id;
            let task = (previous_tasks.remove(&instance_id)).unwrap_or_else(|| {
                tokio::spawn(repeat_probe(probe, incarnation, data_path.clone()))
            });
            self.0.insert(instance_id, task);
        }
        previous_tasks.values().for_each(JoinHandle::abort);
    }
}

async fn repeat_probe(probe: RefusalRelay, incarnation: Incarnation, data_path: Arc<DataPath>) {
    loop {
        if let Err(error) = send_relay(&probe, incarnation, &data_path).await {
            tracing::debug!(%error, "cannot reach a queried replica");
        }
        sleep(REPLICA_PROBE_INTERVAL).await;
    }
}

/// Returns once the instance has acknowledged the refusals.
pub(super) async fn send_relay(
    relay: &RefusalRelay,
    incarnation: Incarnation,
    data_path: &DataPath,
) -> Result<()> {
    let RefusalRelay { placement, refusals, .. } = relay;
    let exchange = async {
        let (address, proxy) = (placement.private_address, data_path.config.link_proxy);
        let mut socket = TcpStream::connect(proxy.unwrap_or(address)).await?;
        socket.set_nodelay(true)?;
        // A reset leaves no `TIME_WAIT` socket to hold a source port.
        socket.set_zero_linger()?;
        if proxy.is_some() {
            socket.write_all(format!("{address}\n").as_bytes()).await?;
        }
        let config = data_path.credentials.build_link_client_config(placement.instance_id);
        let server_name = ServerName::try_from(placement.server_name())?;
        let mut stream = TlsConnector::from(config).connect(server_name, socket).await?;
        stream.write_all(&refusals.encode_relay(incarnation, relay.replica_drop)).await?;
        stream.flush().await?;
        let mut input = Vec::new();
        loop {
            ensure!(stream.read_buf(&mut input).await? > 0, "the instance closed the link");
            while let Some((answer, size)) =
                Message::decode(&input)?.map(|it| (it.message, it.size))
            {
                input.drain(..size);
                // A holder that waits for its replica sends keepalives.
                if matches!(answer, Message::Link(LinkMessage::Acknowledge(_))) {
                    continue;
                }
                let expected = Message::Link(LinkMessage::RefusalsApplied(refusals.version));
                ensure!(answer == expected, "the instance answered {answer:?}");
                return Ok(());
            }
        }
    };
    timeout(data_path.settings.tunnel.link_timeout, exchange).await?
}
