//! Commits the reports of instances in batches. See `journal/control-zone-loss.md`.
//!
//! A node has a bounded number of batches in flight. So a burst waits in its queue, where a call
//! that has timed out costs nothing, and not in the log, where it would delay every read barrier.

use std::{
    collections::HashMap,
    hash::{BuildHasher, RandomState},
    sync::Arc,
};

use futures_util::{StreamExt, future::try_join_all};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use splice_api::{ApiError, Committed};
use splice_map::Command;
use tokio::sync::{Semaphore, mpsc, oneshot, watch};

use crate::{
    consensus::Consensus,
    error::{build_internal_error, build_unavailable_error},
    leader_request::LeaderRequest,
    raft::encode_proposal,
};

/// Further callers wait for space.
const MAX_QUEUED_CALLS: usize = 16_384;
/// With several, a call at a low rate waits for no earlier batch.
const MAX_BATCHES_IN_FLIGHT: usize = 3;
/// In a burst, the two queues share the log in the ratio of these lengths.
const MAX_URGENT_BATCH_LENGTH: usize = 512;
const MAX_ROUTINE_BATCH_LENGTH: usize = 64;
/// The leader recognizes at least this many calls, which is more than a zone's loss has in flight.
const MIN_RECENT_CALLS: usize = 32_768;

/// The reports of one call.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct ReportCall {
    pub actor: String,
    /// Equal in the copies of a call that a client sends to several nodes.
    pub idempotency_key: Option<String>,
    pub command: Command,
}

type QueuedCall = (ReportCall, oneshot::Sender<Result<Committed, ApiError>>);

pub(crate) struct ReportSender {
    urgent_calls: mpsc::Sender<QueuedCall>,
    routine_calls: mpsc::Sender<QueuedCall>,
}

pub(crate) struct ReportQueue {
    calls: mpsc::Receiver<QueuedCall>,
    max_batch_length: usize,
}

/// Becomes `true` once a batch is committed. It is closed before that if the outcome is unknown.
type BatchOutcome = watch::Receiver<bool>;

/// The calls that this node has proposed as the leader, by a hash of their actor and key.
#[derive(Default)]
pub(crate) struct RecentCalls {
    hasher: RandomState,
    /// The current generation, and the previous one.
    generations: Mutex<[HashMap<u64, BatchOutcome>; 2]>,
}

pub(crate) fn create_report_channels() -> (ReportSender, [ReportQueue; 2]) {
    let create_channel = |max_batch_length| {
        let (sender, calls) = mpsc::channel(MAX_QUEUED_CALLS);
        (sender, ReportQueue { calls, max_batch_length })
    };
    let (urgent_calls, urgent_queue) = create_channel(MAX_URGENT_BATCH_LENGTH);
    let (routine_calls, routine_queue) = create_channel(MAX_ROUTINE_BATCH_LENGTH);
    (ReportSender { urgent_calls, routine_calls }, [urgent_queue, routine_queue])
}

impl ReportSender {
    /// Returns a version that includes the reports. Only an urgent call's copies are recognized.
    pub async fn commit_call(
        &self,
        mut call: ReportCall,
        is_urgent: bool,
    ) -> Result<Committed, ApiError> {
        call.idempotency_key.take_if(|_| !is_urgent);
        let calls = if is_urgent { &self.urgent_calls } else { &self.routine_calls };
        let (sender, receiver) = oneshot::channel();
        calls.send((call, sender)).await.map_err(build_unavailable_error)?;
        receiver.await.map_err(build_unavailable_error)?
    }
}

impl RecentCalls {
    /// Removes from `calls` each copy of a call that is committed or in flight, and returns the
    /// outcomes of those. It records the other calls with `outcome`.
    fn remove_copies(
        &self,
        calls: &mut Vec<ReportCall>,
        outcome: &BatchOutcome,
    ) -> Vec<BatchOutcome> {
        let mut generations = self.generations.lock();
        if generations[0].len() >= MIN_RECENT_CALLS {
            generations[1] = std::mem::take(&mut generations[0]);
        }
        let mut original_outcomes = Vec::new();
        calls.retain(|call| {
            let Some(key) = &call.idempotency_key else { return true };
            let hash = self.hasher.hash_one((&call.actor, key));
            let original = generations.iter().find_map(|it| it.get(&hash));
            match original.filter(|it| it.has_changed().is_ok() || *it.borrow()) {
                Some(original) => {
                    original_outcomes.push(original.clone());
                    false
                }
                None => {
                    generations[0].insert(hash, outcome.clone());
                    true
                }
            }
        });
        original_outcomes
    }
}

impl Consensus {
    /// Passes the calls in `queue` to the leader.
    pub async fn forward_reports(self: Arc<Self>, mut queue: ReportQueue) {
        let permits = Arc::new(Semaphore::new(MAX_BATCHES_IN_FLIGHT));
        while let Ok(permit) = permits.clone().acquire_owned().await {
            let mut batch = Vec::new();
            if queue.calls.recv_many(&mut batch, queue.max_batch_length).await == 0 {
                return;
            }
            let (calls, mut waiters): (Vec<_>, Vec<_>) =
                batch.into_iter().filter(|(_, waiter)| !waiter.is_closed()).unzip();
            if calls.is_empty() {
                continue;
            }
            let consensus = self.clone();
            tokio::spawn(async move {
                let result = tokio::select! {
                    result = consensus.propose_reports(calls) => result,
                    () = wait_until_abandoned(&mut waiters) => return,
                };
                drop(permit);
                waiters.into_iter().for_each(|waiter| drop(waiter.send(result.clone())));
            });
        }
    }

