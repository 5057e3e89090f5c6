//! What runs on a host: echo services and, with one link per host, the relay.

use splice_io::Stream;

use crate::{
    event_loop::EventLoop,
    frame::{Decoder, append_frame},
};

/// Echoes each frame, and panics on one from a client that `is_own_client` rejects.
pub fn run_service(stream: Stream, is_own_client: impl Fn(usize) -> bool) {
    let (mut event_loop, mut decoder) = (EventLoop::new(vec![stream]), Decoder::default());
    loop {
        event_loop.read_streams(None, |index, data, outputs| {
            decoder.decode_frames(data, |client_index, payload| {
                assert!(is_own_client(client_index), "client {client_index} was misrouted");
                append_frame(outputs.get_buffer(index), client_index, payload);
            });
        });
        event_loop.write_streams(|_| {});
    }
}

/// Multiplexes the byte streams of `services` over `link`.
pub fn run_relay(link: Stream, services: Vec<Stream>) {
    let link_index = services.len();
    let mut event_loop = EventLoop::new(services.into_iter().chain([link]).collect());
    let mut decoder = Decoder::default();
    loop {
        event_loop.read_streams(None, |index, data, outputs| {
            if index == link_index {
                decoder.decode_frames(data, |channel_index, payload| {
                    outputs.get_buffer(channel_index).extend_from_slice(payload);
                });
            } else {
                append_frame(outputs.get_buffer(link_index), index, data);
            }
        });
        event_loop.write_streams(|_| {});
    }
}

#[test]
#[should_panic(expected = "client 5 was misrouted")]
fn service_rejects_another_services_client() {
    let [mut sender, receiver] = crate::sockets::create_unix_pair().map(Stream::plain);
    let mut frame = Vec::new();
    append_frame(&mut frame, 5, b"payload");
    sender.write(&frame).unwrap();
    run_service(receiver, |client_index| client_index == 4);
}
