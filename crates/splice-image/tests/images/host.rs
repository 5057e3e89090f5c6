//! A program in its own namespaces, and moves of it to new ones. The test is the relay.

use std::{
    collections::{BTreeMap, VecDeque},
    io::{self, Read, Write},
    net::{Ipv4Addr, Shutdown, SocketAddr},
    os::fd::{AsFd, AsRawFd, OwnedFd},
    path::PathBuf,
    sync::atomic::{AtomicUsize, Ordering},
    sync::{Arc, mpsc},
    time::{Duration, Instant},
};

use bytes::Bytes;
use rustix::event::{PollFd, PollFlags, poll};
use rustix::process::{Pid, Signal, kill_process};
use socket2::{Domain, Socket, Type};
use splice_image::{
    ClockOffsets, ConnectionKey, ConnectionQueues, Convergence, CopyMode, DetachedConnection,
    ImageError, ImageSource, ImageTarget, PathOptions, Program, ProgramOptions, RelayedSocket,
    RoundDecision, SourceEvent, TargetEvent, Waker,
};
use splice_namespace::{
    FIRST_PID, Namespaces, SERVICE_DIRECTORY, SpawnOptions,
    network::{PacketQueue, Verdict},
    prepare_namespaces,
};

pub const TIMEOUT: Duration = Duration::from_secs(60);
/// Far from the host's clocks, as on another machine.
const FIRST_CLOCK_OFFSETS: ClockOffsets =
    ClockOffsets { monotonic_ns: 7_000_000_000_000, boottime_ns: 9_000_000_000_000 };

pub fn wait_until<T>(description: &str, mut poll: impl FnMut() -> Option<T>) -> T {
    let deadline = Instant::now() + TIMEOUT;
    loop {
        if let Some(value) = poll() {
            return value;
        }
        assert!(Instant::now() < deadline, "timed out waiting for {description}");
        std::thread::sleep(Duration::from_millis(2));
    }
}

/// The relay's end of a connection, with the bytes that a move has handed to the relay.
pub struct Connection {
    pub socket: Socket,
    output: VecDeque<u8>,
    input: Vec<u8>,
    is_input_finished: bool,
}

impl Connection {
    fn new(socket: Socket) -> Self {
        socket.set_nonblocking(false).unwrap();
        socket.set_read_timeout(Some(TIMEOUT)).unwrap();
        socket.set_write_timeout(Some(TIMEOUT)).unwrap();
        Self { socket, output: VecDeque::new(), input: Vec::new(), is_input_finished: false }
    }

    pub fn flush_input(&mut self) {
        self.socket.write_all(&std::mem::take(&mut self.input)).unwrap();
        if std::mem::take(&mut self.is_input_finished) {
            self.socket.shutdown(Shutdown::Write).unwrap();
        }
    }

    pub fn send_line(&mut self, line: &str) {
        self.socket.write_all(format!("{line}\n").as_bytes()).unwrap();
    }

    pub fn receive_line(&mut self) -> String {
        let mut buffer = [0; 16 << 10];
        while !self.output.contains(&b'\n') {
            // A tracer blocks `SIGCHLD` while it starts a thread, so that signal can wake this one.
            let length = match self.socket.read(&mut buffer) {
                Err(error) if error.kind() == std::io::ErrorKind::Interrupted => continue,
                result => result.unwrap(),
            };
            assert!(length > 0, "the program closed the connection");
            self.output.extend(&buffer[..length]);
        }
        let line = std::iter::from_fn(|| self.output.pop_front().filter(|byte| *byte != b'\n'));
        String::from_utf8(line.collect()).unwrap()
    }

    pub fn receive_to_end(&mut self) -> Vec<u8> {
        let mut bytes: Vec<u8> = std::mem::take(&mut self.output).into();
        self.socket.read_to_end(&mut bytes).unwrap();
        bytes
    }
}

