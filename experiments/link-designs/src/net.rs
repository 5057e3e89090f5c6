//! Reliable byte streams over TLS 1.3 records on TCP, or over AEAD-sealed datagrams.
use crate::{get_setting, get_time_ns, kernel::*};
use aws_lc_rs::aead::{AES_128_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use std::{
    collections::VecDeque,
    io::Read,
    mem::{take, zeroed},
    net::{SocketAddr, TcpStream, UdpSocket},
    os::fd::IntoRawFd,
};

pub type Address = ([u8; 4], u16);
const DATAGRAM_TOKEN: u64 = 1 << 32;
pub const WAKE_TOKEN: u64 = 2 << 32;
const SEND_TOKEN: u64 = 3 << 32;
const MAX_DATAGRAM_PAYLOAD: usize = 1408;
const BATCH_LEN: usize = 64;
const SLOT_LEN: usize = 1600;
const MAX_TURN_PACKET_COUNT: usize = 1024;

struct Cipher {
    key: LessSafeKey,
    iv: [u8; 12],
    sequence: u64,
}
impl Cipher {
    fn new(key: &[u8], iv: &[u8], sequence: u64) -> Self {
        Self {
            key: LessSafeKey::new(UnboundKey::new(&AES_128_GCM, key).unwrap()),
            iv: iv.try_into().unwrap(),
            sequence,
        }
    }
    fn take_nonce(&mut self) -> Nonce {
        let mut nonce = self.iv;
        nonce[4..]
            .iter_mut()
            .zip(self.sequence.to_be_bytes())
            .for_each(|(byte, mask)| *byte ^= mask);
        self.sequence += 1;
        Nonce::assume_unique_for_key(nonce)
    }
    fn seal_packet(&mut self, packet: &mut [u8], header_len: usize) {
        let nonce = self.take_nonce();
        let (header, body) = packet.split_at_mut(header_len);
        let (body, tag) = body.split_at_mut(body.len() - 16);
        tag.copy_from_slice(
            self.key.seal_in_place_separate_tag(nonce, Aad::from(header), body).unwrap().as_ref(),
        );
    }
    fn open_packet<'a>(&mut self, packet: &'a mut [u8], header_len: usize) -> &'a mut [u8] {
        let nonce = self.take_nonce();
        let (header, body) = packet.split_at_mut(header_len);
        self.key.open_in_place(nonce, Aad::from(header), body).expect("authentication failed")
    }
}

pub struct Peer {
    fd: i32,
    sealer: Cipher,
    opener: Cipher,
    is_dirty: bool,
    partial_input: Vec<u8>,
    /// TCP: output of this turn. Datagram: the unacknowledged log.
    log: Vec<u8>,
    datagram: DatagramState,
}
#[derive(Default)]
struct DatagramState {
    socket_index: u32,
    id: u32,
    address: Address,
    acknowledged: u64,
    sent: u64,
    received: u64,
    ack_deadline: u64,
    ack_pending_count: u32,
    retransmit_deadline: u64,
    has_ack_timer: bool,
    has_retransmit_timer: bool,
    backoff: u32,
    must_send: bool,
    has_gap: bool,
    reported_gap: u64,
}
impl Peer {
    /// Completes a blocking rustls handshake, and takes over its record layer.
    pub fn from_tls(mut socket: TcpStream, mut connection: rustls::Connection) -> Option<Self> {
        socket.set_nodelay(true).unwrap();
        loop {
            while connection.wants_write() {
                connection.write_tls(&mut socket).unwrap();
            }
            if !connection.is_handshaking() {
                break;
            }
            let mut record = vec![0; 5];
            socket
                .read_exact(&mut record)
                .inspect_err(|error| eprintln!("handshake failed: {error}"))
                .ok()?;
            record.resize(5 + u16::from_be_bytes([record[3], record[4]]) as usize, 0);
            socket.read_exact(&mut record[5..]).unwrap();
            let mut input = &record[..];
            while !input.is_empty() {
                connection.read_tls(&mut input).unwrap();
            }
            connection.process_new_packets().unwrap();
        }
        let secrets = connection.dangerous_extract_secrets().unwrap();
        let [sealer, opener] = [secrets.tx, secrets.rx].map(|(sequence, secret)| {
            let rustls::ConnectionTrafficSecrets::Aes128Gcm { key, iv } = secret else {
                panic!("cipher is not AES-128-GCM")
            };
            Cipher::new(key.as_ref(), iv.as_ref(), sequence)
        });
        socket.set_nonblocking(true).unwrap();
        Some(Self {
            fd: socket.into_raw_fd(),
            sealer,
            opener,
            is_dirty: false,
            partial_input: vec![],
            log: vec![],
            datagram: Default::default(),
        })
    }
}

