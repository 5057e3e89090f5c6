//! One evacuation at its target: the staged batch, and the addresses that are on their way.

use std::{cell::Cell, net::IpAddr, rc::Rc, sync::Arc, time::Duration};

use anyhow::{Context, Result, ensure};
use socket2::SockRef;
use splice_gateway_core::{
    BudgetReservation,
    evacuation::{Target, TargetAction, locator::Holder},
};
use splice_net_admin::{
    Flow, Steering,
    tcp::{SocketRecord, finish_import},
};
use tokio::task::spawn_local;

use super::Outbox;
use crate::evacuation::{
    Resources,
    activity::ActivityGuard,
    helper::{HookAction, Side},
    messages::{Hello, Record, Request, TargetMessage},
    outbound::TargetGuard,
    shared::HeldFlows,
    worker::{Batch, Entry, run_survey},
};

pub(super) struct Session {
    pub(super) source: String,
    pub(super) evacuation_id: u64,
    pub(super) ips: Vec<IpAddr>,
    pub(super) steering: Arc<Steering>,
    target: Target<StagedBatch>,
    hook_state: Rc<Cell<HookState>>,
    connection_count: usize,
    outbound: TargetGuard,
    _guard: ActivityGuard,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum HookState {
    /// It has not run, or has failed.
    #[default]
    Idle,
    Running,
    Succeeded,
}

/// Its flows are fenced, and its sockets are in repair mode.
struct StagedBatch {
    batch: Batch,
    flows: Vec<Flow>,
    socket_records: Vec<SocketRecord>,
    held_flows: HeldFlows,
}

impl Session {
    pub(super) async fn open(
        source: String,
        hello: Hello,
        guard: ActivityGuard,
        resources: &Resources,
    ) -> Result<Self> {
        let Hello { evacuation_id, public_ips: ips, .. } = hello;
        let steering = resources.helper.open_steering(Side::Target, &ips).await?;
        tracing::info!(source, ?ips, "taking the connections of another gateway");
        let target = Target::default();
        Ok(Self {
            source,
            evacuation_id,
            outbound: TargetGuard::new(resources, &ips),
            ips,
            steering,
            target,
            hook_state: Rc::default(),
            connection_count: 0,
            _guard: guard,
        })
    }

    /// A new `evacuation_id` is that of a restarted source, which may have resumed the staged batch.
    pub(super) async fn continue_evacuation(&mut self, evacuation_id: u64, resources: &Resources) {
        if std::mem::replace(&mut self.evacuation_id, evacuation_id) != evacuation_id {
            let staged = std::mem::take(&mut self.target).take_staged();
            self.discard_batch(staged, resources).await;
        }
    }

    pub(super) async fn close(mut self, resources: &Resources) {
        let staged = self.target.take_staged();
        self.discard_batch(staged, resources).await;
        let Self { source, connection_count, hook_state, .. } = &self;
        let has_addresses = hook_state.get() == HookState::Succeeded;
        tracing::info!(source, connection_count, has_addresses, "the evacuation has ended");
        if let Err(error) = resources.helper.close_steering(&self.ips).await {
            tracing::warn!(
                error = format!("{error:#}"),
                "cannot delete the evacuation's local routes"
            );
        }
    }

    pub(super) async fn answer_request(
        &mut self,
        request: Request,
        outbox: &Outbox,
        resources: &Resources,
    ) -> Option<TargetMessage> {
        Some(match request {
            Request::Batch(id, records) => {
                let superseded = self.target.start_staging(id)?;
                self.discard_batch(superseded, resources).await;
                let result = self.stage_batch(records, resources).await;
                let reason = result.as_ref().err().map(|error| format!("{error:#}"));
                TargetMessage::Reply(
                    self.target.finish_staging(id, result.ok()),
                    reason.unwrap_or_default(),
                )
            }
            Request::Decision(decision) => match self.target.handle_decision(decision)? {
                TargetAction::Activate(staged, reply) => {
                    self.activate_batch(staged, resources).await;
                    TargetMessage::Reply(reply, String::new())
                }
                TargetAction::Discard(staged) => {
                    self.discard_batch(Some(staged), resources).await;
                    return None;
                }
                TargetAction::Send(reply) => TargetMessage::Reply(reply, String::new()),
            },
            Request::AddAddresses => match self.hook_state.get() {
                HookState::Idle => {
                    self.outbound.adopt_ips();
                    self.spawn_hook(outbox.clone(), resources);
                    return None;
                }
                HookState::Running => return None,
                HookState::Succeeded => TargetMessage::AddressesAdded(Ok(())),
            },
            Request::CountReassignments => {
                let survey = run_survey(&resources.data_path).await;
                TargetMessage::PendingReassignments(survey.core.pending_reassignment_count)
            }
            Request::Close => return None,
            Request::ReleaseOutboundIps => {
                self.outbound.adopt_ips();
                return None;
            }
        })
    }

