//! Finds the paths that a reported system call is about to change.

use std::ffi::{OsStr, OsString};
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use syscalls::Sysno::{self, *};

use crate::engine::files::{LONG_PATH_GAP, Operation, WriteLog, is_outside_mount};
use crate::engine::memory::ranges::PAGE_SIZE;
use crate::engine::process::ThreadMemory;

/// The flags of `open` with which it can change a file.
pub const WRITE_FLAGS: i32 = libc::O_WRONLY | libc::O_RDWR | libc::O_CREAT | libc::O_TRUNC;

/// These are always reported. `open` and `openat` are only with [`WRITE_FLAGS`].
#[rustfmt::skip]
const WRITING_CALLS: &[Sysno] = &[
    openat2, creat, truncate, rename, renameat, renameat2, mkdir, mkdirat, rmdir, link, linkat,
    unlink, unlinkat, symlink, symlinkat, mknod, mknodat, chmod, fchmod, fchmodat, fchmodat2, chown,
    fchown, lchown, fchownat, utime, utimes, futimesat, utimensat, setxattr, lsetxattr, fsetxattr,
    setxattrat, removexattr, lremovexattr, fremovexattr, removexattrat, bind,
];

/// The directory descriptor of a call that takes none.
pub const CWD: u64 = libc::AT_FDCWD as u64;

pub fn is_writing_call(call: Sysno) -> bool {
    matches!(call, open | openat) || WRITING_CALLS.contains(&call)
}

pub fn record_writing_call(log: &WriteLog, host_tid: u32, call: Sysno, arguments: [u64; 6]) {
    log.start_call(host_tid);
    let Err(error) = (CallDecoder { log, host_tid }).record_call(call, arguments) else { return };
    log.record_gap(match error.raw_os_error() {
        Some(libc::EACCES | libc::EPERM) => {
            format!("called {call} while it was not dumpable, so its path is unknown")
        }
        Some(libc::ENAMETOOLONG) => LONG_PATH_GAP.into(),
        // The call fails too, or the thread is gone.
        None | Some(libc::ENOENT | libc::EFAULT | libc::ESRCH | libc::EINVAL) => return,
        Some(_) => format!("called {call} with a path that the sidecar could not read: {error}"),
    });
}

pub struct CallDecoder<'a> {
    pub log: &'a WriteLog,
    pub host_tid: u32,
}