struct Batch {
    slots: Vec<[u8; SLOT_LEN]>,
    addresses: Vec<libc::sockaddr_in>,
    slices: Vec<libc::iovec>,
    headers: Vec<libc::mmsghdr>,
    count: usize,
    fd: i32,
}
impl Batch {
    fn new() -> Self {
        unsafe {
            let mut batch = Self {
                slots: vec![[0; SLOT_LEN]; BATCH_LEN],
                addresses: vec![zeroed(); BATCH_LEN],
                slices: vec![zeroed(); BATCH_LEN],
                headers: vec![zeroed(); BATCH_LEN],
                count: 0,
                fd: -1,
            };
            for index in 0..BATCH_LEN {
                batch.slices[index] = libc::iovec {
                    iov_base: batch.slots[index].as_mut_ptr().cast(),
                    iov_len: SLOT_LEN,
                };
                batch.addresses[index].sin_family = libc::AF_INET as u16;
                let header = &mut batch.headers[index].msg_hdr;
                (header.msg_name, header.msg_namelen, header.msg_iov, header.msg_iovlen) =
                    ((&raw mut batch.addresses[index]).cast(), 16, &raw mut batch.slices[index], 1);
            }
            batch
        }
    }
    fn send_packets(&mut self) {
        let mut sent_count = 0;
        while sent_count < self.count {
            sent_count += check_result(unsafe {
                libc::sendmmsg(
                    self.fd,
                    &raw mut self.headers[sent_count],
                    (self.count - sent_count) as u32,
                    0,
                )
            }) as usize;
        }
        self.count = 0;
    }
}
struct DatagramSocket {
    fd: i32,
    xdp: Option<Box<Xdp>>,
}

#[derive(Default)]
pub struct Inbox {
    pub bytes: Vec<u8>,
    pub parts: Vec<(u32, std::ops::Range<usize>)>,
}
impl Inbox {
    fn push_data(&mut self, peer_index: u32, data: &[u8]) {
        self.parts.push((peer_index, self.bytes.len()..self.bytes.len() + data.len()));
        self.bytes.extend_from_slice(data);
    }
}

