//! The test service on one TLS socket per client, behind a baseline's proxies.

use std::{collections::VecDeque, io, net::SocketAddr, path::Path, sync::Arc, time::Duration};

use anyhow::Result;
use bytes::{Buf, BytesMut};
use mio::{Events, Interest, Poll, Token, net::TcpListener};
use rustc_hash::FxHashMap;
use splice_io::{Read, ReadBuffer, Stream};
use splice_sdk::{CloseReason, StreamId};

use super::testbed::Layout;
use crate::service::{Host, SUBMIT_INTERVAL, Server, register_server};

const LISTENER_TOKEN: Token = Token(0);
/// The relay's client id and offset.
const PREAMBLE_LEN: usize = 16;

/// Serves service `index` until the coordinator closes. With `has_preamble`, each socket starts
/// with the preamble of [`super::relay`].
pub fn run_backend(
    directory: &Path,
    coordinator: SocketAddr,
    index: u16,
    has_preamble: bool,
) -> Result<()> {
    splice_node::raise_descriptor_limit();
    let layout = Layout::load(directory)?;
    let (link, server) = register_server(coordinator, index)?;
    let mut backend = Backend::bind(&layout, server, has_preamble)?;
    let (mut events, mut next_submission) = (Events::with_capacity(256), 0);
    while link.poll_directive().is_ok() {
        let timeout = backend.server.get_deadline().saturating_sub(link.get_time());
        backend
            .poll
            .poll(&mut events, Some(Duration::from_micros(timeout.min(SUBMIT_INTERVAL))))?;
        for event in &events {
            backend.server.environment.now = link.get_time();
            backend.handle_event(event)?;
        }
        let now = link.get_time();
        backend.server.environment.now = now;
        backend.server.handle_timers(&mut backend.clients);
        backend.flush_clients();
        backend.server.report_changes(&mut backend.clients);
        if now >= next_submission {
            next_submission = now + SUBMIT_INTERVAL;
            link.submit_observations(&mut backend.server.environment.recorder);
        }
    }
    Ok(())
}

struct Backend {
    server: Server,
    clients: Clients,
    has_preamble: bool,
    poll: Poll,
    listener: TcpListener,
    tls_config: Arc<rustls::ServerConfig>,
    sockets: FxHashMap<Token, Socket>,
    accepted_count: usize,
    read_buffer: ReadBuffer,
}

struct Socket {
    stream: Stream,
    /// `None` until the preamble has arrived.
    client: Option<StreamId>,
}

#[derive(Default)]
struct Clients {
    by_id: FxHashMap<StreamId, Client>,
    /// Clients with new output or socket events.
    changed_ids: Vec<StreamId>,
}

#[derive(Default)]
struct Client {
    /// The current socket and its successors, each with the input offset at which it starts.
    sockets: VecDeque<(Token, u64)>,
    received_len: u64,
    output: BytesMut,
    is_finishing: bool,
    is_input_ended: bool,
    is_reset: bool,
}

impl Clients {
    fn update_client(&mut self, id: StreamId, update: impl FnOnce(&mut Client)) {
        self.by_id.get_mut(&id).map(update);
        self.changed_ids.push(id);
    }
}

impl Host for Clients {
    fn send_data(&mut self, stream: StreamId, data: &[u8]) {
        self.update_client(stream, |client| client.output.extend_from_slice(data));
    }

    fn finish_stream(&mut self, stream: StreamId) {
        self.update_client(stream, |client| client.is_finishing = true);
    }

    fn reset_stream(&mut self, stream: StreamId) {
        self.update_client(stream, |client| client.is_reset = true);
    }
}

impl Backend {
    fn bind(layout: &Layout, server: Server, has_preamble: bool) -> Result<Self> {
        let poll = Poll::new()?;
        let mut listener = TcpListener::bind(layout.get_backend_address(server.index.into()))?;
        let options = socket2::SockRef::from(&listener);
        options.listen(i32::MAX).and(options.set_tcp_nodelay(true))?;
        poll.registry().register(&mut listener, LISTENER_TOKEN, Interest::READABLE)?;
        Ok(Self {
            server,
            clients: Clients::default(),
            has_preamble,
            poll,
            listener,
            tls_config: layout.build_server_config()?,
            sockets: FxHashMap::default(),
            accepted_count: 0,
            read_buffer: ReadBuffer::new(),
        })
    }

