//! The UDP flows of one port in an upgrade. What decodes must encode to a stable form, and a table
//! must export each flow that it has imported.
#![no_main]

use std::{sync::Arc, time::Instant};

use serde_bytes::ByteBuf;
use splice_gateway_core::{
    BackendState,
    udp::{FlowResources, FlowState, FlowTable, UdpOptions},
};
use splice_io::StreamState;

/// The layout of the gateway's `FlowExport`, whose types are private.
type FlowExport = (Option<(BackendState, Vec<LinkState>)>, Vec<FlowState>);
type LinkState = (usize, StreamState, ByteBuf, ByteBuf);

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let Ok((state, _)) = postcard::take_from_bytes::<FlowExport>(input) else { return };
    let encoded = postcard::to_vec(&state).unwrap();
    let decoded: FlowExport = postcard::from_bytes_exact(&encoded).unwrap();
    assert_eq!(postcard::to_vec(&decoded).unwrap(), encoded);

    let (directory, _) = splice_fuzz::create_gateway();
    let resources = FlowResources::new(UdpOptions::default(), directory, Arc::default(), 1 << 20);
    let (mut table, now) = (FlowTable::new(resources.clone(), |key| key), Instant::now());
    let flow_count = state.1.len();
    state.1.into_iter().for_each(|flow| table.import_flow(flow, None, now));
    assert_eq!(table.export_ended_flows(now).values().map(Vec::len).sum::<usize>(), flow_count);
    table.release_flows();
    assert_eq!(resources.count_flows() + resources.count_former_flows(), 0);
});
