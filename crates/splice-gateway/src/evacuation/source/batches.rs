//! Moves one batch: fences and exports its sockets, and drives its commit.

use std::{
    cell::Cell,
    time::{Duration, Instant},
};

use anyhow::{Result, anyhow};
use splice_gateway_core::evacuation::{Source, SourceAction};
use splice_net_admin::{Flow, tcp::SocketRecord};

use super::{
    link::Link,
    router::{Route, RouteKey},
};
use crate::evacuation::{
    Resources,
    messages::{Record, Request, TargetMessage},
    shared::HeldFlows,
    worker::Batch,
};

/// A silent target stalls one batch for this long, and for the transfer of its bytes.
const STAGING_TIMEOUT: Duration = Duration::from_secs(1);
const MIN_TRANSFER_BYTES_PER_S: f64 = 10e6;

pub(super) enum Outcome {
    Moved,
    /// The connections run here again.
    Aborted(anyhow::Error),
    /// The target does not have the committed connections.
    Lost,
}

/// It may be cancelled once it has cleared `is_undecided`, which loses only what the target has lost.
pub(super) async fn move_batch(
    batch: Batch,
    held_flows: &mut HeldFlows,
    source: &mut Source,
    link: &Link,
    Resources { data_path, helper, .. }: &Resources,
    is_undecided: &Cell<bool>,
) -> Outcome {
    let flows = Vec::from_iter(batch.sockets.iter().filter_map(Flow::from_socket));
    let (steering, sockets) = (&link.steering, (&batch.sockets, &flows[..]));
    link.router.borrow_mut().freeze_keys(flows.iter().copied().map(RouteKey::Tcp));
    held_flows.hold_connections(&flows);
    let result = match helper.export_sockets(steering, sockets).await {
        Ok(socket_records) => {
            offer_batch(attach_sockets(&batch, socket_records), source, link).await
        }
        Err(error) => Err(error),
    };
    if let Err(error) = result {
        helper.resume_sockets(steering, sockets, vec![true; batch.sockets.len()]).await;
        // A datagram that preceded its flow's import would begin another flow.
        batch.give_to_workers(data_path).await;
        link.release_flows(Route::Local);
        is_undecided.set(false);
        return Outcome::Aborted(error);
    }
    is_undecided.set(false);
    link.router.borrow_mut().is_forwarding = true;
    let wait_for_activation = async {
        loop {
            match wait_for_action(source, link, &mut None).await {
                SourceAction::Resend(decision) => link.send_request(Request::Decision(decision)),
                SourceAction::Release => break link.release_flows(Route::Target),
                SourceAction::Fail => return Outcome::Lost,
                action => unreachable!("{action:?} follows no commit"),
            }
        }
        Outcome::Moved
    };
    tokio::join!(wait_for_activation, helper.discard_sockets(steering, sockets)).0
}

fn attach_sockets(batch: &Batch, sockets: Vec<SocketRecord>) -> Vec<(Record, Vec<SocketRecord>)> {
    let mut sockets = sockets.into_iter();
    let entries = batch.entries.iter();
    entries
        .map(|it| (it.record.clone(), sockets.by_ref().take(it.socket_count).collect()))
        .collect()
}

/// Returns once the batch is committed, or why it is aborted.
async fn offer_batch(
    records: Vec<(Record, Vec<SocketRecord>)>,
    source: &mut Source,
    link: &Link,
) -> Result<()> {
    let queued_len: usize =
        records.iter().flat_map(|it| &it.1).map(SocketRecord::get_queued_len).sum();
    let state_len: usize = records.iter().map(|(record, _)| record.get_state().len()).sum();
    let transfer_time =
        Duration::from_secs_f64((queued_len + state_len) as f64 / MIN_TRANSFER_BYTES_PER_S);
    let id = source.offer_batch(Instant::now() + STAGING_TIMEOUT + transfer_time);
    link.send_request(Request::Batch(id, records));
    let mut refusal = None;
    let (decision, result) = match wait_for_action(source, link, &mut refusal).await {
        SourceAction::Commit(decision) => (decision, Ok(())),
        SourceAction::Abort(decision) => {
            let reason = refusal.unwrap_or_else(|| format!("no answer in {STAGING_TIMEOUT:?}"));
            (decision, Err(anyhow!("the target has not taken a batch: {reason}")))
        }
        action => unreachable!("{action:?} follows no offer"),
    };
    link.send_request(Request::Decision(decision));
    result
}

/// Sets `reason` to that of the reply which has caused the action.
async fn wait_for_action(
    source: &mut Source,
    link: &Link,
    reason: &mut Option<String>,
) -> SourceAction {
    loop {
        let deadline = source.get_deadline().expect("a batch is in progress");
        let action = match link.receive_message(deadline).await {
            Some(TargetMessage::Reply(reply, text)) => {
                source.handle_reply(reply, Instant::now()).inspect(|_| *reason = Some(text))
            }
            _ => source.handle_timeout(Instant::now()),
        };
        if let Some(action) = action {
            return action;
        }
    }
}
