//! The [`Network`] of TCP and TLS sockets.

use std::{
    any::Any,
    io::{self, ErrorKind},
    net::{IpAddr, SocketAddr},
    os::fd::AsFd,
    sync::Arc,
    time::Duration,
};

use mio::{Interest, Registry, Token, event::Event, net::TcpStream};
use rustc_hash::FxHashMap;
use rustls::pki_types::ServerName;
use socket2::{Domain, SockRef, Socket, TcpKeepalive, Type};
use splice_identity::{CertificateInfo, Credentials};
use splice_io::{
    Read, Stream,
    socket::{configure_link, set_buffer_size, set_integer_option},
};
use splice_proto::outbound::{GatewayContact, Keepalive, Network, SessionId, SocketKey};

use crate::event_loop::FIRST_TOKEN;

pub(crate) const LISTENER_TOKEN: Token = Token(FIRST_TOKEN);
/// The kernel's own sizes would let each leg hold 10 MiB that no budget counts.
const LEG_BUFFER_BYTES: usize = 192 << 10;

/// Counts a descriptor until it is dropped.
pub type Permit = Box<dyn Any + Send>;

pub struct Sockets {
    /// A sidecar needs them for its links.
    pub credentials: Option<Credentials>,
    /// A leg is bound to the first of its family, if any.
    pub source_ips: Vec<IpAddr>,
    /// These follow `source_ips`. No interface has them yet.
    pub pending_ips: Vec<IpAddr>,
    /// Returns `None` if a leg to this address would take a reserved descriptor.
    pub admit_leg: Box<dyn Fn(IpAddr) -> Option<Permit> + Send>,
    pub(crate) registry: Registry,
    entries: FxHashMap<SocketKey, Entry>,
    keys: FxHashMap<Token, SocketKey>,
    /// No token is reused, so a late event names nothing.
    last_token: Token,
}

struct Entry {
    stream: Stream,
    token: Token,
    has_error_event: bool,
    /// That of the gateway, if this is a sidecar's established link.
    peer_certificate: Option<Box<CertificateInfo>>,
    _permit: Option<Permit>,
}

impl Sockets {
    pub fn new(registry: Registry) -> Self {
        Self {
            credentials: None,
            source_ips: Vec::new(),
            pending_ips: Vec::new(),
            admit_leg: Box::new(|_| Some(Box::new(()))),
            registry,
            entries: FxHashMap::default(),
            keys: FxHashMap::default(),
            last_token: LISTENER_TOKEN,
        }
    }

    /// Records a socket's readiness, and returns its key.
    pub fn handle_event(&mut self, event: &Event) -> Option<SocketKey> {
        let key = *self.keys.get(&event.token())?;
        let entry = self.entries.get_mut(&key)?;
        entry.stream.handle_event(event);
        entry.has_error_event |= event.is_error();
        Some(key)
    }

    pub fn get_stream(&self, key: SocketKey) -> Option<&Stream> {
        self.entries.get(&key).map(|entry| &entry.stream)
    }

    pub fn insert_stream(
        &mut self,
        key: SocketKey,
        mut stream: Stream,
        permit: Option<Permit>,
    ) -> io::Result<()> {
        self.close(key, false);
        self.last_token.0 += 1;
        let token = self.last_token;
        let interest = Interest::READABLE | Interest::WRITABLE | Interest::PRIORITY;
        self.registry.register(&mut stream, token, interest)?;
        self.keys.insert(token, key);
        self.entries.insert(
            key,
            Entry {
                stream,
                token,
                has_error_event: false,
                peer_certificate: None,
                _permit: permit,
            },
        );
        Ok(())
    }

    /// Takes the sidecar's end of a connection of the program.
    pub fn insert_program_socket(&mut self, key: SocketKey, socket: Socket) -> io::Result<()> {
        configure_stream(&socket)?;
        // A program that has closed its socket resets a probe, which ends the wait for the leg's FIN.
        socket.set_tcp_keepalive(&TcpKeepalive::new().with_time(Duration::from_secs(60)))?;
        self.insert_stream(key, Stream::plain(TcpStream::from_std(socket.into())), None)
    }

    /// Drops every socket without a reset, because another process has a copy of most.
    pub fn release_streams(&mut self) {
        self.keys.clear();
        for (_, mut entry) in self.entries.drain() {
            let _ = self.registry.deregister(&mut entry.stream);
        }
    }

    /// Drops the socket `key` without a reset, because the caller has a copy.
    pub fn release_stream(&mut self, key: SocketKey) {
        self.remove_stream(key);
    }

