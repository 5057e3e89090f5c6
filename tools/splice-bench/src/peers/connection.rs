//! A stream with an output buffer, for the generator and the socket backend.

use std::io;

use mio::{Interest, Registry, Token};
use splice_io::Stream;

/// A registered connection.
pub struct Connection {
    pub stream: Stream,
    pub output: Vec<u8>,
    is_established: bool,
}

impl Connection {
    pub fn register(mut stream: Stream, registry: &Registry, index: usize) -> io::Result<Self> {
        stream.socket().set_nodelay(true)?;
        registry.register(&mut stream, Token(index), Interest::READABLE | Interest::WRITABLE)?;
        Ok(Self { stream, output: Vec::new(), is_established: false })
    }

    /// Advances the handshake and then writes. Returns whether the handshake is complete.
    pub fn flush_output(&mut self) -> io::Result<bool> {
        self.is_established = self.is_established || self.stream.handshake()?;
        if self.is_established && self.stream.flush()? && !self.output.is_empty() {
            let written_len = self.stream.write(&self.output)?;
            self.output.drain(..written_len);
        }
        Ok(self.is_established)
    }
}
