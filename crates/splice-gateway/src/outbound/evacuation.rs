//! Moves outbound sessions, with their legs, to a gateway on another machine.

use std::{collections::BTreeMap, net::IpAddr, os::fd::OwnedFd, time::Instant};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use splice_io::socket::reset_retransmission_limit;
use splice_net_admin::Flow;
use splice_outbound::{EventLoop, Sockets, read_keepalive};
use splice_proto::outbound::{
    Keepalive, Network, SessionId, SessionState, SocketKey, TransitSession,
};

use super::{LegDriver, Outbound};
use crate::descriptors::{ExportedDescriptors, ExportedStream, ImportedDescriptors};

/// Its encoding is positional.
#[derive(Serialize, Deserialize)]
struct EvacuatedSession {
    session: SessionState,
    legs: Vec<Leg>,
}

#[derive(Serialize, Deserialize)]
struct Leg {
    key: SocketKey,
    stream: ExportedStream,
    /// The helper gives an imported socket the options of a client.
    keepalive: Keepalive,
}

/// A session of an undecided batch. Its instance's dials get no answer until this is dropped.
pub(crate) struct FrozenSession {
    session: TransitSession,
    legs: Vec<Leg>,
    guard: TransitGuard,
}

struct TransitGuard(EventLoop<LegDriver>, SessionId);

impl Outbound {
    /// Returns the number of legs that cannot move with `ips`, by their source address.
    pub(crate) fn count_unmovable_legs(&self, ips: &[IpAddr]) -> BTreeMap<IpAddr, usize> {
        let own_ips = splice_net_admin::list_assigned_ips().unwrap_or_default();
        let mut counts = BTreeMap::new();
        self.event_loop.inspect(|LegDriver { server, sockets, .. }| {
            let fixed_ips =
                server.list_legs().filter_map(|key| find_fixed_ip(sockets, key, ips, &own_ips));
            fixed_ips.for_each(|ip| *counts.entry(ip).or_default() += 1);
        });
        counts
    }

    /// Returns the services whose instance cannot be told of a target now.
    pub(crate) fn list_detached_services(&self) -> Vec<String> {
        self.event_loop.inspect(|driver| driver.server.list_detached_services())
    }

    pub(crate) fn count_sessions(&self) -> usize {
        self.event_loop.inspect(|driver| driver.server.count_sessions())
    }

    /// Takes sessions with about `max_count` legs on `ips`. Each comes with its encoding and sockets.
    pub(crate) fn take_sessions(
        &self,
        ips: &[IpAddr],
        max_count: usize,
    ) -> Vec<(FrozenSession, Vec<u8>, Vec<OwnedFd>)> {
        let own_ips = splice_net_admin::list_assigned_ips().unwrap_or_default();
        let (LegDriver { server, sockets, .. }, now) =
            (&mut *self.event_loop.lock(), Instant::now());
        let can_move =
            |sockets: &Sockets, key| find_fixed_ip(sockets, key, ips, &own_ips).is_none();
        let mut taken = Vec::new();
        for session in server.take_sessions(sockets, max_count, can_move, now) {
            match encode_session(&session, sockets, now) {
                Ok((legs, state, descriptors)) => {
                    legs.iter().for_each(|leg| sockets.release_stream(leg.key));
                    taken.push((self.freeze_session(session, legs), state, descriptors));
                }
                Err(error) => {
                    tracing::warn!(
                        error = format!("{error:#}"),
                        "outbound connections wait for a later batch"
                    );
                    server.resume_session(sockets, session, now);
                }
            }
        }
        taken
    }

    /// Checks a session from another machine, and reserves its budget.
    pub(crate) fn stage_session(&self, state: &[u8], socket_count: usize) -> Result<FrozenSession> {
        let EvacuatedSession { session, legs } =
            postcard::from_bytes_exact(state).context("an outbound session is malformed")?;
        ensure!(legs.len() == socket_count, "{} legs have {socket_count} sockets", legs.len());
        let session = self.event_loop.lock().server.stage_session(session, Instant::now())?;
        Ok(self.freeze_session(session, legs))
    }

    /// Returns whether a takeover or failover has replaced the program of `frozen`.
    pub(crate) fn is_replaced(&self, frozen: &FrozenSession) -> bool {
        self.event_loop.inspect(|driver| driver.server.is_replaced(&frozen.session))
    }

    /// A leg that cannot be imported is reset, and the others continue.
    pub(crate) fn resume_session(
        &self,
        FrozenSession { session, legs, guard }: FrozenSession,
        mut descriptors: ImportedDescriptors,
    ) -> Result<()> {
        let (mut driver, mut result) = (self.event_loop.lock(), Ok(()));
        let LegDriver { server, sockets, .. } = &mut *driver;
        for Leg { key, stream, keepalive } in legs {
            result = result.and(descriptors.take_stream(stream).and_then(|stream| {
                reset_retransmission_limit(stream.socket());
                let permit = Box::new(self.admission.links.acquire_permit());
                Ok(sockets.insert_stream(key, stream, Some(permit))?)
            }));
            sockets.set_keepalive(key, keepalive);
        }
        server.resume_session(sockets, session, Instant::now());
        drop((driver, guard));
        result
    }

    fn freeze_session(&self, session: TransitSession, legs: Vec<Leg>) -> FrozenSession {
        FrozenSession {
            guard: TransitGuard(self.event_loop.clone(), session.get_id()),
            session,
            legs,
        }
    }
}

impl Drop for TransitGuard {
    fn drop(&mut self) {
        self.0.lock().server.end_transit(self.1);
    }
}

/// Returns the legs, the encoded [`EvacuatedSession`], and copies of the legs' descriptors.
fn encode_session(
    session: &TransitSession,
    sockets: &Sockets,
    now: Instant,
) -> Result<(Vec<Leg>, Vec<u8>, Vec<OwnedFd>)> {
    let (mut descriptors, mut legs) = (ExportedDescriptors::default(), Vec::new());
    for key in session.list_sockets() {
        let stream = sockets.get_stream(key).context("a leg has no socket")?;
        let keepalive = read_keepalive(stream.socket())?;
        legs.push(Leg { key, stream: descriptors.push_stream(stream)?, keepalive });
    }
    let copies = descriptors.0.iter().map(|descriptor| descriptor.try_clone_to_owned());
    let copies = copies.collect::<Result<_, _>>().context("cannot copy a descriptor")?;
    let evacuated = EvacuatedSession { session: session.export_state(now), legs };
    let state = postcard::to_vec(&evacuated)?;
    Ok((evacuated.legs, state, copies))
}

/// Returns the source address of a leg that cannot move: one outside `ips`, or one to this machine.
fn find_fixed_ip(
    sockets: &Sockets,
    key: SocketKey,
    ips: &[IpAddr],
    own_ips: &[IpAddr],
) -> Option<IpAddr> {
    let Flow { client_address: destination, public_address: source } =
        Flow::from_socket(sockets.get_stream(key)?.socket())?;
    let is_local = destination.ip().is_loopback() || own_ips.contains(&destination.ip());
    (is_local || !ips.contains(&source.ip())).then_some(source.ip())
}