pub struct Net {
    pub peers: Vec<Peer>,
    epoll_fd: i32,
    events: Vec<libc::epoll_event>,
    uring: Option<Uring>,
    sockets: Vec<DatagramSocket>,
    peer_index_by_id: Vec<u32>,
    dirty_indexes: Vec<u32>,
    ready_sockets: Vec<usize>,
    ack_timers: VecDeque<(u64, u32)>,
    retransmit_timers: VecDeque<(u64, u32)>,
    send_batch: Batch,
    receive_batch: Option<Batch>,
    scratch: Vec<u8>,
    arena: Vec<u8>,
    pub now: u64,
    ack_delay_ns: u64,
    retransmit_ns: u64,
    client_ack_threshold: u32,
    client_count: u32,
    has_xdp: bool,
}
unsafe impl Send for Net {}
impl Net {
    pub fn new() -> Self {
        let ack_delay_ns = get_setting("ACK_DELAY_MS", 25) as u64 * 1_000_000;
        Self {
            peers: vec![],
            epoll_fd: unsafe { libc::epoll_create1(0) },
            events: vec![unsafe { zeroed() }; 1024],
            uring: None,
            sockets: vec![],
            peer_index_by_id: vec![0; 1 << 16],
            dirty_indexes: vec![],
            ready_sockets: vec![],
            ack_timers: VecDeque::new(),
            retransmit_timers: VecDeque::new(),
            send_batch: Batch::new(),
            receive_batch: Some(Batch::new()),
            scratch: vec![0; 1 << 18],
            arena: Vec::with_capacity(256 << 20),
            now: get_time_ns(),
            ack_delay_ns,
            retransmit_ns: ack_delay_ns + 25_000_000,
            client_ack_threshold: 2,
            client_count: get_setting("CLIENTS", 0) as u32,
            has_xdp: false,
        }
    }
    pub fn register_fd(&self, fd: i32, token: u64) {
        check_result(unsafe {
            libc::epoll_ctl(
                self.epoll_fd,
                libc::EPOLL_CTL_ADD,
                fd,
                &mut libc::epoll_event {
                    events: (libc::EPOLLIN | libc::EPOLLET) as u32,
                    u64: token,
                },
            )
        });
    }
    pub fn add_peer(&mut self, peer: Peer) -> u32 {
        self.peers.push(peer);
        self.peers.len() as u32 - 1
    }
    pub fn add_udp_socket(&mut self, address: Address) -> u32 {
        let fd = UdpSocket::bind(SocketAddr::from(address)).unwrap().into_raw_fd();
        [libc::SO_RCVBUF, libc::SO_SNDBUF]
            .into_iter()
            .for_each(|name| set_option(fd, libc::SOL_SOCKET, name, 4 << 20));
        set_option(fd, libc::IPPROTO_IP, libc::IP_MTU_DISCOVER, libc::IP_PMTUDISC_PROBE);
        self.sockets.push(DatagramSocket { fd, xdp: None });
        self.sockets.len() as u32 - 1
    }
    pub fn add_xdp_socket(&mut self, device: &std::ffi::CStr, address: Address) -> u32 {
        let xdp = Box::new(Xdp::new(device, address.0, address.1));
        self.has_xdp = true;
        self.sockets.push(DatagramSocket { fd: xdp.fd, xdp: Some(xdp) });
        self.sockets.len() as u32 - 1
    }
    /// Keys are derived from `id`. A product would export them from the TLS handshake, at the same cost per packet.
    pub fn add_datagram_peer(
        &mut self,
        socket_index: u32,
        id: u32,
        address: Address,
        is_gateway: bool,
    ) -> u32 {
        let [sealer, opener] = [is_gateway, !is_gateway].map(|direction| {
            Cipher::new(&(id as u128 * 2 + direction as u128).to_le_bytes(), &[0; 12], 0)
        });
        self.peer_index_by_id[id as usize] = self.peers.len() as u32;
        let datagram = DatagramState {
            socket_index,
            id,
            address,
            reported_gap: u64::MAX,
            ..Default::default()
        };
        self.add_peer(Peer {
            fd: -1,
            sealer,
            opener,
            is_dirty: false,
            partial_input: vec![],
            log: vec![],
            datagram,
        })
    }
    pub fn start_polling(&mut self, uses_uring: bool) {
        let fds: Vec<_> = self.peers.iter().map(|peer| peer.fd).collect();
        self.uring = uses_uring.then(|| Uring::new(&fds));
        for (index, &fd) in fds.iter().enumerate().filter(|(_, fd)| **fd >= 0) {
            if uses_uring {
                self.arm_request(index as u64)
            } else {
                self.register_fd(fd, index as u64)
            }
        }
        for index in 0..self.sockets.len() {
            if uses_uring {
                self.arm_request(DATAGRAM_TOKEN | index as u64)
            } else {
                self.register_fd(self.sockets[index].fd, DATAGRAM_TOKEN | index as u64)
            }
        }
    }
    fn arm_request(&mut self, token: u64) {
        let entry = if token < DATAGRAM_TOKEN {
            Sqe {
                opcode: 27,
                flags: 1 | 32,
                ioprio: 2,
                fd: token as i32,
                user_data: token,
                ..Default::default()
            }
        } else {
            Sqe {
                opcode: 6,
                fd: self.sockets[token as u32 as usize].fd,
                len: 1,
                op_flags: 1,
                user_data: token,
                ..Default::default()
            }
        };
        self.uring.as_mut().unwrap().push_entry(entry);
    }
    pub fn queue_output(&mut self, peer_index: u32, parts: [&[u8]; 2]) {
        let peer = &mut self.peers[peer_index as usize];
        parts.iter().for_each(|part| peer.log.extend_from_slice(part));
        self.mark_dirty(peer_index);
    }
    fn mark_dirty(&mut self, peer_index: u32) {
        if !std::mem::replace(&mut self.peers[peer_index as usize].is_dirty, true) {
            self.dirty_indexes.push(peer_index);
        }
    }