    /// The hook may take a minute, and the session must accept the source's next connection meanwhile.
    fn spawn_hook(&self, outbox: Outbox, resources: &Resources) {
        let (helper, ips, state) =
            (resources.helper.clone(), self.ips.clone(), self.hook_state.clone());
        let ownership = resources.ownership.clone();
        state.set(HookState::Running);
        spawn_local(async move {
            ownership.claim_ips(&ips, false).await;
            // The source may accept clients again once the session has ended.
            if Rc::strong_count(&state) == 1 {
                return;
            }
            let result = helper.run_hook(HookAction::Add, &ips).await;
            let is_routed = result.is_ok();
            if is_routed {
                ownership.record_added_ips(&ips);
            }
            state.set(if result.is_ok() { HookState::Succeeded } else { HookState::Idle });
            let result = result.map_err(|error| format!("{error:#}"));
            // The source repeats its request if this connection has ended.
            let _ = outbox.send(TargetMessage::AddressesAdded(result));
            // An upgrade may replace this process before its next report.
            if is_routed {
                ownership.claim_ips(&ips, true).await;
            }
        });
    }

    async fn stage_batch(
        &self,
        records: Vec<(Record, Vec<SocketRecord>)>,
        resources: &Resources,
    ) -> Result<StagedBatch> {
        let Resources { data_path, options, helper, .. } = resources;
        ensure!(data_path.admission.is_accepting(), "it is draining or shutting down");
        let (mut entries, mut socket_records) = (Vec::new(), Vec::new());
        for (record, sockets) in records {
            entries.push(Entry::from_record(record, sockets.len(), data_path).await?);
            socket_records.extend(sockets);
        }
        BudgetReservation::check_budget(&data_path.settings.tunnel)
            .context("buffer_mib is too low")?;
        let (available_count, count) =
            (data_path.admission.count_available_descriptors(), socket_records.len());
        ensure!(
            count <= available_count,
            "it has {available_count} descriptors for {count} connections"
        );
        let flows = Vec::from_iter(socket_records.iter().filter_map(SocketRecord::get_flow));
        for ip in flows.iter().map(|flow| flow.public_address.ip()) {
            ensure!(
                self.ips.contains(&ip) || options.is_shared(&ip),
                "a connection uses {ip}, which does not move"
            );
        }
        helper.ping_helper().await?;
        let mut held_flows = resources.create_held_flows(Holder::Target);
        held_flows.hold_connections(&flows);
        let keepalive_interval = Duration::from_millis(data_path.config.timeouts.keepalive_ms);
        match helper
            .import_sockets(&self.steering, &flows, socket_records.clone(), keepalive_interval)
            .await
        {
            Ok(sockets) => Ok(StagedBatch {
                batch: Batch { entries, sockets: sockets.into() },
                flows,
                socket_records,
                held_flows,
            }),
            Err(error) => {
                helper.discard_sockets(&self.steering, (&Arc::default(), &flows)).await;
                Err(error)
            }
        }
    }

    async fn activate_batch(
        &mut self,
        staged: StagedBatch,
        Resources { data_path, helper, .. }: &Resources,
    ) {
        let StagedBatch { batch, flows, socket_records, held_flows } = staged;
        let window_probes = socket_records.iter().map(SocketRecord::has_unsent_output).collect();
        helper.resume_sockets(&self.steering, (&batch.sockets, &flows), window_probes).await;
        let sockets =
            batch.sockets.iter().zip(&socket_records).zip(batch.list_fenced_sockets(data_path));
        for ((socket, record), _) in sockets.filter(|(_, is_fenced)| !is_fenced) {
            if let Err(error) = finish_import(&SockRef::from(socket), record) {
                tracing::error!(%error, flow = ?record.get_flow(), "cannot restore a connection's output");
            }
        }
        drop(held_flows);
        self.connection_count += batch.count_connections();
        batch.give_to_workers(data_path).await;
    }

    async fn discard_batch(&self, staged: Option<StagedBatch>, resources: &Resources) {
        if let Some(StagedBatch { batch, flows, .. }) = &staged {
            resources.helper.discard_sockets(&self.steering, (&batch.sockets, flows)).await;
        }
    }
}
