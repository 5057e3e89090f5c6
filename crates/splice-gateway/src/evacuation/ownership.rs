//! Reports the machine's movable addresses to control, and runs the hooks that it orders.

use std::{
    cell::RefCell,
    collections::{BTreeMap, BTreeSet},
    net::IpAddr,
    sync::atomic::Ordering::Relaxed,
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};
use serde::{Serialize, de::DeserializeOwned};
use splice_api::{Committed, MovableIpClaim, MovableIpOrders, MovableIpReport, path};
use splice_client::ControlClient;
use tokio::{runtime::Handle, time::sleep};

use super::{Resources, helper::HookAction, worker::run_survey};

const REPORT_INTERVAL: Duration = Duration::from_secs(1);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(2);
/// Counted from the start of the report, so that a process that was paused runs no outdated order.
const ORDER_TIMEOUT: Duration = Duration::from_secs(3);
/// A contested address counts as idle after this long without a connection.
const MIN_IDLE_DURATION: Duration = Duration::from_secs(3);
const HOOK_RETRY_INTERVAL: Duration = Duration::from_secs(5);

pub(super) struct OwnershipClient {
    client: ControlClient,
    /// The control thread's, which drives the connections of `client`.
    runtime: Handle,
    /// The addresses whose `add` has succeeded since control's last answer.
    added_ips: RefCell<BTreeSet<IpAddr>>,
    /// Those that the target of a failed evacuation may have routed to itself, and lost since.
    offered_ips: RefCell<BTreeSet<IpAddr>>,
}

/// For each contested address: since when it has had no connection.
type IdleTimes = BTreeMap<IpAddr, Instant>;

impl OwnershipClient {
    /// Call it on the control thread.
    pub(super) fn new(client: ControlClient) -> Self {
        let (added_ips, offered_ips) = Default::default();
        Self { client, runtime: Handle::current(), added_ips, offered_ips }
    }

    /// An evacuation needs no quorum. Without one, a later report corrects the owner.
    pub(super) async fn claim_ips(&self, ips: &[IpAddr], is_routed: bool) {
        let claim = MovableIpClaim { ips: ips.into(), is_routed };
        if let Err(error) = self.post_json::<Committed>(path::GATEWAY_IP_CLAIMS, claim).await {
            tracing::info!(%error, ?ips, "control has not recorded the addresses' owner");
        }
    }

    pub(super) fn record_added_ips(&self, ips: &[IpAddr]) {
        self.added_ips.borrow_mut().extend(ips);
    }

    pub(super) fn record_offered_ips(&self, ips: &[IpAddr]) {
        self.offered_ips.borrow_mut().extend(ips);
    }

    /// A claim makes this gateway run `add` again, unless another one has the address.
    async fn reclaim_offered_ips(&self, own_ips: &[IpAddr]) -> Result<()> {
        self.offered_ips.borrow_mut().retain(|ip| own_ips.contains(ip));
        let ips = Vec::from_iter(self.offered_ips.borrow().iter().copied());
        if !ips.is_empty() {
            self.added_ips.borrow_mut().clear();
            let claim = MovableIpClaim { ips: ips.clone(), is_routed: false };
            self.post_json::<Committed>(path::GATEWAY_IP_CLAIMS, claim).await?;
            self.offered_ips.borrow_mut().retain(|ip| !ips.contains(ip));
        }
        Ok(())
    }

    async fn post_json<T: DeserializeOwned + Send + 'static>(
        &self,
        path: &'static str,
        body: impl Serialize + Send + Sync + 'static,
    ) -> Result<T> {
        let client = self.client.with_timeout(REQUEST_TIMEOUT);
        Ok(self.runtime.spawn(async move { client.post(path).json(&body).send().await }).await??)
    }
}

/// It never returns.
pub(super) async fn reconcile_ips(resources: &Resources) {
    let mut idle_times = IdleTimes::new();
    loop {
        if let Err(error) = reconcile_once(resources, &mut idle_times).await {
            tracing::debug!(error = format!("{error:#}"), "cannot reconcile the movable addresses");
            idle_times.clear();
        }
        sleep(REPORT_INTERVAL).await;
    }
}

async fn reconcile_once(resources: &Resources, idle_times: &mut IdleTimes) -> Result<()> {
    let Resources { data_path, options, helper, ownership, .. } = resources;
    data_path.activity.check_idle()?;
    // It answers only after a hook that an earlier process has started.
    helper.ping_helper().await?;
    ownership.reclaim_offered_ips(&options.list_own_ips()?).await?;
    let start_time = Instant::now();
    let idle_ips = list_idle_ips(resources, idle_times).await;
    data_path.activity.check_idle()?;
    let report = MovableIpReport {
        networks: [&options.public_networks[..], &options.outbound_networks].concat(),
        ips: options.list_own_ips()?,
        idle_ips,
        added_ips: ownership.added_ips.borrow().iter().copied().collect(),
        is_accepting: data_path.admission.is_accepting(),
    };
    let MovableIpOrders { ips_to_add, ips_to_remove, contested_ips } =
        ownership.post_json(path::GATEWAY_MOVABLE_IPS, report.clone()).await?;
    ownership.added_ips.borrow_mut().retain(|ip| !report.added_ips.contains(ip));
    let get_idle_time = |ip| (ip, idle_times.get(&ip).copied().unwrap_or_else(Instant::now));
    *idle_times = contested_ips.into_iter().map(get_idle_time).collect();
    // Each order is valid only now, and control repeats the others.
    let (action, ips) = match (ips_to_add.is_empty(), ips_to_remove.is_empty()) {
        (_, false) => (HookAction::Remove, ips_to_remove),
        (false, true) => (HookAction::Add, ips_to_add),
        (true, true) => return Ok(()),
    };
    let guard = data_path.activity.start_transfer("running evacuation.address_hook".into())?;
    ensure!(
        start_time.elapsed() < ORDER_TIMEOUT && options.list_own_ips()? == report.ips,
        "the order to {action:?} {ips:?} is outdated"
    );
    tracing::warn!(?action, ?ips, "returning each of these addresses to one gateway");
    let result = helper.run_hook(action, &ips).await;
    data_path.outbound.refresh_source_ips();
    drop(guard);
    match (result, action) {
        (Ok(()), HookAction::Add) => ownership.record_added_ips(&ips),
        (Ok(()), HookAction::Remove) => {}
        (Err(error), _) => {
            tracing::error!(error = format!("{error:#}"), "cannot reconcile the movable addresses");
            sleep(HOOK_RETRY_INTERVAL).await;
            return Err(error);
        }
    }
    Ok(())
}

async fn list_idle_ips(resources: &Resources, idle_times: &mut IdleTimes) -> Vec<IpAddr> {
    // A survey visits every client.
    if idle_times.is_empty() {
        return Vec::new();
    }
    let (data_path, now) = (&resources.data_path, Instant::now());
    let client_counts = run_survey(data_path).await.client_counts;
    let (has_predecessors, has_legs) = (
        data_path.activity.has_predecessors.load(Relaxed),
        data_path.outbound.count_all_legs() > 0,
    );
    for (ip, idle_time) in idle_times.iter_mut() {
        if has_predecessors
            || client_counts.contains_key(ip)
            || has_legs && resources.options.is_outbound(ip)
        {
            *idle_time = now;
        }
    }
    let idle_entries = idle_times.iter().filter(|(_, time)| now - **time >= MIN_IDLE_DURATION);
    idle_entries.map(|(ip, _)| *ip).collect()
}
