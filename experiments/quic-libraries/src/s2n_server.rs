//! The echo server on s2n-quic. A custom I/O provider captures its endpoint, so no runtime is timed.

use std::{
    sync::{Arc, Mutex, mpsc},
    task::{Context, Poll, Wake, Waker},
};

use bytes::Bytes;
use s2n_quic::{
    Connection,
    provider::{io::Provider, limits::Limits},
    stream::BidirectionalStream,
};
use s2n_quic_core::{
    endpoint::Endpoint,
    inet::{SocketAddress, datagram::Header},
    io::{rx, tx},
    path::RemoteAddress,
    time::{Clock, StdClock, Timestamp},
};

use crate::{
    ALPN, EchoServer, Identity, Packet, SERVER_ADDRESS, STREAM_LIMIT, WINDOW_SIZE, to_address,
};

/// Receives the input, runs the application, and transmits the output.
type RunTurn = Box<dyn FnMut(Input, &mut dyn FnMut(), Output, Timestamp)>;
type ReadyIndexes = Arc<Mutex<Vec<usize>>>;

struct Server {
    acceptor: s2n_quic::Server,
    run_turn: RunTurn,
    clock: StdClock,
    clients: Vec<(Connection, Option<BidirectionalStream>, Waker)>,
    ready_indexes: ReadyIndexes,
}

struct CapturingProvider(mpsc::Sender<RunTurn>);
struct Input<'a>(&'a mut [Packet]);
struct Output<'a>(&'a mut Vec<Packet>);
struct IndexWaker(usize, ReadyIndexes);

pub fn create_server(identity: &Identity) -> Box<dyn EchoServer> {
    Box::new(start_server(identity).unwrap())
}

fn start_server(identity: &Identity) -> Result<Server, Box<dyn std::error::Error + Send + Sync>> {
    let tls = s2n_quic::provider::tls::rustls::Server::builder()
        .with_certificate(identity.cert.pem(), identity.signing_key.serialize_pem())?
        .with_application_protocols([ALPN].into_iter())?
        .build()?;
    let limits = Limits::new()
        .with_max_open_remote_bidirectional_streams(STREAM_LIMIT.into())?
        .with_max_open_remote_unidirectional_streams(STREAM_LIMIT.into())?
        .with_bidirectional_remote_data_window(WINDOW_SIZE.into())?
        .with_data_window(WINDOW_SIZE.into())?
        .with_max_idle_timeout(std::time::Duration::from_secs(3600))?;
    let (sender, receiver) = mpsc::channel();
    let builder = s2n_quic::Server::builder().with_tls(tls)?.with_limits(limits)?;
    Ok(Server {
        acceptor: builder.with_io(CapturingProvider(sender))?.start()?,
        run_turn: receiver.recv()?,
        clock: StdClock::default(),
        clients: Vec::new(),
        ready_indexes: Arc::default(),
    })
}

impl EchoServer for Server {
    fn handle_packets(&mut self, input: &mut [Packet], output: &mut Vec<Packet>) {
        let mut echo_streams = || {
            let context = &mut Context::from_waker(Waker::noop());
            while let Poll::Ready(Some(connection)) = self.acceptor.poll_accept(context) {
                let waker = Arc::new(IndexWaker(self.clients.len(), self.ready_indexes.clone()));
                waker.wake_by_ref();
                self.clients.push((connection, None, waker.into()));
            }
            for index in std::iter::from_fn(|| self.ready_indexes.lock().unwrap().pop()) {
                let (connection, stream, waker) = &mut self.clients[index];
                let context = &mut Context::from_waker(waker);
                if stream.is_none()
                    && let Poll::Ready(result) =
                        connection.poll_accept_bidirectional_stream(context)
                {
                    *stream = result.unwrap();
                }
                while let Some(stream) = stream
                    && let Poll::Ready(chunk) = stream.poll_receive(context)
                {
                    // A gateway copies too, and the chunk would retain its receive buffer.
                    stream.send_data(Bytes::copy_from_slice(&chunk.unwrap().unwrap())).unwrap();
                }
            }
        };
        (self.run_turn)(Input(input), &mut echo_streams, Output(output), self.clock.get_time());
    }
}

impl Provider for CapturingProvider {
    type PathHandle = RemoteAddress;
    type Error = std::io::Error;

    fn start<E: Endpoint<PathHandle = RemoteAddress>>(
        self,
        mut endpoint: E,
    ) -> std::io::Result<SocketAddress> {
        let run_turn: RunTurn = Box::new(move |mut input, run_application, mut output, now| {
            endpoint.receive(&mut input, &now);
            run_application();
            let _ = endpoint.poll_wakeups(&mut Context::from_waker(Waker::noop()), &now);
            endpoint.transmit(&mut output, &now);
        });
        self.0.send(run_turn).unwrap();
        Ok(SERVER_ADDRESS.into())
    }
}

impl rx::Queue for Input<'_> {
    type Handle = RemoteAddress;

    fn for_each<F: FnMut(Header<RemoteAddress>, &mut [u8])>(&mut self, mut handle_packet: F) {
        for (index, packet) in std::mem::take(&mut self.0) {
            let path = SocketAddress::from(to_address(*index)).into();
            handle_packet(Header { path, ecn: Default::default() }, packet);
        }
    }

    fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}

impl tx::Queue for Output<'_> {
    type Handle = RemoteAddress;

    fn push<M: tx::Message<Handle = RemoteAddress>>(
        &mut self,
        mut message: M,
    ) -> Result<tx::Outcome, tx::Error> {
        let mut buffer = [0; 1500];
        let len = message.write_payload(tx::PayloadBuffer::new(&mut buffer), 0)?;
        let std::net::SocketAddr::V4(address) = message.path_handle().0.into() else {
            unreachable!("clients have IPv4 addresses");
        };
        self.0.push((address.ip().to_bits() as usize & 0xff_ffff, buffer[..len].to_vec()));
        Ok(tx::Outcome { len, index: 0 })
    }

    fn capacity(&self) -> usize {
        1024
    }
}

impl Wake for IndexWaker {
    fn wake(self: Arc<Self>) {
        self.1.lock().unwrap().push(self.0);
    }
}
