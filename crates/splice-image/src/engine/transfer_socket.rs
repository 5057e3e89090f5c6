//! Passes descriptors from the engine into a process of the skeleton.

use std::io::IoSlice;
use std::os::fd::{AsFd, OwnedFd, RawFd};

use anyhow::{Result, ensure};
use rustix::net::SendFlags;
use splice_io::descriptors::{DEFAULT_RETRY_TIMEOUT, send_descriptors};
use syscalls::Sysno;

use super::batch::{Batch, Tracee, words};
use super::tracer::Tracer;

/// The engine holds this many at a time, which must fit the caller's reserve of descriptors.
pub const MAX_DESCRIPTORS_PER_MESSAGE: usize = 16;
/// The length of a `struct cmsghdr`, in descriptors.
const HEADER_LENGTH: usize = 4;

pub struct TransferSocket {
    sender: OwnedFd,
    /// The receiving end in the process.
    fd: RawFd,
}

impl TransferSocket {
    /// Closes all descriptors of the process, and gives it the receiving end.
    pub fn create(tracer: &mut Tracer, tracee: &Tracee) -> Result<Self> {
        let mut batch = Batch::new(tracee.process.host_pid);
        batch.push(Sysno::close_range, words![0, u32::MAX]);
        let output = batch.reserve::<[RawFd; 2]>();
        batch.push(
            Sysno::socketpair,
            words![libc::AF_UNIX, libc::SOCK_SEQPACKET, 0, output.address],
        );
        let [fd, sender_fd] = batch.run(tracer, tracee)?.load(output);
        let sender = tracee.process.duplicate_descriptor(sender_fd)?;
        let mut batch = Batch::new(tracee.process.host_pid);
        batch.push(Sysno::close, words![sender_fd]);
        batch.run(tracer, tracee)?;
        Ok(Self { sender, fd })
    }

    pub fn get_fd(&self) -> RawFd {
        self.fd
    }

    /// Moves the receiving end to `fd`, which must be free.
    pub fn push_move(&mut self, batch: &mut Batch, fd: RawFd) {
        batch.push(Sysno::dup2, words![self.fd, fd]);
        batch.push(Sysno::close, words![self.fd]);
        self.fd = fd;
    }

    /// Returns the numbers that the process received, which were its lowest free ones.
    pub fn pass_descriptors(
        &self,
        tracer: &mut Tracer,
        tracee: &Tracee,
        objects: Vec<OwnedFd>,
    ) -> Result<Vec<RawFd>> {
        let fds: Vec<_> = objects.iter().map(AsFd::as_fd).collect();
        ensure!(fds.len() <= MAX_DESCRIPTORS_PER_MESSAGE, "too many descriptors for one message");
        let slices = &[IoSlice::new(&[0])];
        send_descriptors(&self.sender, slices, &fds, SendFlags::DONTWAIT, DEFAULT_RETRY_TIMEOUT)?;

        let mut batch = Batch::new(tracee.process.host_pid);
        let output = batch.reserve::<[RawFd; HEADER_LENGTH + MAX_DESCRIPTORS_PER_MESSAGE]>();
        let control_length = 4 * (HEADER_LENGTH + MAX_DESCRIPTORS_PER_MESSAGE);
        let header = batch.store(&words![0, 0, 0, 0, output.address, control_length, 0]);
        batch.push(Sysno::recvmsg, words![self.fd, header, libc::MSG_DONTWAIT]);
        let received = batch.run(tracer, tracee)?.load(output);
        let end = HEADER_LENGTH + objects.len();
        ensure!(
            received[0] as usize == 4 * end,
            "the skeleton has reached its limit of descriptors"
        );
        Ok(received[HEADER_LENGTH..end].to_vec())
    }
}