/// How a move deviates from the normal steps.
#[derive(Clone, Copy, Default, PartialEq)]
#[allow(unpredictable_function_pointer_comparisons, reason = "no test compares two functions")]
pub enum Fault {
    #[default]
    None,
    ThawBeforeFreeze,
    /// Thaws after this many records of the pause, or else after the staging.
    ThawInPause(usize),
    ThawAfterStaging,
    /// Kills the target's root process, or the source's, at the record with this index.
    KillSkeleton(usize),
    KillProgram(usize),
    /// Changes the first byte of this text wherever a record has it.
    CorruptRecords(&'static [u8]),
    /// Passes each record to this function, without the byte that ends a fragment.
    EditRecords(fn(&mut Vec<u8>)),
}

pub struct Host {
    pub namespaces: Namespaces,
    pub root_pid: i32,
    pub connections: BTreeMap<ConnectionKey, Connection>,
    /// What the last move has reported.
    pub detached: Vec<DetachedConnection>,
    /// From the last move's freeze to its activation.
    pub pause: Duration,
    /// How the next move copies.
    pub mode: CopyMode,
    pub min_round_count: u32,
    /// Whether each move compares the frozen source with the staged target.
    pub has_oracle: bool,
    /// The number of sockets that the engine has created in the namespace.
    pub created_socket_count: Arc<AtomicUsize>,
    shared_paths: Vec<PathBuf>,
    program: Option<Program>,
    /// What a target has received, until its activation.
    new_sockets: BTreeMap<ConnectionKey, OwnedFd>,
    new_queues: Vec<ConnectionQueues>,
    _directory: tempfile::TempDir,
    _packet_guard: io::PipeWriter,
}

impl Host {
    fn create() -> Self {
        let directory = tempfile::tempdir().unwrap();
        let prepared = prepare_namespaces(Some(directory.path())).unwrap();
        let namespaces = Namespaces::join(prepared.socket).unwrap();
        let (queue, (stop_signal, _packet_guard)) =
            (PacketQueue::open(namespaces.sockets()).unwrap(), io::pipe().unwrap());
        std::thread::spawn(move || deliver_local_packets(&queue, &stop_signal));
        Self {
            _packet_guard,
            namespaces,
            root_pid: 0,
            connections: BTreeMap::new(),
            detached: Vec::new(),
            pause: Duration::ZERO,
            mode: CopyMode::default(),
            min_round_count: 0,
            has_oracle: true,
            created_socket_count: Arc::default(),
            shared_paths: Vec::new(),
            program: None,
            new_sockets: BTreeMap::new(),
            new_queues: Vec::new(),
            _directory: directory,
        }
    }

    pub fn start(command: &[&str]) -> Self {
        Self::start_with_shared_paths(command, Vec::new())
    }

    pub fn start_with_shared_paths(command: &[&str], shared_paths: Vec<PathBuf>) -> Self {
        let mut host = Self { shared_paths, ..Self::create() };
        let (program, channel) = Program::prepare(host.build_options()).unwrap();
        host.spawn_root(command, FIRST_CLOCK_OFFSETS, false, channel);
        host.program = Some(program);
        host
    }

    fn build_options(&self) -> ProgramOptions {
        let sockets = self.namespaces.sockets().clone();
        let socket_count = self.created_socket_count.clone();
        ProgramOptions {
            init_pid: self.namespaces.init_pid(),
            working_directory: Some(SERVICE_DIRECTORY.into()),
            host_working_directory: self.namespaces.service_directory().map(Into::into),
            paths: PathOptions {
                shared: self.shared_paths.clone(),
                disposable: vec![std::env::temp_dir()],
                ..Default::default()
            },
            create_socket: Arc::new(move |domain, kind, protocol| {
                socket_count.fetch_add(1, Ordering::Relaxed);
                Ok(sockets.create_socket(domain.into(), kind.into(), Some(protocol.into()))?.into())
            }),
        }
    }

    fn spawn_root(
        &mut self,
        command: &[&str],
        clocks: ClockOffsets,
        is_skeleton: bool,
        channel: OwnedFd,
    ) {
        let options = SpawnOptions {
            command: command.iter().map(Into::into).collect(),
            environment: vec![("PATH".into(), "/usr/bin:/bin".into())],
            working_directory: SERVICE_DIRECTORY.into(),
            pid: FIRST_PID,
            clock_offsets_ns: [clocks.monotonic_ns, clocks.boottime_ns],
            is_skeleton,
            ..SpawnOptions::default()
        };
        let process = self.namespaces.spawn_process(options, Some(channel.as_fd())).unwrap();
        self.root_pid = process.pid.as_raw_pid();
    }

    /// Its parent does not reap it, so the pid stays valid.
    fn kill_root(&self) {
        if let Some(pid) = Pid::from_raw(self.root_pid) {
            kill_process(pid, Signal::KILL).unwrap();
        }
    }

    fn has_exited(&self) -> bool {
        std::fs::read_link(format!("/proc/{}/cwd", self.root_pid)).is_err()
    }