    pub fn poll_input(&mut self, timeout_ns: u64, inbox: &mut Inbox) {
        inbox.bytes.clear();
        inbox.parts.clear();
        let deadlines = [self.ack_timers.front(), self.retransmit_timers.front()];
        let mut timeout_ms = deadlines
            .into_iter()
            .flatten()
            .fold(timeout_ns, |timeout, timer| timeout.min(timer.0.saturating_sub(self.now)))
            .div_ceil(1_000_000);
        if !self.ready_sockets.is_empty() {
            timeout_ms = 0;
        }
        let mut ready_sockets = take(&mut self.ready_sockets);
        let mut mark_ready = |token: u64| {
            if !ready_sockets.contains(&(token as u32 as usize)) {
                ready_sockets.push(token as u32 as usize)
            }
        };
        if let Some(uring) = &mut self.uring {
            uring.submit_and_wait(timeout_ms * 1_000_000);
            self.arena.clear();
            while let Some(entry) = self.uring.as_mut().unwrap().pop_completion() {
                assert!(entry.user_data != SEND_TOKEN, "send returned {}", entry.result);
                if entry.user_data >= DATAGRAM_TOKEN {
                    mark_ready(entry.user_data);
                } else if entry.result > 0 {
                    let id = (entry.flags >> 16) as u16;
                    let buffer = self.uring.as_ref().unwrap().get_buffer(id, entry.result as usize);
                    open_records(
                        &mut self.peers[entry.user_data as usize],
                        entry.user_data as u32,
                        buffer,
                        inbox,
                    );
                    self.uring.as_mut().unwrap().provide_buffer(id);
                } else if entry.result != -libc::ENOBUFS {
                    std::process::exit(3);
                }
                if entry.flags & 2 == 0 {
                    self.arm_request(entry.user_data);
                }
            }
        } else {
            let event_count = unsafe {
                libc::epoll_wait(
                    self.epoll_fd,
                    self.events.as_mut_ptr(),
                    self.events.len() as i32,
                    timeout_ms as i32,
                )
            };
            for event in &self.events[..event_count.max(0) as usize] {
                let token = event.u64;
                if token == WAKE_TOKEN {
                    continue;
                }
                if token >= DATAGRAM_TOKEN {
                    mark_ready(token);
                    continue;
                }
                let peer = &mut self.peers[token as usize];
                loop {
                    let len = unsafe {
                        libc::recv(peer.fd, self.scratch.as_mut_ptr().cast(), self.scratch.len(), 0)
                    };
                    if len == 0 {
                        std::process::exit(3);
                    }
                    if len < 0 {
                        break;
                    }
                    open_records(peer, token as u32, &mut self.scratch[..len as usize], inbox);
                    if (len as usize) < self.scratch.len() {
                        break;
                    }
                }
            }
        }
        self.now = get_time_ns();
        ready_sockets.retain(|&index| self.receive_datagrams(index, inbox));
        self.ready_sockets = ready_sockets;
        self.run_timers();
    }
    /// Returns whether more datagrams may be queued.
    fn receive_datagrams(&mut self, socket_index: usize, inbox: &mut Inbox) -> bool {
        if let Some(mut xdp) = self.sockets[socket_index].xdp.take() {
            xdp.receive_packets(|address, packet| self.open_datagram(address, packet, inbox));
            self.sockets[socket_index].xdp = Some(xdp);
            return false;
        }
        let (mut batch, mut total_count) = (self.receive_batch.take().unwrap(), 0);
        while total_count < MAX_TURN_PACKET_COUNT {
            let count = unsafe {
                libc::recvmmsg(
                    self.sockets[socket_index].fd,
                    batch.headers.as_mut_ptr(),
                    BATCH_LEN as u32,
                    libc::MSG_DONTWAIT,
                    std::ptr::null_mut(),
                )
            }
            .max(0) as usize;
            for index in 0..count {
                let address = (
                    batch.addresses[index].sin_addr.s_addr.to_ne_bytes(),
                    u16::from_be(batch.addresses[index].sin_port),
                );
                self.open_datagram(
                    address,
                    &mut batch.slots[index][..batch.headers[index].msg_len as usize],
                    inbox,
                );
            }
            total_count += count;
            if count < BATCH_LEN {
                break;
            }
        }
        self.receive_batch = Some(batch);
        total_count >= MAX_TURN_PACKET_COUNT
    }
    /// Layout: id, packet number, then sealed: position, acknowledged position, gap flag, log bytes.
    fn open_datagram(&mut self, address: Address, packet: &mut [u8], inbox: &mut Inbox) {
        let read_u64 = |bytes: &[u8]| u64::from_le_bytes(bytes[..8].try_into().unwrap());
        let peer_index = self.peer_index_by_id[read_u64(packet) as u32 as usize];
        let peer = &mut self.peers[peer_index as usize];
        peer.opener.sequence = read_u64(&packet[4..]);
        let body = peer.opener.open_packet(packet, 12);
        let (position, acknowledged, data, state) =
            (read_u64(body), read_u64(&body[8..]), &body[17..], &mut peer.datagram);
        state.address = address;
        if acknowledged > state.acknowledged {
            peer.log.drain(..(acknowledged - state.acknowledged) as usize);
            (state.acknowledged, state.sent, state.backoff, state.retransmit_deadline) =
                (acknowledged, state.sent.max(acknowledged), 0, self.now + self.retransmit_ns);
        }
        if body[16] == 1 && acknowledged == state.acknowledged {
            (state.sent, state.must_send) = (acknowledged, true);
        }
        if position > state.received {
            if state.reported_gap != state.received {
                (state.reported_gap, state.has_gap, state.must_send) = (state.received, true, true);
            }
        } else if !data.is_empty() {
            if let Some(new_data) =
                data.get((state.received - position) as usize..).filter(|data| !data.is_empty())
            {
                inbox.push_data(peer_index, new_data);
                state.received += new_data.len() as u64;
            }
            if state.ack_deadline == 0 {
                state.ack_deadline = self.now + self.ack_delay_ns;
                self.ack_timers.push_back((state.ack_deadline, peer_index));
                state.has_ack_timer = true;
            }
            state.ack_pending_count += 1;
            // A client leg follows RFC 9000 and acknowledges every second packet. A link acknowledges every 32nd.
            state.must_send |= state.ack_pending_count
                >= if state.id < self.client_count { self.client_ack_threshold } else { 32 };
        }
        if state.must_send {
            self.mark_dirty(peer_index);
        }
    }
    fn run_timers(&mut self) {
        while let Some((deadline, index)) =
            self.ack_timers.pop_front_if(|timer| timer.0 <= self.now)
        {
            let state = &mut self.peers[index as usize].datagram;
            if state.has_ack_timer && state.ack_deadline == deadline {
                state.must_send = true;
                self.mark_dirty(index);
            }
        }
        while let Some((_, index)) =
            self.retransmit_timers.pop_front_if(|timer| timer.0 <= self.now)
        {
            let state = &mut self.peers[index as usize].datagram;
            state.has_retransmit_timer = state.sent > state.acknowledged;
            if !state.has_retransmit_timer {
                continue;
            }
            self.retransmit_timers.push_back((self.now + self.retransmit_ns, index));
            if state.retransmit_deadline <= self.now {
                state.backoff = (state.backoff + 1).min(2);
                (state.sent, state.retransmit_deadline) =
                    (state.acknowledged, self.now + (self.retransmit_ns << state.backoff));
                self.mark_dirty(index);
            }
        }
    }

