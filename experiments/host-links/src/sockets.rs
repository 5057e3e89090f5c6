//! Connected socket pairs on loopback, and their handshakes.

use std::{
    net::{self, TcpListener},
    os::fd::OwnedFd,
    time::Duration,
};

use mio::{
    Events, Interest, Poll, Token,
    net::{TcpStream, UnixStream},
};
use splice_io::{Stream, socket};

const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(30);
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(60);

pub fn create_link_pair(listener: &TcpListener) -> [TcpStream; 2] {
    create_tcp_pair(listener, |end| socket::configure_link(end).unwrap())
}

pub fn create_client_pair(listener: &TcpListener) -> [TcpStream; 2] {
    create_tcp_pair(listener, |end| socket::configure_client(end, KEEPALIVE_INTERVAL).unwrap())
}

/// Returns Unix sockets in the type that `Stream` takes. It only sends and receives on them.
pub fn create_unix_pair() -> [TcpStream; 2] {
    let pair: [UnixStream; 2] = UnixStream::pair().expect("socketpair failed").into();
    pair.map(|end| OwnedFd::from(end).into())
}

fn create_tcp_pair(listener: &TcpListener, set_options: fn(&net::TcpStream)) -> [TcpStream; 2] {
    let client = net::TcpStream::connect(listener.local_addr().unwrap()).expect("connect failed");
    [client, listener.accept().expect("accept failed").0].map(|end| {
        set_options(&end);
        end.set_nonblocking(true).unwrap();
        TcpStream::from_std(end)
    })
}

/// Completes the handshakes of `streams`. `advance_peer` drives a peer that is not among them.
pub fn complete_handshake(streams: &mut [Stream], mut advance_peer: impl FnMut()) {
    let (mut poll, mut events) = (Poll::new().unwrap(), Events::with_capacity(streams.len()));
    for (index, stream) in streams.iter_mut().enumerate() {
        poll.registry().register(stream, Token(index), Interest::READABLE).unwrap();
    }
    loop {
        let mut is_complete = true;
        streams.iter_mut().for_each(|stream| is_complete &= stream.handshake().unwrap());
        if is_complete {
            return;
        }
        advance_peer();
        poll.poll(&mut events, Some(HANDSHAKE_TIMEOUT)).unwrap();
        assert!(!events.is_empty(), "no handshake progress within {HANDSHAKE_TIMEOUT:?}");
        events.iter().for_each(|event| streams[event.token().0].handle_event(event));
    }
}
