//! A link from its TLS handshake until its `Attach`. That of a move's target waits here.

use std::time::Instant;

use super::{SessionServer, evacuation::Announcement, session::Session};
use crate::{
    frame::{Decoded, LinkMessage, Message},
    id::{InstanceId, ServiceId},
    outbound::{
        Network, SessionId, SocketKey,
        link::BufferedLink,
        message::{Hello, Refusal, SESSION_VERSION, Timeouts, decode_payload, encode_payload},
    },
    settings::Settings,
};

pub(super) struct StandbyLink {
    peer: (ServiceId, InstanceId),
    link: BufferedLink,
    hello: Option<Hello>,
    /// The instance closes the link once it has read the refusal.
    is_refused: bool,
    /// Its input stays unread until the evacuation of this session is decided.
    awaited_session: Option<SessionId>,
    /// When the last message arrived that was not refused.
    activity_time: Instant,
}

enum Outcome {
    Waiting,
    Attaching(Hello),
    Failed,
}

impl StandbyLink {
    pub fn new(peer: (ServiceId, InstanceId), now: Instant) -> Self {
        let link = BufferedLink::new(now);
        Self {
            peer,
            link,
            hello: None,
            is_refused: false,
            awaited_session: None,
            activity_time: now,
        }
    }

    pub fn get_expiry(&self, settings: &Settings) -> Instant {
        self.activity_time + settings.link_timeout
    }

    fn refuse(&mut self, refusal: Refusal) {
        self.link.link.send_with_payload(LinkMessage::UnknownTunnel, &encode_payload(&refusal));
        self.is_refused = true;
    }
}

impl SessionServer {
    pub(super) fn run_standby_links(&mut self, network: &mut impl Network, now: Instant) {
        let expired =
            self.standby_links.iter().filter(|(_, it)| it.get_expiry(&self.settings) <= now);
        self.ready_standby_links.extend(expired.map(|(number, _)| number));
        for number in std::mem::take(&mut self.ready_standby_links) {
            let Some(mut standby) = self.standby_links.remove(&number) else { continue };
            let key = SocketKey::Standby(number);
            let result = match standby.awaited_session {
                Some(id) if self.transit_ids.contains(&id) => Ok(false),
                _ => standby.link.read_input(network, key, &mut self.buffer, now),
            };
            let outcome = match result {
                Ok(has_more) if now < standby.get_expiry(&self.settings) => {
                    self.ready_standby_links.extend(has_more.then_some(number));
                    self.handle_standby_input(&mut standby, now)
                }
                _ => Outcome::Failed,
            };
            match outcome {
                Outcome::Attaching(hello) => self.attach_link(network, key, standby, hello, now),
                Outcome::Waiting if standby.link.write_output(network, key, None).is_ok() => {
                    self.standby_links.insert(number, standby);
                }
                _ => network.close(key, false),
            }
        }
    }

    /// Leaves an `Attach` in the input, for the session.
    fn handle_standby_input(&self, standby: &mut StandbyLink, now: Instant) -> Outcome {
        while !standby.is_refused {
            let (message, payload, size) = match Message::decode(&standby.link.input) {
                Ok(Some(Decoded { message: Message::Link(it), payload, size })) => {
                    (it, payload, size)
                }
                Ok(None) => return Outcome::Waiting,
                _ => return Outcome::Failed,
            };
            let hello = standby.hello.or_else(|| decode_payload(payload));
            standby.awaited_session =
                hello.map(|it| it.session).filter(|id| self.transit_ids.contains(id));
            if standby.awaited_session.is_some() {
                return Outcome::Waiting;
            }
            standby.activity_time = now;
            match (message, standby.hello) {
                (LinkMessage::Version(SESSION_VERSION), None) => {
                    standby.hello = decode_payload(payload);
                    let Some(hello) =
                        standby.hello.filter(|it| it.owner.instance_id == standby.peer.1)
                    else {
                        return Outcome::Failed;
                    };
                    let Settings { link_timeout, tunnel_timeout, .. } = *self.settings;
                    let [link_ms, tunnel_ms] =
                        [link_timeout, tunnel_timeout].map(|it| it.as_millis() as u32);
                    let payload = encode_payload(&Timeouts { link_ms, tunnel_ms });
                    match self.check_hello(standby.peer.0, hello) {
                        Ok(()) => {
                            standby.link.link.send_with_payload(LinkMessage::Standby, &payload)
                        }
                        Err(refusal) => standby.refuse(refusal),
                    }
                }
                (LinkMessage::Version(_), None) => standby.refuse(Refusal::Unavailable),
                (LinkMessage::Ping, Some(_)) if !standby.link.is_blocked() => {
                    standby.link.link.send_message(LinkMessage::Acknowledge(0));
                }
                (LinkMessage::Attach { .. }, Some(hello)) => {
                    match self.check_hello(standby.peer.0, hello) {
                        Ok(()) => return Outcome::Attaching(hello),
                        Err(refusal) => standby.refuse(refusal),
                    }
                }
                _ => return Outcome::Failed,
            }
            standby.link.input.drain(..size);
        }
        standby.link.input = Vec::new();
        Outcome::Waiting
    }

    /// Replaces the session's link, whose unread frames the new one repeats.
    fn attach_link(
        &mut self,
        network: &mut impl Network,
        key: SocketKey,
        StandbyLink { peer: (service_id, _), mut link, .. }: StandbyLink,
        Hello { session: id, owner, .. }: Hello,
        now: Instant,
    ) {
        let entry =
            self.services.get_mut(&service_id).expect("`check_hello` has found the service");
        entry.sessions.insert(id);
        entry.attached_epoch = entry.attached_epoch.max(owner.epoch);
        let create_session = || {
            Session::new(id, service_id, owner, entry.access.failover_count, &self.settings, now)
        };
        let session = self.sessions.entry(id).or_insert_with(create_session);
        session.endpoint.close_link(network);
        network.rename(key, SocketKey::Link(id));
        link.link.attach_tunnel(&mut session.endpoint.tunnel);
        (session.endpoint.link, session.owner) = (Some(link), owner);
        if session.announcement == Announcement::Sent {
            session.announcement = Announcement::Unsent;
        }
        self.ready_sessions.insert(id);
    }
}
