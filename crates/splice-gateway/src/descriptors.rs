//! The descriptors that accompany a serialized value to another process.

use std::os::fd::{AsFd, BorrowedFd, OwnedFd};

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use splice_io::{Stream, StreamState};

/// Stands for a descriptor in the value.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct DescriptorIndex(usize);

/// Stands for a [`Stream`] in the value.
#[derive(Serialize, Deserialize)]
pub(crate) struct ExportedStream {
    socket: DescriptorIndex,
    state: StreamState,
}

/// The descriptors of a value to send.
#[derive(Default)]
pub(crate) struct ExportedDescriptors<'a>(pub(crate) Vec<BorrowedFd<'a>>);

/// The descriptors of a received value. Each shares its socket with the sender's.
#[derive(Default)]
pub(crate) struct ImportedDescriptors(pub(crate) Vec<Option<OwnedFd>>);

impl<'a> ExportedDescriptors<'a> {
    pub(crate) fn push(&mut self, descriptor: &'a impl AsFd) -> DescriptorIndex {
        self.0.push(descriptor.as_fd());
        DescriptorIndex(self.0.len() - 1)
    }

    pub(crate) fn push_stream(&mut self, stream: &'a Stream) -> Result<ExportedStream> {
        let state = stream.export_state().context("a TLS handshake is unfinished")?;
        Ok(ExportedStream { socket: self.push(stream.socket()), state })
    }
}

impl ImportedDescriptors {
    pub(crate) fn take<T: From<OwnedFd>>(&mut self, index: DescriptorIndex) -> Result<T> {
        let descriptor = self.0.get_mut(index.0).and_then(Option::take);
        descriptor
            .map(T::from)
            .with_context(|| format!("descriptor {} did not arrive; check RLIMIT_NOFILE", index.0))
    }

    pub(crate) fn take_stream(&mut self, stream: ExportedStream) -> Result<Stream> {
        Ok(Stream::import_state(self.take(stream.socket)?, stream.state)?)
    }
}
