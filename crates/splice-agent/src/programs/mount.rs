//! Shows a process the copy of its program at the path of the original.

use std::{
    ffi::{CStr, CString},
    io,
    os::unix::ffi::OsStrExt,
    path::Path,
    process::Command,
};

use rustix::{
    fs::{Mode, OFlags, StatVfsMountFlags, open, statvfs},
    io::write,
    mount::{MountFlags, MountPropagationFlags, mount_bind, mount_change, mount_remount},
    process::{chdir, getegid, geteuid},
    thread::UnshareFlags,
};

use super::KeptProgram;
use crate::syscalls::{enter_program_mount, unshare_namespaces};

/// Everything that the child needs, because it cannot allocate before its `exec`.
pub(crate) struct ProgramMount {
    /// Pairs of a source and its target.
    paths: Vec<(CString, CString)>,
    working_directory: CString,
    flags: MountFlags,
    user_map: String,
    group_map: String,
}

impl KeptProgram {
    /// Mounts the copy read-only for the process of `command`. This must precede its confinement.
    pub fn attach_mount(&self, command: &mut Command, working_directory: &Path) -> io::Result<()> {
        let convert_path = |path: &Path| CString::new(path.as_os_str().as_bytes());
        // A user namespace cannot clear these flags of the copy's file system.
        let locked_flags = statvfs(&self.copy_path)?.f_flag;
        let mut flags =
            MountFlags::BIND | MountFlags::RDONLY | MountFlags::NOSUID | MountFlags::NODEV;
        flags.set(MountFlags::NOEXEC, locked_flags.contains(StatVfsMountFlags::NOEXEC));
        let paths = (self.mounts.iter())
            .map(|(source, target)| Ok((convert_path(source)?, convert_path(target)?)));
        let mount = ProgramMount {
            paths: paths.collect::<io::Result<_>>()?,
            working_directory: convert_path(working_directory)?,
            flags,
            user_map: format!("{0} {0} 1", geteuid().as_raw()),
            group_map: format!("{0} {0} 1", getegid().as_raw()),
        };
        enter_program_mount(command, mount);
        Ok(())
    }

    /// Fails if this host denies the mount. A failed start would be blamed on the host instead.
    pub fn check_mount(&self) -> io::Result<()> {
        // The child mounts, and then cannot execute a path below a file.
        let mut command = Command::new("/dev/null/probe");
        self.attach_mount(&mut command, Path::new("/"))?;
        match command.status() {
            Err(error) if error.kind() != io::ErrorKind::NotADirectory => Err(error),
            _ => Ok(()),
        }
    }
}

impl ProgramMount {
    /// Makes only system calls, and does not allocate.
    pub fn enter_namespace(&self) -> io::Result<()> {
        if unshare_namespaces(UnshareFlags::NEWNS).is_err() {
            unshare_namespaces(UnshareFlags::NEWUSER | UnshareFlags::NEWNS)?;
            write_file(c"/proc/self/setgroups", "deny")?;
            write_file(c"/proc/self/uid_map", &self.user_map)?;
            write_file(c"/proc/self/gid_map", &self.group_map)?;
        }
        mount_change(c"/", MountPropagationFlags::DOWNSTREAM | MountPropagationFlags::REC)?;
        for (source, target) in &self.paths {
            mount_bind(&**source, &**target)?;
            mount_remount(&**target, self.flags, c"")?;
        }
        // The current directory may be below the mount point, and so still be the original's.
        Ok(chdir(&*self.working_directory)?)
    }
}

fn write_file(path: &CStr, content: &str) -> io::Result<()> {
    write(open(path, OFlags::WRONLY | OFlags::CLOEXEC, Mode::empty())?, content.as_bytes())?;
    Ok(())
}
