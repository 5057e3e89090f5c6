//! Explores every order of the commit's messages, with any of them lost or repeated.

use std::collections::HashSet;

use super::*;
use crate::test_support::get_start_time;

const BATCH_COUNT: u64 = 3;

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
enum Message {
    Batch(BatchId),
    Decision(Decision),
    Reply(Reply),
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
enum Outcome {
    Resumed,
    Committed,
    Released,
}

#[derive(Debug, Default, Clone, PartialEq, Eq, Hash)]
struct State {
    source: Source,
    target: Target<BatchId>,
    /// Each may arrive at any later time, any number of times.
    messages: Vec<Message>,
    /// Of each decided batch, at the source.
    outcomes: Vec<Outcome>,
    active_ids: Vec<BatchId>,
    has_target_restarted: bool,
}

impl State {
    fn send_message(&mut self, message: Message) {
        if !self.messages.contains(&message) {
            self.messages.push(message);
            self.messages.sort_by_key(|it| format!("{it:?}"));
        }
    }

    fn run_source_action(&mut self, action: Option<SourceAction>) {
        let (decision, outcome) = match action {
            None => return,
            Some(SourceAction::Commit(decision)) => (decision, Some(Outcome::Committed)),
            Some(SourceAction::Abort(decision)) => (decision, Some(Outcome::Resumed)),
            Some(SourceAction::Resend(decision)) => (decision, None),
            Some(SourceAction::Release) => {
                assert!(self.active_ids.contains(&BatchId(self.outcomes.len() as u64)), "{self:?}");
                return *self.outcomes.last_mut().unwrap() = Outcome::Released;
            }
            Some(SourceAction::Fail) => return assert!(self.has_target_restarted, "{self:?}"),
        };
        self.outcomes.extend(outcome);
        assert_eq!(self.outcomes.len() as u64, decision.last_decided.0, "decided twice: {self:?}");
        self.send_message(Message::Decision(decision));
    }

    fn deliver_message(&mut self, message: Message, is_import_valid: bool) {
        match message {
            Message::Reply(reply) => {
                let action = self.source.handle_reply(reply, get_start_time());
                self.run_source_action(action);
            }
            Message::Batch(id) => {
                let Some(discarded) = self.target.start_staging(id) else { return };
                discarded.inspect(|id| self.check_discard(*id));
                let reply = self.target.finish_staging(id, is_import_valid.then_some(id));
                self.send_message(Message::Reply(reply));
            }
            Message::Decision(decision) => match self.target.handle_decision(decision) {
                Some(TargetAction::Activate(id, reply)) => {
                    assert_eq!(self.outcomes[id.0 as usize - 1], Outcome::Committed, "{self:?}");
                    assert!(!self.active_ids.contains(&id), "two senders: {self:?}");
                    self.active_ids.push(id);
                    self.send_message(Message::Reply(reply));
                }
                Some(TargetAction::Discard(id)) => self.check_discard(id),
                Some(TargetAction::Send(reply)) => self.send_message(Message::Reply(reply)),
                None => {}
            },
        }
    }

    fn check_discard(&self, id: BatchId) {
        assert_eq!(self.outcomes[id.0 as usize - 1], Outcome::Resumed, "lost: {self:?}");
    }

    fn list_successors(&self) -> Vec<Self> {
        let mut successors = Vec::new();
        let mut add_successor = |change: &dyn Fn(&mut Self)| {
            successors.push(self.clone());
            change(successors.last_mut().unwrap());
        };
        for (&message, is_valid) in self.messages.iter().flat_map(|it| [(it, true), (it, false)]) {
            add_successor(&|state| state.deliver_message(message, is_valid));
        }
        if self.source.is_idle() && (self.outcomes.len() as u64) < BATCH_COUNT {
            add_successor(&|state| {
                let id = state.source.offer_batch(get_start_time());
                state.send_message(Message::Batch(id));
            });
        }
        add_successor(&|state| {
            // A copy takes a resend, whose next deadline would make the states infinite.
            let (mut source, Some(now)) = (state.source.clone(), state.source.get_deadline())
            else {
                return;
            };
            let action = source.handle_timeout(now);
            if !matches!(action, Some(SourceAction::Resend(_))) {
                state.source = source;
            }
            state.run_source_action(action);
        });
        add_successor(&|state| {
            // A message does not outlive its connection, and the source resends only decisions.
            state.messages.retain(|message| !matches!(message, Message::Batch(_)));
            (state.target, state.has_target_restarted) = (Target::default(), true);
        });
        successors
    }
}

#[test]
fn each_batch_has_one_sender_and_is_lost_only_with_its_target() {
    let (mut queue, mut visited) = (vec![State::default()], HashSet::new());
    while let Some(state) = queue.pop() {
        queue.extend(state.list_successors().into_iter().filter(|it| visited.insert(it.clone())));
    }
    let has_outcomes = |expected: [Outcome; 3]| visited.iter().any(|it| it.outcomes == expected);
    assert!(has_outcomes([Outcome::Released, Outcome::Resumed, Outcome::Released]));
}
