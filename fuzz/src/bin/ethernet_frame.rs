//! The frames that AF_XDP delivers. A reply must have the same payload and the reversed addresses.
#![no_main]

#[path = "../../../crates/splice-xdp/src/frame.rs"]
mod frame;

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let (Some(request), mut buffer) = (frame::decode_frame(input), [0; 2048]) else { return };
    let Some(reply_len) = frame::encode_reply(&request, &mut buffer) else { return };
    let reply = frame::decode_frame(&buffer[..reply_len]).unwrap();
    assert_eq!(
        (reply.packet, reply.client_address, reply.public_address),
        (request.packet, request.public_address, request.client_address)
    );
});
