//! Messages with descriptors, on the Unix socket between a helper process and its caller.

use std::{
    io::{self, IoSlice, IoSliceMut, Read, Write},
    mem::MaybeUninit,
    os::{
        fd::{AsFd, BorrowedFd, OwnedFd},
        unix::{net::UnixStream, process::CommandExt},
    },
    process::{Child, Command},
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use rustix::{
    event::{PollFd, PollFlags, Timespec, poll},
    io::retry_on_intr,
    net::{RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, ReturnFlags, SendFlags, recvmsg},
};
use serde::{Serialize, de::DeserializeOwned};
use splice_io::descriptors::{DEFAULT_RETRY_TIMEOUT, send_descriptors};

pub(crate) const MAX_DESCRIPTOR_COUNT: usize = 32;
const CONTROL_BYTES: usize = rustix::cmsg_space!(ScmRights(MAX_DESCRIPTOR_COUNT));

pub(crate) struct Channel(pub UnixStream);

impl Channel {
    /// Starts the helper `name` in its own process group, with the channel's peer as its input.
    pub fn spawn_helper(name: &str) -> Result<(Self, Child)> {
        let (socket, helper_socket) = UnixStream::pair()?;
        // The link stays valid after an upgrade has replaced the file.
        let mut command = Command::new("/proc/self/exe");
        command.arg0("splice").arg(name).env_clear().process_group(0);
        let helper = command.stdin(OwnedFd::from(helper_socket)).spawn();
        Ok((Self(socket), helper.with_context(|| format!("cannot start the helper {name}"))?))
    }

    /// Returns the helper's end.
    pub fn from_stdin() -> io::Result<Self> {
        Ok(Self(io::stdin().as_fd().try_clone_to_owned()?.into()))
    }

    /// Returns whether the peer has closed its end, or this end is shut down.
    pub fn is_closed(&self) -> bool {
        let requests = &mut [PollFd::new(&self.0, PollFlags::empty())];
        retry_on_intr(|| poll(requests, Some(&Timespec::default()))) == Ok(1)
    }

    pub fn send(&self, message: &impl Serialize, descriptors: &[BorrowedFd<'_>]) -> Result<()> {
        self.send_with_timeout(message, descriptors, DEFAULT_RETRY_TIMEOUT)
    }

    /// Sends nothing if the kernel refuses `descriptors` for `retry_timeout`.
    pub fn send_with_timeout(
        &self,
        message: &impl Serialize,
        descriptors: &[BorrowedFd<'_>],
        retry_timeout: Duration,
    ) -> Result<()> {
        ensure!(descriptors.len() <= MAX_DESCRIPTOR_COUNT, "too many descriptors");
        let payload = postcard::to_vec(message)?;
        let mut bytes = u32::try_from(payload.len())?.to_le_bytes().to_vec();
        bytes.extend(payload);
        let slices = &[IoSlice::new(&bytes)];
        let sent_bytes =
            send_descriptors(&self.0, slices, descriptors, SendFlags::empty(), retry_timeout)?;
        Ok((&self.0).write_all(&bytes[sent_bytes..])?)
    }

    pub fn receive<T: DeserializeOwned>(&self) -> Result<(T, Vec<OwnedFd>)> {
        let (mut length, mut space) = ([0; 4], [MaybeUninit::uninit(); CONTROL_BYTES]);
        let mut control = RecvAncillaryBuffer::new(&mut space);
        let flags = RecvFlags::CMSG_CLOEXEC | RecvFlags::WAITALL;
        let result = retry_on_intr(|| {
            recvmsg(&self.0, &mut [IoSliceMut::new(&mut length)], &mut control, flags)
        })?;
        ensure!(result.bytes == length.len(), "the namespaces' helper process has exited");
        let mut payload = vec![0; u32::from_le_bytes(length) as usize];
        (&self.0).read_exact(&mut payload)?;
        let descriptors: Vec<_> = (control.drain())
            .flat_map(|message| match message {
                RecvAncillaryMessage::ScmRights(descriptors) => descriptors.collect(),
                _ => Vec::new(),
            })
            .collect();
        // A full descriptor table truncates the list.
        if descriptors.is_empty() && result.flags.contains(ReturnFlags::CTRUNC) {
            return Err(io::Error::from_raw_os_error(libc::EMFILE).into());
        }
        Ok((postcard::from_bytes(&payload)?, descriptors))
    }

    /// Sends a value with its descriptors, or the text of an error.
    pub fn send_reply<T: Serialize>(&self, result: Result<(T, Vec<OwnedFd>)>) -> Result<()> {
        match result {
            Ok((value, descriptors)) => {
                let descriptors: Vec<_> = descriptors.iter().map(AsFd::as_fd).collect();
                self.send(&Ok::<_, String>(value), &descriptors).or_else(|error| {
                    self.send_reply::<()>(Err(error.context("cannot pass descriptors")))
                })
            }
            Err(error) => self.send(&Err::<T, _>(format!("{error:#}")), &[]),
        }
    }

    pub fn receive_reply<T: DeserializeOwned>(&self) -> Result<(T, Vec<OwnedFd>)> {
        let (reply, descriptors): (Result<T, String>, _) = self.receive()?;
        Ok((reply.map_err(anyhow::Error::msg)?, descriptors))
    }
}

/// Returns whether `error` means that the user has too many descriptors in flight.
pub(crate) fn is_in_flight_error(error: &anyhow::Error) -> bool {
    error.downcast_ref().and_then(io::Error::raw_os_error) == Some(libc::ETOOMANYREFS)
}

pub(crate) fn expect_descriptors<const N: usize>(list: Vec<OwnedFd>) -> Result<[OwnedFd; N]> {
    let count = list.len();
    list.try_into().ok().with_context(|| format!("received {count} descriptors, expected {N}"))
}
