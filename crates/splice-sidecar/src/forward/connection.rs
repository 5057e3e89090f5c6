//! The sidecar's end of one TCP connection to the server, which a move replaces.

use std::{
    collections::VecDeque,
    io::{self, ErrorKind, Read, Write},
    time::Duration,
};

use serde::{Deserialize, Serialize};
use socket2::Socket;
use splice_image::ConnectionKey;

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Connection {
    state: ConnectionState,
    /// A move has taken these bytes of the server from the kernel. They precede the socket's.
    pending_output: VecDeque<u8>,
    #[serde(skip)]
    socket: Option<Socket>,
}

#[derive(Default, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(super) enum ConnectionState {
    /// It must connect, for the first time or because the server had not accepted it at a pause.
    #[default]
    Unconnected,
    /// No byte crosses in either direction until the listener has been checked.
    Connecting,
    Open(ConnectionKey),
    /// The server had closed it at a pause.
    Closed {
        is_reset: bool,
    },
}

impl Connection {
    pub fn state(&self) -> ConnectionState {
        self.state
    }

    pub fn socket(&self) -> Option<&Socket> {
        self.socket.as_ref()
    }

    pub fn take_socket(&mut self) -> Option<Socket> {
        self.socket.take()
    }

    pub fn has_pending_output(&self) -> bool {
        !self.pending_output.is_empty()
    }

    /// Takes a socket of [`configure_socket`] that has started to connect, or that is restored.
    pub fn attach_socket(&mut self, socket: Socket) {
        self.socket = Some(socket);
        if self.state == ConnectionState::Unconnected {
            self.state = ConnectionState::Connecting;
        }
    }

    /// Opens a connecting one, and fails if its handshake is not complete. An open one may already
    /// have ended in both directions, after which the kernel has no addresses for it.
    pub fn confirm_handshake(&mut self) -> io::Result<()> {
        if let (ConnectionState::Connecting, Some(socket)) = (self.state, &self.socket) {
            let addresses = socket.peer_addr()?.as_socket().zip(socket.local_addr()?.as_socket());
            let (program, relay) = addresses.ok_or(ErrorKind::NotConnected)?;
            self.state = ConnectionState::Open(ConnectionKey::new(program, relay));
        }
        Ok(())
    }

    /// Resets the socket, and continues in `state` with the bytes that a pause has read from it.
    pub fn detach_socket(&mut self, state: ConnectionState, output: &[u8]) {
        (self.state, self.socket) = (state, None);
        self.append_output(output);
    }

    pub fn append_output(&mut self, output: &[u8]) {
        self.pending_output.extend(output);
    }

    pub fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if self.has_pending_output() {
            let byte_count = self.pending_output.read(buffer)?;
            if self.pending_output.is_empty() {
                self.pending_output = VecDeque::new();
            }
            return Ok(byte_count);
        }
        match (&mut self.socket, self.state) {
            (Some(socket), _) => socket.read(buffer),
            (None, ConnectionState::Closed { is_reset: false }) => Ok(0),
            (None, _) => Err(ErrorKind::ConnectionReset.into()),
        }
    }

    pub fn write(&mut self, data: &[u8]) -> io::Result<usize> {
        self.socket.as_mut().ok_or(ErrorKind::BrokenPipe)?.write(data)
    }
}

/// Closing the socket then resets the connection.
pub(super) fn configure_socket(socket: &Socket) -> io::Result<()> {
    socket.set_tcp_nodelay(true)?;
    socket.set_linger(Some(Duration::ZERO))
}

#[test]
fn handshake_stays_confirmed_after_both_ends_have_finished() {
    use std::net::{Shutdown, TcpListener, TcpStream};

    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let mut connection = Connection::default();
    connection.attach_socket(TcpStream::connect(listener.local_addr().unwrap()).unwrap().into());
    connection.confirm_handshake().unwrap();
    connection.socket().unwrap().shutdown(Shutdown::Write).unwrap();
    drop(listener.accept().unwrap());
    assert_eq!(connection.read(&mut [0]).unwrap(), 0);
    connection.confirm_handshake().unwrap();
}
