//! The event loop of every role: read all ready streams, then write once to each that has output.

use std::time::Duration;

use mio::{Events, Interest, Poll, Token};
use splice_io::{Read, ReadBuffer, Stream};

const MAX_EVENT_COUNT: usize = 1024;

/// Output buffers by index, with a list of those that hold data.
pub struct Outputs {
    buffers: Vec<Vec<u8>>,
    dirty_indexes: Vec<usize>,
}

impl Outputs {
    pub fn new(count: usize) -> Self {
        Self { buffers: vec![Vec::new(); count], dirty_indexes: Vec::new() }
    }

    /// Returns the buffer at `index`, for the caller to append to.
    pub fn get_buffer(&mut self, index: usize) -> &mut Vec<u8> {
        if self.buffers[index].is_empty() {
            self.dirty_indexes.push(index);
        }
        &mut self.buffers[index]
    }

    /// Passes each dirty buffer to `consume_buffer`, which removes the bytes that it sends.
    pub fn drain_buffers(&mut self, mut consume_buffer: impl FnMut(usize, &mut Vec<u8>)) {
        for index in self.dirty_indexes.drain(..) {
            consume_buffer(index, &mut self.buffers[index]);
        }
    }
}

pub struct EventLoop {
    pub outputs: Outputs,
    streams: Vec<Stream>,
    is_blocked: Vec<bool>,
    poll: Poll,
    events: Events,
    read_buffer: ReadBuffer,
}

impl EventLoop {
    pub fn new(mut streams: Vec<Stream>) -> Self {
        let poll = Poll::new().expect("epoll_create failed");
        for (index, stream) in streams.iter_mut().enumerate() {
            poll.registry().register(stream, Token(index), Interest::READABLE).unwrap();
        }
        Self {
            outputs: Outputs::new(streams.len()),
            is_blocked: vec![false; streams.len()],
            events: Events::with_capacity(streams.len().min(MAX_EVENT_COUNT)),
            read_buffer: ReadBuffer::new(),
            streams,
            poll,
        }
    }

    /// Waits up to `timeout`, and passes all input to `handle_data` with its stream's index.
    pub fn read_streams(
        &mut self,
        timeout: Option<Duration>,
        mut handle_data: impl FnMut(usize, &[u8], &mut Outputs),
    ) {
        if let Err(error) = self.poll.poll(&mut self.events, timeout) {
            assert_eq!(error.kind(), std::io::ErrorKind::Interrupted, "epoll_wait failed");
        }
        for event in &self.events {
            let Token(index) = event.token();
            let stream = &mut self.streams[index];
            stream.handle_event(event);
            if event.is_writable() {
                self.outputs.dirty_indexes.push(index);
            }
            while let Read::Data(data) = stream.read(&mut self.read_buffer, usize::MAX).unwrap() {
                handle_data(index, data, &mut self.outputs);
            }
        }
    }

    /// Writes the queued output, and passes the index of each written stream to `record_write`.
    pub fn write_streams(&mut self, mut record_write: impl FnMut(usize)) {
        self.outputs.drain_buffers(|index, buffer| {
            let stream = &mut self.streams[index];
            let written_len = stream.write(buffer).unwrap();
            buffer.drain(..written_len);
            record_write(index);
            // A Unix socket with write interest wakes its owner on each of the peer's reads.
            let is_blocked = !stream.is_writable();
            if std::mem::replace(&mut self.is_blocked[index], is_blocked) != is_blocked {
                let extra = if is_blocked { Interest::WRITABLE } else { Interest::READABLE };
                let interest = Interest::READABLE | extra;
                self.poll.registry().reregister(stream, Token(index), interest).unwrap();
            }
        });
    }
}
