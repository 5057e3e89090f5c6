//! Keeps the start times in `/proc/PID/stat`, which no system call sets.
//!
//! Some libraries identify a process by its pid and that field, so they would take a moved child for
//! a stranger. The monitor corrects what they read. That adds a stop to each `open`, so it applies
//! only to such a library in a program with several processes.

use std::collections::{BTreeMap, BTreeSet};
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use anyhow::Result;
use memchr::memmem;
use serde::{Deserialize, Serialize};
use syscalls::Sysno;

use super::batch::{Batch, CONTROL_ADDRESS, Tracee, words};
use super::process::{Fields, Process, ThreadMemory};
use super::seccomp::filter::push_reporting_filter;
use super::skeleton::Skeleton;
use super::stop::StoppedTree;
use super::sys::ptrace::Registers;
use super::tracer::Tracer;

/// The JDK's `ProcessHandle` and Python's psutil.
const READER_LIBRARIES: [&str; 2] = ["/libjava.so", "/_psutil_linux"];
const START_TIME_FIELD: usize = 22;
/// The `read` follows the `open` within this many stops.
const MAX_STOP_COUNT: u32 = 64;
/// Has the start time in any `stat` file.
type StatPrefix = [u8; 512];

#[derive(Serialize, Deserialize)]
pub struct StartTimes {
    reader_pids: Vec<i32>,
    ticks_by_pid: Vec<(i32, u64)>,
}

#[derive(Default)]
pub struct StartTimeTranslator {
    /// The restored processes and their original start times, by pid.
    originals: BTreeMap<i32, (Process, u64)>,
    /// By the host's thread id.
    reads: BTreeMap<i32, PendingRead>,
}

struct PendingRead {
    pid: i32,
    ticks: u64,
    /// `None` until the `open` has returned.
    fd: Option<i64>,
    stop_count: u32,
}

/// Returns the host's pids of the processes that compare start times.
pub fn list_readers(processes: &[Process]) -> BTreeSet<i32> {
    let has_library = |process: &&Process| {
        let text = process.read_file("maps").unwrap_or_default();
        READER_LIBRARIES.iter().any(|name| memmem::find(&text, name.as_bytes()).is_some())
    };
    processes.iter().filter(has_library).map(|process| process.host_pid).collect()
}

impl StartTimeTranslator {
    /// Returns `None` if no process needs a translation. `reader` must be one of `reader_host_pids`.
    pub fn capture(
        &self,
        tracer: &mut Tracer,
        reader: &Tracee,
        tree: &StoppedTree,
        reader_host_pids: &BTreeSet<i32>,
    ) -> Result<Option<StartTimes>> {
        let processes = Vec::from_iter(tree.list_live().map(|stopped| &stopped.process));
        if processes.len() < 2 {
            return Ok(None);
        }
        let mut ticks_by_pid = Vec::new();
        for process in &processes {
            let ticks = match self.find_original(process.pid) {
                Some(ticks) => Some(ticks),
                None => read_start_time(tracer, reader, process.pid)?,
            };
            ticks_by_pid.extend(ticks.map(|ticks| (process.pid, ticks)));
        }
        let readers = processes.iter().filter(|it| reader_host_pids.contains(&it.host_pid));
        Ok(Some(StartTimes { reader_pids: readers.map(|it| it.pid).collect(), ticks_by_pid }))
    }

    pub fn restore(&mut self, skeleton: &mut Skeleton, times: StartTimes) -> Result<()> {
        for (pid, ticks) in times.ticks_by_pid {
            let process = Process::open(skeleton.get_process(pid)?.host_pid)?;
            self.originals.insert(pid, (process, ticks));
        }
        let mut batches = skeleton.start_batches();
        for pid in times.reader_pids {
            push_reporting_filter(
                batches.get(pid)?,
                &[Sysno::open, Sysno::openat],
                CONTROL_ADDRESS,
            );
        }
        skeleton.run_batches(batches)
    }

    fn find_original(&self, pid: i32) -> Option<u64> {
        self.originals.get(&pid).filter(|(process, _)| !process.has_exited()).map(|it| it.1)
    }

