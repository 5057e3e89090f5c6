//! The phases of one evacuation: the connections move, then the addresses.

use std::{
    cell::Cell,
    net::IpAddr,
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Result, bail, ensure};
use ipnet::IpNet;
use splice_api::SharedRouteState;
use splice_gateway_core::evacuation::{Source, locator::Holder};
use splice_proto::outbound::GatewayContact;
use tokio::{
    task::spawn_blocking,
    time::{sleep, timeout},
};

use super::{
    Cancellation, Cancelled, Evacuations, Plan,
    batches::{Outcome, move_batch},
    blockers::{describe_unconfirmed_services, list_unmovable_connections},
    datagrams::create_classifier,
    flows::{record_local_ports, take_flow_batch},
    link::Link,
    quic::QuicPackets,
    router::Router,
};
use crate::evacuation::{
    RETRY_INTERVAL, Resources,
    helper::{HookAction, Side},
    messages::{Request, TargetMessage},
    outbound::SourceGuard,
    shared::{HeldFlows, SharedRouter},
    worker::{Batch, run_survey},
};

/// Each client of a batch stalls for the whole of it. See `journal/gateway-evacuation.md`.
const BATCH_CLIENT_COUNT: usize = 64;
const POLL_INTERVAL: Duration = Duration::from_millis(10);
/// Until its first commit, an evacuation that makes no progress for this long is abandoned.
const START_TIMEOUT: Duration = Duration::from_secs(15);
const FAILURE_RETRY_INTERVAL: Duration = Duration::from_secs(1);
/// The addresses count as moved once no packet for them has arrived for this long.
const QUIET_DURATION: Duration = Duration::from_secs(1);
const CLOSE_TIMEOUT: Duration = Duration::from_secs(3);
const FLUSH_TIMEOUT: Duration = Duration::from_secs(1);

struct Run<'a> {
    evacuations: &'a Evacuations,
    resources: &'a Resources,
    plan: &'a Plan,
    link: Link,
    address_phase: Cell<AddressPhase>,
}

#[derive(Clone, Copy)]
enum AddressPhase {
    Held,
    /// The target may have run its hook. Only the reconciliation with control can tell.
    Offered,
    /// The target has confirmed its hook, so its loss no longer brings the addresses back.
    Moved,
}

pub(super) async fn run_evacuation(
    evacuations: &Evacuations,
    plan: &Plan,
    is_resumed: bool,
) -> Result<()> {
    let resources = &*evacuations.resources;
    let (name, address) = (plan.target.clone(), plan.target_outbound_address);
    let mut outbound =
        SourceGuard::new(resources, GatewayContact { name, address, is_available: true });
    let steering = loop {
        match resources.helper.open_steering(Side::Source, &plan.public_ips).await {
            // After a reboot the helper may start later than the gateway.
            Err(error) if is_resumed => evacuations.report_wait(format!("{error:#}")),
            result => break result?,
        }
        sleep(RETRY_INTERVAL).await;
    };
    let classifier = create_classifier(resources.data_path.clone());
    let quic_packets = QuicPackets::new(resources.data_path.quic.clone(), &plan.target);
    let link = Link::new(
        steering,
        Router::new(plan.public_ips.clone(), classifier, is_resumed),
        quic_packets,
    );
    let may_have_offered = is_resumed && !plan.public_ips.is_empty();
    let address_phase = if may_have_offered { AddressPhase::Offered } else { AddressPhase::Held };
    let run = Run { evacuations, resources, plan, link, address_phase: address_phase.into() };
    let (is_batch_undecided, mut source) = (Cell::new(false), Source::default());
    let move_everything = async {
        let result = async {
            run.move_connections(&mut source, &is_batch_undecided).await?;
            if let Some(shared) = &resources.shared {
                run.withdraw_routes(shared).await?;
            }
            if !plan.public_ips.is_empty() {
                run.move_addresses().await;
            }
            run.wait_for_quiet().await?;
            run.wait_for_reassignments().await;
            Ok(())
        };
        let result = result.await;
        // A target that misses this ends its part after a timeout.
        let _ = timeout(CLOSE_TIMEOUT, run.link.close_evacuation()).await;
        result
    };
    let detect_loss = async {
        let error = tokio::select! {
            error = run.link.maintain_connection(plan, resources) => error,
            Err(error) = run.link.route_frames() => error,
            never = run.link.forward_quic_packets() => match never {},
            never = run.link.route_diverted_frames() => match never {},
        };
        // Such a batch times out, and resumes here.
        run.wait_while(|| is_batch_undecided.get()).await;
        match run.address_phase.get() {
            AddressPhase::Held => Err(error),
            AddressPhase::Offered => Err(error.context(
                "the target may have added the public addresses: `splice gateway list` shows their gateway",
            )),
            AddressPhase::Moved => {
                resources.helper.run_hook(HookAction::Remove, &plan.public_ips).await?;
                Err(error.context("the public addresses have already moved"))
            }
        }
    };
    let result = tokio::select! {
        result = move_everything => result,
        result = detect_loss => result,
    };
    outbound.has_succeeded = result.is_ok();
    if result.is_err() {
        if let AddressPhase::Offered = run.address_phase.get() {
            resources.ownership.record_offered_ips(&plan.public_ips);
        }
        run.link.return_frames(&plan.public_ips).await;
    }
    result
}

