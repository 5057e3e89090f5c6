//! The last pid that the namespace has allocated. Without it, a restored program would at once
//! reuse the pids of processes that have just ended.
//!
//! The file refers to the namespace of its reader, so a process of the program has to open it.

use std::path::Path;

use anyhow::Result;
use syscalls::Sysno;

use super::batch::{Batch, Tracee, words};
use super::tracer::Tracer;

const PATH: &str = "/proc/sys/kernel/ns_last_pid";

/// Returns `None` if the process cannot open the file, as at its limit of descriptors.
pub fn read_last_pid(tracer: &mut Tracer, tracee: &Tracee) -> Result<Option<i32>> {
    let Some(fd) = open_file(tracer, tracee, PATH, libc::O_RDONLY)? else { return Ok(None) };
    let mut batch = Batch::new(tracee.process.host_pid);
    let buffer = batch.reserve::<[u8; 16]>();
    batch.push(Sysno::read, words![fd, buffer.address, 16]);
    batch.push(Sysno::close, words![fd]);
    let text = batch.run(tracer, tracee)?.load(buffer);
    Ok(String::from_utf8_lossy(&text).trim_end_matches(['\0', '\n']).parse().ok())
}

/// Any free pid is valid for a new process, so a host that rejects the value is no error.
pub fn write_last_pid(tracer: &mut Tracer, tracee: &Tracee, last_pid: i32) -> Result<()> {
    write_setting(tracer, tracee, PATH, last_pid)
}

/// Writes a file of `/proc/sys` in the namespaces of `tracee`, unless the host rejects that.
pub fn write_setting(tracer: &mut Tracer, tracee: &Tracee, path: &str, value: i32) -> Result<()> {
    let Some(fd) = open_file(tracer, tracee, path, libc::O_WRONLY)? else { return Ok(()) };
    let (mut batch, text) = (Batch::new(tracee.process.host_pid), value.to_string());
    let address = batch.store(text.as_bytes());
    batch.push_fallible(Sysno::write, words![fd, address, text.len()]);
    batch.push(Sysno::close, words![fd]);
    batch.run(tracer, tracee).map(drop)
}

fn open_file(tracer: &mut Tracer, tracee: &Tracee, path: &str, flags: i32) -> Result<Option<i64>> {
    let mut batch = Batch::new(tracee.process.host_pid);
    let path = batch.store_path(Path::new(path));
    let call = batch.push_fallible(Sysno::open, words![path, flags]);
    Ok(Some(batch.run(tracer, tracee)?.get(call)).filter(|fd| *fd >= 0))
}
