//! Checks a history of control calls for linearizability, with Porcupine.

use std::{collections::BTreeMap, time::Duration};

use porcupine_rs::{CheckResult, Model, Operation};
use serde::{Deserialize, Serialize};

/// The checker's memory is quadratic in a history's length, so long ones are checked in windows.
const WINDOW_LENGTH: usize = 4000;
const WINDOW_OVERLAP: usize = 500;
const WINDOW_TIMEOUT: Duration = Duration::from_secs(30);

/// One call, with times in nanoseconds on one clock.
#[derive(Debug, Clone, Copy)]
pub struct Call {
    pub effect: Effect,
    pub call_time: i64,
    /// `i64::MAX` for a write that was never acknowledged.
    pub return_time: i64,
}

/// What a call wrote or saw.
#[derive(Debug, Clone, Copy)]
pub enum Effect {
    /// Sets a register that starts at 0. Writes do not overlap each other.
    Write(u64),
    Read(u64),
    /// A read returned `epoch`, or a move committed it. A takeover may raise it at any time.
    ObserveEpoch {
        service: usize,
        epoch: u64,
    },
}

/// The result of the check.
#[derive(Debug, Default, Clone, Serialize, Deserialize)]
pub struct HistoryVerdict {
    pub call_count: usize,
    pub violation: Option<String>,
}

#[derive(Debug, Clone)]
struct ControlModel;

impl Model for ControlModel {
    type State = u64;
    type Op = Effect;
    type Metadata = ();

    fn init() -> u64 {
        0
    }

    fn step(state: &u64, effect: &Effect) -> (bool, u64) {
        match *effect {
            Effect::Write(value) => (true, value),
            Effect::Read(value) => (value == *state, value),
            Effect::ObserveEpoch { epoch, .. } => (epoch >= *state, epoch),
        }
    }
}

/// Checks the register and each service's epoch. `calls` may be in any order.
pub fn check_history(mut calls: Vec<Call>) -> HistoryVerdict {
    calls.sort_by_key(|call| call.call_time);
    let (mut writes, mut reads) = (Vec::new(), Vec::new());
    let mut observations_by_service: BTreeMap<usize, Vec<Call>> = BTreeMap::new();
    for call in &calls {
        match call.effect {
            Effect::Write(_) => writes.push(*call),
            Effect::Read(_) => reads.push(*call),
            Effect::ObserveEpoch { service, .. } => {
                observations_by_service.entry(service).or_default().push(*call);
            }
        }
    }
    let check_epoch = |(service, calls): (&usize, &Vec<Call>)| {
        find_violation(&format!("the epoch of service {service}"), calls, &[])
    };
    let violation = find_violation("the register", &reads, &writes)
        .or_else(|| observations_by_service.iter().find_map(check_epoch));
    HistoryVerdict { call_count: calls.len(), violation }
}

fn find_violation(subject: &str, reads: &[Call], writes: &[Call]) -> Option<String> {
    (0..reads.len()).step_by(WINDOW_LENGTH - WINDOW_OVERLAP).find_map(|start_index| {
        let window = &reads[start_index..reads.len().min(start_index + WINDOW_LENGTH)];
        let start_time = window[0].call_time;
        let end_time = window.iter().map(|read| read.return_time).max()?;
        // The last write that ended before the window gives the window's initial value.
        let first_index = writes.partition_point(|write| write.return_time < start_time);
        let end_index = writes.partition_point(|write| write.call_time <= end_time);
        let calls = writes[first_index.saturating_sub(1)..end_index].iter().chain(window);
        let operations: Vec<_> = calls.map(convert_call).collect();
        let result = porcupine_rs::check_operations_timeout(&operations, WINDOW_TIMEOUT);
        (result != CheckResult::Ok).then(|| {
            format!("the check of {subject} from {start_time} to {end_time} ns gave {result:?}")
        })
    })
}

fn convert_call(call: &Call) -> Operation<ControlModel> {
    let Call { effect, call_time, return_time } = *call;
    Operation { client_id: None, call_time, return_time, op: effect, metadata: None }
}

#[cfg(test)]
mod tests {
    use super::{Effect::*, *};

    fn is_linearizable(calls: &[(Effect, i64, i64)]) -> bool {
        let convert = |&(effect, call_time, return_time)| Call { effect, call_time, return_time };
        check_history(calls.iter().map(convert).collect()).violation.is_none()
    }

    #[test]
    fn read_after_an_acknowledged_write_must_see_it() {
        assert!(is_linearizable(&[(Write(1), 0, 5), (Read(0), 1, 2), (Read(1), 3, 4)]));
        assert!(!is_linearizable(&[(Write(1), 0, 1), (Read(0), 2, 3)]));
        assert!(!is_linearizable(&[(Read(1), 0, 1), (Write(1), 2, 3)]));
    }

    #[test]
    fn unacknowledged_write_may_apply_but_not_revert() {
        assert!(is_linearizable(&[(Write(1), 0, i64::MAX), (Read(0), 1, 2), (Read(1), 3, 4)]));
        assert!(!is_linearizable(&[(Write(1), 0, i64::MAX), (Read(1), 1, 2), (Read(0), 3, 4)]));
    }

    #[test]
    fn epoch_of_one_service_must_not_decrease() {
        let observe = |service, epoch| ObserveEpoch { service, epoch };
        assert!(is_linearizable(&[(observe(0, 2), 0, 1), (observe(1, 1), 2, 3)]));
        assert!(!is_linearizable(&[(observe(0, 2), 0, 1), (observe(0, 1), 2, 3)]));
    }

    #[test]
    fn stale_read_is_found_at_the_start_of_a_later_window() {
        let create_calls = |index: i64| {
            let value = index as u64 + 1;
            [(Write(value), 4 * index, 4 * index + 1), (Read(value), 4 * index + 2, 4 * index + 3)]
        };
        let mut calls: Vec<_> = (0..WINDOW_LENGTH as i64 + 10).flat_map(create_calls).collect();
        assert!(is_linearizable(&calls));
        calls[2 * WINDOW_LENGTH + 1].0 = Read(WINDOW_LENGTH as u64);
        assert!(!is_linearizable(&calls));
    }
}