    /// Returns whether `tid`, which opens the path at `path_address`, has to stop at its next calls.
    pub fn start_open(&mut self, tid: i32, path_address: u64) -> bool {
        let mut path = [0; 24];
        if self.originals.is_empty() || ThreadMemory(tid).read(path_address, &mut path).is_err() {
            return false;
        }
        let parse_pid = || {
            let path = str::from_utf8(path.split(|byte| *byte == 0).next()?).ok()?;
            path.strip_prefix("/proc/")?.strip_suffix("/stat")?.parse().ok()
        };
        let Some(pid) = parse_pid() else { return false };
        let Some(ticks) = self.find_original(pid) else { return false };
        self.reads.insert(tid, PendingRead { pid, ticks, fd: None, stop_count: 0 });
        true
    }

    /// Handles the entry or the exit of a call of `tid`, and may change its result in `registers`.
    /// Returns whether the thread has to stop at its next call.
    pub fn handle_call_stop(&mut self, tid: i32, registers: &mut Registers) -> bool {
        let Some(mut read) = self.reads.remove(&tid) else { return false };
        let [fd, address, capacity, ..] = registers.get_arguments();
        match (read.fd, registers.orig_rax) {
            _ if registers.rax == -i64::from(libc::ENOSYS) => {}
            (None, _) if registers.rax < 0 => return false,
            (None, _) => read.fd = Some(registers.rax),
            (Some(expected), libc::SYS_close) if fd as i64 == expected => return false,
            (Some(expected), libc::SYS_read) if fd as i64 == expected => {
                let mut content = vec![0; registers.rax.max(0) as usize];
                if is_stat_file(tid, expected, read.pid)
                    && ThreadMemory(tid).read(address, &mut content).is_ok()
                    && content.starts_with(format!("{} (", read.pid).as_bytes())
                    && let Some(content) = replace_start_time(&content, read.ticks)
                    && content.len() as u64 <= capacity
                    && ThreadMemory(tid).write(address, &content).is_ok()
                {
                    registers.rax = content.len() as i64;
                }
                return false;
            }
            _ => {}
        }
        read.stop_count += 1;
        read.stop_count < MAX_STOP_COUNT && self.reads.insert(tid, read).is_none()
    }
}

/// Returns whether `fd` of the thread `host_tid` is the `stat` file of `pid`. Any thread can have
/// closed or replaced the descriptor since its `open`.
fn is_stat_file(host_tid: i32, fd: i64, pid: i32) -> bool {
    let [opened, expected] = [format!("fd/{fd}"), format!("root/proc/{pid}/stat")].map(|name| {
        std::fs::metadata(format!("/proc/{host_tid}/{name}")).ok().map(|it| (it.dev(), it.ino()))
    });
    opened.is_some() && opened == expected
}

/// The value depends on the time namespace of its reader, so a process of the program reads it.
fn read_start_time(tracer: &mut Tracer, reader: &Tracee, pid: i32) -> Result<Option<u64>> {
    let mut batch = Batch::new(reader.process.host_pid);
    let path = batch.store_path(Path::new(&format!("/proc/{pid}/stat")));
    let call = batch.push_fallible(Sysno::open, words![path, libc::O_RDONLY]);
    let fd @ 0.. = batch.run(tracer, reader)?.get(call) else { return Ok(None) };
    let mut batch = Batch::new(reader.process.host_pid);
    let buffer = batch.reserve::<StatPrefix>();
    batch.push(Sysno::read, words![fd, buffer.address, size_of::<StatPrefix>()]);
    batch.push(Sysno::close, words![fd]);
    let content = batch.run(tracer, reader)?.load(buffer);
    let fields = Fields(String::from_utf8_lossy(&content).into_owned()).split_stat();
    Ok(fields.get(START_TIME_FIELD).copied())
}

/// The second field is the name in parentheses, which may have spaces.
fn replace_start_time(content: &[u8], ticks: u64) -> Option<Vec<u8>> {
    let (name, rest) = content.split_at(memchr::memrchr(b')', content)?);
    let (mut fields, text) = (Vec::from_iter(rest.split(|byte| *byte == b' ')), ticks.to_string());
    // Without the next field, the `read` may have ended inside the start time.
    fields.get(START_TIME_FIELD - 1)?;
    fields[START_TIME_FIELD - 2] = text.as_bytes();
    Some([name, &fields.join(&b' ')].concat())
}
