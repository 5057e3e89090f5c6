//! Three gateways with one flow, which moves while its frames and the messages are delayed at random.

use std::collections::VecDeque;

use proptest::prelude::*;

use super::*;

const GATEWAY_COUNT: usize = 3;
const KEY: u32 = 7;

struct Machine {
    index: usize,
    has_socket: bool,
    roster_version: u64,
    lost_peer_index: Option<usize>,
}

impl Environment<u32> for Machine {
    fn has_flow(&self, key: &u32) -> bool {
        self.has_socket && *key == KEY
    }

    fn has_departed(&self, _: &u32) -> bool {
        false
    }

    fn is_responsive(&self, _: PeerId) -> bool {
        true
    }

    fn list_peers(&self) -> Vec<PeerId> {
        (0..GATEWAY_COUNT)
            .filter(|&it| it != self.index && Some(it) != self.lost_peer_index)
            .map(|it| PeerId(it as u64))
            .collect()
    }

    fn get_roster_version(&self) -> u64 {
        self.roster_version
    }
}

enum Message {
    Action(Action<u32>),
    Answer(Answer<u32>),
}

struct Group {
    gateways: Vec<(Locator<u32>, Machine)>,
    /// By sender and receiver, and then by the connection's direction.
    queues: [[[VecDeque<Message>; 2]; GATEWAY_COUNT]; GATEWAY_COUNT],
    now: Instant,
    owner: usize,
    /// The target, and the steps that its batch has made.
    batch: Option<(usize, u8)>,
    delivered_count: usize,
    reset_count: usize,
}

impl Group {
    #[allow(clippy::disallowed_methods)]
    fn new() -> Self {
        let start_time = Instant::now();
        let create_gateway = |index| {
            (
                Locator::new(start_time),
                Machine { index, has_socket: index == 0, roster_version: 1, lost_peer_index: None },
            )
        };
        Self {
            gateways: (0..GATEWAY_COUNT).map(create_gateway).collect(),
            queues: Default::default(),
            now: start_time,
            owner: 0,
            batch: None,
            delivered_count: 0,
            reset_count: 0,
        }
    }

    fn run_actions(&mut self) {
        for (index, (locator, machine)) in self.gateways.iter_mut().enumerate() {
            for action in locator.poll_actions(machine, self.now) {
                let (peer, direction) = match &action {
                    Action::Deliver(_) => {
                        assert!(machine.has_socket && !locator.is_held(&KEY));
                        self.delivered_count += 1;
                        continue;
                    }
                    Action::HandleOwnerless(..) => {
                        self.reset_count += 1;
                        continue;
                    }
                    Action::Forward(peer, ..) | Action::Ask(peer, _) => (peer, 0),
                    Action::Disown(peer, _) => (peer, 1),
                };
                self.queues[index][peer.0 as usize][direction].push_back(Message::Action(action));
            }
        }
    }

    fn send_frame(&mut self, index: usize) {
        let (locator, machine) = &mut self.gateways[index];
        match machine.has_socket && !locator.is_held(&KEY) {
            true => self.delivered_count += 1,
            false => locator.route_frame(KEY, vec![0], None, machine),
        }
        self.run_actions();
    }

    /// Returns whether the queue had a message.
    fn deliver_message(&mut self, queue_index: usize) -> bool {
        let (from, to) = (queue_index / 2 % GATEWAY_COUNT, queue_index / 2 / GATEWAY_COUNT);
        let Some(message) = self.queues[from][to][queue_index % 2].pop_front() else {
            return false;
        };
        let ((locator, machine), sender) = (&mut self.gateways[to], PeerId(from as u64));
        match message {
            Message::Action(Action::Forward(.., frame)) => {
                locator.route_frame(KEY, frame, Some(sender), machine);
            }
            Message::Action(Action::Ask(_, query)) => {
                let answer = locator.answer_query(query, machine, self.now);
                self.queues[to][from][1].push_back(Message::Answer(answer));
            }
            Message::Action(Action::Disown(_, key)) => locator.forget_owner(key, sender),
            Message::Action(Action::Deliver(_) | Action::HandleOwnerless(..)) => unreachable!(),
            Message::Answer(answer) => locator.handle_answer(sender, answer, machine, self.now),
        }
        self.run_actions();
        true
    }

    fn deliver_all(&mut self) {
        let queue_indexes = 0..2 * GATEWAY_COUNT * GATEWAY_COUNT;
        let is_idle = |_| queue_indexes.clone().filter(|&it| self.deliver_message(it)).count() == 0;
        assert!((0..10_000).any(is_idle), "a frame circulates");
    }

