//! Keeps one link to one placement: dials, backs off, pings and times out.

use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};

use crate::{
    frame::LinkMessage,
    id::LinkId,
    link::{Link, LinkState},
    route::Placement,
    settings::{MAX_PING_INTERVAL, Settings},
};

const MIN_BACKOFF: Duration = Duration::from_millis(10);
const MAX_BACKOFF: Duration = Duration::from_millis(500);

#[derive(Debug)]
pub(super) struct Dialer {
    pub placement: Placement,
    state: State,
    /// The delay before the next dial, should this link fail.
    backoff: Duration,
}

#[derive(Debug)]
enum State {
    Waiting { dial_time: Instant },
    Dialing { id: LinkId, deadline: Instant },
    Established { id: LinkId, link: Link, timeouts: AnnouncedTimeouts },
}

/// The timeouts in a link's `Hello`. An inherited link may have others than this process.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
struct AnnouncedTimeouts {
    link: Duration,
    tunnel: Duration,
}

impl From<&Settings> for AnnouncedTimeouts {
    fn from(settings: &Settings) -> Self {
        Self { link: settings.link_timeout, tunnel: settings.tunnel_timeout }
    }
}

/// A [`Dialer`] on its way to another process, which repeats an unfinished dial.
#[derive(Serialize, Deserialize)]
pub(super) struct DialerState {
    placement: Placement,
    link: Option<(LinkId, LinkState, AnnouncedTimeouts)>,
}

/// What a [`Dialer`] needs from its owner when its timeout has passed.
pub(super) enum Request {
    Dial,
    Close(LinkId),
}

impl Dialer {
    pub fn new(placement: Placement, now: Instant) -> Self {
        Self { placement, state: State::Waiting { dial_time: now }, backoff: Duration::ZERO }
    }

    pub fn export_state(&self, now: Instant) -> DialerState {
        let link = match &self.state {
            State::Established { id, link, timeouts } => {
                Some((*id, link.export_state(now), *timeouts))
            }
            State::Waiting { .. } | State::Dialing { .. } => None,
        };
        DialerState { placement: self.placement, link }
    }

    pub fn import_state(state: DialerState, now: Instant) -> Self {
        let mut dialer = Self::new(state.placement, now);
        if let Some((id, link, timeouts)) = state.link {
            dialer.state = State::Established { id, link: Link::import_state(link, now), timeouts };
        }
        dialer
    }

    /// Returns the link if its peer applies other timeouts than those of `settings`.
    pub fn find_outdated_link(&self, settings: &Settings) -> Option<LinkId> {
        match self.state {
            State::Established { id, timeouts, .. } if timeouts != settings.into() => Some(id),
            _ => None,
        }
    }

    pub fn link_id(&self) -> Option<LinkId> {
        match self.state {
            State::Waiting { .. } => None,
            State::Dialing { id, .. } | State::Established { id, .. } => Some(id),
        }
    }

    pub fn link(&self) -> Option<&Link> {
        if let State::Established { link, .. } = &self.state { Some(link) } else { None }
    }

    pub fn link_mut(&mut self) -> Option<&mut Link> {
        if let State::Established { link, .. } = &mut self.state { Some(link) } else { None }
    }

    /// Sends `message` if the link is established.
    pub fn send_message(&mut self, message: LinkMessage) {
        if let Some(link) = self.link_mut() {
            link.send_message(message);
        }
    }

    pub fn handle_dial(&mut self, id: LinkId, deadline: Instant) {
        self.state = State::Dialing { id, deadline };
    }

    pub fn handle_established(&mut self, id: LinkId, settings: &Settings, now: Instant) {
        self.state = State::Established { id, link: Link::new(now), timeouts: settings.into() };
    }

    pub fn handle_closed(&mut self, now: Instant) {
        self.state = State::Waiting { dial_time: now + self.backoff };
        self.backoff = (self.backoff * 2).clamp(MIN_BACKOFF, MAX_BACKOFF);
    }

    pub fn handle_attach(&mut self, start: u64) {
        if let Some(link) = self.link_mut() {
            link.receive_cursor = Some(start);
        }
        self.backoff = Duration::ZERO;
    }

    pub fn next_timeout(&self, settings: &Settings) -> Instant {
        let ping_interval = settings.ping_interval.min(MAX_PING_INTERVAL);
        match &self.state {
            State::Waiting { dial_time } => *dial_time,
            State::Dialing { deadline, .. } => *deadline,
            State::Established { link, .. } => match link.probe_time {
                Some(time) => time + settings.link_timeout.saturating_sub(ping_interval),
                None => link.last_input + ping_interval,
            },
        }
    }

    pub fn handle_timeout(&mut self, settings: &Settings, now: Instant) -> Option<Request> {
        if now < self.next_timeout(settings) {
            return None;
        }
        match &mut self.state {
            State::Waiting { .. } => Some(Request::Dial),
            State::Established { link, .. } if link.probe_time.is_none() => {
                link.send_ping(now);
                None
            }
            State::Dialing { id, .. } | State::Established { id, .. } => Some(Request::Close(*id)),
        }
    }
}
