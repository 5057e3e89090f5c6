//! Removes, renames and links the host's entry in place of its link in a private directory.
//!
//! The kernel would change only the link, and the next instance would find the old entry again.
//! See `journal/private-temporary-directories.md`.

use std::collections::BTreeSet;
use std::ffi::{OsStr, OsString};
use std::fs::{self, File, FileTimes};
use std::hash::{BuildHasher, RandomState};
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::fs::{FileTypeExt, MetadataExt, fchown};
use std::path::{Path, PathBuf};

use rustix::fs::{AtFlags, Mode, OFlags, RenameFlags, renameat_with};
use rustix::io::Errno;
use splice_mirror::is_link_into;
use syscalls::Sysno::{self, link, linkat, rename, renameat, renameat2, rmdir, unlink, unlinkat};

use super::cross_mount::{open_on_host, run_as_thread};
use super::writes::{CWD, CallDecoder};
use crate::PrivateDirectory;
use crate::engine::files::{Operation, WriteLog};
use crate::engine::identities::get_identity;
use crate::engine::sys::descriptor::may_have_writer;

/// Init creates no link for a name with this prefix.
const STAGING_PREFIX: &str = ".splice-rename-";

enum Action {
    Remove(AtFlags),
    Rename(RenameFlags),
    Link,
}

/// The host's entries to which the program has created a symbolic link, as `cp -a` does in place
/// of a copy. Their removal would destroy the only content.
#[derive(Default)]
pub struct CopiedLinks(BTreeSet<PathBuf>);

impl CopiedLinks {
    pub fn record_call(&mut self, log: &WriteLog, host_tid: u32, call: Sysno, first_argument: u64) {
        if matches!(call, Sysno::symlink | Sysno::symlinkat)
            && let Ok(target) = (CallDecoder { log, host_tid }).read_path(first_argument)
            && let Some(parent) = target.parent()
            && log.get_options().paths.private.iter().any(|it| it.alias_path == parent)
            && log.get_root().find_metadata(&target).is_some()
        {
            self.0.insert(target);
        }
    }
}

/// A system call of which a path is a link to an entry of the host.
pub struct HostLinkCall<'a> {
    log: &'a WriteLog,
    host_tid: u32,
    action: Action,
    /// The source, and the destination unless the call is a removal.
    operands: Vec<Operand<'a>>,
}

struct Operand<'a> {
    /// The resolved directory in the program's mounts.
    parent: PathBuf,
    /// With its trailing slashes.
    name: OsString,
    /// It is set if the operand is an entry of the host. `parent` is then its `alias_path`.
    link_directory: Option<&'a PrivateDirectory>,
}

/// An operand whose directory is open.
struct Entry {
    directory: File,
    name: OsString,
}

impl<'a> HostLinkCall<'a> {
    /// Returns `None` if the kernel can run `call` itself.
    pub fn decode(
        log: &'a WriteLog,
        host_tid: u32,
        call: Sysno,
        [first, second, third, fourth, fifth, _]: [u64; 6],
    ) -> Option<Self> {
        let private = &log.get_options().paths.private;
        let (action, paths): (_, &[_]) = match call {
            _ if private.is_empty() => return None,
            unlink => (Action::Remove(AtFlags::empty()), &[(CWD, first)]),
            rmdir => (Action::Remove(AtFlags::REMOVEDIR), &[(CWD, first)]),
            unlinkat => {
                (Action::Remove(AtFlags::from_bits_retain(third as u32)), &[(first, second)])
            }
            rename => (Action::Rename(RenameFlags::empty()), &[(CWD, first), (CWD, second)]),
            renameat | renameat2 => {
                let flags = if call == renameat { 0 } else { fifth as u32 };
                let action = Action::Rename(RenameFlags::from_bits_retain(flags));
                (action, &[(first, second), (third, fourth)])
            }
            link => (Action::Link, &[(CWD, first), (CWD, second)]),
            linkat if fifth as u32 == 0 => (Action::Link, &[(first, second), (third, fourth)]),
            _ => return None,
        };
        let (decoder, mut operands) = (CallDecoder { log, host_tid }, Vec::new());
        for &(directory_fd, address) in paths {
            let (parent, name) = decoder.resolve_parent(directory_fd, address).ok()?;
            let mut operand = Operand { parent, name, link_directory: None };
            if let Some(directory) = private.iter().find(|it| it.path == operand.parent)
                && is_link_into(&operand.translate_path(log), &directory.alias_path)
            {
                // Init may not have seen yet that the host has removed the entry.
                if update_link(log, directory, &operand.name) {
                    operand.redirect_to_host(directory);
                }
            }
            operands.push(operand);
        }
        operands.iter().find_map(|it| it.link_directory)?;
        // The decoder does not confine `..` and links to another root directory.
        fs::read_link(format!("/proc/{host_tid}/root")).ok().filter(|it| it == Path::new("/"))?;
        // An entry that gets a new name in its directory stays on the host.
        if let [source, destination] = &mut operands[..]
            && let Some(directory) = source.link_directory
            && destination.parent == directory.path
            && log.get_root().find_metadata(&destination.get_path()).is_none()
        {
            destination.redirect_to_host(directory);
        }
        Some(Self { log, host_tid, action, operands })
    }

