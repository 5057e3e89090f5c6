//! An exhaustive check of an abstract handover and takeover.
//!
//! One move is granted. A message is a fact that stays true, so acting on it at any later time
//! covers delay, loss and duplication. A crashed or paused node is one that takes no more steps.
//! Gateway 0 has the tunnel; gateway 1 may register at any time.

use stateright::{Checker, Model, Property};

const FRAME_COUNT: u8 = 2;

/// A departure from the protocol.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Bug {
    AcknowledgeWhileFrozen,
    ConfirmTunnelWhileFrozen,
    ActivateOnTimeout,
    ReleaseAfterAbort,
    ExitWithoutRedirect,
    ListGatewaysBeforeFence,
    FenceOnlyHolder,
    RemoveGatewayAtHolderOnly,
}

#[derive(Debug, Default, Clone, Copy, PartialEq, Eq, Hash)]
enum Source {
    #[default]
    Preparing,
    Frozen,
    Aborted,
    Released,
    Exited,
}

#[derive(Debug, Default, Clone, Copy, PartialEq, Eq, Hash)]
enum Target {
    #[default]
    Empty,
    Staged,
    Active,
}

/// Who holds the service, as control or a gateway sees it. It only advances.
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum View {
    #[default]
    Source,
    Target,
    Fenced,
}

#[derive(Debug, Default, Clone, Copy, PartialEq, Eq, Hash)]
struct Instance {
    /// The received position, if it has the tunnel.
    tunnel: Option<u8>,
    is_stopped: bool,
    /// It has acknowledged the removal of gateway 0.
    has_removal: bool,
}

#[derive(Debug, Default, Clone, Copy, PartialEq, Eq, Hash)]
struct State {
    source: Source,
    target: Target,
    /// Indexed by `View::Source` and `View::Target`.
    instances: [Instance; 2],
    checkpoint: Option<Instance>,
    route: View,
    /// `None` until the gateway registers.
    gateways: [Option<View>; 2],
    /// The acknowledged position, once the tunnel is confirmed.
    acknowledged: Option<u8>,
    delivered_count: u8,
    has_wrong_delivery: bool,
    is_gateway_removed: bool,
    /// The gateways whose confirmation the takeover needs.
    fence_gateways: Option<[bool; 2]>,
    has_new_generation: bool,
}

impl State {
    fn is_running(&self, index: usize) -> bool {
        let is_holder = [
            matches!(self.source, Source::Preparing | Source::Aborted),
            self.target == Target::Active,
        ];
        is_holder[index] && !self.instances[index].is_stopped
    }

    fn is_released(&self) -> bool {
        matches!(self.source, Source::Released | Source::Exited)
    }

    /// Returns the index of the instance that accepts a link from the gateway.
    fn find_peer(&self, gateway_index: usize) -> Option<usize> {
        let index = self.gateways[gateway_index]? as usize;
        let instance = self.instances.get(index)?;
        (!(instance.is_stopped || gateway_index == 0 && instance.has_removal)).then_some(index)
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
        if is_enabled {
            let mut next = *self.state;
            change(&mut next);
            self.states.push(next);
        }
    }

    fn has_bug(&self, bug: Bug) -> bool {
        self.bug == Some(bug)
    }

    fn add_tunnel_steps(&mut self) {
        let state = self.state;
        let Some(index) = state.find_peer(0) else { return };
        let is_running = state.is_running(index);
        let is_frozen = index == 0 && state.source == Source::Frozen;
        let can_create = is_running || is_frozen && self.has_bug(Bug::ConfirmTunnelWhileFrozen);
        let tunnel = state.instances[index].tunnel;
        self.add_step(can_create && tunnel.is_none() && state.acknowledged.is_none(), |next| {
            next.instances[index].tunnel = Some(0);
        });
        self.add_step(index == 0 || is_running, |next| {
            next.acknowledged = next.acknowledged.max(tunnel)
        });
        let Some(position) = state.acknowledged.and(tunnel).filter(|it| *it < FRAME_COUNT) else {
            return;
        };
        self.add_step(is_running, |next| {
            next.has_wrong_delivery |= position != next.delivered_count;
            next.delivered_count += 1;
            next.instances[index].tunnel = Some(position + 1);
        });
        self.add_step(is_frozen && self.has_bug(Bug::AcknowledgeWhileFrozen), |next| {
            next.acknowledged = Some(position + 1);
        });
    }

