//! The caller's end of the spawner, which it replaces if that process is killed.

use std::{
    io,
    net::Shutdown,
    os::fd::{AsFd, BorrowedFd, OwnedFd, RawFd},
    process::Child,
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};
use rustix::process::{Pid, PidfdFlags, PidfdGetfdFlags, pidfd_getfd, pidfd_open};

use crate::{
    channel::{Channel, is_in_flight_error},
    spawner::{self, Reply, Request},
};

/// If no new spawner starts for this long, the program is killed, because it gets no new sockets.
const RESTART_TIMEOUT: Duration = Duration::from_secs(30);

pub(crate) struct SpawnerClient {
    channel: Channel,
    process: Child,
    /// Init's socket, and then each namespace that a spawner joins. Empty after [`Self::shut_down`].
    descriptors: Vec<OwnedFd>,
    first_failure_time: Option<Instant>,
}

impl SpawnerClient {
    /// `descriptors` are init's socket and its user, pid and mount namespaces. Also returns whether
    /// the new network has IPv6.
    pub fn start(mut descriptors: Vec<OwnedFd>) -> Result<(Self, bool)> {
        let (channel, process, has_ipv6) = start_spawner(&mut descriptors)?;
        Ok((Self { channel, process, descriptors, first_failure_time: None }, has_ipv6))
    }

    pub fn send_request(
        &mut self,
        request: &Request,
        descriptors: &[BorrowedFd<'_>],
    ) -> Result<(i32, Vec<OwnedFd>)> {
        match self.exchange_messages(request, descriptors) {
            Err(_) if self.restart_if_exited()? => self.exchange_messages(request, descriptors),
            result => result,
        }
    }

    fn exchange_messages(
        &self,
        request: &Request,
        descriptors: &[BorrowedFd<'_>],
    ) -> Result<(i32, Vec<OwnedFd>)> {
        self.channel.send(request, descriptors)?;
        let (Reply { value, retained_descriptors }, descriptors) = self.channel.receive_reply()?;
        if retained_descriptors.is_empty() {
            return Ok((value, descriptors));
        }
        let duplicates = self.duplicate_descriptors(&retained_descriptors);
        // The spawner's descriptor of a socket would delay the effect of the caller's `close`.
        self.exchange_messages(&Request::CloseRetained, &[])?;
        Ok((value, duplicates?))
    }

    fn duplicate_descriptors(&self, descriptors: &[RawFd]) -> io::Result<Vec<OwnedFd>> {
        let pidfd = pidfd_open(Pid::from_child(&self.process), PidfdFlags::empty())?;
        descriptors
            .iter()
            .map(|&fd| Ok(pidfd_getfd(&pidfd, fd, PidfdGetfdFlags::empty())?))
            .collect()
    }

    /// Returns whether it has started a new spawner.
    pub fn restart_if_exited(&mut self) -> Result<bool> {
        if !self.channel.is_closed() {
            return Ok(false);
        }
        ensure!(!self.descriptors.is_empty(), "the namespaces have ended");
        self.reap_spawner();
        let result = start_spawner(&mut self.descriptors);
        let (channel, process, _) = result.inspect_err(|error| self.handle_failure(error))?;
        tracing::warn!("restarted the namespaces' helper process, which had exited");
        (self.channel, self.process, self.first_failure_time) = (channel, process, None);
        Ok(true)
    }

    /// Makes init and the spawner exit.
    pub fn shut_down(&mut self) {
        if let Some(init_socket) = std::mem::take(&mut self.descriptors).first() {
            let _ = rustix::net::shutdown(init_socket, rustix::net::Shutdown::Both);
        }
        let _ = self.channel.0.shutdown(Shutdown::Both);
    }

    /// Blocks until the spawner has exited.
    pub fn reap_spawner(&mut self) {
        let _ = self.process.wait();
    }

    fn handle_failure(&mut self, error: &anyhow::Error) {
        if self.first_failure_time.is_none() {
            tracing::error!("cannot restart the namespaces' helper process: {error:#}");
        }
        let failure_duration = self.first_failure_time.get_or_insert_with(Instant::now).elapsed();
        // That error ends once another process has received its descriptors.
        if failure_duration > RESTART_TIMEOUT && !is_in_flight_error(error) {
            tracing::error!("killing the program: it had no helper for {RESTART_TIMEOUT:?}");
            self.shut_down();
        }
    }
}

/// Appends the namespaces that the spawner creates to `descriptors`.
fn start_spawner(descriptors: &mut Vec<OwnedFd>) -> Result<(Channel, Child, bool)> {
    let (channel, mut process) = Channel::spawn_helper(spawner::COMMAND)?;
    let borrowed = Vec::from_iter(descriptors.iter().map(AsFd::as_fd));
    match channel.send(&(), &borrowed).and_then(|()| channel.receive_reply()) {
        Ok((has_ipv6, namespaces)) => {
            descriptors.extend(namespaces);
            Ok((channel, process, has_ipv6))
        }
        Err(error) => {
            // Its orderly exit would end init.
            let _ = process.kill().and_then(|()| process.wait());
            Err(error)
        }
    }
}