    /// Makes the call with the thread's rights. Call it after [`WriteLog::start_call`].
    pub fn run_on_host(&self, copied_links: &CopiedLinks) -> Result<(), Errno> {
        if matches!(self.action, Action::Remove(_))
            && copied_links.0.contains(&self.operands[0].get_path())
        {
            return Err(Errno::BUSY);
        }
        let entries = self.operands.iter().map(|it| self.open_entry(it));
        let entries = entries.collect::<io::Result<Vec<_>>>().map_err(convert_error)?;
        self.record_writes();
        let (source, destination) = (&entries[0], &entries[entries.len() - 1]);
        let result = match self.action {
            Action::Remove(flags) => self.run_as_thread(|| source.remove(flags)),
            Action::Rename(flags) => self.rename_entry(source, destination, flags),
            Action::Link => self.run_as_thread(|| {
                let Entry { directory, name } = destination;
                let flags = AtFlags::empty();
                Ok(rustix::fs::linkat(&source.directory, &source.name, directory, name, flags)?)
            }),
        };
        for (operand, entry) in self.operands.iter().zip(&entries) {
            let Some(directory) = operand.link_directory.filter(|_| result.is_ok()) else {
                continue;
            };
            update_link(self.log, directory, &operand.name);
            // The program's own `fsync` of the directory reaches only the private one.
            if matches!(self.action, Action::Rename(_)) {
                entry.sync_directory();
            }
        }
        result.map_err(convert_error)
    }

    fn record_writes(&self) {
        let Self { log, host_tid, .. } = *self;
        let source = self.operands[0].get_path();
        let destination = self.operands[self.operands.len() - 1].get_path();
        match self.action {
            Action::Remove(_) => log.record_operation(host_tid, Operation::Remove, &source),
            Action::Link => {
                log.record_operation(host_tid, Operation::Modify, &source);
                log.record_operation(host_tid, Operation::Create, &destination);
            }
            Action::Rename(flags) => {
                let is_exchange = flags.contains(RenameFlags::EXCHANGE);
                log.record_rename(host_tid, &source, &destination, is_exchange);
                if is_exchange {
                    log.record_rename(host_tid, &destination, &source, true);
                }
            }
        }
    }

    /// Fails unless the thread itself can reach the directory, because the kernel has checked nothing.
    fn open_entry(&self, operand: &Operand) -> io::Result<Entry> {
        let path = self.log.get_root().translate_path(&operand.parent);
        let flags = OFlags::PATH | OFlags::DIRECTORY | OFlags::CLOEXEC;
        let open_directory = || Ok(File::from(rustix::fs::open(&path, flags, Mode::empty())?));
        let own = self.run_as_thread(open_directory)?;
        let identity = get_identity(&own.metadata()?);
        let on_host = open_on_host(self.log, &operand.parent)
            .filter(|it| it.metadata().is_ok_and(|it| get_identity(&it) == identity));
        Ok(Entry { directory: on_host.unwrap_or(own), name: operand.name.clone() })
    }

    fn rename_entry(
        &self,
        source: &Entry,
        destination: &Entry,
        flags: RenameFlags,
    ) -> io::Result<()> {
        let is_private_replacement = flags.is_empty()
            && (self.operands[1].link_directory)
                .is_some_and(|it| self.operands[0].parent.starts_with(&it.path));
        let metadata = source.get_path().symlink_metadata()?;
        // A socket ends with the instance, and moves with it only while it is private.
        if !(is_private_replacement && metadata.file_type().is_socket()) {
            match self.run_as_thread(|| source.rename_to(destination, flags)) {
                Err(error) if error.kind() == io::ErrorKind::CrossesDevices => {}
                result => return result,
            }
        }
        // After `EXDEV`, a program such as `mv` would copy the link in place of the file.
        let should_copy = match is_private_replacement {
            true => metadata.nlink() == 1 && destination.get_path().symlink_metadata()?.is_file(),
            false => self.operands[0].link_directory.is_some(),
        };
        if should_copy
            && metadata.is_file()
            && RenameFlags::NOREPLACE.contains(flags)
            && let Ok(file) =
                self.run_as_thread(|| source.open_file(OFlags::RDONLY | OFlags::NONBLOCK))
            && !may_have_writer(&file)
        {
            return self.run_as_thread(|| source.move_as_copy(&file, destination, flags));
        }
        if !is_private_replacement {
            return Err(Errno::XDEV.into());
        }
        // This proves that the thread may rename the source, before the host's entry is gone.
        let staged = source.create_staging_name()?;
        self.run_as_thread(|| source.rename_to(&staged, RenameFlags::NOREPLACE))?;
        self.replace_link(&staged, destination).inspect_err(|_| {
            let _ = staged.rename_to(source, RenameFlags::NOREPLACE);
        })
    }