    fn advance_batch(&mut self, next_target: usize, should_commit: bool) {
        let (target, step) = self.batch.take().unwrap_or((next_target, 0));
        let Ok([source, (locator, machine)]) = self.gateways.get_disjoint_mut([self.owner, target])
        else {
            return;
        };
        self.batch = Some((target, step + 1));
        match (step, should_commit) {
            (0, _) => source.0.hold_flows(&[KEY], Holder::Source),
            (1, _) => {
                locator.hold_flows(&[KEY], Holder::Target);
                machine.has_socket = true;
            }
            (2, false) => {
                source.0.release_flows(&[KEY], None, &source.1, self.now);
                machine.has_socket = false;
                locator.release_flows(&[KEY], None, machine, self.now);
                self.batch = None;
            }
            (2, true) => source.1.has_socket = false,
            (3, _) => locator.release_flows(&[KEY], None, machine, self.now),
            _ => {
                source.0.release_flows(&[KEY], Some(PeerId(target as u64)), &source.1, self.now);
                (self.owner, self.batch) = (target, None);
            }
        }
        self.run_actions();
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(2000))]

    #[test]
    fn moving_flow_is_never_reset(steps in prop::collection::vec((0..16, 0..18_usize), 0..300)) {
        let mut group = Group::new();
        for (kind, argument) in steps {
            match kind {
                0 | 1 => group.send_frame(argument % GATEWAY_COUNT),
                2..6 => group.advance_batch(argument % GATEWAY_COUNT, argument > 3),
                6 => group.now += Duration::from_millis(30 * argument as u64),
                _ => _ = group.deliver_message(argument),
            }
        }
        while group.batch.is_some() {
            group.advance_batch(0, true);
        }
        group.deliver_all();
        let expected_count = group.delivered_count + GATEWAY_COUNT;
        (0..GATEWAY_COUNT).for_each(|index| group.send_frame(index));
        group.deliver_all();
        prop_assert_eq!((group.reset_count, group.delivered_count), (0, expected_count));
    }
}

#[test]
fn flow_that_moves_between_two_answers_is_not_reset() {
    let mut group = Group::new();
    group.send_frame(2);
    assert!(group.deliver_message(2 * (GATEWAY_COUNT + 2)), "gateway 1 answers first");
    (0..5).for_each(|_| group.advance_batch(1, true));
    group.deliver_all();
    assert_eq!((group.owner, group.reset_count), (1, 0));
}

#[test]
fn ended_flow_is_reset_once_every_peer_is_certain() {
    let mut group = Group::new();
    group.send_frame(2);
    group.deliver_all();
    group.gateways[0].1.has_socket = false;
    // Gateway 1 knows of a gateway that the others do not.
    group.gateways[1].1.roster_version = 2;
    group.send_frame(2);
    group.deliver_all();
    assert_eq!((group.delivered_count, group.reset_count), (1, 0));
    group.gateways.iter_mut().for_each(|(_, machine)| machine.roster_version = 2);
    // These answers are late.
    group.send_frame(2);
    group.now += SEARCH_TIMEOUT;
    group.deliver_all();
    assert_eq!(group.reset_count, 0);
    group.send_frame(2);
    group.deliver_all();
    assert_eq!(group.reset_count, 1);
}

#[test]
fn search_ends_despite_a_lost_query_or_peer() {
    for is_peer_lost in [false, true] {
        let mut group = Group::new();
        group.gateways[0].1.has_socket = false;
        group.send_frame(2);
        group.queues[2][1][0].clear();
        group.deliver_all();
        assert_eq!(group.reset_count, 0);
        group.gateways[2].1.lost_peer_index = is_peer_lost.then_some(1);
        group.now += RETRY_INTERVAL;
        group.run_actions();
        assert_eq!(group.queues[2][1][0].is_empty(), is_peer_lost);
        group.deliver_all();
        assert_eq!(group.reset_count, 1);
    }
}

#[test]
fn flood_causes_a_bounded_number_of_queries() {
    let mut group = Group::new();
    let (locator, machine) = &mut group.gateways[1];
    (0..2 * MAX_SEARCHES_PER_S as u32)
        .for_each(|key| locator.route_frame(key, vec![0], None, machine));
    let actions = locator.poll_actions(machine, group.now);
    assert!(matches!(&actions[0], Action::Ask(_, query) if query.keys.len() == MAX_SEARCHES_PER_S));
    assert_eq!(locator.poll_actions(machine, group.now + SEARCH_TIMEOUT), []);
    assert_eq!(locator.dropped_frame_count, 2 * MAX_SEARCHES_PER_S as u64);
    assert_eq!((locator.searched.frames.len(), locator.searched.byte_count), (0, 0));
}
