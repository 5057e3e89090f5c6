//! Takes from the workers the datagrams for shared addresses that match nothing they have.
//! So the kernel needs no table of UDP flows or connection IDs.

use std::{
    collections::HashMap,
    time::{Duration, Instant},
};

use ipnet::IpNet;
use parking_lot::Mutex;
use splice_net_admin::Flow;
use tokio::sync::mpsc::{self, error::TrySendError};

use super::FlowKey;

/// Further datagrams are lost.
const MAX_QUEUED_COUNT: usize = 16 << 10;
/// Shorter than the time between an evacuation's last batch and its end, which outdates the result.
const OWNERLESS_DURATION: Duration = Duration::from_millis(500);

pub(super) type UnknownDatagram = (FlowKey, Flow, Vec<u8>);

pub(crate) struct SharedDatagrams {
    networks: Vec<IpNet>,
    sender: mpsc::Sender<UnknownDatagram>,
    pub(super) receiver: Mutex<Option<mpsc::Receiver<UnknownDatagram>>>,
    /// What no other gateway has, and until when that holds.
    ownerless: Mutex<HashMap<FlowKey, Instant>>,
}

impl SharedDatagrams {
    pub(crate) fn new(networks: Vec<IpNet>) -> Self {
        let (sender, receiver) = mpsc::channel(MAX_QUEUED_COUNT);
        Self { networks, sender, receiver: Some(receiver).into(), ownerless: Mutex::default() }
    }

    #[inline]
    pub(crate) fn is_shared(&self, flow: Flow) -> bool {
        self.networks.iter().any(|network| network.contains(&flow.public_address.ip()))
    }

    /// Passes a datagram on to its owner. With `false` it has none, so the caller may begin a flow
    /// or send a stateless reset.
    pub(crate) fn submit_datagram(&self, key: FlowKey, flow: Flow, payload: &[u8]) -> bool {
        self.is_shared(flow)
            && !self.is_ownerless(&key)
            && match self.sender.try_reserve() {
                Ok(slot) => {
                    slot.send((key, flow, payload.to_vec()));
                    true
                }
                Err(error) => matches!(error, TrySendError::Full(())),
            }
    }

    pub(super) fn is_ownerless(&self, key: &FlowKey) -> bool {
        self.ownerless.lock().get(key).is_some_and(|&end| Instant::now() < end)
    }

    pub(super) fn mark_ownerless(&self, key: FlowKey) {
        self.ownerless.lock().insert(key, Instant::now() + OWNERLESS_DURATION);
    }

    pub(super) fn remove_marks(&self, keys: &[FlowKey]) {
        let mut ownerless = self.ownerless.lock();
        keys.iter().for_each(|key| _ = ownerless.remove(key));
    }

    pub(super) fn remove_expired_marks(&self) {
        let now = Instant::now();
        self.ownerless.lock().retain(|_, end| now < *end);
    }
}
