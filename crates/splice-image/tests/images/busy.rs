//! Moves of a program that never rests.

use std::{
    io::Write,
    process::{Command, Stdio},
    time::Duration,
};

use splice_image::{ConnectionKey, CopyMode, DetachedConnection, ImageError};

use crate::host::{Fault, Host};

const PORT: u16 = 7000;

struct BusyServer {
    host: Host,
    _directory: tempfile::TempDir,
}

impl BusyServer {
    fn start(arguments: &[&str]) -> Self {
        let (_directory, path) = compile_program(include_bytes!("busy_server.c"));
        let mut host = Host::start(&[&[path.as_str()], arguments].concat());
        // The kernel writes the current CPU to its rseq areas.
        host.has_oracle = false;
        Self { host, _directory }
    }
}

/// Returns the executable's directory and path.
pub fn compile_program(source: &[u8]) -> (tempfile::TempDir, String) {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("server").display().to_string();
    let mut compiler = Command::new("cc")
        .args(["-O1", "-pthread", "-xc", "-", "-o", &path])
        .stdin(Stdio::piped())
        .spawn()
        .unwrap();
    compiler.stdin.take().unwrap().write_all(source).unwrap();
    assert!(compiler.wait().unwrap().success());
    (directory, path)
}

fn exchange_request(host: &mut Host, key: ConnectionKey, line: &str, request_count: &mut u64) {
    let connection = host.get_connection(key);
    connection.send_line(line);
    *request_count += 1;
    assert_eq!(connection.receive_line(), request_count.to_string());
}

pub fn busy_program_survives_moves_and_aborts() {
    let move_count = std::env::var("SPLICE_IMAGE_MOVES").map_or(24, |count| count.parse().unwrap());
    let (mut server, mut request_count) = (BusyServer::start(&["64"]), 0);
    let control = server.host.connect(PORT);
    let mut client = server.host.connect(PORT);
    exchange_request(&mut server.host, client, "", &mut request_count);
    let faults = [Fault::None, Fault::ThawBeforeFreeze, Fault::None, Fault::ThawAfterStaging];
    let throttled = CopyMode { is_compressed: true, throttle_factor: 4 };
    let modes = [CopyMode::default(); 4].into_iter().chain([throttled]).cycle();
    for (fault, mode) in faults.into_iter().cycle().zip(modes).take(move_count) {
        server.host.mode = mode;
        exchange_request(&mut server.host, control, "wait", &mut request_count);
        let mut replace_client = |host: &mut Host| {
            host.connections.remove(&client);
            client = host.connect(PORT);
            exchange_request(host, client, "", &mut request_count);
        };
        server.host.try_move(fault, &mut replace_client).unwrap();
        assert_eq!(server.host.detached, [] as [DetachedConnection; 0]);
        exchange_request(&mut server.host, client, "", &mut request_count);
    }
}

pub fn killed_skeleton_leaves_the_source_unharmed() {
    let (mut server, mut request_count) = (BusyServer::start(&["64"]), 0);
    let control = server.host.connect(PORT);
    for index in (0..32).step_by(3) {
        exchange_request(&mut server.host, control, "wait", &mut request_count);
        let result = server.host.try_move(Fault::KillSkeleton(index), &mut |_| {});
        assert!(matches!(result, Err(ImageError::Failed(_))), "{result:?}");
    }
    server.host.move_program();
    exchange_request(&mut server.host, control, "wait", &mut request_count);
}

pub fn killed_program_ends_its_move() {
    for index in [0, 4, 12] {
        let mut server = BusyServer::start(&["64"]);
        server.host.connect(PORT);
        let result = server.host.try_move(Fault::KillProgram(index), &mut |_| {});
        assert!(matches!(result, Err(ImageError::Failed(_))), "{result:?}");
    }
}

/// Prints the engine's share of the pause, with 250 MB and 2,000 connections.
pub fn measure_pause() {
    let (mut server, mut request_count) = (BusyServer::start(&["61000", "quiet"]), 0);
    let keys: Vec<_> = (0..2000).map(|_| server.host.connect(PORT)).collect();
    let mut clients = keys.iter().cycle();
    let mut send_requests = |host: &mut Host| {
        clients
            .by_ref()
            .take(50)
            .for_each(|key| exchange_request(host, *key, "", &mut request_count));
    };
    let measure_move = |_| {
        server.host.try_move(Fault::None, &mut send_requests).unwrap();
        server.host.pause
    };
    let mut pauses: Vec<Duration> = (0..21).map(measure_move).collect();
    pauses.sort();
    println!("minimum {:?}, median {:?}, maximum {:?}", pauses[0], pauses[10], pauses[20]);
}
