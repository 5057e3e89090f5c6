//! The packets of the upgrade socket, as each type of message. What is received must be received
//! again after it is sent, and must then encode to the same bytes.
#![no_main]

#[path = "../../../crates/splice-gateway/src/upgrade/channel.rs"]
mod channel;
#[path = "../../../crates/splice-gateway/src/descriptors.rs"]
mod descriptors;
#[path = "../../../crates/splice-gateway/src/upgrade/messages.rs"]
mod messages;

use std::{io::IoSlice, time::Duration};

use channel::Channel;
use descriptors::{ExportedDescriptors, ImportedDescriptors};
use messages::{Directive, OfferResult, Reply, Report, SharedSettings, TunnelExport};
use serde::{Serialize, de::DeserializeOwned};
use socket2::{Domain, Socket, Type};

const TIMEOUT: Duration = Duration::from_secs(1);
/// More packets could fill the socket, which nothing reads before the last one.
const MAX_PACKET_COUNT: usize = 32;

// These modules repeat the layouts of types whose own modules need the rest of the gateway.
mod links {
    pub type LinkState = (super::descriptors::ExportedStream, Vec<u8>, Vec<u8>);
}

mod quic {
    pub type ForwardingTarget = (u8, Vec<std::net::SocketAddr>);
}

mod tcp {
    use std::net::SocketAddr;

    use splice_gateway_core::upgrade::format::{ExchangeState, RelayState, RequestReaderState};
    use splice_proto::{frame::ConnectionInfo, listen::RouteStamp};

    use super::descriptors::{DescriptorIndex, ExportedStream};

    type OriginState = (SocketAddr, SocketAddr, bool);
    type ClientStreamState = (ExportedStream, Option<ExchangeState>);
    pub type ClientState = (OriginState, ClientStreamState, RelayState, usize);
    pub type ConnectionState = (OriginState, Stage);

    #[derive(serde::Serialize, serde::Deserialize)]
    pub enum Stage {
        ProxyHeader(DescriptorIndex),
        Hello(DescriptorIndex),
        Request(ExportedStream, RequestReaderState),
        Rejected(ExportedStream),
        Routed(ClientStreamState, Box<ConnectionInfo>, Box<RouteStamp>),
    }
}

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let (chunk_len, input) = splice_fuzz::split_chunk_len(input);
    let [type_index, last_header, message @ ..] = input else { return };
    let channel = &send_packets(message, chunk_len, *last_header);
    match type_index % 5 {
        0 => drop(receive_offer(channel)),
        1 => drop(receive_message::<Reply>(channel)),
        2 => drop(receive_message::<TunnelExport>(channel)),
        3 => drop(receive_report(channel)),
        _ => {
            if let Some(Directive::Poll(json)) = receive_message(channel) {
                let _ = serde_json::from_str::<SharedSettings>(&json);
            }
        }
    }
});

/// Returns a channel whose peer has sent `message` and closed. Only the last packet has `last_header`.
fn send_packets(message: &[u8], chunk_len: usize, last_header: u8) -> Channel {
    let (sender, receiver) = Socket::pair(Domain::UNIX, Type::SEQPACKET, None).unwrap();
    let chunks = message.chunks(chunk_len.max(message.len().div_ceil(MAX_PACKET_COUNT)));
    for (remaining_count, chunk) in (0..chunks.len()).rev().zip(chunks) {
        let header = [if remaining_count == 0 { last_header } else { 0 }];
        sender.send_vectored(&[&header, chunk].map(IoSlice::new)).unwrap();
    }
    // The `ChannelState` of descriptor 0, without input.
    let state = postcard::from_bytes_exact(&[0, 0]).unwrap();
    Channel::import_state(state, &mut ImportedDescriptors(vec![Some(receiver.into())])).unwrap()
}

fn receive_message<T: Serialize + DeserializeOwned>(channel: &Channel) -> Option<T> {
    let (message, _) = channel.receive::<T>(TIMEOUT).ok()?;
    let (sender, receiver) = Channel::create_pair().unwrap();
    sender.send(&message, &ExportedDescriptors::default()).unwrap();
    let (copy, _) = receiver.receive::<T>(TIMEOUT).unwrap();
    assert_eq!(postcard::to_vec(&copy).unwrap(), postcard::to_vec(&message).unwrap());
    Some(message)
}

/// No descriptor arrived, so each index must fail.
fn receive_offer(channel: &Channel) -> Option<()> {
    let (offer, descriptors) =
        (receive_message::<OfferResult>(channel)?.ok()?, &mut ImportedDescriptors::default());
    let _ = serde_json::from_str::<splice_api::GatewayView>(&offer.map.snapshot_json);
    for listener in offer.listeners.into_iter().chain(offer.auxiliary_sockets) {
        assert_eq!(listener.sockets.is_empty(), listener.take_sockets(descriptors).is_ok());
    }
    for (_, state) in offer.predecessors {
        assert!(Channel::import_state(state, descriptors).is_err());
    }
    Some(())
}

fn receive_report(channel: &Channel) -> Option<()> {
    let Report::Summary(json) = receive_message(channel)? else { return None };
    serde_json::from_str::<splice_gateway_core::upgrade::ProcessSummary>(&json).ok().map(drop)
}
