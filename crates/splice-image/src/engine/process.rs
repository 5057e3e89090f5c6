//! A process of the program, and its files in `/proc`.

use std::fs::{self, File};
use std::io::{self, IoSlice, IoSliceMut, Read};
use std::os::fd::{OwnedFd, RawFd};
use std::path::{Path, PathBuf};
use std::str::FromStr;

use anyhow::{Context, Result};
use nix::sys::uio::{RemoteIoVec, process_vm_readv, process_vm_writev};
use rustix::event::PollFlags;
use rustix::fs::{Mode, OFlags, ResolveFlags};
use rustix::io::Errno;
use rustix::process::{self, Pid, PidfdFlags, PidfdGetfdFlags, Signal};

use super::sys::descriptor::poll_descriptor;

/// The pid of the process that adopts orphans in the program's pid namespace.
pub const INIT_PID: i32 = 1;

pub struct Process {
    /// The pid in the engine's namespace.
    pub host_pid: i32,
    /// The pid in the program's namespace, which is the same on every host.
    pub pid: i32,
    pidfd: OwnedFd,
}

impl Process {
    pub fn open(host_pid: i32) -> Result<Self> {
        let pidfd = open_pidfd(host_pid)?;
        let status = Fields::read(format!("/proc/{host_pid}/status"))?;
        Ok(Self { host_pid, pid: status.get_innermost_id("NSpid")?, pidfd })
    }

    pub fn get_path(&self, name: &str) -> String {
        format!("/proc/{}/{name}", self.host_pid)
    }

    pub fn read_file(&self, name: &str) -> Result<Vec<u8>> {
        read_proc_file(self.get_path(name))
    }

    pub fn read_fields(&self, name: &str) -> Result<Fields> {
        Fields::read(self.get_path(name))
    }

    pub fn read_link(&self, name: &str) -> Result<PathBuf> {
        let path = self.get_path(name);
        fs::read_link(&path).with_context(|| format!("readlink {path}"))
    }

    pub fn read_name(&self) -> Option<String> {
        Some(String::from_utf8_lossy(&self.read_file("comm").ok()?).trim_end().to_owned())
    }

    pub fn read_stat(&self) -> Result<Vec<u64>> {
        Ok(self.read_fields("stat")?.split_stat())
    }

    /// Returns the numeric entries of the directory `name`.
    pub fn list_ids(&self, name: &str) -> Result<Vec<i32>> {
        let path = self.get_path(name);
        let entries = fs::read_dir(&path).with_context(|| format!("list {path}"))?;
        Ok(entries.filter_map(|entry| entry.ok()?.file_name().to_str()?.parse().ok()).collect())
    }

    /// Opens `path` as the process would resolve it.
    pub fn open_path(&self, path: &Path, flags: OFlags) -> io::Result<File> {
        let root =
            rustix::fs::open(self.get_path("root"), OFlags::PATH | OFlags::CLOEXEC, Mode::empty())?;
        let (flags, resolve) = (flags | OFlags::CLOEXEC, ResolveFlags::IN_ROOT);
        loop {
            // A concurrent rename anywhere on the host makes the resolution of `..` fail.
            match rustix::fs::openat2(&root, path, flags, Mode::empty(), resolve) {
                Err(Errno::AGAIN) if !flags.contains(OFlags::NONBLOCK) => {}
                result => return Ok(result?.into()),
            }
        }
    }

    /// Returns `None` if `fd` is not open. The process must be stopped: a duplicate delays its
    /// `close`, so epoll could report a descriptor that it has closed.
    pub fn find_descriptor(&self, fd: RawFd) -> Result<Option<OwnedFd>> {
        match process::pidfd_getfd(&self.pidfd, fd, PidfdGetfdFlags::empty()) {
            Err(Errno::BADF) => Ok(None),
            result => result.map(Some).with_context(|| format!("duplicate descriptor {fd}")),
        }
    }

    pub fn duplicate_descriptor(&self, fd: RawFd) -> Result<OwnedFd> {
        self.find_descriptor(fd)?.with_context(|| format!("descriptor {fd} is not open"))
    }

    pub fn has_exited(&self) -> bool {
        poll_descriptor(&self.pidfd, PollFlags::IN).contains(PollFlags::IN)
    }

