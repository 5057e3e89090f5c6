use std::{collections::VecDeque, iter};

use super::*;
use crate::test_support::get_start_time;

const TIMEOUT: Duration = Duration::from_secs(10);
const MILLISECOND: Duration = Duration::from_millis(1);

fn create_ip(host: u32) -> IpAddr {
    host.to_be_bytes().into()
}

/// Adds a due handshake, and returns it with the state of the one that it displaced.
fn add_handshake<T>(
    queue: &mut HandshakeQueue<T>,
    state: T,
    host: Option<u32>,
    now: Instant,
) -> (HandshakeKey, Option<T>) {
    let key = queue.insert_idle(state, host.map(create_ip), now);
    let displaced = queue.start_handshake(key, now).and_then(|key| queue.remove(key));
    queue.mark_due(key);
    (key, displaced)
}

/// Returns the indexes of the handshakes from `hosts` that remain, in the order of their steps.
fn list_served_indexes(hosts: impl Iterator<Item = u32>, has_balancer: bool) -> Vec<u32> {
    let (mut queue, start_time) = (HandshakeQueue::new(8, TIMEOUT), get_start_time());
    for (index, host) in (0..).zip(hosts) {
        let now = start_time + MILLISECOND * index;
        let (key, _) = add_handshake(&mut queue, index, (!has_balancer).then_some(host), now);
        queue.set_source(key, create_ip(host));
    }
    iter::from_fn(|| queue.pop_due(start_time).and_then(|key| queue.remove(key))).collect()
}

#[test]
fn flood_of_one_source_neither_displaces_nor_precedes_another_source() {
    for has_balancer in [false, true] {
        let hosts = (0..100).map(|index| u32::from(index == 50 || index == 99));
        assert_eq!(list_served_indexes(hosts, has_balancer), [0, 1, 2, 3, 50, 99, 97, 98]);
    }
}

#[test]
fn distinct_sources_displace_the_oldest_handshake() {
    assert_eq!(list_served_indexes(0..10, false), Vec::from_iter(2..10));
}

#[test]
fn source_that_stalls_after_its_signatures_locks_nobody_out() {
    let (mut queue, now) = (HandshakeQueue::new(64, TIMEOUT), get_start_time());
    for _ in 0..200 {
        let _ = add_handshake(&mut queue, "flood", Some(0), now);
        queue.pop_due(now).inspect(|&key| queue.mark_signed(key, now));
    }
    assert!(!queue.has_due_handshakes() && !queue.is_contended(now));
    let (key, displaced) = add_handshake(&mut queue, "client", Some(1), now);
    assert_eq!((displaced, queue.pop_due(now)), (Some("flood"), Some(key)));
    assert!(queue.is_contended(now));
}

#[test]
fn signed_handshake_is_never_displaced_but_times_out_early_at_the_limit() {
    let (mut queue, now) =
        (HandshakeQueue::new(2, TIMEOUT).limit_signed_count(1), get_start_time());
    let (key, _) = add_handshake(&mut queue, "signed", Some(0), now);
    queue.pop_due(now).inspect(|&key| queue.mark_signed(key, now));
    assert_eq!(add_handshake(&mut queue, "old", Some(1), now).1, None);
    assert_eq!(add_handshake(&mut queue, "new", Some(2), now).1, Some("old"));
    assert!(!queue.has_due_handshakes());
    assert_eq!(queue.find_next_timer(), Some((now + STALL_TIMEOUT, key)));
    queue.remove(key);
    assert!(queue.has_due_handshakes());
}

#[test]
fn connection_with_endless_input_does_not_starve_older_ones() {
    let (mut queue, now) = (HandshakeQueue::new(8, TIMEOUT), get_start_time());
    let [older, endless] = [0, 1].map(|host| add_handshake(&mut queue, (), Some(host), now).0);
    let mut steps = iter::repeat_with(|| {
        queue.requeue_last(endless);
        queue.pop_due(now + 2 * MAX_FIFO_DELAY)
    });
    assert!(steps.by_ref().take(100).any(|key| key == Some(older)));
}

/// The worker signs once a millisecond. Clients answer after 100 ms, and give up after 500 ms.
#[test]
fn signatures_complete_handshakes_at_any_offered_load() {
    for (arrivals_per_ms, host_count) in [(1, 2000), (2, 1), (2, 2000), (30, 200), (30, 1 << 20)] {
        let (mut queue, start_time) = (HandshakeQueue::new(1024, TIMEOUT), get_start_time());
        let (mut hosts, mut answers) = ((0..host_count).cycle(), VecDeque::new());
        let mut completed_count = 0;
        for time_ms in 0..3100 {
            let now = start_time + MILLISECOND * time_ms;
            for host in hosts.by_ref().take(arrivals_per_ms) {
                let _ = add_handshake(&mut queue, time_ms, Some(host), now);
            }
            if let Some((_, key)) = answers.pop_front_if(|(due_ms, _)| *due_ms == time_ms) {
                let arrival_ms = queue.remove(key).expect("a signed handshake keeps its slot");
                completed_count += usize::from(time_ms < arrival_ms + 500);
            }
            // The step of a client that has given up finds its socket closed, and costs nothing.
            let key = loop {
                let key = queue.pop_due(now).unwrap();
                if time_ms < *queue.get_mut(key).unwrap() + 500 {
                    break key;
                }
                queue.remove(key);
            };
            queue.mark_signed(key, now);
            answers.push_back((time_ms + 100, key));
        }
        // Of the first handshakes with normal priority, one round trip's worth can be too late.
        assert!(completed_count >= 2900, "{completed_count} at {arrivals_per_ms} per ms");
    }
}

#[test]
fn abandoned_handshake_is_removed_before_the_next_signature() {
    let (mut queue, start_time) = (HandshakeQueue::new(8, TIMEOUT), get_start_time());
    let keys = [0, 1, 2].map(|host| add_handshake(&mut queue, (), Some(host), start_time).0);
    let now = start_time + 2 * MAX_FIFO_DELAY;
    queue.mark_abandoned(keys[1], now);
    assert_eq!(Vec::from_iter(iter::from_fn(|| queue.pop_due(now))), [keys[1], keys[2], keys[0]]);
}

#[test]
fn abandonments_count_only_after_a_wait_and_not_from_the_source_of_a_flood() {
    for (source_count, wait_time, expected) in
        [(4, 2 * MAX_FIFO_DELAY, true), (4, MAX_FIFO_DELAY, false), (1, 2 * MAX_FIFO_DELAY, false)]
    {
        let (mut queue, start_time) = (HandshakeQueue::new(8, TIMEOUT), get_start_time());
        let add_client =
            |index: u32| add_handshake(&mut queue, (), Some(index % source_count), start_time);
        let handshakes = Vec::from_iter((0..8).map(add_client));
        let now = start_time + wait_time;
        queue.mark_abandoned(handshakes[0].0, now);
        assert_eq!(queue.has_abandonments(now), expected);
        assert!(!queue.has_abandonments(now + ABANDONMENT_INTERVAL));
    }
}
