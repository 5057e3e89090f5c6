//! Moves flows to the process that replaces this one.

use std::{
    collections::BTreeMap,
    time::{Duration, Instant},
};

use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;
use splice_proto::id::ServiceId;

use super::{
    DropReason, FlowPath, FlowTable,
    flow::{Flow, ReturnPath, Session},
    former::{FlowKind, Summary},
};
use crate::{ClientKey, Lease, StreamKey};

/// One flow, without its client in the core. Its serialized form is positional.
#[derive(Serialize, Deserialize)]
pub struct FlowState {
    pub(super) path: FlowPath,
    service_id: ServiceId,
    age: Duration,
    idle_time: Duration,
    return_path: PathState,
    byte_counts: [u64; 2],
    queued_datagrams: Vec<ByteBuf>,
}

/// A flow's kind and return path. The first two variants are the [`ReturnPath`] of a current flow.
#[derive(Serialize, Deserialize)]
enum PathState {
    Unconfirmed { reply_allowance: u32, has_reply: bool },
    Confirmed,
    Former(ReturnPath),
    Summary(Box<Summary>),
}

impl<L: Copy> FlowTable<L> {
    /// Copies the flow of `client`, which travels with its tunnel.
    pub fn export_flow(&self, client: ClientKey, now: Instant) -> FlowState {
        export_state(&self.flows[self.keys_by_client[client]], now)
    }

    /// Copies the flows that have ended, by public port.
    pub fn export_ended_flows(&self, now: Instant) -> BTreeMap<u16, Vec<FlowState>> {
        let mut states = BTreeMap::<_, Vec<_>>::new();
        for flow in self.flows.values().filter(|flow| flow.session.is_none()) {
            let port = flow.path.public_address.port();
            states.entry(port).or_default().push(export_state(flow, now));
        }
        states
    }

    /// Continues a flow with its imported `client`, which an ended flow lacks.
    pub fn import_flow(
        &mut self,
        state: FlowState,
        client: Option<(ClientKey, Option<StreamKey>, Lease)>,
        now: Instant,
    ) {
        let times = [state.age, state.idle_time].map(|it| now.checked_sub(it).unwrap_or(now));
        let is_full = self.resources.count_former_flows() >= self.resources.options.max_flows;
        let (kind, return_path) = match state.return_path {
            PathState::Unconfirmed { reply_allowance, has_reply } => {
                (FlowKind::Current, ReturnPath::Unconfirmed { reply_allowance, has_reply })
            }
            PathState::Confirmed => (FlowKind::Current, ReturnPath::Confirmed),
            // `end_unlisted_flows` then adds it to a summary.
            PathState::Former(return_path) if is_full => (FlowKind::Current, return_path),
            PathState::Former(return_path) => (FlowKind::Former, return_path),
            PathState::Summary(summary) => (FlowKind::Summary(summary), ReturnPath::Confirmed),
        };
        let key = self.insert_flow(state.path, state.service_id, kind, return_path, times);
        let Some((client, stream, lease)) = client else { return self.report_flow(key, now) };
        let permit = self.resources.admission.inherit_flow(state.path.client_address.ip(), now);
        let mut session = Session::new(client, stream, lease, permit);
        session.byte_counts = state.byte_counts;
        for data in &state.queued_datagrams {
            let dropped_count = session.queue_datagram(data, &self.resources.queue_pool, 0);
            self.record_drops(DropReason::QueueOverflow, dropped_count);
        }
        self.flows[key].session = Some(session);
        self.keys_by_client.insert(client, key);
        self.schedule_retry(key);
        self.report_flow(key, now);
        self.resources
            .directory
            .flow_records
            .mark_unreported_port(state.path.public_address.port());
    }
}

pub(super) fn export_state(flow: &Flow, now: Instant) -> FlowState {
    let queue = flow.session.iter().flat_map(|it| &it.queue).flat_map(|it| &it.datagrams);
    FlowState {
        path: flow.path,
        service_id: flow.service_id,
        age: now - flow.start_time,
        idle_time: now - flow.input_time,
        return_path: match (&flow.kind, flow.return_path) {
            (FlowKind::Current, ReturnPath::Unconfirmed { reply_allowance, has_reply }) => {
                PathState::Unconfirmed { reply_allowance, has_reply }
            }
            (FlowKind::Current, ReturnPath::Confirmed) => PathState::Confirmed,
            (FlowKind::Former, return_path) => PathState::Former(return_path),
            (FlowKind::Summary(summary), _) => PathState::Summary(summary.clone()),
        },
        byte_counts: flow.session.as_ref().map_or([0; 2], |session| session.byte_counts),
        queued_datagrams: queue.map(|data| ByteBuf::from(&data[..])).collect(),
    }
}
