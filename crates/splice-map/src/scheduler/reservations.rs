//! Keeps room on hosts for the heavy services whose moves are still queued.
//!
//! Without that, light services fill all hosts evenly, and a heavy one that moves late overloads
//! its target. Each plan derives the reservations anew: the reserved hosts stay the least loaded.

use std::cmp::Reverse;

use rustc_hash::FxHashMap;
use splice_api::MoveMode;
use splice_proto::id::ServiceId;

use super::{Observation, capacity::Capacity};

/// A service is heavy if it weighs this many times the mean.
const HEAVY_WEIGHT_FACTOR: u64 = 2;
/// These bound the cost of a plan. With a longer queue, later moves even out the hosts.
const MAX_QUEUE_LEN: usize = 1_024;
const MAX_RESERVATION_COUNT: usize = 64;

#[derive(Default)]
pub(super) struct Reservations<'a>(FxHashMap<ServiceId, Reservation<'a>>);

struct Reservation<'a> {
    source_host: &'a str,
    target_host: &'a str,
    weight: u64,
}

impl<'a> Reservations<'a> {
    /// Selects targets for the heaviest due moves, and shifts their weights in `capacity`.
    pub fn new(observation: Observation<'a>, capacity: &mut Capacity<'a>) -> Self {
        let (Observation { map, now_ms, .. }, mut reservations) = (observation, Self::default());
        if map.index.moves.len() > MAX_QUEUE_LEN {
            return reservations;
        }
        let min_weight = HEAVY_WEIGHT_FACTOR * observation.loads.weights.mean_service_weight.max(1);
        let mut heavy = Vec::new();
        for ((_, source_host), queue) in &map.index.queues {
            for &((_, move_id), id) in
                queue.iter().take_while(|((due_at_ms, _), _)| *due_at_ms <= now_ms)
            {
                let weight = observation.get_service_weight(id);
                heavy.extend((weight >= min_weight).then_some((
                    Reverse(weight),
                    move_id,
                    id,
                    source_host,
                )));
            }
        }
        heavy.sort_unstable();
        for (Reverse(weight), move_id, id, source_host) in
            heavy.into_iter().take(MAX_RESERVATION_COUNT)
        {
            let service = &map.services[&id];
            if let Some(record) = service.get_move(move_id)
                && (record.request.mode, &record.request.to) == (MoveMode::Move, &None)
                && let Ok(target_host) =
                    capacity.select_target(service, Some(source_host), &record.failed_hosts, 0)
            {
                capacity.shift_weight(source_host, target_host, weight);
                reservations.0.insert(id, Reservation { source_host, target_host, weight });
            }
        }
        reservations
    }

    pub fn get_target(&self, service_id: ServiceId) -> Option<&'a str> {
        self.0.get(&service_id).map(|reservation| reservation.target_host)
    }

    /// Undoes the reservation of a move that is about to be admitted.
    pub fn release_target(&mut self, service_id: ServiceId, capacity: &mut Capacity) {
        if let Some(Reservation { source_host, target_host, weight }) = self.0.remove(&service_id) {
            capacity.shift_weight(target_host, source_host, weight);
        }
    }
}
