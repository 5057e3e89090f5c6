//! Renames and links between two of the program's mounts that are one mount on the host.
//!
//! The namespace has a bind mount for the working directory and for each top-level directory, so
//! the kernel fails such a call with `EXDEV`. The engine then makes it with the host's paths.

use std::fs::File;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use rustix::fs::{AtFlags, Mode, OFlags, RenameFlags};
use rustix::io::Errno;
use syscalls::Sysno::{self, link, linkat, rename, renameat, renameat2};

use super::writes::{CWD, CallDecoder};
use crate::engine::files::{FileCredentials, WriteLog};

pub fn is_linking_call(call: Sysno) -> bool {
    matches!(call, rename | renameat | renameat2 | link | linkat)
}

/// Returns the result of `call` on the host, or `None` if the host has no name for its paths.
pub fn repeat_on_host(
    log: &WriteLog,
    host_tid: u32,
    call: Sysno,
    [first, second, third, fourth, fifth, _]: [u64; 6],
) -> Option<Result<(), Errno>> {
    let (paths, flags) = match call {
        rename | link => ([CWD, first, CWD, second], 0),
        renameat => ([first, second, third, fourth], 0),
        renameat2 | linkat => ([first, second, third, fourth], fifth as u32),
        _ => return None,
    };
    // The decoder does not confine `..` and links to another root directory.
    std::fs::read_link(format!("/proc/{host_tid}/root")).ok().filter(|it| it == Path::new("/"))?;
    let should_follow = call == linkat && flags as i32 & libc::AT_SYMLINK_FOLLOW != 0;
    let decoder = CallDecoder { log, host_tid };
    let is_link = matches!(call, link | linkat);
    let (source_directory, source_name) = match is_link {
        // The kernel has found the file. One without a name, as from `O_TMPFILE`, exists only in
        // the program's mount.
        true => {
            let path = decoder.resolve_path(paths[0], paths[1], should_follow).ok()?;
            log.get_root().find_metadata(&path)?;
            (path.parent()?.into(), path.file_name()?.into())
        }
        false => decoder.resolve_parent(paths[0], paths[1]).ok()?,
    };
    let (destination_directory, destination_name) =
        decoder.resolve_parent(paths[2], paths[3]).ok()?;
    let source = (open_on_host(log, &source_directory)?, source_name);
    let destination = (open_on_host(log, &destination_directory)?, destination_name);
    run_as_thread(host_tid, || match is_link {
        true => rustix::fs::linkat(
            &source.0,
            &source.1,
            &destination.0,
            &destination.1,
            AtFlags::empty(),
        ),
        false => {
            let flags = RenameFlags::from_bits_retain(flags);
            rustix::fs::renameat_with(&source.0, &source.1, &destination.0, &destination.1, flags)
        }
    })
}

/// Opens the program's directory `parent` in the host's mounts.
pub fn open_on_host(log: &WriteLog, parent: &Path) -> Option<File> {
    let host_path = log.get_options().get_host_path(parent);
    let flags = OFlags::PATH | OFlags::DIRECTORY | OFlags::CLOEXEC;
    let directory = File::from(rustix::fs::open(host_path, flags, Mode::empty()).ok()?);
    let (actual, expected) = (directory.metadata().ok()?, log.get_root().find_metadata(parent)?);
    let is_same = (actual.dev(), actual.ino()) == (expected.dev(), expected.ino());
    is_same.then_some(directory)
}

/// Runs `function` with the rights with which the thread `host_tid` accesses files.
pub fn run_as_thread<T: Send>(host_tid: u32, function: impl FnOnce() -> T + Send) -> Option<T> {
    match FileCredentials::read(format!("/proc/{host_tid}/status")).ok()? {
        Some(credentials) => credentials.run_function(function),
        None => Some(function()),
    }
}
