//! Delays the close of a TCP listener, which would reset each client whose handshake is in progress.

use std::{
    cell::OnceCell,
    collections::{BTreeMap, BTreeSet},
    io,
    net::SocketAddr,
    time::{Duration, Instant},
};

use splice_net_admin::{list_half_open_addresses, tcp::count_queued_connections};

use super::{Listeners, SocketKey, SocketKind, State};
use crate::tcp::Listener;

/// A listener waits for this fraction of `timeouts.handshake_ms`. New clients of its port wait too,
/// and a port scan leaves half-open connections that never complete.
const TIMEOUT_DIVISOR: u64 = 5;

/// The kernel's half-open connections, which are read once for each IP version.
#[derive(Default)]
struct HalfOpenTable([OnceCell<io::Result<Vec<SocketAddr>>>; 2]);

impl HalfOpenTable {
    /// A failed read counts as one handshake.
    fn count_handshakes(&self, address: SocketAddr, listener: &Listener) -> usize {
        let is_ipv4 = address.is_ipv4();
        let addresses =
            self.0[usize::from(is_ipv4)].get_or_init(|| list_half_open_addresses(is_ipv4));
        let is_covered = |it: &&SocketAddr| {
            it.port() == address.port()
                && (address.ip().is_unspecified() || it.ip() == address.ip())
        };
        // In this order, because a half-open connection moves to the queue.
        addresses.as_ref().map_or(1, |it| it.iter().filter(is_covered).count())
            + count_queued_connections(&listener.socket).unwrap_or(1)
    }
}

impl Listeners {
    /// Returns the clients that closing listeners have yet to accept. Until it is 0, call
    /// [`Self::reconcile_sockets`] periodically.
    pub(in crate::control) fn count_closing_handshakes(&self) -> usize {
        self.closing_handshake_count
    }

    /// Moves the keys of each port that has a closing listener with handshakes from `keys` to the next
    /// reconciliation.
    pub(super) fn defer_closing_ports(&mut self, keys: &mut BTreeSet<SocketKey>) {
        let tcp_keys = keys.iter().filter(|key| key.kind == SocketKind::Tcp);
        let wildcards = BTreeSet::from_iter(tcp_keys.map(|key| key.to_wildcard()));
        let timeout = Duration::from_millis(self.config.timeouts.handshake_ms / TIMEOUT_DIVISOR);
        let (now, mut deadlines, mut listeners) = (Instant::now(), BTreeMap::new(), Vec::new());
        for key in wildcards.into_iter().flat_map(|it| self.list_covered_keys(it)) {
            let State::Tcp { listener, .. } = &self.sockets[&key].state else { continue };
            let deadline = self.closing_deadlines.get(&key);
            if !self.must_close(key) {
                deadline.inspect(|_| listener.resume_handshakes());
            } else if deadline.is_some() || listener.pause_handshakes().is_ok() {
                deadlines.insert(key, deadline.copied().unwrap_or(now + timeout));
                listeners.push((key, listener));
            }
        }
        let (table, mut handshake_count, mut deferred_wildcards) =
            (HalfOpenTable::default(), 0, BTreeSet::new());
        for (key, listener) in listeners.into_iter().filter(|(key, _)| now < deadlines[key]) {
            let count = table.count_handshakes(key.address, listener);
            handshake_count += count;
            deferred_wildcards.extend((count > 0).then_some(key.to_wildcard()));
        }
        let is_deferred = |key: &SocketKey| deferred_wildcards.contains(&key.to_wildcard());
        deadlines.retain(|key, _| is_deferred(key));
        self.lingering_keys.extend(keys.extract_if(.., is_deferred));
        (self.closing_deadlines, self.closing_handshake_count) = (deadlines, handshake_count);
    }

    /// Returns whether the listener `key` closes although a service may still want its clients.
    fn must_close(&self, key: SocketKey) -> bool {
        let is_needed = |key: &SocketKey| !self.sockets[key].url_counts.is_empty();
        let (wildcard, is_accepting) = (key.to_wildcard(), self.admission.is_accepting());
        if key == wildcard {
            let has_needed_key = || self.list_covered_keys(wildcard).iter().any(is_needed);
            return (!is_accepting || !is_needed(&key)) && has_needed_key();
        }
        let is_replaced = self.sockets.get(&wildcard).is_some_and(|socket| {
            matches!(socket.state, State::Unbound) && !socket.url_counts.is_empty()
        });
        is_replaced || !is_accepting && is_needed(&key)
    }
}
