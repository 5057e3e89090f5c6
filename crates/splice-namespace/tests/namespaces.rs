//! Runs programs in new namespaces, as the current user and, for root, also as `nobody`.

use std::{
    fs,
    io::{Read, Write},
    net::{Ipv4Addr, SocketAddr},
    os::{
        fd::{AsFd, BorrowedFd},
        unix::process::CommandExt,
    },
    process::Command,
    time::{Duration, Instant},
};

use rustix::{
    event::{PollFd, PollFlags, poll},
    process::geteuid,
};
use socket2::{Domain, Type};
use splice_namespace::{
    FIRST_PID, NamespaceProcess, Namespaces, SERVICE_DIRECTORY, SpawnOptions,
    network::{DIVERT_PORT, PacketQueue, Verdict},
    prepare_namespaces,
};

const NOBODY_ID: u32 = 65534;
const TIMEOUT: Duration = Duration::from_secs(60);

struct Fixture {
    namespaces: Namespaces,
    directory: tempfile::TempDir,
}

impl Fixture {
    fn new() -> Self {
        let directory = tempfile::tempdir().unwrap();
        let prepared = prepare_namespaces(Some(directory.path())).unwrap();
        Self { namespaces: Namespaces::join(prepared.socket).unwrap(), directory }
    }

    fn spawn_script(&self, script: &str, edit: impl FnOnce(&mut SpawnOptions)) -> NamespaceProcess {
        let mut options = SpawnOptions {
            command: vec![
                "bash".into(),
                "-c".into(),
                format!("exec >output 2>&1; {script}").into(),
            ],
            environment: vec![("PATH".into(), "/usr/bin:/bin".into())],
            working_directory: self.namespaces.translate_path(self.directory.path()),
            pid: FIRST_PID,
            clock_offsets_ns: [0, 0],
            ..SpawnOptions::default()
        };
        edit(&mut options);
        self.namespaces.spawn_process(options, None).unwrap()
    }

    fn read_output(&self, process: &NamespaceProcess) -> String {
        wait_until_readable(process.pidfd.as_fd());
        assert!(self.namespaces.reap_process(process).unwrap().is_some());
        fs::read_to_string(self.directory.path().join("output")).unwrap()
    }
}

fn wait_until_readable(descriptor: BorrowedFd<'_>) {
    let timeout = TIMEOUT.try_into().unwrap();
    assert_eq!(poll(&mut [PollFd::new(&descriptor, PollFlags::IN)], Some(&timeout)), Ok(1));
}

fn program_has_the_chosen_pid_clock_and_directory() {
    let fixture = Fixture::new();
    let script = "echo $$ $PWD /proc/[0-9]* $UID; echo $(cut -d. -f1 /proc/uptime)";
    let process = fixture.spawn_script(script, |options| {
        options.pid = 77;
        options.clock_offsets_ns = [0, 1_000_000_000 * 1_000_000_000];
    });
    let output = fixture.read_output(&process);
    let (identity, uptime_s) = output.trim().split_once('\n').unwrap();
    assert_eq!(identity, format!("77 {SERVICE_DIRECTORY} /proc/1 /proc/77 {}", geteuid().as_raw()));
    assert!(uptime_s.parse::<u64>().unwrap() >= 1_000_000_000);
}

fn only_a_skeleton_may_choose_pids() {
    for is_skeleton in [false, true] {
        let fixture = Fixture::new();
        let script = "grep CapPrm /proc/self/status | cut -f2";
        let process = fixture.spawn_script(script, |options| options.is_skeleton = is_skeleton);
        let root_bits = if geteuid().is_root() { 0x4_85fb } else { 0 };
        let expected =
            format!("{:016x}\n", (u64::from(is_skeleton) * (1 << 40 | 1 << 18)) | root_bits);
        assert_eq!(fixture.read_output(&process), expected);
    }
}

fn missing_program_is_an_error() {
    let fixture = Fixture::new();
    let process = fixture.spawn_script("", |options| options.command = vec!["missing".into()]);
    assert!(process.wait_for_exec().unwrap_err().to_string().contains("No such file"));
}

fn drop_kills_a_process_in_another_session() {
    let fixture = Fixture::new();
    let (reader, writer) = std::io::pipe().unwrap();
    let options = SpawnOptions {
        command: ["setsid", "sleep", "600"].map(Into::into).into(),
        environment: vec![("PATH".into(), "/usr/bin:/bin".into())],
        working_directory: "/".into(),
        pid: FIRST_PID,
        clock_offsets_ns: [0, 0],
        ..SpawnOptions::default()
    };
    // The hook makes the pipe its output.
    let process = fixture.namespaces.spawn_process(options, Some(writer.as_fd())).unwrap();
    process.wait_for_exec().unwrap();
    drop(writer);
    let no_timeout = Some(&Default::default());
    assert_eq!(poll(&mut [PollFd::new(&reader, PollFlags::IN)], no_timeout), Ok(0));
    drop(fixture);
    assert_eq!(poll(&mut [PollFd::new(&reader, PollFlags::IN)], no_timeout), Ok(1));
}

fn connection_gets_its_verdict() {
    for (verdict, expected) in [
        (Verdict::Divert, "203.0.113.5:80"),
        (Verdict::Refuse, "Connection refused"),
        (Verdict::HostUnreachable, "No route to host"),
        (Verdict::NetworkUnreachable, "Network is unreachable"),
    ] {
        let fixture = Fixture::new();
        let sockets = fixture.namespaces.sockets();
        let queue = PacketQueue::open(sockets).unwrap();
        let listener =
            sockets.create_transparent_socket(Domain::IPV4, Type::STREAM, None, Verdict::Deliver);
        let listener = listener.unwrap();
        listener.bind(&SocketAddr::from((Ipv4Addr::LOCALHOST, DIVERT_PORT)).into()).unwrap();
        listener.listen(1).unwrap();
        let process = fixture.spawn_script("cat </dev/tcp/203.0.113.5/80", |_| {});
        wait_until_readable(queue.as_fd());
        let (id, _) = queue.receive_packet(&mut Vec::new()).unwrap();
        queue.send_verdict(id, verdict).unwrap();
        if verdict == Verdict::Divert {
            wait_until_readable(listener.as_fd());
            let (mut socket, _) = listener.accept().unwrap();
            write!(socket, "{}", socket.local_addr().unwrap().as_socket().unwrap()).unwrap();
            socket.shutdown(std::net::Shutdown::Write).unwrap();
            assert_eq!(socket.read(&mut [0]).unwrap(), 0);
        }
        let output = fixture.read_output(&process);
        assert!(output.contains(expected), "{verdict:?}: {output}");
    }
}

fn main() {
    splice_namespace::run_helper_if_requested(|pipe| Ok(rustix::stdio::dup2_stdout(pipe)?));
    let start_time = Instant::now();
    program_has_the_chosen_pid_clock_and_directory();
    only_a_skeleton_may_choose_pids();
    missing_program_is_an_error();
    drop_kills_a_process_in_another_session();
    connection_gets_its_verdict();
    println!("passed as uid {} in {:?}", geteuid().as_raw(), start_time.elapsed());
    if geteuid().is_root() {
        let mut command = Command::new("/proc/self/exe");
        command.uid(NOBODY_ID).gid(NOBODY_ID).env_clear().current_dir("/");
        assert!(command.status().unwrap().success());
    }
}
