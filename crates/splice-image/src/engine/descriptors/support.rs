//! The allowlist of descriptor kinds. It reads only `/proc`, so the process may be running.

use std::fs::Metadata;
use std::os::fd::RawFd;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{FileTypeExt, MetadataExt};
use std::path::{Path, PathBuf};

use anyhow::{Result, bail};
use rustix::fs::{OFlags, SealFlags, major, minor};

use crate::Cause;
use crate::engine::files::{
    MAX_CONTENT_BYTES, PathClass, WriteLog, check_path_exists, exceeds_content_limit,
    has_lost_path, is_deleted,
};
use crate::engine::process::{Fields, Process};
use crate::engine::program::Launch;

/// The minor numbers of `null`, `zero`, `full`, `random` and `urandom`, which have no state.
const MEMORY_DEVICES: [u32; 5] = [3, 5, 7, 8, 9];

pub enum Kind {
    Socket,
    Epoll,
    EventFd,
    SignalFd,
    TimerFd,
    Inotify,
    PidFd,
    Pipe,
    /// A regular file, a directory or a device.
    Path(PathBuf),
}

/// Recognizes the files of the root process's standard streams.
pub struct StandardStreams([Option<(u64, u64)>; 3]);

impl StandardStreams {
    pub fn new(launch: &Launch) -> Self {
        Self(launch.standard_streams.each_ref().map(|stream| {
            let stat = rustix::fs::fstat(stream).ok()?;
            (!is_memory_device(stat.st_mode, stat.st_rdev)).then_some((stat.st_dev, stat.st_ino))
        }))
    }

    pub fn list_indexes(&self, metadata: &Metadata) -> impl Iterator<Item = usize> {
        let identity = Some((metadata.dev(), metadata.ino()));
        (0..3).filter(move |index| self.0[*index] == identity)
    }
}

fn is_memory_device(mode: u32, device: u64) -> bool {
    mode & libc::S_IFMT == libc::S_IFCHR
        && major(device) == 1
        && MEMORY_DEVICES.contains(&minor(device))
}

/// Returns a name such as `TCPv6` for the socket at `link`, without opening it.
pub fn get_socket_protocol(link: &str) -> Option<String> {
    let mut name = [0; 32];
    let length = rustix::fs::getxattr(link, "system.sockprotoname", &mut name).ok()?;
    Some(str::from_utf8(&name[..length]).ok()?.trim_end_matches('\0').to_owned())
}

/// Returns the descriptors of a process's sockets, with their inodes. It takes no duplicate, which
/// would delay a `close` of the running process.
pub fn list_socket_inodes(host_pid: i32) -> impl Iterator<Item = (RawFd, u64)> {
    let entries = std::fs::read_dir(format!("/proc/{host_pid}/fd")).into_iter().flatten().flatten();
    entries.filter_map(|entry| {
        let target = std::fs::read_link(entry.path()).ok()?;
        let inode = target.to_str()?.strip_prefix("socket:[")?.strip_suffix(']')?.parse().ok()?;
        Some((entry.file_name().to_str()?.parse().ok()?, inode))
    })
}

