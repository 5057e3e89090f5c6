//! One tunnel of an upgrade, with its links and clients. What decodes must encode to a stable form,
//! and each client's HTTP exchange must continue.
#![no_main]

use std::net::SocketAddr;

use serde_bytes::ByteBuf;
use splice_gateway_core::{
    BackendState,
    http::Exchange,
    relay::TcpRelay,
    upgrade::format::{ExchangeState, RelayState},
};
use splice_io::StreamState;

/// The layout of the gateway's `TunnelState`, whose types are private.
type TunnelState = (BackendState, Vec<(usize, StreamState, ByteBuf, ByteBuf)>, Vec<ClientState>);
type ClientState =
    (SocketAddr, SocketAddr, bool, usize, StreamState, Option<ExchangeState>, RelayState, usize);

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let Ok((state, mut output)) = postcard::take_from_bytes::<TunnelState>(input) else { return };
    let encoded = postcard::to_vec(&state).unwrap();
    let decoded: TunnelState = postcard::from_bytes_exact(&encoded).unwrap();
    assert_eq!(postcard::to_vec(&decoded).unwrap(), encoded);
    let (directory, budget) = splice_fuzz::create_gateway();
    let service = directory.get_service(splice_fuzz::SERVICE_ID).unwrap();
    for (.., exchange, relay, _) in state.2 {
        let exchange = exchange.map(|it| Exchange::import_state(it, &service, &budget));
        let mut relay = TcpRelay::import_state(relay, None, exchange);
        if let Some(exchange) = &mut relay.exchange {
            let _ = exchange.take_input(usize::MAX, |_| {});
            let _ = exchange.filter_output(&mut output, false, &mut Vec::new());
        }
        relay.export_state();
    }
});