    /// Removes the host's entry `destination`, and gives the private `source` the name of its link.
    fn replace_link(&self, source: &Entry, destination: &Entry) -> io::Result<()> {
        let metadata = source.get_path().symlink_metadata()?;
        let flags = if metadata.is_dir() { AtFlags::REMOVEDIR } else { AtFlags::empty() };
        let directory = self.operands[1].link_directory.expect("it is an entry of the host");
        let private = Operand {
            parent: directory.path.clone(),
            name: destination.name.clone(),
            link_directory: None,
        };
        let link_entry = self.open_entry(&private)?;
        self.run_as_thread(|| destination.remove(flags))?;
        if metadata.is_dir() {
            update_link(self.log, directory, &destination.name);
        }
        source.rename_to(&link_entry, RenameFlags::empty())
    }

    fn run_as_thread<T: Send>(
        &self,
        function: impl FnOnce() -> io::Result<T> + Send,
    ) -> io::Result<T> {
        run_as_thread(self.host_tid, function).unwrap_or(Err(Errno::PERM.into()))
    }
}

impl<'a> Operand<'a> {
    fn redirect_to_host(&mut self, directory: &'a PrivateDirectory) {
        (self.parent, self.link_directory) = (directory.alias_path.clone(), Some(directory));
    }

    fn get_path(&self) -> PathBuf {
        join_name(&self.parent, &self.name)
    }

    fn translate_path(&self, log: &WriteLog) -> PathBuf {
        log.get_root().translate_path(&self.get_path())
    }
}

impl Entry {
    fn get_directory_path(&self) -> PathBuf {
        format!("/proc/self/fd/{}", self.directory.as_raw_fd()).into()
    }

    fn get_path(&self) -> PathBuf {
        self.get_directory_path().join(&self.name)
    }

    /// Returns a random name in the same directory.
    fn create_staging_name(&self) -> io::Result<Self> {
        let name = format!("{STAGING_PREFIX}{:016x}", RandomState::new().hash_one(())).into();
        Ok(Self { directory: self.directory.try_clone()?, name })
    }

    fn open_file(&self, flags: OFlags) -> io::Result<File> {
        let flags = flags | OFlags::NOFOLLOW | OFlags::CLOEXEC;
        Ok(rustix::fs::openat(&self.directory, &self.name, flags, Mode::RUSR | Mode::WUSR)?.into())
    }

    fn remove(&self, flags: AtFlags) -> io::Result<()> {
        Ok(rustix::fs::unlinkat(&self.directory, &self.name, flags)?)
    }

    fn rename_to(&self, other: &Self, flags: RenameFlags) -> io::Result<()> {
        Ok(renameat_with(&self.directory, &self.name, &other.directory, &other.name, flags)?)
    }

    fn sync_directory(&self) {
        // The thread may lack the right to read the directory.
        let _ = File::open(self.get_directory_path()).and_then(|it| it.sync_all());
    }

    /// Renames this entry, which is `file`, to another mount. A failure changes neither entry.
    fn move_as_copy(&self, mut file: &File, other: &Self, flags: RenameFlags) -> io::Result<()> {
        let (removed, staged) = (self.create_staging_name()?, other.create_staging_name()?);
        let metadata = file.metadata()?;
        let mut copy = staged.open_file(OFlags::WRONLY | OFlags::CREATE | OFlags::EXCL)?;
        let mut complete_copy = || {
            io::copy(&mut file, &mut copy)?;
            // As with `mv`, the copy is the thread's if it may not choose the owner.
            let _ = fchown(&copy, Some(metadata.uid()), Some(metadata.gid()));
            copy.set_permissions(metadata.permissions())?;
            copy.set_times(FileTimes::new().set_modified(metadata.modified()?))?;
            copy.sync_all()?;
            self.rename_to(&removed, RenameFlags::NOREPLACE)?;
            (staged.rename_to(other, flags))
                .inspect_err(|_| drop(removed.rename_to(self, RenameFlags::NOREPLACE)))
        };
        complete_copy().inspect_err(|_| drop(staged.remove(AtFlags::empty())))?;
        other.sync_directory();
        removed.remove(AtFlags::empty())
    }
}

/// Creates or removes the link for `name`. Returns whether the host has that entry.
fn update_link(log: &WriteLog, directory: &PrivateDirectory, name: &OsStr) -> bool {
    let (root, host_path) = (log.get_root(), join_name(&directory.alias_path, name));
    if root.find_metadata(&host_path).is_some() || root.is_out_of_reach(&host_path) {
        log.link_host_entry(&host_path);
        return true;
    }
    let link_path = root.translate_path(&join_name(&directory.path, name));
    if is_link_into(&link_path, &directory.alias_path) {
        // Init may remove it too.
        let _ = fs::remove_file(link_path);
    }
    false
}

/// Omits the trailing slashes of `name`, with which a lookup would follow a link.
fn join_name(parent: &Path, name: &OsStr) -> PathBuf {
    parent.join(name).components().collect()
}

fn convert_error(error: io::Error) -> Errno {
    Errno::from_io_error(&error).unwrap_or(Errno::IO)
}