    fn add_handover_steps(&mut self) {
        let state = self.state;
        let [source, target] = state.instances;
        let is_source_in = |phase| !source.is_stopped && state.source == phase;
        self.add_step(is_source_in(Source::Preparing), |next| {
            (next.source, next.checkpoint) = (Source::Frozen, Some(source));
        });
        self.add_step(is_source_in(Source::Preparing) || is_source_in(Source::Frozen), |next| {
            next.source = Source::Aborted;
        });
        if let Some(checkpoint) = state.checkpoint {
            self.add_step(state.target == Target::Empty && !target.is_stopped, |next| {
                next.target = Target::Staged;
                next.instances[1].tunnel = checkpoint.tunnel;
                next.instances[1].has_removal |= checkpoint.has_removal;
            });
        }
        let can_release = is_source_in(Source::Frozen)
            || is_source_in(Source::Aborted) && self.has_bug(Bug::ReleaseAfterAbort);
        self.add_step(can_release && state.target == Target::Staged, |next| {
            next.source = Source::Released
        });
        let can_activate = state.is_released() || self.has_bug(Bug::ActivateOnTimeout);
        self.add_step(can_activate && state.target == Target::Staged, |next| {
            next.target = Target::Active
        });
        self.add_step(state.is_released(), |next| next.route = next.route.max(View::Target));
        let is_known = state.route > View::Source && !state.gateways.contains(&Some(View::Source));
        let can_exit = is_known || self.has_bug(Bug::ExitWithoutRedirect);
        self.add_step(can_exit && is_source_in(Source::Released), |next| {
            next.source = Source::Exited
        });
        for (index, view) in state.gateways.into_iter().enumerate() {
            self.add_step(true, |next| next.gateways[index] = view.max(Some(state.route)));
            let is_redirected = is_source_in(Source::Released) && state.find_peer(index) == Some(0);
            self.add_step(is_redirected, |next| next.gateways[index] = Some(View::Target));
        }
    }

    fn add_takeover_steps(&mut self) {
        let state = self.state;
        let is_fenced = state.route == View::Fenced;
        let listed = state.fence_gateways.or(Some(state.gateways.map(|view| view.is_some())));
        self.add_step(self.has_bug(Bug::ListGatewaysBeforeFence), |next| {
            next.fence_gateways = listed
        });
        self.add_step(true, |next| (next.route, next.fence_gateways) = (View::Fenced, listed));
        self.add_step(true, |next| next.is_gateway_removed = true);
        for index in 0..2 {
            self.add_step(state.is_gateway_removed, |next| {
                next.instances[index].has_removal = true
            });
            self.add_step(is_fenced, |next| next.instances[index].is_stopped = true);
        }
        let [source, target] = state.instances;
        let are_stopped =
            source.is_stopped && (target.is_stopped || self.has_bug(Bug::FenceOnlyHolder));
        let is_removal_confirmed = source.has_removal
            && (target.has_removal || self.has_bug(Bug::RemoveGatewayAtHolderOnly));
        let are_gateways_fenced = (0..2).all(|index| {
            state.fence_gateways.is_some_and(|listed| !listed[index])
                || state.gateways[index] == Some(View::Fenced)
                || index == 0 && is_removal_confirmed
        });
        self.add_step(is_fenced && (are_stopped || are_gateways_fenced), |next| {
            next.has_new_generation = true
        });
    }
}

struct Protocol(Option<Bug>);

impl Model for Protocol {
    type State = State;
    type Action = State;

    fn init_states(&self) -> Vec<State> {
        vec![State { gateways: [Some(View::Source), None], ..State::default() }]
    }

    fn actions(&self, state: &State, states: &mut Vec<State>) {
        let mut successors = Successors { state, bug: self.0, states };
        successors.add_tunnel_steps();
        successors.add_handover_steps();
        successors.add_takeover_steps();
    }

    fn next_state(&self, _: &State, next: State) -> Option<State> {
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let always = Property::<Self>::always;
        let sometimes = Property::<Self>::sometimes;
        vec![
            always("one holder", |_, state| !(state.is_running(0) && state.is_running(1))),
            always("exactly once", |_, state| !state.has_wrong_delivery),
            always("tunnel resumes", |_, state| {
                (0..2).all(|index| {
                    !state.is_running(index) || state.acknowledged <= state.instances[index].tunnel
                })
            }),
            always("stale gateway is redirected", |_, state| {
                state.source != Source::Exited || !state.gateways.contains(&Some(View::Source))
            }),
            always("old generation is unreachable", |_, state| {
                let mut peers = (0..2).filter_map(|index| state.find_peer(index));
                !(state.has_new_generation && peers.any(|index| state.is_running(index)))
            }),
            sometimes("move completes", |_, state| {
                state.instances.map(|instance| instance.tunnel) == [Some(1), Some(FRAME_COUNT)]
            }),
            sometimes("takeover passes a dead gateway", |_, state| {
                state.has_new_generation
                    && state.is_running(0)
                    && state.gateways[0] == Some(View::Source)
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
        (Bug::AcknowledgeWhileFrozen, "tunnel resumes"),
        (Bug::ConfirmTunnelWhileFrozen, "tunnel resumes"),
        (Bug::ActivateOnTimeout, "one holder"),
        (Bug::ReleaseAfterAbort, "exactly once"),
        (Bug::ExitWithoutRedirect, "stale gateway is redirected"),
        (Bug::ListGatewaysBeforeFence, "old generation is unreachable"),
        (Bug::FenceOnlyHolder, "old generation is unreachable"),
        (Bug::RemoveGatewayAtHolderOnly, "old generation is unreachable"),
    ] {
        let checker = Protocol(Some(bug)).checker().spawn_bfs().join();
        assert!(checker.discovery(property).is_some(), "{bug:?} does not break {property:?}");
    }
}
