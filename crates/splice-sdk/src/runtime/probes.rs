//! Exchanges UDP probes with the other instance of a replicated service.

use std::{
    io,
    net::{Shutdown, SocketAddr, UdpSocket},
    os::fd::AsRawFd,
    sync::{
        Arc, Mutex, PoisonError,
        atomic::{AtomicBool, AtomicU64, Ordering},
    },
    thread::{self, JoinHandle},
    time::Instant,
};

use aws_lc_rs::hmac;
use mio::{Interest, Registry, unix::SourceFd};
use socket2::SockRef;

use super::token::EventSource;
use crate::instance::{ProbePath, ProbeResponder};

const PROBE_KIND: u8 = 0;
const ANSWER_KIND: u8 = 1;
/// The kind and the sequence number. Their HMAC-SHA256 follows.
const BODY_BYTES: usize = 9;
const DATAGRAM_BYTES: usize = BODY_BYTES + 32;

/// Dropping it ends the thread and unbinds the address.
pub(super) struct Probes {
    endpoint: Arc<Endpoint>,
    sequence: u64,
    thread: Option<JoinHandle<()>>,
}

struct Endpoint {
    socket: UdpSocket,
    send_key: hmac::Key,
    receive_key: hmac::Key,
    answer_time: Mutex<Option<Instant>>,
    answered_sequence: AtomicU64,
    is_stopped: AtomicBool,
}

impl Probes {
    pub(super) fn start(
        path: &ProbePath,
        responder: ProbeResponder,
        registry: &Registry,
    ) -> io::Result<Self> {
        let socket = UdpSocket::bind(path.local_address).map_err(|error| {
            io::Error::other(format!("cannot bind the UDP address {}: {error}", path.local_address))
        })?;
        socket.connect(path.peer_address)?;
        let endpoint = Arc::new(Endpoint {
            socket,
            send_key: derive_key(path, path.local_address),
            receive_key: derive_key(path, path.peer_address),
            answer_time: Mutex::default(),
            answered_sequence: AtomicU64::default(),
            is_stopped: AtomicBool::default(),
        });
        let thread = match responder {
            ProbeResponder::Thread => {
                let receiver = Arc::clone(&endpoint);
                let builder = thread::Builder::new().name("splice-probes".into());
                Some(builder.spawn(move || receiver.receive_datagrams())?)
            }
            ProbeResponder::EventLoop => {
                endpoint.socket.set_nonblocking(true)?;
                let source = &mut SourceFd(&endpoint.socket.as_raw_fd());
                registry.register(source, EventSource::Probes.into(), Interest::READABLE)?;
                None
            }
        };
        Ok(Self { endpoint, sequence: 0, thread })
    }

    /// Handles the datagrams that have arrived, unless a thread does.
    pub(super) fn receive_datagrams(&self) {
        if self.thread.is_none() {
            self.endpoint.receive_datagrams();
        }
    }

    pub(super) fn send_probe(&mut self) {
        self.sequence += 1;
        self.endpoint.send_datagram(PROBE_KIND, self.sequence);
    }

    pub(super) fn take_answer_time(&self) -> Option<Instant> {
        self.endpoint.answer_time.lock().unwrap_or_else(PoisonError::into_inner).take()
    }
}

impl Drop for Probes {
    fn drop(&mut self) {
        self.endpoint.is_stopped.store(true, Ordering::SeqCst);
        // This ends the thread's `recv`. The next replica needs the address, so wait for that.
        if SockRef::from(&self.endpoint.socket).shutdown(Shutdown::Read).is_ok() {
            self.thread.take().map(JoinHandle::join);
        }
    }
}