    pub fn get_program(&self) -> &Program {
        self.program.as_ref().unwrap()
    }

    /// Waits until the program listens on `port`.
    pub fn connect(&mut self, port: u16) -> ConnectionKey {
        let address = SocketAddr::from((Ipv4Addr::LOCALHOST, port));
        let socket = wait_until("the listener", || {
            let socket =
                self.namespaces.sockets().create_socket(Domain::IPV4, Type::STREAM, None).unwrap();
            socket.set_mark(splice_image::RELAY_MARK).unwrap();
            socket.connect(&address.into()).ok().map(|()| socket).or_else(|| {
                assert!(!self.has_exited(), "the program has exited");
                None
            })
        });
        socket.set_tcp_nodelay(true).unwrap();
        let key = ConnectionKey::new(address, socket.local_addr().unwrap().as_socket().unwrap());
        self.connections.insert(key, Connection::new(socket));
        key
    }

    pub fn get_connection(&mut self, key: ConnectionKey) -> &mut Connection {
        self.connections.get_mut(&key).unwrap()
    }

    pub fn move_program(&mut self) {
        self.try_move(Fault::None, &mut |_| {}).unwrap();
    }

    /// Calls `after_round` while the program runs between two rounds. After an error or a thaw,
    /// `self` is still the source.
    pub fn try_move(
        &mut self,
        fault: Fault,
        after_round: &mut dyn FnMut(&mut Self),
    ) -> Result<(), ImageError> {
        let (wakeup_sender, wakeups) = mpsc::sync_channel(1);
        let waker: Waker = Arc::new(move || _ = wakeup_sender.try_send(()));
        let mut next = Self::create();
        (next.has_oracle, next.shared_paths) = (self.has_oracle, self.shared_paths.clone());
        let target = ImageTarget::start(next.build_options(), waker.clone()).unwrap();
        let mut source = Some(ImageSource::start(self.get_program(), waker).unwrap());
        let (mut ended_round, mut target_error, mut freeze_time) = (None, None, Instant::now());
        let (mut is_frozen, mut record_count, mut round_count) = (false, 0, 0);
        let mut thaw_record_count = None;
        let mut should_compare =
            self.has_oracle && matches!(fault, Fault::None | Fault::ThawAfterStaging);
        let mut convergence = Convergence::new(Duration::MAX);
        self.detached.clear();
        loop {
            while let Some(event) = source.as_ref().and_then(ImageSource::poll_event) {
                match event {
                    SourceEvent::Record(record) => {
                        match fault {
                            Fault::KillSkeleton(index) if index <= record_count => next.kill_root(),
                            Fault::KillProgram(index) if index == record_count => self.kill_root(),
                            _ => {}
                        }
                        record_count += 1;
                        if thaw_record_count == Some(record_count) {
                            source.iter().for_each(ImageSource::thaw);
                        }
                        target.push_record(fault.apply(record));
                    }
                    SourceEvent::RoundEnded(summary) => ended_round = Some(summary),
                    SourceEvent::Detached(connections) => self.remove_detached(connections),
                    SourceEvent::Frozen => is_frozen = true,
                    SourceEvent::Resumed(error) => {
                        return error.or(target_error).map_or(Ok(()), Err);
                    }
                }
            }
            let is_target_idle = target.get_backlog_bytes() == 0;
            while let Some(event) = target.poll_event() {
                match event {
                    TargetEvent::Activated => {
                        next.pause = freeze_time.elapsed();
                        self.hand_over_buffers(&mut next);
                        *self = next;
                        return Ok(());
                    }
                    TargetEvent::Reply(reply) => source.as_ref().unwrap().push_reply(reply),
                    TargetEvent::Failed(error) => {
                        source.as_ref().expect("the target failed after the release").thaw();
                        target_error = Some(error);
                    }
                    event => next.handle_target_event(event),
                }
            }
            let is_staged = is_frozen && next.program.is_some();
            if is_staged && std::mem::take(&mut should_compare) {
                let differences = crate::oracle::list_differences(self.root_pid, next.root_pid);
                assert!(differences.is_empty(), "the target differs:\n{}", differences.join("\n"));
            }
            match (&source, ended_round.take_if(|_| is_target_idle)) {
                (Some(source), _)
                    if is_staged
                        && matches!(fault, Fault::ThawAfterStaging | Fault::ThawInPause(_)) =>
                {
                    source.thaw()
                }
                (Some(_), _) if is_staged => {
                    source.take().unwrap().release();
                    target.activate();
                }
                (Some(source), Some(summary)) => {
                    after_round(self);
                    let decision = convergence.handle_round(summary, freeze_time.elapsed());
                    freeze_time = Instant::now();
                    round_count += 1;
                    let is_last =
                        decision == RoundDecision::Freeze && round_count > self.min_round_count;
                    match fault {
                        _ if !is_last => source.start_round(self.mode),
                        Fault::ThawBeforeFreeze => source.thaw(),
                        Fault::ThawInPause(count) => {
                            thaw_record_count = Some(record_count + count);
                            source.freeze(self.list_sockets());
                        }
                        Fault::KillSkeleton(index) | Fault::KillProgram(index)
                            if record_count <= index =>
                        {
                            source.start_round(self.mode)
                        }
                        _ => source.freeze(self.list_sockets()),
                    }
                }
                _ => {}
            }
            wakeups.recv_timeout(TIMEOUT).expect("the move is stuck");
        }
    }

