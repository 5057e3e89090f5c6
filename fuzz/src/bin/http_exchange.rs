//! The gateway's HTTP/1 framing. How TCP splits the bytes must change neither a request's route
//! nor what either side gets, and a rewritten response must need no second rewrite. The input is a
//! request, a zero byte, and a response.
#![no_main]

use splice_gateway_core::{
    Destination,
    http::{Rejection, RequestReader, RoutedRequest},
};

#[derive(Debug, PartialEq)]
struct Outcome {
    route: String,
    delivered: Vec<u8>,
    output: Vec<u8>,
    is_reusable: bool,
    is_upgraded: bool,
}

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let (chunk_len, input) = splice_fuzz::split_chunk_len(input);
    let mut parts = input.splitn(2, |&byte| byte == 0);
    let (request, response) = (parts.next().unwrap_or_default(), parts.next().unwrap_or_default());
    let is_draining = chunk_len % 2 == 0;
    let outcome = run_exchange(request, response, chunk_len, is_draining);
    assert_eq!(outcome, run_exchange(request, response, input.len() + 1, is_draining));
    if let Some(Outcome { output, .. }) = &outcome {
        assert_eq!(outcome, run_exchange(request, output, chunk_len, is_draining));
    }
});

/// Returns `None` if either message is refused, or the final head of either is incomplete.
fn run_exchange(
    request: &[u8],
    response: &[u8],
    chunk_len: usize,
    is_draining: bool,
) -> Option<Outcome> {
    let (directory, budget) = splice_fuzz::create_gateway();
    let destination =
        Destination::from_address(splice_api::Scheme::Ws, ([192, 0, 2, 1], 80).into());
    let (mut reader, mut chunks) =
        (RequestReader::new(destination.into()), request.chunks(chunk_len));
    let RoutedRequest { mut exchange, destination, .. } = loop {
        reader.push_bytes(chunks.next()?);
        if let Some(routed) = reader.route_request(&directory, &budget).ok()? {
            break routed;
        }
    };
    chunks.for_each(|chunk| exchange.push_input(chunk));
    let (mut delivered, mut output) = (Vec::new(), Vec::new());
    while exchange.has_deliverable_input() {
        exchange.take_input(chunk_len, |data| delivered.extend(data)).ok()?;
    }
    for mut chunk in response.chunks(chunk_len) {
        let body = exchange.filter_output(&mut chunk, is_draining, &mut output).ok()?;
        output.extend(body);
    }
    let (is_reusable, is_upgraded) = (exchange.is_reusable(), exchange.is_upgraded());
    let outcome =
        Outcome { route: destination.to_string(), delivered, output, is_reusable, is_upgraded };
    exchange.take_rejection(&Rejection::ServiceFailed).is_none().then_some(outcome)
}
