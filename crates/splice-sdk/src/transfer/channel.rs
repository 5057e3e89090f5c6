//! Carries records on the connection between source and target.

use super::{
    Result,
    record::{Record, RecordReader, RecordWriter},
};
use crate::instance::Socket;

pub(crate) struct Channel<K> {
    pub(crate) socket: K,
    pub(crate) written_bytes: u64,
    /// Set by each read or write of at least one byte.
    pub(super) has_progressed: bool,
    reader: RecordReader,
}

impl<K: Socket> Channel<K> {
    pub(crate) fn new(socket: K) -> Self {
        Self { socket, written_bytes: 0, has_progressed: false, reader: RecordReader::default() }
    }

    /// Reads from the socket once, and passes each completed record to `handle_record`.
    pub(crate) fn read_records(
        &mut self,
        buffer: &mut K::Buffer,
        mut handle_record: impl FnMut(Record<'_>) -> Result,
    ) -> Result {
        let mut input = self.socket.read(buffer, usize::MAX)?;
        self.has_progressed |= !input.is_empty();
        while let Some(record) = self.reader.read_record(&mut input)? {
            handle_record(record)?;
        }
        Ok(())
    }

    /// Writes until `writer` is empty or the socket is full.
    pub(crate) fn write_records(&mut self, writer: &mut RecordWriter) -> Result {
        while self.socket.flush()? && !writer.peek_output().is_empty() {
            let written_bytes = self.socket.write(writer.peek_output())?;
            if written_bytes == 0 {
                break;
            }
            writer.advance(written_bytes);
            self.written_bytes += written_bytes as u64;
            self.has_progressed = true;
        }
        Ok(())
    }
}
