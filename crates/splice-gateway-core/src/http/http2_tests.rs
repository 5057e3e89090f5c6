use std::{
    io::{self, IoSlice},
    sync::Arc,
};

use proptest::prelude::*;
use splice_http::{hpack::*, http2::*};
use splice_proto::budget::Budget;

use super::{http2::*, *};
use crate::{
    Directory,
    relay::{ClientSocket, InputEnd, TcpSocket},
    test_support::create_service,
};

/// Reads and writes at most `step_len` bytes at a time.
struct MemorySocket {
    input: Vec<u8>,
    output: Vec<u8>,
    step_len: usize,
}

impl ClientSocket for MemorySocket {
    fn read(
        &mut self,
        limit: usize,
        mut handle_data: impl FnMut(&[u8]),
    ) -> io::Result<Option<InputEnd>> {
        let len = limit.min(self.step_len).min(self.input.len());
        handle_data(self.input.drain(..len).as_slice());
        Ok((len == 0).then_some(InputEnd::Finished))
    }

    fn is_writable(&self) -> bool {
        true
    }

    fn write(&mut self, slices: &[IoSlice]) -> io::Result<usize> {
        let len = slices[0].len().min(self.step_len);
        self.output.extend(&slices[0][..len]);
        Ok(len)
    }

    fn finish(&mut self) -> io::Result<bool> {
        Ok(true)
    }

    fn flush(&mut self) -> io::Result<bool> {
        Ok(true)
    }
}

impl TcpSocket for MemorySocket {
    fn is_readable(&self) -> bool {
        true
    }

    fn check_error(&mut self) -> io::Result<()> {
        Ok(())
    }

    fn get_unacknowledged_len(&mut self) -> usize {
        0
    }
}

fn encode_frame(kind: u8, flags: u8, stream_id: u32, payload: &[u8]) -> Vec<u8> {
    let mut frame = Vec::new();
    append_frame(&mut frame, kind, flags, stream_id, payload);
    frame
}

/// Returns what the service `a.test` and its client get. `input` arrives between the two `outputs`,
/// and an upgrade follows each read.
fn relay_connection(
    input: Vec<u8>,
    outputs: [&[u8]; 2],
    step_len: usize,
) -> io::Result<[Vec<u8>; 2]> {
    let directory = Arc::new(Directory::new(Vec::new()));
    directory.set_certificate_check(Box::new(|host| host.ends_with(".test")));
    for (id, name) in [(1, "a"), (1, "alias"), (2, "b")] {
        let (service, mut entries) = (create_service(id), directory.lock_entries());
        let url = format!("wss://0.0.0.0:1?server_name={name}.test&alpn=h2");
        entries.urls.insert(&url.parse().unwrap(), Some(service.id));
        entries.services.insert(service.id, service);
    }
    let (destination, found) =
        directory.route_hello(false, ([192, 0, 2, 1], 1).into(), Some("a.test"), &[b"h2"]).unwrap();
    let (service, budget) =
        (found.unwrap().service, HttpBudget::new(&Budget::for_gateway(16 << 20)));
    let mut exchange = Exchange::start_http2(destination.into(), &service, &directory, &budget);
    let (socket, mut received) =
        (&mut MemorySocket { input, output: Vec::new(), step_len }, Vec::new());
    for mut output in outputs {
        loop {
            let mut socket = ExchangeSocket { socket, exchange: &mut exchange, has_read: false };
            while !output.is_empty() {
                output = &output[socket.write(&[IoSlice::new(output)])?..];
            }
            socket.flush()?;
            if socket.read(step_len, |data| received.extend(data))?.is_some() {
                break;
            }
            exchange = Exchange::import_with_filter(
                exchange.export_state(),
                &service,
                &directory,
                &budget,
            )
            .unwrap();
        }
    }
    Ok([received, socket.output.clone()])
}