impl Endpoint {
    /// Returns once `is_stopped` is set, or the socket would block.
    fn receive_datagrams(&self) {
        let mut buffer = [0; DATAGRAM_BYTES];
        while !self.is_stopped.load(Ordering::SeqCst) {
            let length = match self.socket.recv(&mut buffer) {
                Ok(length) => length,
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => return,
                // It reports one ICMP message, which is not authenticated.
                Err(_) => continue,
            };
            match decode_datagram(&self.receive_key, &buffer[..length]) {
                Some((PROBE_KIND, sequence)) => self.send_datagram(ANSWER_KIND, sequence),
                Some((ANSWER_KIND, sequence))
                    if sequence > self.answered_sequence.fetch_max(sequence, Ordering::Relaxed) =>
                {
                    *self.answer_time.lock().unwrap_or_else(PoisonError::into_inner) =
                        Some(Instant::now());
                }
                _ => {}
            }
        }
    }

    /// Never blocks. A failure is a lost datagram.
    fn send_datagram(&self, kind: u8, sequence: u64) {
        let datagram = encode_datagram(&self.send_key, kind, sequence);
        let _ = SockRef::from(&self.socket).send_with_flags(&datagram, libc::MSG_DONTWAIT);
    }
}

/// Each direction has its own key, so that a reflected datagram is invalid.
fn derive_key(path: &ProbePath, sender: SocketAddr) -> hmac::Key {
    let shared_key = hmac::Key::new(hmac::HMAC_SHA256, &path.key);
    let secret = hmac::sign(&shared_key, sender.to_string().as_bytes());
    hmac::Key::new(hmac::HMAC_SHA256, secret.as_ref())
}

fn encode_datagram(key: &hmac::Key, kind: u8, sequence: u64) -> [u8; DATAGRAM_BYTES] {
    let mut datagram = [kind; DATAGRAM_BYTES];
    let (body, tag) = datagram.split_at_mut(BODY_BYTES);
    body[1..].copy_from_slice(&sequence.to_le_bytes());
    tag.copy_from_slice(hmac::sign(key, body).as_ref());
    datagram
}

pub(super) fn decode_datagram(key: &hmac::Key, datagram: &[u8]) -> Option<(u8, u64)> {
    let (body, tag) = datagram.split_first_chunk::<BODY_BYTES>()?;
    hmac::verify(key, body, tag).ok()?;
    let [kind, sequence @ ..] = *body;
    Some((kind, u64::from_le_bytes(sequence)))
}

#[test]
fn only_authentic_new_answers_count_and_the_address_is_reusable() {
    let [peer, local] = [(); 2].map(|()| UdpSocket::bind("127.0.0.1:0").unwrap());
    let (local_address, peer_address) = (local.local_addr().unwrap(), peer.local_addr().unwrap());
    let path = ProbePath { local_address, peer_address, key: [7; 32] };
    let [peer_key, local_key] = [peer_address, local_address].map(|it| derive_key(&path, it));
    drop(local);
    let poll = mio::Poll::new().unwrap();
    let start_probes = |responder| Probes::start(&path, responder, poll.registry()).unwrap();
    drop(start_probes(ProbeResponder::Thread));
    drop(start_probes(ProbeResponder::EventLoop));
    let probes = start_probes(ProbeResponder::Thread);
    let answer = encode_datagram(&peer_key, ANSWER_KIND, 1);
    let reflected_answer = encode_datagram(&local_key, ANSWER_KIND, 2);
    let cases: [(&[u8], bool); 5] = [
        (&[], false),
        (&answer[..BODY_BYTES], false),
        (&reflected_answer, false),
        (&answer, true),
        (&answer, false),
    ];
    for (datagram, is_answer_expected) in cases {
        peer.send_to(datagram, local_address).unwrap();
        // The answer to a later probe shows that `datagram` was handled.
        peer.send_to(&encode_datagram(&peer_key, PROBE_KIND, 5), local_address).unwrap();
        let mut buffer = [0; DATAGRAM_BYTES];
        peer.recv(&mut buffer).unwrap();
        assert_eq!(decode_datagram(&local_key, &buffer), Some((ANSWER_KIND, 5)));
        assert_eq!(probes.take_answer_time().is_some(), is_answer_expected);
    }
}
