//! Requests the moves of a workload on schedule, and follows each to its completion.

use std::{cell::RefCell, time::Duration};

use anyhow::Result;
use futures_util::{TryStreamExt, future::try_join_all, stream::FuturesUnordered};
use indicatif::ProgressBar;
use splice_api::{
    AddressPolicy, Committed, Move, MoveBatchRequest, MoveMode, MoveOutcome, MovePhase,
    MoveRequest, OperationPlan, PlannedMove, path,
};
use tokio::{
    sync::{Mutex, Semaphore},
    time::sleep,
};

use super::{
    RunKind,
    history::History,
    selection::{Round, select_round},
    summary::{MoveRecord, MoveSummary},
};
use crate::{
    coordinator::{Coordinator, WindowId},
    fault::FaultRecord,
    progress::create_progress_bar,
    scenario::Scenario,
    schedule::RunClock,
    workload::{self, AddressChoice, MoveEntry},
};

const RETRY_INTERVAL: Duration = Duration::from_millis(250);
const LONG_POLL_DURATION: Duration = Duration::from_secs(2);
/// Each long poll occupies a connection. Moves finish roughly in request order, which is also the
/// order in which they get a permit.
const MAX_LONG_POLLS: usize = 256;

/// Runs the `moves` entries of one run.
pub struct MoveRunner<'a> {
    scenario: &'a Scenario,
    coordinator: &'a Coordinator,
    history: &'a History<'a>,
    clock: RunClock,
    kind: RunKind,
    long_poll_permits: Semaphore,
    records: RefCell<Vec<(MoveRecord, WindowId)>>,
    /// One for each entry.
    cordons: Vec<Mutex<Cordons>>,
}

/// The hosts that the latest round of an entry is emptying.
#[derive(Default)]
struct Cordons {
    round_index: usize,
    hosts: Vec<String>,
}

impl<'a> MoveRunner<'a> {
    pub fn new(
        scenario: &'a Scenario,
        coordinator: &'a Coordinator,
        history: &'a History<'a>,
        clock: RunClock,
        kind: RunKind,
    ) -> Self {
        let long_poll_permits = Semaphore::new(MAX_LONG_POLLS);
        let records = RefCell::default();
        let cordons = scenario.size().moves.iter().map(|_| Mutex::default()).collect();
        Self { scenario, coordinator, history, clock, kind, long_poll_permits, records, cordons }
    }

    /// Starts each round at its time, whether or not earlier ones have finished.
    pub async fn run_entries(&self) -> Result<()> {
        let label = if self.kind == RunKind::Full { "Moving services" } else { "Measuring" };
        let bar = &create_progress_bar(label, 0);
        let entries = self.scenario.size().moves.iter().enumerate();
        let rounds = entries.flat_map(|(entry_index, entry)| {
            (0..entry.repeat).map(move |round_index| self.run_round(entry_index, round_index, bar))
        });
        rounds.collect::<FuturesUnordered<_>>().try_collect().await
    }

    /// Gives up on unfinished moves, and returns one summary per entry.
    pub fn summarize_entries(&self, faults: &[FaultRecord]) -> Vec<MoveSummary> {
        let entries = &self.scenario.size().moves;
        let mut records_by_entry = vec![Vec::new(); entries.len()];
        for (record, window) in self.records.take() {
            if record.completed_s.is_none() {
                self.coordinator.end_move(window);
            }
            records_by_entry[record.entry_index].push(record);
        }
        let summarize = |(entry, records): (&MoveEntry, &Vec<MoveRecord>)| {
            MoveSummary::new(records, entry.deadline_s, faults)
        };
        entries.iter().zip(&records_by_entry).map(summarize).collect()
    }

    async fn run_round(
        &self,
        entry_index: usize,
        round_index: usize,
        bar: &ProgressBar,
    ) -> Result<()> {
        let entry = &self.scenario.size().moves[entry_index];
        let start_s = entry.at_s + round_index as f64 * entry.every_s;
        self.clock.sleep_until(start_s).await;
        let round = &select_round(self.scenario, entry_index, round_index).await?;
        let service_count = round.services.len();
        bar.inc_length(service_count as u64);
        let batch_size = if entry.spread_s > 0.0 { 1 } else { service_count.max(1) };
        let batches = round.services.chunks(batch_size).enumerate().map(|(index, services)| {
            let at_s = start_s + entry.spread_s * index as f64 / service_count as f64;
            self.run_batch(round, services, at_s, bar)
        });
        self.replace_cordons(round, &round.source_hosts).await?;
        batches.collect::<FuturesUnordered<_>>().try_collect::<()>().await?;
        self.replace_cordons(round, &[]).await
    }

    /// Cordons `hosts` in place of those of the entry's earlier rounds, so that the scheduler
    /// chooses each target among the other hosts that are alive and have room.
    async fn replace_cordons(&self, round: &Round, hosts: &[String]) -> Result<()> {
        let mut cordons = self.cordons[round.entry_index].lock().await;
        if self.kind != RunKind::Full || round.round_index < cordons.round_index {
            return Ok(());
        }
        let next = Cordons { round_index: round.round_index, hosts: hosts.to_vec() };
        let previous = std::mem::replace(&mut *cordons, next);
        let (client, get_path) =
            (&self.scenario.client, |host| path::fill_parameter(path::HOST_CORDON, host));
        let uncordoned = previous.hosts.iter().filter(|host| !hosts.contains(host));
        let requests = (hosts.iter().map(|host| client.put(get_path(host))))
            .chain(uncordoned.map(|host| client.delete(get_path(host))));
        try_join_all(requests.map(async |it| it.send_until_served::<Committed>().await)).await?;
        Ok(())
    }

