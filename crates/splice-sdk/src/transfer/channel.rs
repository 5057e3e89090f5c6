//! Carries records on a TLS connection.

use std::{
    io,
    time::{Duration, Instant},
};

use mio::event::Event;
use splice_io::{Read, ReadBuffer, Stream};

use super::record::{Record, RecordReader, RecordWriter};
use crate::Result;

/// A source aborts its move if the channel carries nothing for this long.
const IDLE_TIMEOUT: Duration = Duration::from_secs(5);

pub(crate) struct Channel {
    stream: Stream,
    is_established: bool,
    reader: RecordReader,
    last_progress: Instant,
    pub(crate) written_bytes: u64,
}

impl Channel {
    pub(crate) fn new(stream: Stream) -> Self {
        Self {
            stream,
            is_established: false,
            reader: RecordReader::default(),
            last_progress: Instant::now(),
            written_bytes: 0,
        }
    }

    pub(crate) fn handle_event(&mut self, event: &Event) {
        self.stream.handle_event(event);
    }

    pub(crate) fn is_readable(&self) -> bool {
        self.is_established && self.stream.is_readable()
    }

    pub(crate) fn is_writable(&self) -> bool {
        self.is_established && self.stream.is_writable()
    }

    pub(crate) fn idle_deadline(&self) -> Instant {
        self.last_progress + IDLE_TIMEOUT
    }

    pub(crate) fn check_progress(&self, now: Instant) -> Result {
        if now < self.idle_deadline() {
            return Ok(());
        }
        Err(format!("the state transfer made no progress for {IDLE_TIMEOUT:?}").into())
    }

    /// Reads from the socket once, and passes each completed record to `handle_record`.
    pub(crate) fn read_records(
        &mut self,
        buffer: &mut ReadBuffer,
        mut handle_record: impl FnMut(Record<'_>) -> Result,
    ) -> Result {
        if !self.advance_handshake()? {
            return Ok(());
        }
        let mut input = match self.stream.read(buffer, usize::MAX).map_err(describe_error)? {
            Read::Data(input) => input,
            Read::Blocked => return Ok(()),
            Read::End => return Err(describe_error(io::ErrorKind::UnexpectedEof.into()).into()),
        };
        self.last_progress = Instant::now();
        while let Some(record) = self.reader.read_record(&mut input)? {
            handle_record(record)?;
        }
        Ok(())
    }

    /// Writes until `writer` is empty or the socket is full.
    pub(crate) fn write_records(&mut self, writer: &mut RecordWriter) -> Result {
        if !self.advance_handshake()? {
            return Ok(());
        }
        while self.stream.flush().map_err(describe_error)? && !writer.peek_output().is_empty() {
            let written_bytes = self.stream.write(writer.peek_output()).map_err(describe_error)?;
            if written_bytes == 0 {
                break;
            }
            writer.advance(written_bytes);
            self.written_bytes += written_bytes as u64;
            self.last_progress = Instant::now();
        }
        Ok(())
    }

    fn advance_handshake(&mut self) -> Result<bool> {
        if !self.is_established {
            self.is_established = self.stream.handshake().map_err(describe_error)?;
        }
        Ok(self.is_established)
    }
}

fn describe_error(error: io::Error) -> String {
    format!("the connection between source and target failed: {error}")
}