    /// Unlike [`Self::has_exited`], this holds as soon as its paths no longer resolve.
    pub fn is_exiting(&self) -> bool {
        fs::read_link(self.get_path("root"))
            .is_err_and(|error| error.kind() == io::ErrorKind::NotFound)
    }

    pub fn kill(&self) {
        // The only error is that the process has exited.
        let _ = process::pidfd_send_signal(&self.pidfd, Signal::KILL);
    }
}

/// The memory of a thread with this id of the host, with the thread's own page protections.
pub struct ThreadMemory(pub i32);

impl ThreadMemory {
    /// It may read less than `buffer` if an unmapped page follows.
    pub fn read(&self, address: u64, buffer: &mut [u8]) -> io::Result<()> {
        let remote = [RemoteIoVec { base: address as usize, len: buffer.len() }];
        let pid = nix::unistd::Pid::from_raw(self.0);
        Ok(process_vm_readv(pid, &mut [IoSliceMut::new(buffer)], &remote).map(drop)?)
    }

    pub fn write(&self, address: u64, bytes: &[u8]) -> io::Result<()> {
        let remote = [RemoteIoVec { base: address as usize, len: bytes.len() }];
        let pid = nix::unistd::Pid::from_raw(self.0);
        Ok(process_vm_writev(pid, &[IoSlice::new(bytes)], &remote).map(drop)?)
    }
}

pub fn open_pidfd(host_pid: i32) -> Result<OwnedFd> {
    let pid = Pid::from_raw(host_pid).context("pid 0 is invalid")?;
    process::pidfd_open(pid, PidfdFlags::empty())
        .with_context(|| format!("open process {host_pid}"))
}

/// Returns the host pids of the children of all threads of `host_pid`.
pub fn list_children(host_pid: i32) -> Vec<i32> {
    let tasks = fs::read_dir(format!("/proc/{host_pid}/task")).into_iter().flatten().flatten();
    let texts = tasks.filter_map(|task| fs::read_to_string(task.path().join("children")).ok());
    texts
        .flat_map(|text| text.split(' ').filter_map(|pid| pid.parse().ok()).collect::<Vec<_>>())
        .collect()
}

fn read_proc_file(path: String) -> Result<Vec<u8>> {
    // `take` hides the file's type, for which `read_to_end` would query the size and the offset.
    let mut content = Vec::with_capacity(16 << 10);
    File::open(&path)
        .and_then(|file| file.take(u64::MAX).read_to_end(&mut content))
        .with_context(|| format!("read {path}"))?;
    Ok(content)
}

/// The text of a `/proc` file with `key: value` lines.
pub struct Fields(pub String);

impl Fields {
    pub fn read(path: String) -> Result<Self> {
        Ok(Self(String::from_utf8_lossy(&read_proc_file(path)?).into_owned()))
    }

    /// Returns the fields of a `stat` file, at the numbers that proc_pid_stat(5) gives them.
    pub fn split_stat(&self) -> Vec<u64> {
        let fields = self.0.rsplit(')').next().unwrap_or_default().split_ascii_whitespace();
        [0; 3].into_iter().chain(fields.map(|field| field.parse().unwrap_or(0))).collect()
    }

    pub fn find(&self, key: &str) -> Option<&str> {
        let value =
            self.0.lines().find_map(|line| line.strip_prefix(key)?.trim_start().strip_prefix(':'));
        value.map(str::trim)
    }

    pub fn get(&self, key: &str) -> Result<&str> {
        self.find(key).with_context(|| format!("the /proc field {key} is missing"))
    }

    /// Parses the first word of the value.
    pub fn parse<T: FromStr>(&self, key: &str) -> Result<T> {
        let word = self.get(key)?.split_ascii_whitespace().next().unwrap_or_default();
        word.parse().ok().with_context(|| format!("the /proc field {key} is invalid: {word:?}"))
    }

    pub fn parse_radix(&self, key: &str, radix: u32) -> Result<u64> {
        Ok(u64::from_str_radix(self.get(key)?, radix)?)
    }

    /// Returns the last value of a field such as `NSpid`, which has one for each pid namespace.
    pub fn get_innermost_id(&self, key: &str) -> Result<i32> {
        Ok(self.get(key)?.split_ascii_whitespace().next_back().unwrap_or_default().parse()?)
    }
}