    fn remove_stream(&mut self, key: SocketKey) -> Option<Stream> {
        let Entry { mut stream, token, .. } = self.entries.remove(&key)?;
        self.keys.remove(&token);
        // A copy of the descriptor, as in an upgrade that has failed, would keep it registered.
        let _ = self.registry.deregister(&mut stream);
        Some(stream)
    }

    /// Fails for a link whose gateway's key is revoked, so that no further byte passes.
    fn get_entry(&mut self, key: SocketKey) -> io::Result<&mut Entry> {
        let entry = self.entries.get_mut(&key).ok_or(ErrorKind::NotConnected)?;
        let peer = self.credentials.as_ref().zip(entry.peer_certificate.as_ref());
        if peer.is_some_and(|(credentials, it)| credentials.is_key_revoked(it)) {
            return Err(io::Error::other("the gateway's key is revoked"));
        }
        Ok(entry)
    }
}

impl Network for Sockets {
    fn connect(&mut self, key: SocketKey, destination: SocketAddr) -> io::Result<()> {
        let permit = (self.admit_leg)(destination.ip()).ok_or(ErrorKind::QuotaExceeded)?;
        let socket = Socket::new(Domain::for_address(destination), Type::STREAM, None)?;
        configure_stream(&socket)?;
        set_buffer_size(&socket, LEG_BUFFER_BYTES)?;
        let mut ips = self.source_ips.iter().chain(&self.pending_ips);
        if let Some(&ip) = ips.find(|ip| ip.is_ipv4() == destination.is_ipv4()) {
            // The option covers both versions.
            socket.set_freebind_v4(self.pending_ips.contains(&ip))?;
            set_integer_option(socket.as_fd(), libc::IPPROTO_IP, libc::IP_BIND_ADDRESS_NO_PORT, 1)?;
            socket.bind(&SocketAddr::new(ip, 0).into())?;
        }
        match socket.connect(&destination.into()) {
            Err(error) if error.raw_os_error() != Some(libc::EINPROGRESS) => return Err(error),
            _ => {}
        }
        self.insert_stream(key, Stream::plain(TcpStream::from_std(socket.into())), Some(permit))
    }

    fn dial_gateway(&mut self, key: SocketKey, gateway: &GatewayContact) -> io::Result<()> {
        let credentials = self.credentials.as_ref().ok_or(ErrorKind::PermissionDenied)?;
        let config = Arc::new(credentials.build_peer_client_config(&gateway.name));
        let socket = TcpStream::connect(gateway.address)?;
        configure_link(&socket)?;
        let name = ServerName::IpAddress(gateway.address.ip().into());
        self.insert_stream(key, Stream::connect_tls(socket, config, name)?, None)
    }

    fn poll_connected(&mut self, key: SocketKey) -> io::Result<bool> {
        let has_credentials = self.credentials.is_some();
        let Entry { stream, peer_certificate, .. } = self.get_entry(key)?;
        let is_connected = stream.handshake()?;
        if let Some([leaf, ..]) = stream.peer_certificates().filter(|_| has_credentials) {
            *peer_certificate =
                Some(CertificateInfo::parse(leaf).map_err(io::Error::other)?.into());
        }
        self.get_entry(key).map(|_| is_connected)
    }

    fn read(&mut self, key: SocketKey, buffer: &mut [u8]) -> io::Result<Option<usize>> {
        Ok(match self.get_entry(key)?.stream.read_into(buffer)? {
            Read::Data(data) => Some(data.len()),
            Read::End => Some(0),
            Read::Blocked => None,
        })
    }

    fn write(&mut self, key: SocketKey, data: &[u8]) -> io::Result<usize> {
        let Entry { stream, has_error_event, .. } = self.get_entry(key)?;
        if std::mem::take(has_error_event) {
            stream.check_error()?;
        }
        if data.is_empty() { stream.flush().map(|_| 0) } else { stream.write(data) }
    }

    fn finish(&mut self, key: SocketKey) -> io::Result<()> {
        self.get_entry(key)?.stream.finish().map(drop)
    }

    fn count_unacknowledged_bytes(&mut self, key: SocketKey) -> usize {
        self.get_stream(key).and_then(|it| it.get_unacknowledged_len().ok()).unwrap_or(0)
    }

    fn set_keepalive(&mut self, key: SocketKey, keepalive: Keepalive) {
        if let Some(Err(error)) =
            self.get_stream(key).map(|it| apply_keepalive(it.socket(), keepalive))
        {
            tracing::debug!(%error, ?keepalive, "cannot set a leg's keepalive");
        }
    }