/// Fails with a [`Cause`] for a descriptor that cannot move. It must not be a standard stream.
pub fn classify_descriptor(
    process: &Process,
    fd: RawFd,
    metadata: &Metadata,
    write_log: &WriteLog,
) -> Result<Kind> {
    let name = format!("fd/{fd}");
    if metadata.file_type().is_socket()
        && let Some(protocol) = get_socket_protocol(&process.get_path(&name))
    {
        return match protocol.as_str() {
            "TCP" | "TCPv6" | "UDP" | "UDPv6" | "UNIX" | "UNIX-STREAM" => Ok(Kind::Socket),
            _ => bail!(Cause::Descriptor(format!("a {protocol} socket"))),
        };
    }
    let path = process.read_link(&name)?;
    let read_information = || process.read_fields(&format!("fdinfo/{fd}"));
    let description = match path.as_os_str().as_bytes() {
        b"anon_inode:[eventpoll]" => return Ok(Kind::Epoll),
        b"anon_inode:[eventfd]" => return Ok(Kind::EventFd),
        b"anon_inode:[signalfd]" => return Ok(Kind::SignalFd),
        b"anon_inode:[timerfd]" => return Ok(Kind::TimerFd),
        b"anon_inode:[pidfd]" => return Ok(Kind::PidFd),

        b"anon_inode:inotify" => return Ok(Kind::Inotify),
        link if link.starts_with(b"/memfd:") && has_seals(&process.get_path(&name)) => {
            format!("{}, which allows sealing", path.display())
        }
        [b'/', ..] => {
            // The freeze looks for its other name among the files that move.
            let has_other_name = has_lost_path(&path, &process.get_path(&name), metadata);
            let class = match has_other_name {
                true => PathClass::WorkingDirectory,
                false => write_log.classify_path(&path),
            };
            match check_file(&path, metadata, &read_information()?, class)? {
                Some(description) => description,
                None => return Ok(Kind::Path(path)),
            }
        }
        link if !link.starts_with(b"pipe:") => {
            format!("a descriptor of the kind {}", path.display())
        }
        _ if get_flags(&read_information()?)?.contains(OFlags::DIRECT) => {
            "a pipe in packet mode".into()
        }
        _ => return Ok(Kind::Pipe),
    };
    bail!(Cause::Descriptor(description))
}

/// Returns whether the memfd at `link` has seals or may get them.
fn has_seals(link: &str) -> bool {
    let seals = std::fs::File::open(link).map(rustix::fs::fcntl_get_seals);
    matches!(seals, Ok(Ok(seals)) if seals != SealFlags::SEAL)
}

fn get_flags(information: &Fields) -> Result<OFlags> {
    Ok(OFlags::from_bits_retain(information.parse_radix("flags", 8)? as u32))
}

/// Returns the description of a file that cannot move.
fn check_file(
    path: &Path,
    metadata: &Metadata,
    information: &Fields,
    class: PathClass,
) -> Result<Option<String>> {
    let (flags, name) = (get_flags(information)?, path.display());
    // A file without any name travels as content, wherever it was.
    let is_unnamed = is_deleted(path) && metadata.is_file() && metadata.nlink() == 0;
    let class = if is_unnamed { PathClass::Temporary } else { class };
    Ok(Some(match () {
        _ if is_memory_device(metadata.mode(), metadata.rdev()) => return Ok(None),
        _ if is_unnamed && exceeds_content_limit(metadata) => {
            format!("{name}, which exceeds {MAX_CONTENT_BYTES} bytes")
        }
        _ if !metadata.is_file()
            && let Err(description) = check_path_exists(path) =>
        {
            description
        }
        _ if metadata.file_type().is_fifo() => format!("the named pipe {name}"),
        _ if !metadata.is_file() && !metadata.is_dir() => format!("the special file {name}"),
        _ if flags.intersects(OFlags::WRONLY | OFlags::RDWR) && class == PathClass::Host => {
            format!("{name} open for writing")
        }
        // The program would read another file than it has written.
        _ if class == PathClass::Disposable
            && flags & (OFlags::RDWR | OFlags::APPEND) == OFlags::RDWR =>
        {
            format!("the disposable file {name} open for reading and writing")
        }
        // Another host could take the lock during the move.
        _ if class == PathClass::Shared && information.find("lock").is_some() => {
            format!("a lock on the shared file {name}")
        }
        _ if class == PathClass::Host && information.find("lock").is_some() => {
            format!("a lock on {name}")
        }

        // The offset is a cookie of this host's file system.
        _ if metadata.is_dir() && information.get("pos")? != "0" => {
            format!("the partly read directory {name}")
        }
        _ => return Ok(None),
    }))
}
