//! Drives [`ChildState`] as the SDK does, against a child that answers at arbitrary times.

use proptest::prelude::*;

use super::*;

#[derive(Debug, Clone, Copy)]
enum Operation {
    StartMove,
    AdvanceMove,
    AbortMove,
    SetReplication(bool),
    AdvanceReplication,
    /// Answers the oldest request, or with `overtakes_wait` the oldest but `Drain` and `Quiesce`.
    Answer {
        is_failure: bool,
        is_converged: bool,
        overtakes_wait: bool,
    },
    Serialize,
}

#[derive(Debug, Clone, Copy, PartialEq)]
enum MoveStep {
    Preparing,
    Freezing,
    Frozen,
}

struct Model {
    state: ChildState,
    move_step: Option<MoveStep>,
    /// `Some(true)` once the replica's parts are copied ahead.
    replication: Option<bool>,
    is_checkpointing: bool,
    /// With whether an abort or the end of replication has made each obsolete.
    unanswered: Vec<(Request, bool)>,
    /// The kinds of the current move's requests, without repetitions.
    move_requests: Vec<RequestKind>,
    /// The requests whose answers the SDK must get.
    latest_step: Option<Request>,
    latest_checkpoint: Option<Request>,
}

impl Model {
    fn new(version: Version) -> Self {
        let mut state = ChildState::new(version);
        state.handle_resumption();
        let (move_step, replication, is_checkpointing, unanswered) = Default::default();
        let (move_requests, latest_step, latest_checkpoint) = Default::default();
        Self {
            state,
            move_step,
            replication,
            is_checkpointing,
            unanswered,
            move_requests,
            latest_step,
            latest_checkpoint,
        }
    }

    fn apply_operation(&mut self, operation: Operation) {
        match operation {
            Operation::Answer { is_failure, is_converged, overtakes_wait } => {
                self.answer_request(is_failure, is_converged, overtakes_wait);
            }
            Operation::Serialize => {
                let encoded = serde_json::to_vec(&self.state).unwrap();
                self.state = serde_json::from_slice(&encoded).unwrap();
            }
            Operation::SetReplication(true) if self.move_step.is_some() => {}
            Operation::SetReplication(is_on) => self.set_replication(is_on),
            Operation::AdvanceReplication => self.advance_replication(),
            // The SDK defers the steps of a move until a checkpoint has ended.
            _ if self.is_checkpointing => {}
            Operation::StartMove if self.move_step.is_none() && self.replication != Some(false) => {
                (self.move_step, self.move_requests) = (Some(MoveStep::Preparing), Vec::new());
                self.state.handle_prepare();
            }
            Operation::AdvanceMove => self.advance_move(),
            Operation::AbortMove if self.move_step.is_some() => self.abort_move(),
            Operation::StartMove | Operation::AbortMove => {}
        }
        let is_paused = matches!(self.move_step, Some(MoveStep::Freezing | MoveStep::Frozen));
        if is_paused || self.state.checkpoint != Slot::Idle {
            assert!(!self.state.accepts_events());
        }
        match self.move_step {
            Some(MoveStep::Frozen) => assert!(!self.state.accepts_commands()),
            Some(MoveStep::Freezing) => {}
            _ => assert!(self.state.accepts_commands()),
        }
    }

    fn send_request(&mut self, request: Request) {
        let has_rival = |(other, is_obsolete): &(Request, bool)| {
            !is_obsolete && other.kind.has_parts() == request.kind.has_parts()
        };
        assert!(!self.unanswered.iter().any(has_rival), "{request:?}, {:?}", self.unanswered);
        self.unanswered.push((request, false));
        if request.kind == RequestKind::Checkpoint {
            self.latest_checkpoint = Some(request);
            return;
        }
        self.latest_step = Some(request);
        self.move_requests.push(request.kind);
        self.move_requests.dedup();
    }

