//! A full gateway's request that an instance handle its events in batches.
//!
//! It is the payload of an `Acknowledge`, which earlier instances ignore. See `journal/latency-budget.md`.

use std::time::{Duration, Instant};

use crate::{
    frame::{LinkMessage, Message},
    id::LinkId,
};

/// A gateway repeats its request in every write, but rarely writes a link that carries no input.
const REQUEST_LIFETIME: Duration = Duration::from_secs(3);

/// The longest interval that a gateway has recently requested.
#[derive(Debug, Default)]
pub(crate) struct RequestedInterval(Option<Request>);

#[derive(Debug)]
struct Request {
    link: LinkId,
    interval: Duration,
    expiry_time: Instant,
}

/// Appends a request for `interval` between the instance's turns. It acknowledges nothing.
pub(crate) fn encode_request(interval: Duration, output: &mut Vec<u8>) {
    let interval_us = u16::try_from(interval.as_micros()).unwrap_or(u16::MAX);
    Message::Link(LinkMessage::Acknowledge(0)).encode(&interval_us.to_le_bytes(), output);
}

impl RequestedInterval {
    pub(crate) fn get_interval(&self, now: Instant) -> Duration {
        self.0.as_ref().filter(|it| now < it.expiry_time).map_or(Duration::ZERO, |it| it.interval)
    }

    /// Applies the `payload` of an `Acknowledge` on `link`.
    #[inline]
    pub(crate) fn handle_payload(&mut self, link: LinkId, payload: &[u8], now: Instant) {
        let Some(&bytes) = payload.first_chunk() else { return };
        let interval = Duration::from_micros(u16::from_le_bytes(bytes).into());
        if interval >= self.get_interval(now) || self.0.as_ref().is_some_and(|it| it.link == link) {
            self.0 = Some(Request { link, interval, expiry_time: now + REQUEST_LIFETIME });
        }
    }
}