    /// Requests the moves of `services` in one call at `at_s`.
    async fn run_batch(
        &self,
        round: &Round,
        services: &[usize],
        at_s: f64,
        bar: &ProgressBar,
    ) -> Result<()> {
        self.clock.sleep_until(at_s).await;
        let record_indices: Vec<usize> =
            services.iter().map(|service| self.begin_record(round, *service)).collect();
        if let RunKind::NoMoves { move_duration } = self.kind {
            sleep(move_duration).await;
            record_indices.iter().for_each(|index| self.complete_record(*index, bar));
            return Ok(());
        }
        let requests = services.iter().map(|service| self.build_request(round, *service));
        let planned_moves = self.submit_moves(requests.collect()).await?;
        let moves =
            record_indices.into_iter().zip(planned_moves).map(|(index, planned)| async move {
                self.retry_until_completed(round, index, planned).await?;
                self.complete_record(index, bar);
                Ok(())
            });
        moves.collect::<FuturesUnordered<_>>().try_collect().await
    }

    async fn retry_until_completed(
        &self,
        round: &Round,
        record_index: usize,
        mut planned: PlannedMove,
    ) -> Result<()> {
        let MoveRecord { service, requested_s, .. } = self.records.borrow()[record_index].0;
        loop {
            let result = self.wait_for_move(&planned).await;
            self.records.borrow_mut()[record_index].0.add_result(&result);
            if let Ok(finished_move) = result {
                let epoch = finished_move.epoch.unwrap_or_default().0;
                self.history.record_move(service, epoch, self.clock.to_instant(requested_s));
                break;
            }
            sleep(RETRY_INTERVAL).await;
            let request = self.build_request(round, service);
            planned = self.submit_moves(vec![request]).await?.remove(0);
        }
        Ok(())
    }

    /// Returns one planned move for each of `moves`.
    async fn submit_moves(&self, moves: Vec<MoveRequest>) -> Result<Vec<PlannedMove>> {
        let batch = MoveBatchRequest { moves, dry_run: false };
        let request = self.scenario.client.post(path::MOVE_BATCHES).json(&batch);
        let plan: OperationPlan = request.send_until_served().await?;
        let (count, expected_count) = (plan.moves.len(), batch.moves.len());
        anyhow::ensure!(count == expected_count, "{count} of {expected_count} moves were planned");
        Ok(plan.moves)
    }

    /// Returns the move if it completed, or else the reason.
    async fn wait_for_move(&self, planned: &PlannedMove) -> Result<Move, String> {
        let move_id = planned.move_id.ok_or_else(|| planned.refusal.clone().unwrap_or_default())?;
        let _permit = self.long_poll_permits.acquire().await;
        let path = path::fill_parameter(path::MOVE, move_id);
        let request = self.scenario.client.get(path).wait(LONG_POLL_DURATION);
        loop {
            let state: Move =
                request.send_until_served().await.map_err(|error| error.to_string())?;
            match (state.phase, state.outcome) {
                (MovePhase::Finished, Some(MoveOutcome::Completed)) => return Ok(state),
                (MovePhase::Finished, _) => return Err(state.reason.unwrap_or_default()),
                _ => {}
            }
        }
    }

    fn build_request(&self, round: &Round, service: usize) -> MoveRequest {
        let entry = &self.scenario.size().moves[round.entry_index];
        let mode = match entry.mode {
            workload::MoveMode::Move => MoveMode::Move,
            workload::MoveMode::Readdress => MoveMode::Readdress,
        };
        let address = match entry.address {
            None => AddressPolicy::Random,
            Some(AddressChoice::Fresh) => AddressPolicy::Fresh,
            Some(AddressChoice::Reuse) => AddressPolicy::Reuse,
            Some(AddressChoice::Return) => AddressPolicy::Return,
        };
        let service = self.scenario.plan.services[service].name.clone();
        // The scheduler paces a batch less when its queue timeout is short.
        let queue_timeout_ms = entry.deadline_s.map(|deadline_s| (deadline_s * 1e3).ceil() as u64);
        MoveRequest { service, mode, address, queue_timeout_ms, ..MoveRequest::default() }
    }

    /// Opens the stall window of a move, and returns the index of its record.
    fn begin_record(&self, round: &Round, service: usize) -> usize {
        let window = self.coordinator.begin_move(round.entry_index, service);
        let record = MoveRecord {
            entry_index: round.entry_index,
            round_index: round.round_index,
            service,
            requested_s: self.clock.read_seconds(),
            ..MoveRecord::default()
        };
        let mut records = self.records.borrow_mut();
        records.push((record, window));
        records.len() - 1
    }

    fn complete_record(&self, index: usize, bar: &ProgressBar) {
        let (record, window) = &mut self.records.borrow_mut()[index];
        record.completed_s = Some(self.clock.read_seconds());
        self.coordinator.end_move(*window);
        bar.inc(1);
    }
}
