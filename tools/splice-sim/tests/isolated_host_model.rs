//! An exhaustive check of a replicated move in which one host keeps only its connection to control.
//!
//! The source, its replica, the target and the next replica start on four, three or two hosts. One
//! host is isolated at any step. A message is a fact that stays true, as in `model.rs`. A timeout
//! expires only if its answer can never arrive, so the simulator has to check the durations.

use stateright::{Checker, Model, Property};

const SOURCE: usize = 0;
const REPLICA: usize = 1;
const TARGET: usize = 2;
const NEXT_REPLICA: usize = 3;

/// The host of each instance.
const LAYOUTS: [[u8; 4]; 4] = [[0, 1, 2, 3], [0, 1, 1, 2], [0, 1, 2, 0], [0, 1, 1, 0]];

/// A departure from the protocol.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Bug {
    SkipPingAtRelease,
    DropReplicaAfterSlowCopy,
    DiscardRequestOfNextReplica,
    ActivateReleasedReplica,
}

#[derive(Debug, Default, Clone, Copy, PartialEq, Eq, Hash)]
enum Phase {
    /// A target or replica without a checkpoint.
    #[default]
    Empty,
    /// A target or replica that can activate.
    Stored,
    Active,
    Frozen,
    /// A source whose release waits for its replica.
    Releasing,
    /// A source that has revealed its release, or a replica that has stored it.
    Released,
}

#[derive(Debug, Default, Clone, Copy, PartialEq, Eq, Hash)]
struct Instance {
    phase: Phase,
    /// Control has told it to stop.
    is_stopped: bool,
    /// Control has this replica's request for its promotion.
    has_requested_promotion: bool,
}

#[derive(Debug, Default, Clone, Copy, PartialEq, Eq, Hash)]
struct State {
    hosts: [u8; 4],
    isolated_host: Option<u8>,
    instances: [Instance; 4],
    /// The indexes of the holder and its replica in the map.
    holder: usize,
    replica: Option<usize>,
    is_granted: bool,
    is_aborted: bool,
    /// The target's replica has acknowledged the target's own first checkpoint.
    is_copy_complete: bool,
    /// The next replica has asked for its promotion while the move was still granted.
    has_early_request: bool,
}

impl State {
    fn is_isolated(&self, index: usize) -> bool {
        self.isolated_host == Some(self.hosts[index])
    }

    fn can_connect(&self, first: usize, second: usize) -> bool {
        self.is_isolated(first) == self.is_isolated(second)
    }

    fn is_in(&self, index: usize, phase: Phase) -> bool {
        self.instances[index].phase == phase
    }

    /// Returns whether the output of `index` passes its gate.
    fn can_reveal_output(&self, index: usize) -> bool {
        let has_replica = matches!(index, SOURCE | TARGET);
        let is_dropped = self.holder == index && self.replica.is_none();
        self.is_in(index, Phase::Active)
            && (!has_replica
                || is_dropped
                || self.is_in(index + 1, Phase::Stored) && self.can_connect(index, index + 1))
    }

    fn is_serving(&self) -> bool {
        !self.is_granted && !self.is_isolated(self.holder) && self.can_reveal_output(self.holder)
    }

    fn keep_only_holder(&mut self, holder: usize) {
        for index in self.replica.take().into_iter().chain([self.holder]) {
            self.instances[index].is_stopped = index != holder;
        }
        self.holder = holder;
    }

    fn end_grant(&mut self, stopped_indexes: [usize; 2]) {
        self.is_granted = false;
        stopped_indexes.into_iter().for_each(|index| self.instances[index].is_stopped = true);
    }
}

/// Collects the successors of one state.
struct Successors<'a> {
    state: &'a State,
    bug: Option<Bug>,
    states: &'a mut Vec<State>,
}