impl Run<'_> {
    /// Returns once this machine has no connection on the addresses, and accepts no new one.
    async fn move_connections(
        &self,
        source: &mut Source,
        is_batch_undecided: &Cell<bool>,
    ) -> Result<()> {
        let Resources { data_path, helper, .. } = self.resources;
        let (ips, start_time) = (Arc::<[_]>::from(&self.plan.public_ips[..]), Instant::now());
        let can_abandon = || !self.link.router.borrow().is_forwarding;
        if can_abandon() {
            // A client that has arrived since the first check is found here: later ones are steered.
            let survey = run_survey(data_path).await;
            record_local_ports(&survey, &ips, &self.link, self.resources);
            let blockers = list_unmovable_connections(&survey, &ips, self.resources);
            ensure!(blockers.is_empty(), "{}", blockers.join("; "));
        }
        let (mut worker_indexes, mut empty_since) = (Vec::new(), None);
        loop {
            self.check_cancellation()?;
            let obstacle = match helper.ping_helper().await {
                _ if self.link.is_target_silent() => {
                    Some(format!("gateway {} to answer", self.plan.target))
                }
                Err(error) => Some(format!("{error:#}")),
                Ok(()) => None,
            };
            let detail = if let Some(obstacle) = obstacle {
                obstacle
            } else if let Some(index) = worker_indexes.pop() {
                is_batch_undecided.set(true);
                let mut held_flows = self.resources.create_held_flows(Holder::Source);
                let batch = self.take_batch(index, &ips, &mut held_flows).await;
                if batch.entries.is_empty() {
                    is_batch_undecided.set(false);
                    continue;
                }
                worker_indexes.insert(0, index);
                let connection_count = batch.count_connections() as u64;
                let outcome = move_batch(
                    batch,
                    &mut held_flows,
                    source,
                    &self.link,
                    self.resources,
                    is_batch_undecided,
                )
                .await;
                held_flows
                    .release_flows(matches!(outcome, Outcome::Moved).then_some(&self.plan.target));
                match outcome {
                    Outcome::Moved => self.evacuations.update_status(|status| {
                        data_path.recorder.metrics.evacuated_connections.inc_by(connection_count);
                        status.moved_connection_count += connection_count;
                        status.detail = None;
                    }),
                    Outcome::Lost => {
                        bail!("gateway {} has lost committed connections", self.plan.target)
                    }
                    Outcome::Aborted(error) if can_abandon() => return Err(error),
                    Outcome::Aborted(error) => self.wait_after_failure(error).await,
                }
                continue;
            } else {
                worker_indexes.extend(0..data_path.mailboxes.get_worker_count());
                let Some(remainder) = self.describe_remainder(&mut empty_since).await? else {
                    return Ok(());
                };
                remainder
            };
            ensure!(
                !can_abandon() || start_time.elapsed() < START_TIMEOUT,
                "timed out waiting for {detail}"
            );
            self.evacuations.report_wait(detail);
            sleep(POLL_INTERVAL).await;
        }
    }

    /// Returns an empty batch if nothing of the worker at `index` can move now.
    async fn take_batch(
        &self,
        index: usize,
        ips: &Arc<[IpAddr]>,
        held_flows: &mut HeldFlows,
    ) -> Batch {
        let data_path = &self.resources.data_path;
        if data_path.outbound.count_sessions() > 0 {
            let batch = Batch::take_sessions(self.resources, ips, BATCH_CLIENT_COUNT);
            if !batch.entries.is_empty() {
                return batch;
            }
        } else if self.link.router.borrow().is_forwarding {
            self.link.send_request(Request::ReleaseOutboundIps);
        }
        match take_flow_batch(data_path, index, ips, BATCH_CLIENT_COUNT, &self.link, held_flows)
            .await
        {
            Some(batch) => batch,
            None => {
                Batch::take_from_worker(data_path, index, ips.clone(), BATCH_CLIENT_COUNT).await
            }
        }
    }

    /// Returns what is left on this machine. After `None`, each new connection goes to the target.
    async fn describe_remainder(
        &self,
        empty_since: &mut Option<Instant>,
    ) -> Result<Option<String>> {
        let (data_path, ips) = (&self.resources.data_path, self.plan.public_ips.clone());
        let survey = run_survey(data_path).await;
        let mut blockers = list_unmovable_connections(&survey, &ips, self.resources);
        blockers.extend(describe_unconfirmed_services(&survey));
        let client_count = data_path.admission.count_clients();
        let tunnel_count = survey.core.tunnel_count + data_path.outbound.count_sessions();
        if tunnel_count == 0 && blockers.is_empty() {
            // Handshakes alone would never lead to a commit under a steady arrival of new ones.
            self.link.router.borrow_mut().is_forwarding = true;
        }
        let port_count = record_local_ports(&survey, &ips, &self.link, self.resources);
        if client_count > 0 || tunnel_count > 0 || port_count > 0 {
            let causes = String::from_iter(blockers.iter().map(|blocker| format!("; {blocker}")));
            *empty_since = None;
            return Ok(Some(format!(
                "{client_count} connections, {port_count} UDP ports and {tunnel_count} tunnels{causes}"
            )));
        }
        self.set_local_acceptance(false);
        self.link.update_quic_forwarding();
        let mut networks = self.resources.options.shared_networks.clone();
        networks.extend(ips.into_iter().map(IpNet::from));
        let kernel_count =
            spawn_blocking(move || splice_net_admin::count_ownerless_sockets(&networks)).await??;
        // Those of another program, or of a client that has vanished, may last for minutes.
        let timeout = Duration::from_millis(data_path.config.timeouts.handshake_ms);
        let is_overdue = empty_since.get_or_insert_with(Instant::now).elapsed() > timeout;
        // The acceptor may be between the kernel's queue and its own count.
        let is_empty = (kernel_count == 0 || is_overdue)
            && run_survey(data_path).await.core.tunnel_count + data_path.admission.count_clients()
                == 0;
        self.set_local_acceptance(!is_empty);
        Ok((!is_empty).then(|| format!("{kernel_count} opening or closing connections")))
    }

    /// Sets whether a new connection stays here if no other gateway can take it.
    fn set_local_acceptance(&self, can_accept: bool) {
        self.link.router.borrow_mut().can_accept_locally = can_accept;
        self.resources.shared.iter().for_each(|it| it.can_accept_locally.set(can_accept));
    }

    /// A connection that has moved away from one of the gateway's own addresses needs the address to follow.
    fn check_cancellation(&self) -> Result<()> {
        let is_bound = self.link.router.borrow().is_forwarding && !self.plan.public_ips.is_empty();
        match self.evacuations.cancellation.get() {
            Cancellation::Requested if !is_bound => bail!(Cancelled),
            Cancellation::Requested => self.evacuations.cancellation.set(Cancellation::None),
            Cancellation::None => {}
        }
        Ok(())
    }

    async fn withdraw_routes(&self, shared: &SharedRouter) -> Result<()> {
        shared.set_evacuated(true)?;
        let state = shared.get_state();
        while state.get_route_state() != SharedRouteState::Withdrawn {
            self.check_cancellation()?;
            self.evacuations.report_wait(
                state.get_error().unwrap_or("evacuation.route_hook on this gateway".into()),
            );
            sleep(POLL_INTERVAL).await;
        }
        Ok(())
    }

    /// Retries each step for as long as the target answers.
    async fn move_addresses(&self) {
        let (Resources { helper, .. }, Plan { target, public_ips, .. }) =
            (self.resources, self.plan);
        self.evacuations.report_wait(format!("evacuation.address_hook on gateway {target}"));
        self.address_phase.set(AddressPhase::Offered);
        loop {
            match self.call_target(|| Request::AddAddresses).await {
                TargetMessage::AddressesAdded(Ok(())) => break,
                TargetMessage::AddressesAdded(Err(reason)) => {
                    self.wait_after_failure(anyhow::anyhow!("gateway {target}: {reason}")).await;
                }
                _ => {}
            }
        }
        self.address_phase.set(AddressPhase::Moved);
        self.evacuations.report_wait("evacuation.address_hook on this gateway");
        while let Err(error) = helper.run_hook(HookAction::Remove, public_ips).await {
            self.wait_after_failure(error).await;
        }
    }

    /// Returns once the network sends no more packets of clients here.
    async fn wait_for_quiet(&self) -> Result<()> {
        let Resources { options, shared, .. } = self.resources;
        let ips = self.plan.public_ips.iter().map(ToString::to_string);
        let names =
            Vec::from_iter(ips.chain(options.shared_networks.iter().map(ToString::to_string)));
        self.evacuations
            .report_wait(format!("packets for [{}] to stop arriving here", names.join(", ")));
        let hook_time = Instant::now();
        loop {
            self.check_cancellation()?;
            let shared_time = shared.as_ref().map_or(hook_time, |it| it.last_frame_time.get());
            if hook_time.max(shared_time).max(self.link.last_frame_time.get()).elapsed()
                >= QUIET_DURATION
            {
                return Ok(());
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    async fn wait_for_reassignments(&self) {
        let (data_path, target) = (&self.resources.data_path, &self.plan.target);
        loop {
            match self.call_target(|| Request::CountReassignments).await {
                TargetMessage::PendingReassignments(0) => break,
                TargetMessage::PendingReassignments(count) => {
                    self.evacuations
                        .report_wait(format!("instances to attach {count} tunnels to {target}"));
                    sleep(RETRY_INTERVAL).await;
                }
                _ => {}
            }
        }
        // The remaining tunnels are idle, and this only frees their instances' memory sooner.
        let _ = timeout(FLUSH_TIMEOUT, data_path.flush_tunnels()).await;
    }

    /// Returns the target's next message, which may answer an earlier request.
    async fn call_target(&self, create_request: impl Fn() -> Request) -> TargetMessage {
        loop {
            self.link.send_request(create_request());
            if let Some(message) =
                self.link.receive_message(Instant::now() + FAILURE_RETRY_INTERVAL).await
            {
                return message;
            }
        }
    }

    async fn wait_after_failure(&self, error: anyhow::Error) {
        tracing::warn!(error = format!("{error:#}"), "a step of the evacuation will be retried");
        self.evacuations.report_wait(format!("a retry after this failure: {error:#}"));
        sleep(FAILURE_RETRY_INTERVAL).await;
    }

    async fn wait_while(&self, is_waiting: impl Fn() -> bool) {
        while is_waiting() {
            sleep(POLL_INTERVAL).await;
        }
    }
}