    /// Each answer's payload is the id of its request.
    fn answer_request(&mut self, is_failure: bool, is_converged: bool, overtakes_wait: bool) {
        let can_answer = |(request, is_obsolete): &(Request, bool)| {
            !overtakes_wait || *is_obsolete || request.kind.has_parts()
        };
        let Some(index) = self.unanswered.iter().position(can_answer) else { return };
        if self.state.has_checkpoint() {
            return;
        }
        let (Request { id, kind }, is_obsolete) = self.unanswered.remove(index);
        if kind.has_parts() {
            let expected = match (is_obsolete, kind) {
                (true, _) => Effect::None,
                (false, RequestKind::Checkpoint) => Effect::CopyCheckpointPart,
                (false, _) => Effect::CopyPart,
            };
            assert_eq!(self.state.handle_reply(Reply::Part, 7, b"").unwrap(), expected);
        }
        let reply = if is_failure { Reply::Failed } else { kind.get_frame_types().1 };
        let frame_id = match self.state.version {
            Version::V4 => id.0,
            Version::V3 => u64::from(is_failure && kind == RequestKind::Checkpoint),
        };
        let effect = self.state.handle_reply(reply, frame_id, &encode_id(id)).unwrap();
        assert!(!is_obsolete || effect == Effect::None, "{effect:?}");
        if is_converged && matches!(effect, Effect::EndSlice { .. }) {
            self.state.handle_convergence();
        }
    }

    fn advance_move(&mut self) {
        match self.move_step {
            Some(MoveStep::Preparing) => match self.state.poll_preparation(true, Duration::ZERO) {
                Progress::Pending => self.assert_answer_due(),
                Progress::Send(request) => self.send_request(request),
                Progress::Ready(Ok(Readiness::Converged)) => {
                    let request = self.state.start_quiesce(Duration::ZERO).unwrap();
                    self.send_request(request);
                }
                Progress::Ready(Ok(Readiness::Prepared)) => {
                    use RequestKind::{Copy, Drain, Quiesce};
                    let step_count = if self.state.version == Version::V3 { 3 } else { 5 };
                    assert_eq!(
                        self.move_requests,
                        [Copy, Drain, Copy, Quiesce, Copy][..step_count]
                    );
                    self.move_step = Some(MoveStep::Freezing);
                    self.advance_move();
                }
                Progress::Ready(Err(failure)) => {
                    assert_answer_of(self.latest_step, Err(failure));
                    self.abort_move();
                }
            },
            Some(MoveStep::Freezing) => match self.state.poll_freeze() {
                Progress::Pending => self.assert_answer_due(),
                Progress::Send(request) => self.send_request(request),
                Progress::Ready(answer) => {
                    self.move_step = Some(MoveStep::Frozen);
                    if !assert_answer_of(self.latest_step, answer) {
                        assert!(self.state.accepts_commands());
                        self.abort_move();
                    }
                }
            },
            _ => {}
        }
    }

    fn advance_replication(&mut self) {
        if self.replication == Some(false) {
            match self.state.poll_preparation(true, Duration::ZERO) {
                Progress::Pending => self.assert_answer_due(),
                Progress::Send(request) => self.send_request(request),
                Progress::Ready(Ok(_)) => self.replication = Some(true),
                Progress::Ready(Err(_)) => self.set_replication(false),
            }
        } else if self.replication == Some(true)
            && matches!(self.move_step, None | Some(MoveStep::Preparing))
        {
            self.is_checkpointing = true;
            match self.state.poll_checkpoint() {
                Progress::Pending => self.assert_answer_due(),
                Progress::Send(request) => self.send_request(request),
                Progress::Ready(answer) => {
                    self.is_checkpointing = false;
                    if !assert_answer_of(self.latest_checkpoint, answer) {
                        self.set_replication(false);
                    }
                }
            }
        }
    }

    fn set_replication(&mut self, is_on: bool) {
        for (request, is_obsolete) in &mut self.unanswered {
            *is_obsolete |= self.move_step.is_none() || request.kind == RequestKind::Checkpoint;
        }
        (self.replication, self.is_checkpointing) = (is_on.then_some(false), false);
        self.state.handle_replication(is_on);
    }

    fn abort_move(&mut self) {
        self.unanswered.iter_mut().for_each(|(_, is_obsolete)| *is_obsolete = true);
        self.move_step = None;
        self.state.handle_resumption();
    }