impl Successors<'_> {
    fn add_step(&mut self, is_enabled: bool, change: impl FnOnce(&mut State)) {
        let mut next = *self.state;
        if is_enabled {
            change(&mut next);
        }
        self.states.extend((next != *self.state).then_some(next));
    }

    fn set_phase(&mut self, index: usize, previous: Phase, is_enabled: bool, phase: Phase) {
        let is_enabled = is_enabled && self.state.is_in(index, previous);
        self.add_step(is_enabled, |next| next.instances[index].phase = phase);
    }

    fn has_bug(&self, bug: Bug) -> bool {
        self.bug == Some(bug)
    }

    fn add_move_steps(&mut self) {
        use Phase::*;
        let state = self.state;
        self.set_phase(SOURCE, Active, state.is_granted && !state.is_aborted, Frozen);
        self.add_step(state.is_in(SOURCE, Frozen), |next| {
            (next.instances[SOURCE].phase, next.is_aborted) = (Active, true);
        });
        let can_transfer = state.is_in(SOURCE, Frozen) && state.can_connect(SOURCE, TARGET);
        self.set_phase(TARGET, Empty, can_transfer, Stored);
        let can_relay = state.is_in(TARGET, Stored) && state.can_connect(TARGET, NEXT_REPLICA);
        self.set_phase(NEXT_REPLICA, Empty, can_relay, Stored);
        self.set_phase(
            SOURCE,
            Frozen,
            can_transfer && state.is_in(NEXT_REPLICA, Stored),
            Releasing,
        );

        let reaches_replica = state.can_connect(SOURCE, REPLICA);
        self.set_phase(
            REPLICA,
            Stored,
            state.is_in(SOURCE, Releasing) && reaches_replica,
            Released,
        );
        let is_gate_open = state.is_in(REPLICA, Released) && reaches_replica
            || state.holder == SOURCE && state.replica.is_none();
        self.set_phase(SOURCE, Releasing, is_gate_open, Released);
        let is_told = state.is_in(SOURCE, Released) && state.can_connect(SOURCE, TARGET);
        self.set_phase(TARGET, Stored, is_told || state.holder == TARGET, Active);
        self.add_step(
            state.is_in(TARGET, Active) && state.can_connect(TARGET, NEXT_REPLICA),
            |next| next.is_copy_complete = true,
        );

        let is_released = state.is_in(SOURCE, Released) || state.is_in(REPLICA, Released);
        self.add_step(state.is_granted && is_released, |next| {
            next.end_grant([SOURCE, REPLICA]);
            (next.holder, next.replica) = (TARGET, Some(NEXT_REPLICA));
        });
        let is_aborted = state.is_aborted || state.is_in(REPLICA, Active);
        self.add_step(state.is_granted && is_aborted, |next| {
            next.end_grant([TARGET, NEXT_REPLICA])
        });
    }

    fn add_query_steps(&mut self) {
        let state = self.state;
        for index in [REPLICA, NEXT_REPLICA] {
            let is_promoted = state.holder == index;
            self.set_phase(index, Phase::Stored, is_promoted, Phase::Active);
            let can_activate = is_promoted && self.has_bug(Bug::ActivateReleasedReplica);
            self.set_phase(index, Phase::Released, can_activate, Phase::Active);
        }
        let is_unheard =
            |index| state.is_in(index, Phase::Stored) && !state.can_connect(index - 1, index);
        self.add_step(state.is_granted && is_unheard(NEXT_REPLICA), |next| {
            next.has_early_request = true;
        });
        let Some(replica) = state.replica else { return };
        let holder = state.holder;
        // A report of the release may be later than any promotion.
        self.add_step(holder == SOURCE && state.is_in(REPLICA, Phase::Released), |next| {
            next.keep_only_holder(REPLICA);
        });
        let is_request_late = replica == NEXT_REPLICA
            && state.has_early_request
            && self.has_bug(Bug::DiscardRequestOfNextReplica);
        self.add_step(is_unheard(replica), |next| {
            next.instances[replica].has_requested_promotion = true;
        });
        let is_copying =
            holder == TARGET && state.is_in(TARGET, Phase::Active) && !state.is_copy_complete;
        self.add_step(is_copying && self.has_bug(Bug::DropReplicaAfterSlowCopy), |next| {
            next.keep_only_holder(holder);
        });
        if state.can_connect(holder, replica) {
            return;
        }
        let is_ping_sent =
            !(state.is_in(holder, Phase::Releasing) && self.has_bug(Bug::SkipPingAtRelease));
        let reaches_gateway = is_ping_sent && !state.is_isolated(holder);
        let is_contested = state.instances[replica].has_requested_promotion;
        let may_contest = is_contested || is_unheard(replica) && !is_request_late;
        self.add_step(reaches_gateway || !may_contest, |next| next.keep_only_holder(holder));
        self.add_step(!reaches_gateway && is_contested, |next| next.keep_only_holder(replica));
    }
}

