//! An exhaustive check of an abstract recall, by which a move's source gets its service back.
//!
//! The source has released, and keeps its frozen state. A message is a fact that stays true, so acting
//! on it at any later time covers delay, loss and duplication. Control may recall at any time, so the
//! target may be alive. Gateway 0 is registered at the start, and gateway 1 may register at any time.

use stateright::{Checker, Model, Property};

/// A departure from the protocol.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Bug {
    ResumeBeforeConfirmation,
    ResumeAfterDiscard,
    ReportBeforeFence,
    IgnoreAcknowledgements,
    IgnoreOutboundSessions,
    TrustUpgradedProcess,
    IgnoreRosterChange,
    TrustMissingAnswer,
}

#[derive(Debug, Default, Clone, Copy, PartialEq, Eq, Hash)]
enum Source {
    #[default]
    Retaining,
    Discarded,
    Resumed,
}

#[derive(Debug, Default, Clone, Copy, PartialEq, Eq, Hash)]
enum Route {
    #[default]
    Granted,
    Completed,
    Recalled,
    Confirmed,
    TakenOver,
}

#[derive(Debug, Default, Clone, Copy, PartialEq, Eq, Hash)]
struct Gateway {
    is_registered: bool,
    /// It runs release 0.5.0, which fences but does not answer.
    is_outdated: bool,
    has_fence: bool,
    /// What its current process remembers.
    has_accepted: bool,
    is_upgraded: bool,
    /// The heartbeat that control has. `Some(None)` confirms the fence without an answer.
    answer: Option<Option<bool>>,
}

#[derive(Debug, Default, Clone, Copy, PartialEq, Eq, Hash)]
struct State {
    source: Source,
    route: Route,
    gateways: [Gateway; 2],
    has_roster_change: bool,
    has_source_discarded: bool,
    /// A client or a destination has output that the source's state lacks.
    is_output_revealed: bool,
    /// A gateway has freed input that the source's state lacks.
    is_input_freed: bool,
}

impl State {
    fn can_reach_target(&self, gateway_index: usize) -> bool {
        let gateway = self.gateways[gateway_index];
        gateway.is_registered && !gateway.has_fence
    }

    fn is_fence_committed(&self) -> bool {
        matches!(self.route, Route::Recalled | Route::Confirmed | Route::TakenOver)
    }
}

struct Protocol(Option<Bug>);

impl Model for Protocol {
    type State = State;
    type Action = State;

    fn init_states(&self) -> Vec<State> {
        let create_state = |is_outdated| {
            let gateway = Gateway { is_registered: true, is_outdated, ..Gateway::default() };
            State { gateways: [gateway, Gateway::default()], ..State::default() }
        };
        [false, true].map(create_state).into()
    }

    fn actions(&self, state: &State, states: &mut Vec<State>) {
        let has_bug = |bug| self.0 == Some(bug);
        let mut add_step = |is_enabled: bool, change: &dyn Fn(&mut State)| {
            let mut next = *state;
            change(&mut next);
            states.extend(is_enabled.then_some(next));
        };
        for (index, gateway) in state.gateways.into_iter().enumerate() {
            let is_linked = state.can_reach_target(index);
            add_step(is_linked, &|next| {
                (next.is_output_revealed, next.gateways[index].has_accepted) = (true, true);
            });
            add_step(is_linked, &|next| {
                next.is_input_freed = true;
                next.gateways[index].has_accepted |= !has_bug(Bug::IgnoreAcknowledgements);
            });
            add_step(is_linked, &|next| {
                next.is_output_revealed = true;
                next.gateways[index].has_accepted |= !has_bug(Bug::IgnoreOutboundSessions);
            });
            add_step(state.is_fence_committed(), &|next| next.gateways[index].has_fence = true);
            let can_answer = gateway.has_fence || has_bug(Bug::ReportBeforeFence);
            add_step(gateway.is_registered && can_answer, &|next| {
                let is_known = !gateway.is_outdated
                    && (!gateway.is_upgraded || has_bug(Bug::TrustUpgradedProcess));
                next.gateways[index].answer = Some(is_known.then_some(gateway.has_accepted));
            });
            add_step(gateway.is_registered, &|next| {
                let upgraded = Gateway { is_upgraded: true, is_outdated: false, ..gateway };
                next.gateways[index] = Gateway { has_accepted: false, ..upgraded };
            });
            // A start or a restart. The process reads the map before it serves.
            add_step(true, &|next| {
                let has_fence = state.is_fence_committed();
                next.gateways[index] =
                    Gateway { is_registered: true, has_fence, ..Gateway::default() };
                next.has_roster_change = true;
            });
        }

        add_step(state.source == Source::Retaining, &|next| {
            (next.source, next.has_source_discarded) = (Source::Discarded, true);
        });
        let is_named = state.route == Route::Confirmed
            || state.route == Route::Recalled && has_bug(Bug::ResumeBeforeConfirmation);
        let has_state = state.source == Source::Retaining || has_bug(Bug::ResumeAfterDiscard);
        add_step(is_named && has_state, &|next| next.source = Source::Resumed);

        add_step(state.route == Route::Granted, &|next| next.route = Route::Completed);
        add_step(state.route == Route::Granted, &|next| next.route = Route::Recalled);
        add_step(state.route == Route::Recalled, &|next| next.route = Route::TakenOver);
        let is_clear = |gateway: &Gateway| match gateway.answer {
            Some(answer) => !answer.unwrap_or(!has_bug(Bug::TrustMissingAnswer)),
            None => !gateway.is_registered,
        };
        let can_confirm = state.route == Route::Recalled
            && (!state.has_roster_change || has_bug(Bug::IgnoreRosterChange))
            && state.gateways.iter().all(is_clear);
        add_step(can_confirm, &|next| next.route = Route::Confirmed);
    }

    fn next_state(&self, _: &State, next: State) -> Option<State> {
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let always = Property::<Self>::always;
        vec![
            always("one instance serves", |_, state| {
                state.source != Source::Resumed || !(0..2).any(|it| state.can_reach_target(it))
            }),
            always("output is exact", |_, state| {
                !(state.source == Source::Resumed && state.is_output_revealed)
            }),
            always("input is exact", |_, state| {
                !(state.source == Source::Resumed && state.is_input_freed)
            }),
            always("resumed state exists", |_, state| {
                !(state.source == Source::Resumed && state.has_source_discarded)
            }),
            Property::sometimes("source resumes", |_, state: &State| {
                state.source == Source::Resumed
            }),
        ]
    }
}

#[test]
fn recall_has_no_counterexample() {
    Protocol(None).checker().spawn_bfs().join().assert_properties();
}

#[test]
fn each_rule_of_a_recall_prevents_a_counterexample() {
    for (bug, property) in [
        (Bug::ResumeBeforeConfirmation, "one instance serves"),
        (Bug::ResumeAfterDiscard, "resumed state exists"),
        (Bug::ReportBeforeFence, "one instance serves"),
        (Bug::IgnoreAcknowledgements, "input is exact"),
        (Bug::IgnoreOutboundSessions, "output is exact"),
        (Bug::TrustUpgradedProcess, "output is exact"),
        (Bug::IgnoreRosterChange, "output is exact"),
        (Bug::TrustMissingAnswer, "output is exact"),
    ] {
        let checker = Protocol(Some(bug)).checker().spawn_bfs().join();
        assert!(checker.discovery(property).is_some(), "{bug:?} does not break {property:?}");
    }
}