    fn rename(&mut self, key: SocketKey, new_key: SocketKey) {
        if let Some(entry) = self.entries.remove(&key) {
            self.keys.insert(entry.token, new_key);
            self.entries.insert(new_key, entry);
        }
    }

    fn close(&mut self, key: SocketKey, is_clean: bool) {
        let Some(stream) = self.remove_stream(key) else { return };
        let _ = SockRef::from(stream.socket()).set_linger((!is_clean).then_some(Duration::ZERO));
    }

    fn draw_session_id(&mut self) -> SessionId {
        SessionId(rand::random())
    }
}

/// Returns the options that [`Network::set_keepalive`] would need to reproduce those of `socket`.
pub fn read_keepalive(socket: &impl AsFd) -> io::Result<Keepalive> {
    let socket = SockRef::from(socket);
    // The kernel keeps each of these in 32 bits.
    let user_timeout_ms = socket.tcp_user_timeout()?.unwrap_or_default().as_millis() as u32;
    if !socket.keepalive()? {
        return Ok(Keepalive { idle_s: 0, interval_s: 0, probe_count: 0, user_timeout_ms });
    }
    Ok(Keepalive {
        idle_s: socket.tcp_keepalive_time()?.as_secs() as u32,
        interval_s: socket.tcp_keepalive_interval()?.as_secs() as u32,
        probe_count: socket.tcp_keepalive_retries()?,
        user_timeout_ms,
    })
}

/// Gives `socket` the options of a program's socket. An `idle_s` of 0 turns the probes off.
fn apply_keepalive(socket: &impl AsFd, keepalive: Keepalive) -> io::Result<()> {
    let Keepalive { idle_s, interval_s, probe_count, user_timeout_ms } = keepalive;
    let socket = SockRef::from(socket);
    socket.set_tcp_user_timeout(Some(Duration::from_millis(user_timeout_ms.into())))?;
    if idle_s == 0 {
        return socket.set_keepalive(false);
    }
    let [time, interval] = [idle_s, interval_s].map(|it| Duration::from_secs(it.into()));
    socket.set_tcp_keepalive(
        &TcpKeepalive::new().with_time(time).with_interval(interval).with_retries(probe_count),
    )
}

/// A crash of this process then resets the connection, so it never looks like a clean end.
fn configure_stream(socket: &Socket) -> io::Result<()> {
    socket.set_nonblocking(true)?;
    socket.set_tcp_nodelay(true)?;
    socket.set_out_of_band_inline(true)?;
    socket.set_linger(Some(Duration::ZERO))
}

#[cfg(test)]
mod tests {
    use splice_identity::{Authority, DEFAULT_LIFETIME};

    use super::*;

    #[test]
    fn established_link_fails_once_its_gateway_is_revoked() {
        let authority = Authority::create_root("test").unwrap();
        let [own, gateway] = ["agent/a", "gateway/b"].map(|name| {
            let identity = format!("splice://{name}").parse().unwrap();
            let pem = authority.issue_certificate(&identity, &[], DEFAULT_LIFETIME).unwrap();
            let ca_pem = authority.certificate_pem();
            Credentials::from_pem(ca_pem, &pem.certificate_chain_pem, &pem.private_key_pem).unwrap()
        });
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let address = listener.local_addr().unwrap();
        let config = gateway.build_control_server_config().into();
        let server = std::thread::spawn(move || {
            let mut socket = listener.accept().unwrap().0;
            rustls::ServerConnection::new(config).unwrap().complete_io(&mut socket).unwrap();
            socket
        });
        let (mut poll, mut events) = (mio::Poll::new().unwrap(), mio::Events::with_capacity(4));
        let mut sockets = Sockets::new(poll.registry().try_clone().unwrap());
        sockets.credentials = Some(own.clone());
        let (key, contact) = (
            SocketKey::Standby(1),
            GatewayContact { name: "b".into(), address, is_available: true },
        );
        sockets.dial_gateway(key, &contact).unwrap();
        while !sockets.poll_connected(key).unwrap() {
            poll.poll(&mut events, None).unwrap();
            events.iter().for_each(|event| _ = sockets.handle_event(event));
        }
        sockets.write(key, b"before").unwrap();
        sockets.write(key, b"").unwrap();
        let _socket = server.join().unwrap();
        own.set_revoked_keys(vec![gateway.certificate_info().key_id.clone()]);
        assert!(sockets.write(key, b"after").is_err());
        assert!(sockets.read(key, &mut [0; 1]).is_err());
    }
}