impl CallDecoder<'_> {
    fn record_call(&self, call: Sysno, arguments: [u64; 6]) -> io::Result<()> {
        use Operation::{Create, Modify, Remove};
        let [first, second, third, fourth, fifth, _] = arguments;
        let follows = |flags: u64| flags as i32 & libc::AT_SYMLINK_NOFOLLOW == 0;
        match call {
            open => self.record_open(CWD, first, second as i32),
            openat => self.record_open(first, second, third as i32),
            creat => self.record_open(CWD, first, libc::O_WRONLY | libc::O_CREAT),
            openat2 => self.record_openat2(first, second, third),
            bind => self.record_bind(second, third as u32 as usize),
            mkdir | mknod => self.record_path(Create, CWD, first, false),
            mkdirat | mknodat => self.record_path(Create, first, second, false),
            symlink => self.record_path(Create, CWD, second, false),
            symlinkat => self.record_path(Create, second, third, false),
            unlink | rmdir => self.record_path(Remove, CWD, first, false),
            unlinkat => self.record_path(Remove, first, second, false),
            rename => self.record_rename([CWD, first, CWD, second], false),
            renameat => self.record_rename([first, second, third, fourth], false),
            renameat2 => {
                let is_exchange = fifth as u32 & libc::RENAME_EXCHANGE != 0;
                self.record_rename([first, second, third, fourth], is_exchange)
            }
            // A write through the new name also changes the file at the old one.
            link => {
                self.record_path(Modify, CWD, first, false)?;
                self.record_path(Create, CWD, second, false)
            }
            linkat => {
                let should_follow = fifth as i32 & libc::AT_SYMLINK_FOLLOW != 0;
                self.record_path(Modify, first, second, should_follow)?;
                self.record_path(Create, third, fourth, false)
            }
            truncate | chmod | chown | utime | utimes | setxattr | removexattr => {
                self.record_path(Modify, CWD, first, true)
            }
            lchown | lsetxattr | lremovexattr => self.record_path(Modify, CWD, first, false),
            fchmod | fchown | fsetxattr | fremovexattr => self.record_path(Modify, first, 0, false),
            fchmodat | futimesat => self.record_path(Modify, first, second, true),
            setxattrat | removexattrat => self.record_path(Modify, first, second, follows(third)),
            fchmodat2 | utimensat => self.record_path(Modify, first, second, follows(fourth)),
            fchownat => self.record_path(Modify, first, second, follows(fifth)),
            _ => unreachable!("{call} is not a writing call"),
        }
    }

    fn record_open(&self, directory_fd: u64, address: u64, flags: i32) -> io::Result<()> {
        let may_create = flags & libc::O_CREAT != 0;
        let is_exclusive = may_create && flags & libc::O_EXCL != 0;
        let operation = match flags & WRITE_FLAGS {
            0 => return Ok(()),
            libc::O_CREAT => Operation::Create,
            _ if is_exclusive => Operation::Create,
            _ => Operation::Open { may_create },
        };
        let should_follow = !is_exclusive && flags & libc::O_NOFOLLOW == 0;
        self.record_path(operation, directory_fd, address, should_follow)
    }

    /// A Unix socket with a path creates a file.
    fn record_bind(&self, address: u64, length: usize) -> io::Result<()> {
        let mut buffer = vec![0; length.min(size_of::<libc::sockaddr_un>())];
        match self.read_memory(address, &mut buffer).map(|()| buffer.split_first_chunk()) {
            Ok(Some((family, name @ [1..=u8::MAX, ..])))
                if i32::from(u16::from_ne_bytes(*family)) == libc::AF_UNIX =>
            {
                let path = self.resolve_text(CWD, &convert_path(name), false)?;
                self.log.record_operation(self.host_tid, Operation::Create, &path);
                Ok(())
            }
            // The scan refuses the socket of a process whose memory is out of reach.
            _ => Ok(()),
        }
    }

    fn record_openat2(&self, directory_fd: u64, address: u64, how_address: u64) -> io::Result<()> {
        // The fields of `struct open_how`.
        let mut fields = [[0; 8]; 3];
        self.read_memory(how_address, fields.as_flattened_mut())?;
        let [flags, _mode, resolve] = fields.map(u64::from_ne_bytes);
        if flags as i32 & WRITE_FLAGS != 0 && resolve & libc::RESOLVE_IN_ROOT != 0 {
            self.log.record_gap("called openat2 with RESOLVE_IN_ROOT for writing".into());
        }
        self.record_open(directory_fd, address, flags as i32)
    }

    fn record_rename(&self, arguments: [u64; 4], is_exchange: bool) -> io::Result<()> {
        let source = self.resolve_path(arguments[0], arguments[1], false)?;
        let destination = self.resolve_path(arguments[2], arguments[3], false)?;
        self.log.record_rename(self.host_tid, &source, &destination, is_exchange);
        if is_exchange {
            self.log.record_rename(self.host_tid, &destination, &source, true);
        }
        Ok(())
    }

    fn record_path(
        &self,
        operation: Operation,
        directory_fd: u64,
        address: u64,
        should_follow: bool,
    ) -> io::Result<()> {
        let path = self.resolve_path(directory_fd, address, should_follow)?;
        self.log.record_operation(self.host_tid, operation, &path);
        Ok(())
    }

    /// A null `address` or an empty path stands for `directory_fd` itself.
    pub fn resolve_path(
        &self,
        directory_fd: u64,
        address: u64,
        should_follow: bool,
    ) -> io::Result<PathBuf> {
        let path = if address == 0 { PathBuf::new() } else { self.read_path(address)? };
        self.resolve_text(directory_fd, &path, should_follow)
    }

    /// Returns the directory of the path at `address`, and its last component as it is spelled.
    /// `.`, `..` and trailing slashes decide whether a rename succeeds.
    pub fn resolve_parent(
        &self,
        directory_fd: u64,
        address: u64,
    ) -> io::Result<(PathBuf, OsString)> {
        let path = self.read_path(address)?;
        let bytes = path.as_os_str().as_bytes();
        let last_index =
            bytes.iter().rposition(|byte| *byte != b'/').ok_or(io::ErrorKind::NotFound)?;
        let slash_index = bytes[..last_index].iter().rposition(|byte| *byte == b'/');
        let (parent, name) = bytes.split_at(slash_index.map_or(0, |index| index + 1));
        let parent = self.resolve_text(directory_fd, &convert_path(parent), true)?;
        Ok((parent, OsStr::from_bytes(name).into()))
    }

    fn resolve_text(
        &self,
        directory_fd: u64,
        path: &Path,
        should_follow: bool,
    ) -> io::Result<PathBuf> {
        let (link_name, relative_path) = match (path.strip_prefix("/"), directory_fd as i32) {
            (Ok(relative_path), _) => ("root".into(), relative_path),
            (_, libc::AT_FDCWD) => ("cwd".into(), path),
            (_, fd) => (format!("fd/{fd}"), path),
        };
        let link_path = format!("/proc/{}/{link_name}", self.host_tid);
        let base = std::fs::read_link(&link_path)?;
        if link_name != "root"
            && is_outside_mount(&base, &link_path)
            && !path.as_os_str().is_empty()
        {
            self.log.record_gap(
                "wrote through a directory that it had renamed to another mount".into(),
            );
        }
        // The link of a pipe or a socket is not a path.
        let path = Some(base.join(relative_path)).filter(|path| path.is_absolute());
        let root = self.log.get_root();
        path.and_then(|path| root.resolve_path(self.host_tid, &path, should_follow))
            .ok_or(io::ErrorKind::NotFound.into())
    }

    pub fn read_path(&self, address: u64) -> io::Result<PathBuf> {
        let mut buffer = [0; libc::PATH_MAX as usize];
        // The page after the path may be unmapped.
        let first_length = (PAGE_SIZE - address % PAGE_SIZE) as usize;
        self.read_memory(address, &mut buffer[..first_length])?;
        if !buffer[..first_length].contains(&0) {
            self.read_memory(address + first_length as u64, &mut buffer[first_length..])?;
        }
        Ok(convert_path(&buffer))
    }

    fn read_memory(&self, address: u64, buffer: &mut [u8]) -> io::Result<()> {
        ThreadMemory(self.host_tid as i32).read(address, buffer)
    }
}

/// `bytes` end at their first zero.
fn convert_path(bytes: &[u8]) -> PathBuf {
    OsStr::from_bytes(bytes.split(|byte| *byte == 0).next().unwrap_or_default()).into()
}
