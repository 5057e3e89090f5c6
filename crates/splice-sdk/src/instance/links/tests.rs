//! Output that waits for a replica counts toward the memory budget, and keeps its order.

use std::io;

use splice_proto::{
    frame::Protocol,
    holder::Holder,
    id::LinkId,
    link::CloseReason,
    link_sharing::{ChannelInput, Channels},
};

use super::{Links, Socket};
use crate::{Options, StreamId, tests::harness::Harness};

#[derive(Default)]
struct OutputSocket {
    is_full: bool,
    written: Vec<u8>,
}

impl Socket for OutputSocket {
    type Buffer = ();

    fn is_readable(&self) -> bool {
        false
    }

    fn is_output_acknowledged(&self) -> bool {
        true
    }

    fn is_writable(&self) -> bool {
        !self.is_full
    }

    fn read<'a>(&mut self, _: &'a mut (), _: usize) -> io::Result<&'a [u8]> {
        Ok(&[])
    }

    fn flush(&mut self) -> io::Result<bool> {
        Ok(true)
    }

    fn write(&mut self, data: &[u8]) -> io::Result<usize> {
        self.written.extend(data);
        Ok(data.len())
    }
}

#[test]
fn held_output_is_charged_until_it_is_written_or_its_link_closes() {
    const PAYLOAD_BYTES: usize = 2_000;
    type EndHold = fn(&mut Links<OutputSocket>, LinkId, &mut Holder<u64>);
    let endings: [EndHold; 3] = [
        |links, _, _| links.release_output(1),
        |links, _, _| links.open_gate(),
        |links, link, holder| links.close_link(link, CloseReason::Obsolete, holder),
    ];
    for end_hold in endings {
        let mut harness = Harness::new(Options::default());
        harness.connect_client(Protocol::Tcp);
        let Harness { mut context, link: (_, link), .. } = harness;
        let pool = context.holder.get_log_pool().clone();
        let mut links = Links::new();
        links.insert(link, "gateway".into(), OutputSocket::default());
        context.send(StreamId(1), &[7; PAYLOAD_BYTES]);
        let log_bytes = pool.used();

        links.hold_output(&mut context.holder);
        links.write_output(&mut context.holder);
        let socket = links.socket_mut(link).unwrap();
        assert_eq!(socket.written, b"");
        socket.is_full = true;
        assert!(pool.used() >= log_bytes + PAYLOAD_BYTES, "{} bytes are charged", pool.used());

        end_hold(&mut links, link, &mut context.holder);
        links.write_output(&mut context.holder);
        if let Some(socket) = links.socket_mut(link) {
            assert!(pool.used() >= log_bytes + PAYLOAD_BYTES, "a full socket ends the charge");
            socket.is_full = false;
            links.write_output(&mut context.holder);
            assert!(links.socket_mut(link).unwrap().written.len() > PAYLOAD_BYTES);
        }
        assert_eq!(pool.used(), log_bytes);
    }
}

/// The gateway could otherwise reuse the channel, and give the held output to the wrong tunnel.
#[test]
fn close_of_a_channel_follows_its_held_output() {
    let mut harness = Harness::new(Options::default());
    harness.connect_client(Protocol::Tcp);
    let Harness { mut context, link: (_, link), .. } = harness;
    let mut links = Links::new();
    links.insert(link, "gateway".into(), OutputSocket::default());
    let socket = links.find_socket(link).unwrap();
    socket.links[1] = Some(context.holder.accept_link("gateway".into()));
    socket.channels.open_channel(1);
    context.send(StreamId(1), b"held");

    links.hold_output(&mut context.holder);
    links.close_link(link, CloseReason::Obsolete, &mut context.holder);
    links.write_output(&mut context.holder);
    assert_eq!(links.socket_mut(link).unwrap().written, b"");

    links.release_output(1);
    links.write_output(&mut context.holder);
    let (mut gateway, input) =
        (Channels::for_gateway(), &mut &links.socket_mut(link).unwrap().written[..]);
    assert!(matches!(gateway.poll_input(input), Some((0, ChannelInput::Messages(_)))));
    assert_eq!(gateway.poll_input(input), Some((0, ChannelInput::Closed)));
    assert_eq!(*input, b"");
}
