//! The gateway's calls of its network helper.

use std::{net::IpAddr, os::fd::OwnedFd, path::PathBuf, sync::Arc, time::Duration};

use anyhow::{Context, Result, anyhow, ensure};
use ipnet::IpNet;
use splice_net_admin::{Flow, Steering, tcp::SocketRecord};
use tokio::{
    task::spawn_blocking,
    time::{sleep, timeout},
};

use super::{Answer, BatchCall, Call, HookAction, PROTOCOL_VERSION, SOCKET_NAME, Side};
use crate::{descriptors::ExportedDescriptors, upgrade::Channel};

const CHECK_TIMEOUT: Duration = Duration::from_secs(5);
/// A call that changes sockets could still take effect after a timeout, so it has practically none.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(24 * 3600);
const RETRY_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Clone)]
pub(in crate::evacuation) struct HelperClient {
    pub(in crate::evacuation) data_directory: PathBuf,
}

/// The sockets of a batch, and the flows of those that are open.
type Sockets<'a> = (&'a Arc<Vec<OwnedFd>>, &'a [Flow]);

impl HelperClient {
    /// Fails unless the helper runs and has what an evacuation needs.
    pub(in crate::evacuation) async fn check_helper(&self) -> Result<()> {
        self.send_harmless_call(Call::Check).await
    }

    pub(in crate::evacuation) async fn ping_helper(&self) -> Result<()> {
        self.send_harmless_call(Call::Ping).await
    }

    pub(in crate::evacuation) async fn open_steering(
        &self,
        side: Side,
        ips: &[IpAddr],
    ) -> Result<Arc<Steering>> {
        self.request_steering(Call::Open(side, ips.into())).await
    }

    pub(in crate::evacuation) async fn open_shared_steering(
        &self,
        networks: &[IpNet],
    ) -> Result<Arc<Steering>> {
        self.request_steering(Call::ShareSteering(networks.into())).await
    }

    /// Lets a restarted helper keep `steering` attached if this process crashes.
    pub(in crate::evacuation) async fn offer_shared_steering(
        &self,
        networks: &[IpNet],
        steering: &Arc<Steering>,
    ) -> Result<()> {
        let links = steering.links.iter().map(OwnedFd::try_clone).collect::<Result<_, _>>()?;
        let descriptors = Some((steering.clone(), Arc::new(links)));
        self.send_call(Call::ShareSteering(networks.into()), descriptors).await.map(drop)
    }

    pub(in crate::evacuation) async fn run_route_hook(&self, should_announce: bool) -> Result<()> {
        self.send_call(Call::RunRouteHook(should_announce), None).await.map(drop)
    }

    pub(in crate::evacuation) async fn close_steering(&self, routed_ips: &[IpAddr]) -> Result<()> {
        self.send_call(Call::Close(routed_ips.into()), None).await.map(drop)
    }

    pub(in crate::evacuation) async fn run_hook(
        &self,
        action: HookAction,
        ips: &[IpAddr],
    ) -> Result<()> {
        self.send_call(Call::RunHook(action, ips.into()), None).await.map(drop)
    }

    /// After an error too, the sockets need [`Self::resume_sockets`].
    pub(in crate::evacuation) async fn export_sockets(
        &self,
        steering: &Arc<Steering>,
        sockets: Sockets<'_>,
    ) -> Result<Vec<SocketRecord>> {
        Ok(self.send_batch_call(steering, sockets, BatchCall::Export).await?.0)
    }

    /// After an error too, the flows need [`Self::discard_sockets`].
    pub(in crate::evacuation) async fn import_sockets(
        &self,
        steering: &Arc<Steering>,
        flows: &[Flow],
        records: Vec<SocketRecord>,
        keepalive_interval: Duration,
    ) -> Result<Vec<OwnedFd>> {
        let (record_count, call) = (records.len(), BatchCall::Import(records, keepalive_interval));
        let (_, sockets) = self.send_batch_call(steering, (&Arc::default(), flows), call).await?;
        ensure!(
            sockets.len() == record_count,
            "RLIMIT_NOFILE is too low for {record_count} sockets"
        );
        Ok(sockets)
    }

    /// Retries until it succeeds, because only the helper can end repair mode.
    pub(in crate::evacuation) async fn resume_sockets(
        &self,
        steering: &Arc<Steering>,
        sockets: Sockets<'_>,
        window_probes: Vec<bool>,
    ) {
        self.repeat_batch_call(steering, sockets, || BatchCall::Resume(window_probes.clone()))
            .await;
    }

    /// Retries until it succeeds.
    pub(in crate::evacuation) async fn discard_sockets(
        &self,
        steering: &Arc<Steering>,
        sockets: Sockets<'_>,
    ) {
        self.repeat_batch_call(steering, sockets, || BatchCall::Discard).await;
    }

    async fn request_steering(&self, call: Call) -> Result<Arc<Steering>> {
        let (_, descriptors) = self.send_call(call, None).await?;
        Steering::from_descriptors(descriptors).map(Arc::new).context("no descriptors")
    }

    async fn repeat_batch_call(
        &self,
        steering: &Arc<Steering>,
        sockets: Sockets<'_>,
        create_call: impl Fn() -> BatchCall,
    ) {
        let mut failure_count = 0_u64;
        while let Err(error) = self.send_batch_call(steering, sockets, create_call()).await {
            failure_count += 1;
            if failure_count.is_power_of_two() {
                let (error, connection_count) = (format!("{error:#}"), sockets.0.len());
                tracing::error!(
                    error,
                    connection_count,
                    "frozen connections wait for the network helper"
                );
            }
            sleep(RETRY_INTERVAL).await;
        }
    }

    async fn send_harmless_call(&self, call: Call) -> Result<()> {
        let answer = timeout(CHECK_TIMEOUT, self.send_call(call, None)).await;
        answer
            .map_err(|_| anyhow!("the network helper has not answered in {CHECK_TIMEOUT:?}"))?
            .map(drop)
    }

    async fn send_batch_call(
        &self,
        steering: &Arc<Steering>,
        (sockets, flows): Sockets<'_>,
        call: BatchCall,
    ) -> Result<(Vec<SocketRecord>, Vec<OwnedFd>)> {
        self.send_call(Call::Batch(flows.into(), call), Some((steering.clone(), sockets.clone())))
            .await
    }

    async fn send_call(
        &self,
        call: Call,
        batch: Option<(Arc<Steering>, Arc<Vec<OwnedFd>>)>,
    ) -> Result<(Vec<SocketRecord>, Vec<OwnedFd>)> {
        let directory = self.data_directory.clone();
        let exchange_messages = move || {
            let channel = Channel::connect_to(&directory, SOCKET_NAME)
                .context("`splice gateway --network-helper` does not run")?;
            let mut descriptors = ExportedDescriptors::default();
            if let Some((steering, sockets)) = &batch {
                descriptors.push(&steering.tap);
                descriptors.push(&steering.keys);
                sockets.iter().for_each(|socket| _ = descriptors.push(socket));
            }
            let body = serde_bytes::ByteBuf::from(postcard::to_vec(&call)?);
            let (answer, received) = (channel.send(&(PROTOCOL_VERSION, body), &descriptors))
                .and_then(|()| channel.receive::<Answer>(ANSWER_TIMEOUT))
                .context("the network helper has exited")?;
            let records = answer.map_err(|reason| anyhow!("network helper: {reason}"))?;
            Ok((records, received.0.into_iter().map_while(|it| it).collect()))
        };
        spawn_blocking(exchange_messages).await?
    }
}