    fn handle_event(&mut self, event: &mio::event::Event) -> Result<()> {
        let token = event.token();
        let Some(socket) = self.sockets.get_mut(&token) else { return self.accept_sockets() };
        socket.stream.handle_event(event);
        match socket.client.map_or_else(|| self.identify_socket(token), |id| Ok(Some(id))) {
            Ok(id) => self.clients.changed_ids.extend(id),
            Err(_) => drop(self.sockets.remove(&token)),
        }
        self.flush_clients();
        Ok(())
    }

    fn accept_sockets(&mut self) -> Result<()> {
        while let Ok((socket, _)) = self.listener.accept() {
            self.accepted_count += 1;
            let token = Token(self.accepted_count);
            let mut stream = Stream::accept_tls(socket, self.tls_config.clone())?;
            self.poll.registry().register(
                &mut stream,
                token,
                Interest::READABLE | Interest::WRITABLE,
            )?;
            self.sockets.insert(token, Socket { stream, client: None });
        }
        Ok(())
    }

    /// Advances the handshake and reads the preamble, which arrives in one TLS record.
    fn identify_socket(&mut self, token: Token) -> io::Result<Option<StreamId>> {
        let socket = self.sockets.get_mut(&token).expect("the caller found the socket");
        if !socket.stream.handshake()? {
            return Ok(None);
        }
        let (mut id, mut offset) = (StreamId(token.0 as u64), 0);
        if self.has_preamble {
            match socket.stream.read(&mut self.read_buffer, PREAMBLE_LEN)? {
                Read::Blocked => return Ok(None),
                Read::Data(mut data) if data.len() == PREAMBLE_LEN => {
                    (id, offset) = (StreamId(data.get_u64_le()), data.get_u64_le());
                }
                _ => return Err(io::ErrorKind::InvalidData.into()),
            }
        }
        if !self.clients.by_id.contains_key(&id) {
            if offset > 0 {
                return Err(io::ErrorKind::NotFound.into());
            }
            self.server.handle_open(&mut self.clients, id);
        }
        socket.client = Some(id);
        self.clients.by_id.entry(id).or_default().sockets.push_back((token, offset));
        Ok(Some(id))
    }

    fn flush_clients(&mut self) {
        while let Some(id) = self.clients.changed_ids.pop() {
            let reason = match self.read_input(id).and_then(|()| self.write_output(id)) {
                Ok(false) => continue,
                Ok(true) => CloseReason::Finished,
                Err(_) => CloseReason::ClientReset(0),
            };
            for (token, _) in self.clients.by_id.remove(&id).unwrap_or_default().sockets {
                self.sockets.remove(&token);
            }
            self.server.handle_close(&mut self.clients, id, reason);
        }
    }

    /// Reads a client's input, and changes to its next socket at that socket's offset.
    fn read_input(&mut self, id: StreamId) -> io::Result<()> {
        while let Some(client) = self.clients.by_id.get_mut(&id).filter(|it| !it.is_input_ended) {
            let token = client.sockets[0].0;
            let stream =
                &mut self.sockets.get_mut(&token).expect("a client's sockets exist").stream;
            if client.sockets.get(1).is_some_and(|&(_, offset)| offset == client.received_len) {
                if !stream.finish()? {
                    break;
                }
                client.sockets.pop_front();
                self.sockets.remove(&token);
                continue;
            }
            match stream.read(&mut self.read_buffer, usize::MAX)? {
                Read::Blocked => break,
                Read::Data(data) => {
                    client.received_len += data.len() as u64;
                    self.server.handle_data(&mut self.clients, id, data);
                }
                Read::End => {
                    client.is_input_ended = true;
                    self.server.handle_finish(&mut self.clients, id);
                }
            }
        }
        Ok(())
    }

    /// Writes a client's output, and returns whether both directions have ended.
    fn write_output(&mut self, id: StreamId) -> io::Result<bool> {
        let Some(client) = self.clients.by_id.get_mut(&id) else { return Ok(false) };
        if client.is_reset {
            return Err(io::ErrorKind::ConnectionAborted.into());
        } else if client.sockets.len() > 1 {
            return Ok(false);
        }
        let socket = self.sockets.get_mut(&client.sockets[0].0).expect("a client's sockets exist");
        if !client.output.is_empty() {
            client.output.advance(socket.stream.write(&client.output)?);
        }
        if client.is_finishing && client.output.is_empty() {
            return Ok(socket.stream.finish()? && client.is_input_ended);
        }
        socket.stream.flush().map(|_| false)
    }
}