    fn list_sockets(&self) -> Vec<RelayedSocket> {
        let sockets = self.connections.iter();
        sockets
            .map(|(key, connection)| RelayedSocket { key: *key, fd: connection.socket.as_raw_fd() })
            .collect()
    }

    fn remove_detached(&mut self, connections: Vec<DetachedConnection>) {
        use DetachedConnection::{Closed, Unaccepted};
        for Closed { key, .. } | Unaccepted { key, .. } in &connections {
            self.connections.remove(key);
        }
        self.detached.extend(connections);
    }

    fn handle_target_event(&mut self, event: TargetEvent) {
        match event {
            TargetEvent::Spawn { clock_offsets, channel, .. } => {
                self.spawn_root(&["true"], clock_offsets, true, channel)
            }
            TargetEvent::Connected(sockets) => self.new_sockets.extend(sockets),
            TargetEvent::Disconnected(keys) => {
                keys.iter().for_each(|key| drop(self.new_sockets.remove(key)))
            }
            TargetEvent::Staged { program, queues } => {
                (self.program, self.new_queues) = (Some(program), queues)
            }
            TargetEvent::Activated | TargetEvent::Failed(_) | TargetEvent::Reply(_) => {
                unreachable!()
            }
        }
    }

    fn hand_over_buffers(&mut self, next: &mut Self) {
        assert!(
            next.new_sockets.keys().eq(self.connections.keys()),
            "the target has other connections"
        );
        for (key, socket) in std::mem::take(&mut next.new_sockets) {
            let previous = self.connections.remove(&key).unwrap();
            next.connections.insert(
                key,
                Connection { socket: Connection::new(socket.into()).socket, ..previous },
            );
        }
        for queues in std::mem::take(&mut next.new_queues) {
            let connection = next.get_connection(queues.key);
            connection.output.extend(queues.output);
            connection.input.splice(..0, queues.input);
            connection.is_input_finished |= queues.is_input_finished;
        }
        next.detached = std::mem::take(&mut self.detached);
    }
}

/// Discards the IPv4 packets that are not for the loopback network.
fn deliver_local_packets(queue: &PacketQueue, stop_signal: &io::PipeReader) {
    let mut buffer = Vec::new();
    loop {
        let mut requests =
            [PollFd::new(queue, PollFlags::IN), PollFd::new(stop_signal, PollFlags::IN)];
        if poll(&mut requests, None).is_ok() && !requests[1].revents().is_empty() {
            return;
        }
        if let Ok((id, packet)) = queue.receive_packet(&mut buffer) {
            let is_local = packet[0] >> 4 == 6 || packet[16] == 127;
            queue
                .send_verdict(id, if is_local { Verdict::Deliver } else { Verdict::Discard })
                .unwrap();
        }
    }
}

impl Fault {
    fn apply(self, record: Bytes) -> Bytes {
        if let Self::EditRecords(edit_record) = self {
            let mut bytes = record.to_vec();
            let flags = bytes.pop();
            edit_record(&mut bytes);
            return bytes.into_iter().chain(flags).collect();
        }
        let Self::CorruptRecords(text) = self else { return record };
        let mut bytes = record.to_vec();
        for index in 0..bytes.len() {
            if bytes[index..].starts_with(text) {
                bytes[index] ^= 1;
            }
        }
        bytes.into()
    }
}
