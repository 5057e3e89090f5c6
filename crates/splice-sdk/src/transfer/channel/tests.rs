use std::{cell::RefCell, collections::VecDeque, rc::Rc};

use proptest::{collection::vec, prelude::*};

use super::*;
use crate::transfer::record::Kind;

/// One direction of a connection.
#[derive(Default)]
struct Pipe {
    bytes: VecDeque<u8>,
    is_closed: bool,
}

/// Reads, accepts and flushes at most `chunk_bytes` in each call. Its close discards unread bytes.
struct TestSocket {
    input: Rc<RefCell<Pipe>>,
    output: Rc<RefCell<Pipe>>,
    unflushed: Vec<u8>,
    chunk_bytes: usize,
}

impl Drop for TestSocket {
    fn drop(&mut self) {
        *self.output.borrow_mut() = Pipe { bytes: VecDeque::new(), is_closed: true };
    }
}

impl Socket for TestSocket {
    type Buffer = Vec<u8>;

    fn is_readable(&self) -> bool {
        true
    }

    fn is_writable(&self) -> bool {
        true
    }

    fn is_output_acknowledged(&self) -> bool {
        true
    }

    fn read<'a>(&mut self, buffer: &'a mut Vec<u8>, _: usize) -> io::Result<&'a [u8]> {
        let Pipe { bytes, is_closed } = &mut *self.input.borrow_mut();
        if bytes.is_empty() && *is_closed {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        *buffer = bytes.drain(..self.chunk_bytes.min(bytes.len())).collect();
        Ok(buffer)
    }

    fn flush(&mut self) -> io::Result<bool> {
        let byte_count = self.chunk_bytes.div_ceil(2).min(self.unflushed.len());
        self.output.borrow_mut().bytes.extend(self.unflushed.drain(..byte_count));
        Ok(self.unflushed.is_empty())
    }

    fn write(&mut self, data: &[u8]) -> io::Result<usize> {
        let byte_count = self.chunk_bytes.min(data.len());
        self.unflushed.extend(&data[..byte_count]);
        Ok(byte_count)
    }
}

fn create_socket_pair(chunk_bytes: usize) -> [TestSocket; 2] {
    let pipes: [Rc<RefCell<Pipe>>; 2] = Default::default();
    [0, 1].map(|index| TestSocket {
        input: Rc::clone(&pipes[index]),
        output: Rc::clone(&pipes[1 - index]),
        unflushed: Vec::new(),
        chunk_bytes,
    })
}

struct Endpoint {
    channel: Channel<TestSocket>,
    writer: RecordWriter,
    sent_count: u64,
    received_count: u64,
}

impl Endpoint {
    fn new(socket: TestSocket) -> Self {
        let (channel, writer) = (Channel::new(socket), RecordWriter::default());
        Self { channel, writer, sent_count: 0, received_count: 0 }
    }

    fn queue_record(&mut self) {
        self.writer.push(Kind::Part, self.sent_count, b"payload");
        self.sent_count += 1;
    }

    fn run_turn(&mut self) {
        let result = self.channel.read_records(&mut Vec::new(), |record| {
            assert_eq!(record.key, self.received_count);
            self.received_count += 1;
            Ok(())
        });
        result.and_then(|()| self.channel.write_records(&mut self.writer)).unwrap();
    }
}

proptest! {
    #[test]
    fn switches_and_refused_connections_lose_no_record(
        first_chunk_bytes in 1..60_usize,
        steps in vec((0..7_usize, 1..60_usize), 0..300),
    ) {
        let mut ends = create_socket_pair(first_chunk_bytes).map(Endpoint::new);
        for (step, chunk_bytes) in steps {
            match step {
                0 | 1 => ends[step].queue_record(),
                2..=5 => ends[step % 2].run_turn(),
                _ if ends.iter().any(|end| end.channel.is_switching()) => {}
                _ => {
                    let [dialled, accepted] = create_socket_pair(chunk_bytes);
                    ends[0].channel.dial_next_socket(dialled);
                    if chunk_bytes % 4 != 0 {
                        ends[1].channel.accept_next_socket(accepted);
                    }
                }
            }
        }
        (0..10_000).for_each(|_| ends.iter_mut().for_each(Endpoint::run_turn));
        for index in 0..2 {
            prop_assert!(!ends[index].channel.is_switching());
            prop_assert_eq!(ends[index].received_count, ends[1 - index].sent_count);
        }
    }
}