#[test]
fn request_for_another_service_gets_status_421_between_the_frames_of_the_service() {
    let last = END_STREAM | END_HEADERS;
    let start = [PREFACE, &encode_frame(HEADERS, last, 1, b"\x41\x06a.test")].concat();
    let input = [
        start.clone(),
        encode_frame(HEADERS, 0, 3, b"\x41\x06b."),
        encode_frame(CONTINUATION, END_HEADERS, 3, b"test\x40\x01x\x01y"),
        encode_frame(DATA, END_STREAM, 3, b"secret"),
        // The indexes count the entries that the refused block has added.
        encode_frame(HEADERS, END_HEADERS, 5, b"\xc0\xbe"),
        encode_frame(DATA, END_STREAM, 5, b"body"),
    ];
    let literals = b"\x20\x00\x0a:authority\x06a.test\x00\x01x\x01y";
    let expected_input = [start, encode_frame(HEADERS, END_HEADERS, 5, literals), input[5].clone()];
    let head = [
        encode_frame(SETTINGS, 0, 0, b""),
        encode_frame(HEADERS, 0, 1, b"\x88"),
        encode_frame(CONTINUATION, END_HEADERS, 1, b""),
    ];
    let body = encode_frame(DATA, END_STREAM, 1, b"page");
    let output = [head.concat(), body.clone()].concat();
    let expected_output = [
        head.concat(),
        encode_frame(HEADERS, last, 3, MISDIRECTED_BLOCK),
        encode_frame(RST_STREAM, 0, 3, &[0; 4]),
        encode_frame(WINDOW_UPDATE, 0, 0, &[0, 0, 0, 6]),
        body,
    ];
    for step_len in [1, 2, 7, 1000] {
        let result = relay_connection(input.concat(), output.split_at(12).into(), step_len);
        assert_eq!(result.unwrap(), [expected_input.concat(), expected_output.concat()]);
    }
}

#[test]
fn http1_on_a_wss_connection_with_h2_is_refused() {
    let input = b"POST / HTTP/1.1\r\nHost: b.test\r\n\r\n".to_vec();
    assert!(relay_connection(input, [b""; 2], 1).is_err());
}

#[test]
fn status_421_confirms_a_reduced_header_table() {
    let last = END_STREAM | END_HEADERS;
    for (size, update) in [(0, &b"\x20"[..]), (1337, b"\x3f\x9a\x0a"), (4096, b""), (65536, b"")] {
        let payload = [&[0, 3, 0, 0, 0, 9, 0, 1], &u32::to_be_bytes(size)[..]].concat();
        let start = [PREFACE, &encode_frame(SETTINGS, 0, 0, &payload)].concat();
        let input = [start.clone(), encode_frame(HEADERS, last, 1, b"\x41\x06b.test")].concat();
        let settings = encode_frame(SETTINGS, 0, 0, b"");
        let response = encode_frame(HEADERS, last, 1, &[update, MISDIRECTED_BLOCK].concat());
        let result = relay_connection(input, [&settings, &settings], 1);
        assert_eq!(result.unwrap(), [start, [&settings[..], &response, &settings].concat()]);
    }
}

#[test]
fn only_a_name_that_another_service_or_the_certificate_has_is_misdirected() {
    for (authority, is_accepted) in [
        ("A.test:1", true),
        ("alias.test", true),
        ("192.0.2.1:1", true),
        ("uncovered.example", true),
        ("b.test:1", false),
        ("deleted.test", false),
    ] {
        let block = encode_literals(&[(":authority".into(), authority.into())]);
        let input = [PREFACE, &encode_frame(HEADERS, END_HEADERS, 1, &block)].concat();
        let [received, _] = relay_connection(input.clone(), [b""; 2], 1000).unwrap();
        assert_eq!(received, if is_accepted { &input } else { PREFACE }, "{authority}");
    }
}

proptest! {
    #[test]
    fn literals_and_huffman_strings_decode(value in prop::collection::vec(any::<u8>(), 0..400)) {
        let fields = vec![(b"cookie".to_vec(), value.clone())];
        prop_assert_eq!(Decoder::default().decode_block(&encode_literals(&fields)), Some(fields));
        let (value, mut encoded) = (value[..value.len() % 30].to_vec(), Vec::new());
        httlib_huffman::encode(&value, &mut encoded).unwrap();
        let block = [&[0x60, 0x80 | encoded.len() as u8], &encoded[..]].concat();
        prop_assert_eq!(Decoder::default().decode_block(&block), Some(vec![(b"cookie".to_vec(), value)]));
    }

    #[test]
    fn arbitrary_header_block_does_not_panic(flags: u8, block: Vec<u8>) {
        let _ = relay_connection([PREFACE, &encode_frame(HEADERS, flags, 1, &block)].concat(), [b""; 2], 50);
    }
}