    async fn propose_reports(&self, calls: Vec<ReportCall>) -> Result<Committed, ApiError> {
        let requests = match self.replica.has_current_format() {
            true => vec![LeaderRequest::ProposeReports(calls)],
            // The leader may be of release 0.4.0.
            false => (calls.into_iter())
                .map(|ReportCall { actor, command, .. }| LeaderRequest::Propose {
                    actor,
                    idempotency_key: None,
                    command: command.into(),
                })
                .collect(),
        };
        let mut version = Default::default();
        for reply in try_join_all(requests.into_iter().map(|it| self.call_leader(it))).await? {
            let reply: Committed = serde_json::from_slice(&reply).map_err(build_internal_error)?;
            version = reply.version.max(version);
        }
        Ok(Committed { version })
    }

    /// Appends one entry for each of `calls`, and returns once all are applied. It fails unless this
    /// node leads.
    pub async fn commit_reports(&self, mut calls: Vec<ReportCall>) -> Result<Committed, ApiError> {
        let format_version = self.get_format_version().await?;
        {
            let map = self.replica.map.read().await;
            calls.iter().try_for_each(|call| map.check_command(&call.command))?;
        }
        let (outcome_sender, outcome) = watch::channel(false);
        let original_outcomes = self.leader_state.recent_calls.remove_copies(&mut calls, &outcome);
        if !calls.is_empty() {
            let clock = &self.leader_state.clock;
            let _step_guard = clock.step_lock.read().await;
            let (time_ms, mut proposals) = (clock.get_time_ms(), Vec::with_capacity(calls.len()));
            for ReportCall { actor, command, .. } in calls {
                let command = command.restrict_to_version(format_version)?;
                proposals.push(encode_proposal(format_version, time_ms, actor, None, command));
            }
            let results = self.raft.client_write_many(proposals, Default::default()).await;
            let mut results = results.map_err(build_internal_error)?;
            while let Some(result) = results.next().await {
                let written = (result.map_err(build_internal_error)?)
                    .map_err(|error| build_unavailable_error(format!("no quorum: {error}")))?;
                written.response.expect("the state machine answers each proposal")?;
            }
        }
        outcome_sender.send_replace(true);
        for mut outcome in original_outcomes {
            (outcome.wait_for(|&is_committed| is_committed).await)
                .map_err(|_| build_unavailable_error("an earlier copy of the reports failed"))?;
        }
        Ok(Committed { version: self.replica.map.read().await.version() })
    }
}

async fn wait_until_abandoned<T>(waiters: &mut [oneshot::Sender<T>]) {
    for waiter in waiters {
        waiter.closed().await;
    }
}

#[cfg(test)]
mod tests {
    use splice_proto::id::InstanceId;

    use super::*;

    fn create_call(actor: &str, key: Option<&str>) -> ReportCall {
        let command = Command::InstanceReports { instance_id: InstanceId(1), reports: Vec::new() };
        ReportCall { actor: actor.into(), idempotency_key: key.map(Into::into), command }
    }

    fn is_copy(recent_calls: &RecentCalls, call: ReportCall, outcome: &BatchOutcome) -> bool {
        let mut calls = vec![call];
        let original_count = recent_calls.remove_copies(&mut calls, outcome).len();
        assert_eq!(original_count + calls.len(), 1);
        calls.is_empty()
    }

    #[test]
    fn copy_is_removed_only_if_its_original_is_in_flight_or_committed() {
        let (recent_calls, call) = (RecentCalls::default(), create_call("a", Some("key")));
        let (failing_sender, failed_outcome) = watch::channel(false);
        let (sender, outcome) = watch::channel(false);
        assert!(!is_copy(&recent_calls, call.clone(), &failed_outcome));
        assert!(is_copy(&recent_calls, call.clone(), &outcome));
        drop(failing_sender);
        assert!(!is_copy(&recent_calls, call.clone(), &outcome));
        sender.send_replace(true);
        drop(sender);
        assert!(is_copy(&recent_calls, call, &outcome));
        for (actor, key) in [("b", Some("key")), ("a", Some("other")), ("a", None), ("a", None)] {
            assert!(!is_copy(&recent_calls, create_call(actor, key), &outcome), "{actor} {key:?}");
        }
    }

    #[test]
    fn only_two_generations_of_calls_are_kept() {
        let (recent_calls, (_sender, outcome)) = (RecentCalls::default(), watch::channel(true));
        let is_known = |index: usize| {
            is_copy(&recent_calls, create_call("a", Some(&index.to_string())), &outcome)
        };
        assert!(!(0..=2 * MIN_RECENT_CALLS).any(is_known));
        assert!(is_known(MIN_RECENT_CALLS));
        assert!(!is_known(0));
    }
}