struct Protocol(Option<Bug>);

impl Protocol {
    fn list_protocol_steps(&self, state: &State) -> Vec<State> {
        let mut states = Vec::new();
        let mut successors = Successors { state, bug: self.0, states: &mut states };
        successors.add_move_steps();
        successors.add_query_steps();
        states
    }
}

impl Model for Protocol {
    type State = State;
    type Action = State;

    fn init_states(&self) -> Vec<State> {
        let instances = [Phase::Active, Phase::Stored, Phase::Empty, Phase::Empty]
            .map(|phase| Instance { phase, ..Instance::default() });
        let state =
            State { instances, replica: Some(REPLICA), is_granted: true, ..State::default() };
        LAYOUTS.map(|hosts| State { hosts, ..state }).into()
    }

    fn actions(&self, state: &State, states: &mut Vec<State>) {
        states.extend(self.list_protocol_steps(state));
        let hosts = state.hosts.into_iter().filter(|_| state.isolated_host.is_none());
        states.extend(hosts.map(|host| State { isolated_host: Some(host), ..*state }));
    }

    fn next_state(&self, _: &State, next: State) -> Option<State> {
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let always = Property::<Self>::always;
        let sometimes = Property::<Self>::sometimes;
        vec![
            always("one holder", |_, state| {
                (0..4).filter(|&index| state.can_reveal_output(index)).count() <= 1
            }),
            always("only a fault costs the replica", |_, state| {
                state.isolated_host.is_some() || state.replica.is_some() || state.is_granted
            }),
            // Every step makes progress, so each run ends in a state without steps.
            always("a reachable instance serves in the end", |model, state| {
                state.is_serving() || !model.list_protocol_steps(state).is_empty()
            }),
            sometimes("move completes past an isolated replica", |_, state| {
                state.holder == TARGET
                    && state.is_serving()
                    && state.is_isolated(REPLICA)
                    && state.is_in(REPLICA, Phase::Stored)
            }),
            sometimes("next replica replaces an isolated target", |_, state| {
                state.holder == NEXT_REPLICA && state.is_serving() && !state.is_copy_complete
            }),
        ]
    }
}

#[test]
fn protocol_has_no_counterexample() {
    let checker = Protocol(None).checker().spawn_bfs().join();
    println!("{} states", checker.unique_state_count());
    checker.assert_properties();
}

#[test]
fn each_rule_prevents_a_counterexample() {
    for (bug, property) in [
        (Bug::SkipPingAtRelease, "a reachable instance serves in the end"),
        (Bug::DropReplicaAfterSlowCopy, "a reachable instance serves in the end"),
        (Bug::DropReplicaAfterSlowCopy, "only a fault costs the replica"),
        (Bug::DiscardRequestOfNextReplica, "a reachable instance serves in the end"),
        (Bug::ActivateReleasedReplica, "one holder"),
    ] {
        let checker = Protocol(Some(bug)).checker().spawn_bfs().join();
        assert!(checker.discovery(property).is_some(), "{bug:?} does not break {property:?}");
    }
}
