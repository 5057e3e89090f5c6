//! The gateway's HTTP/1 framing. How TCP splits the bytes must change neither a request's route
//! nor where a message ends. The input is a request, a zero byte, and a response.
#![no_main]

use splice_gateway_core::http::{Exchange, HeadBuffer};

#[derive(Debug, PartialEq)]
struct Outcome {
    route: (String, String),
    delivered: Vec<u8>,
    surplus_len: usize,
    is_reusable: bool,
    is_upgraded: bool,
}

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let (chunk_len, input) = splice_fuzz::split_chunk_len(input);
    let mut parts = input.splitn(2, |&byte| byte == 0);
    let (request, response) = (parts.next().unwrap_or_default(), parts.next().unwrap_or_default());
    assert_eq!(
        run_exchange(request, response, chunk_len),
        run_exchange(request, response, input.len() + 1)
    );
});

/// Returns `None` if `request` is refused or its head is incomplete.
fn run_exchange(request: &[u8], response: &[u8], chunk_len: usize) -> Option<Outcome> {
    let (mut buffer, mut chunks) = (HeadBuffer::default(), request.chunks(chunk_len));
    let head = loop {
        buffer.push_bytes(chunks.next()?);
        if let Some(head) = buffer.parse_request().ok()? {
            break head;
        }
    };
    let route = (head.authority.clone(), head.path.clone());
    let mut exchange = Exchange::new(head, buffer);
    chunks.for_each(|chunk| exchange.push_input(chunk));
    let (mut delivered, mut chunk) = (Vec::new(), vec![0; chunk_len]);
    while exchange.has_deliverable_input() {
        let taken_len = exchange.take_input(&mut chunk).ok()?;
        delivered.extend_from_slice(&chunk[..taken_len]);
    }
    let surplus_len = response.chunks(chunk_len).map(|chunk| exchange.record_output(chunk)).sum();
    let (is_reusable, is_upgraded) = (exchange.is_reusable(), exchange.is_upgraded());
    Some(Outcome { route, delivered, surplus_len, is_reusable, is_upgraded })
}
