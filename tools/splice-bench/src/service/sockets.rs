//! A host with one socket per client, which runs a service without the SDK.

use std::{collections::VecDeque, io, net::SocketAddr, sync::Arc, time::Duration};

use anyhow::Result;
use bytes::{Buf, BytesMut};
use mio::{Events, Interest, Poll, Token, event::Event, net::TcpListener};
use rustc_hash::FxHashMap;
use splice_io::{Read, ReadBuffer, Stream};
use splice_sdk::{CloseReason, StreamId};

use super::Host;

const LISTENER_TOKEN: Token = Token(0);
/// The client id and offset of the redial baseline's relay.
const PREAMBLE_BYTES: usize = 16;

/// The service that a [`SocketServer`] runs.
pub trait StreamHandler {
    fn handle_open(&mut self, _host: &mut dyn Host, _stream: StreamId) {}
    fn handle_data(&mut self, host: &mut dyn Host, stream: StreamId, data: &[u8]);
    fn handle_finish(&mut self, host: &mut dyn Host, stream: StreamId);
    fn handle_close(&mut self, host: &mut dyn Host, stream: StreamId, reason: CloseReason);
}

/// A listener and its connections. Output is written by [`Self::flush_clients`].
pub struct SocketServer<H> {
    pub handler: H,
    pub clients: Clients,
    pub poll: Poll,
    pub listener: TcpListener,
    /// Each socket starts with a preamble, and a client may continue on a later socket.
    pub has_preamble: bool,
    /// A client is reset when more output than this waits for it.
    pub backlog_limit_bytes: usize,
    tls_config: Option<Arc<rustls::ServerConfig>>,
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
pub struct Clients {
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
    is_input_paused: bool,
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

    fn set_reading(&mut self, stream: StreamId, is_reading: bool) {
        self.update_client(stream, |client| client.is_input_paused = !is_reading);
    }
}

impl<H: StreamHandler> SocketServer<H> {
    pub fn bind(
        address: SocketAddr,
        tls_config: Option<Arc<rustls::ServerConfig>>,
        handler: H,
    ) -> Result<Self> {
        let poll = Poll::new()?;
        let mut listener = TcpListener::bind(address)?;
        let options = socket2::SockRef::from(&listener);
        options.listen(i32::MAX).and(options.set_tcp_nodelay(true))?;
        poll.registry().register(&mut listener, LISTENER_TOKEN, Interest::READABLE)?;
        Ok(Self {
            handler,
            clients: Clients::default(),
            has_preamble: false,
            backlog_limit_bytes: usize::MAX,
            poll,
            listener,
            tls_config,
            sockets: FxHashMap::default(),
            accepted_count: 0,
            read_buffer: ReadBuffer::new(),
        })
    }

    pub fn poll_events(&mut self, events: &mut Events, timeout: Duration) -> io::Result<()> {
        match self.poll.poll(events, Some(timeout)) {
            Err(error) if error.kind() == io::ErrorKind::Interrupted => Ok(()),
            result => result,
        }
    }

    /// Accepts connections, or passes a socket's input to the handler.
    pub fn handle_event(&mut self, event: &Event) -> Result<()> {
        let token = event.token();
        let Some(socket) = self.sockets.get_mut(&token) else { return self.accept_sockets() };
        socket.stream.handle_event(event);
        match socket.client.map_or_else(|| self.identify_socket(token), |id| Ok(Some(id))) {
            Ok(None) => {}
            Ok(Some(id)) => {
                let has_failed = self.read_input(id).is_err();
                self.clients.update_client(id, |client| client.is_reset |= has_failed);
            }
            Err(_) => drop(self.sockets.remove(&token)),
        }
        Ok(())
    }

    fn accept_sockets(&mut self) -> Result<()> {
        while let Ok((socket, _)) = self.listener.accept() {
            self.accepted_count += 1;
            let token = Token(self.accepted_count);
            let mut stream = match &self.tls_config {
                Some(config) => Stream::accept_tls(socket, config.clone())?,
                None => Stream::plain(socket),
            };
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
            match socket.stream.read(&mut self.read_buffer, PREAMBLE_BYTES)? {
                Read::Blocked => return Ok(None),
                Read::Data(mut data) if data.len() == PREAMBLE_BYTES => {
                    (id, offset) = (StreamId(data.get_u64_le()), data.get_u64_le());
                }
                _ => return Err(io::ErrorKind::InvalidData.into()),
            }
        }
        if !self.clients.by_id.contains_key(&id) {
            if offset > 0 {
                return Err(io::ErrorKind::NotFound.into());
            }
            self.handler.handle_open(&mut self.clients, id);
        }
        socket.client = Some(id);
        self.clients.by_id.entry(id).or_default().sockets.push_back((token, offset));
        Ok(Some(id))
    }

    pub fn flush_clients(&mut self) {
        while let Some(id) = self.clients.changed_ids.pop() {
            let reason = match self.read_input(id).and_then(|()| self.write_output(id)) {
                Ok(false) if self.has_overflowed(id) => CloseReason::BacklogOverflow,
                Ok(false) => continue,
                Ok(true) => CloseReason::Finished,
                Err(_) => CloseReason::ClientReset(0),
            };
            for (token, _) in self.clients.by_id.remove(&id).unwrap_or_default().sockets {
                if let Some(socket) = self.sockets.remove(&token).filter(|_| !reason.is_clean()) {
                    socket.stream.reset();
                }
            }
            self.handler.handle_close(&mut self.clients, id, reason);
        }
    }

    fn has_overflowed(&self, id: StreamId) -> bool {
        self.clients.by_id.get(&id).is_some_and(|it| it.output.len() > self.backlog_limit_bytes)
    }

    /// Reads a client's input, and changes to its next socket at that socket's offset.
    fn read_input(&mut self, id: StreamId) -> io::Result<()> {
        while let Some(client) = self.clients.by_id.get_mut(&id)
            && !(client.is_input_ended || client.is_input_paused)
        {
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
                    self.handler.handle_data(&mut self.clients, id, data);
                }
                Read::End => {
                    client.is_input_ended = true;
                    self.handler.handle_finish(&mut self.clients, id);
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
