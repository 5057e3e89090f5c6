//! Restarts an adapter whose startup has connected to a listed destination before the join.
//!
//! An instance that an orchestrator starts has no certificate until it joins, so no gateway carries
//! its first connections, and a later move would reset them. See `journal/outbound-sessions.md`.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use serde_json::json;

use super::{
    Bridge,
    channel::Channel,
    frame::Event,
    start::{create_isolation, start_in_namespaces},
};
use crate::{
    child::NamespaceSource,
    network::{Peer, wait_for_access},
};

/// Control has just committed the join, so this needs to cover only an election.
const VIEW_TIMEOUT: Duration = Duration::from_secs(10);

impl Bridge {
    /// Call it after the join and before the child has received any event.
    pub(super) fn restart_standby_if_needed(&mut self) -> Result<()> {
        let may_move_as_image = self.images.is_standby && self.hello.is_adapter();
        let Some(isolation) = self.isolation.as_ref().filter(|_| may_move_as_image) else {
            return Ok(());
        };
        // Connections are direct until the first view, so list them after it.
        let access = wait_for_access(VIEW_TIMEOUT);
        let peers = isolation.host_relay.direct().list_peers(Duration::ZERO);
        let Some(access) = access else {
            ensure!(peers.is_empty(), "control sent no outbound destinations in {VIEW_TIMEOUT:?}");
            return Ok(());
        };
        // The source's image replaces this child.
        if access.is_move_target && !self.hello.allows_rollouts() {
            return Ok(());
        }
        let is_carried =
            |peer: &&Peer| matches!(peer, Peer::Destination(it) if access.is_carried(*it));
        let Some(peer) = peers.iter().find(is_carried) else { return Ok(()) };
        tracing::info!(?peer, "restarting the program, so that a gateway carries its connections");
        self.restart_child().context("cannot restart the program after the join")
    }

    fn restart_child(&mut self) -> Result<()> {
        self.process = None;
        (self.channel, self.isolation) = (Channel::default(), None);
        let isolation = NamespaceSource::open().and_then(create_isolation)?;
        let mut started = start_in_namespaces(&self.images.arguments, isolation)?;
        // The SDK's options come from the first hello.
        let (hello, expected) = (json!(started.wait_for_hello()?), json!(self.hello));
        ensure!(hello == expected, "its hello is {hello}, expected {expected}");
        let answer = self.hello.encode_answer(self.freeze_timeout)?;
        started.channel.push_event(Event::Version, self.hello.version as u64, &answer);
        (self.channel, self.process, self.isolation) =
            (started.channel, Some(started.process), started.isolation);
        Ok(())
    }
}