    /// A poll that is pending without such a request would never be ready.
    fn assert_answer_due(&self) {
        assert!(self.unanswered.iter().any(|(_, is_obsolete)| !is_obsolete), "{:?}", self.state);
    }
}

fn encode_id(id: RequestId) -> Vec<u8> {
    format!("{:08}", id.0).into()
}

/// Returns whether the answer is a success.
fn assert_answer_of(request: Option<Request>, answer: Result<Vec<u8>, Failure>) -> bool {
    let is_success = answer.is_ok();
    let payload = answer.unwrap_or_else(|(Failure::Failed(it) | Failure::Refused(it))| it.into());
    assert_eq!(payload, encode_id(request.unwrap().id));
    is_success
}

fn generate_operation() -> impl Strategy<Value = Operation> {
    let answer = (prop::bool::weighted(0.08), prop::bool::weighted(0.8), any::<bool>());
    prop_oneof![
        3 => Just(Operation::StartMove),
        16 => Just(Operation::AdvanceMove),
        1 => Just(Operation::AbortMove),
        1 => any::<bool>().prop_map(Operation::SetReplication),
        8 => Just(Operation::AdvanceReplication),
        16 => answer.prop_map(|(is_failure, is_converged, overtakes_wait)| {
            Operation::Answer { is_failure, is_converged, overtakes_wait }
        }),
        1 => Just(Operation::Serialize),
    ]
}

proptest! {
    #[test]
    fn every_answer_reaches_only_its_request(
        version in prop_oneof![Just(Version::V3), Just(Version::V4)],
        operations in prop::collection::vec(generate_operation(), 0..600),
    ) {
        let mut model = Model::new(version);
        operations.into_iter().for_each(|operation| model.apply_operation(operation));
    }

    #[test]
    fn arbitrary_replies_do_not_panic(
        operations in prop::collection::vec(generate_operation(), 0..100),
        replies in prop::collection::vec((96..108u8, 0..30u64, any::<Vec<u8>>()), 1..5),
    ) {
        let mut model = Model::new(Version::V4);
        operations.into_iter().for_each(|operation| model.apply_operation(operation));
        for (frame_type, id, payload) in replies {
            let _ = model.state.handle_reply(Reply::from_repr(frame_type).unwrap(), id, &payload);
        }
    }
}

#[test]
fn unrequested_or_mismatched_reply_is_an_error() {
    for reply in (0..=u8::MAX).filter_map(Reply::from_repr) {
        for version in [Version::V3, Version::V4] {
            assert!(ChildState::new(version).handle_reply(reply, 0, b"").is_err(), "{reply:?}");
        }
    }
    let mut state = ChildState::new(Version::V4);
    let request = state.start_restore();
    assert!(state.handle_reply(Reply::Restored, request.id.0 + 1, b"").is_err());
    assert!(state.handle_reply(Reply::Synced, request.id.0, b"").is_err());
}

#[test]
fn target_is_busy_until_the_child_confirms_its_parts() {
    let mut state = ChildState::new(Version::V4);
    state.handle_restored_part();
    let Progress::Send(Request { id, kind: RequestKind::Sync }) = state.poll_restore() else {
        panic!("expected Sync");
    };
    assert_eq!(state.poll_restore(), Progress::Pending);
    state.handle_reply(Reply::Synced, id.0, b"").unwrap();
    assert_eq!(state.poll_restore(), Progress::Ready(Ok(Vec::new())));
    assert!(!state.accepts_commands());
}

#[test]
fn unanswered_drain_fails_at_its_deadline() {
    let mut state = ChildState::new(Version::V4);
    state.handle_prepare();
    state.handle_convergence();
    assert!(matches!(state.poll_preparation(true, Duration::ZERO), Progress::Send(_)));
    assert_eq!(state.poll_preparation(true, WORK_TIMEOUT / 2), Progress::Pending);
    assert!(matches!(state.poll_preparation(true, WORK_TIMEOUT), Progress::Ready(Err(_))));
}