    pub fn flush_output(&mut self) {
        if self.sockets.len() == 2 {
            self.dirty_indexes
                .sort_by_key(|&index| self.peers[index as usize].datagram.socket_index);
        }
        for index in self.dirty_indexes.drain(..) {
            let peer = &mut self.peers[index as usize];
            peer.is_dirty = false;
            if peer.fd >= 0 {
                let start = self.arena.len();
                for chunk in peer.log.chunks(16384) {
                    let (record_start, [high, low]) =
                        (self.arena.len(), (chunk.len() as u16 + 17).to_be_bytes());
                    for part in [&[23, 3, 3, high, low][..], chunk, &[23; 17]] {
                        self.arena.extend_from_slice(part);
                    }
                    peer.sealer.seal_packet(&mut self.arena[record_start..], 5);
                }
                peer.log.clear();
                let mut output = &self.arena[start..];
                if let Some(uring) = &mut self.uring {
                    let op_flags =
                        (libc::MSG_DONTWAIT | libc::MSG_WAITALL | libc::MSG_NOSIGNAL) as u32;
                    uring.push_entry(Sqe {
                        opcode: 26,
                        flags: 1 | 64,
                        fd: index as i32,
                        address: output.as_ptr() as u64,
                        len: output.len() as u32,
                        op_flags,
                        user_data: SEND_TOKEN,
                        ..Default::default()
                    });
                    continue;
                }
                while !output.is_empty() {
                    let len = unsafe {
                        libc::send(
                            peer.fd,
                            output.as_ptr().cast(),
                            output.len(),
                            libc::MSG_NOSIGNAL,
                        )
                    };
                    if len < 0
                        && std::io::Error::last_os_error().raw_os_error() != Some(libc::EAGAIN)
                    {
                        std::process::exit(3);
                    }
                    output = &output[len.max(0) as usize..];
                }
                self.arena.clear();
                continue;
            }
            let state = &mut peer.datagram;
            let socket = &mut self.sockets[state.socket_index as usize];
            loop {
                let unsent = &peer.log[(state.sent - state.acknowledged) as usize..];
                let data = &unsent[..unsent.len().min(MAX_DATAGRAM_PAYLOAD)];
                if !take(&mut state.must_send) && data.is_empty() {
                    break;
                }
                let batch = &mut self.send_batch;
                if batch.fd != socket.fd || batch.count == BATCH_LEN {
                    batch.send_packets();
                    batch.fd = socket.fd;
                }
                let packet = &mut batch.slots[batch.count][..45 + data.len()];
                packet[..4].copy_from_slice(&state.id.to_le_bytes());
                packet[4..28].copy_from_slice(
                    [peer.sealer.sequence, state.sent, state.received]
                        .map(u64::to_le_bytes)
                        .as_flattened(),
                );
                packet[28] = take(&mut state.has_gap) as u8;
                packet[29..][..data.len()].copy_from_slice(data);
                peer.sealer.seal_packet(packet, 12);
                if !data.is_empty() {
                    if state.sent == state.acknowledged {
                        state.retransmit_deadline =
                            self.now + (self.retransmit_ns << state.backoff);
                    }
                    if !std::mem::replace(&mut state.has_retransmit_timer, true) {
                        self.retransmit_timers.push_back((self.now + self.retransmit_ns, index));
                    }
                }
                (state.sent, state.ack_deadline, state.ack_pending_count) =
                    (state.sent + data.len() as u64, 0, 0);
                if let Some(xdp) = &mut socket.xdp {
                    xdp.queue_packet(state.address, packet);
                    continue;
                }
                batch.slices[batch.count].iov_len = packet.len();
                (
                    batch.addresses[batch.count].sin_addr.s_addr,
                    batch.addresses[batch.count].sin_port,
                ) = (u32::from_ne_bytes(state.address.0), state.address.1.to_be());
                batch.count += 1;
            }
        }
        self.send_batch.send_packets();
        if self.has_xdp {
            self.sockets
                .iter_mut()
                .filter_map(|socket| socket.xdp.as_mut())
                .for_each(|xdp| xdp.send_packets());
        }
    }
    pub fn submit_output(&mut self) {
        self.uring.iter_mut().for_each(Uring::submit_entries);
    }
}

fn open_records(peer: &mut Peer, peer_index: u32, received: &mut [u8], inbox: &mut Inbox) {
    let mut joined = take(&mut peer.partial_input);
    let mut input = if joined.is_empty() {
        received
    } else {
        joined.extend_from_slice(received);
        &mut joined[..]
    };
    while input.len() >= 5 {
        let record_len = 5 + u16::from_be_bytes([input[3], input[4]]) as usize;
        let Some(record) = input.split_off_mut(..record_len) else { break };
        if let [data @ .., 23] = peer.opener.open_packet(record, 5) {
            inbox.push_data(peer_index, data);
        }
    }
    peer.partial_input.extend_from_slice(input);
}
