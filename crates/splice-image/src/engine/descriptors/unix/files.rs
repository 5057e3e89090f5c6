//! The files of Unix sockets.
//!
//! A socket keeps the text that it was bound with, and until the release that path may be the
//! source's. So the skeleton binds inside a private root directory, and the file is renamed later.

use std::ffi::{OsStr, OsString};
use std::fs::{self, Permissions};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{FileTypeExt, MetadataExt, PermissionsExt, lchown};
use std::os::unix::net::UnixDatagram;
use std::path::{Component, Path, PathBuf};
use std::sync::Arc;

use anyhow::{Result, bail, ensure};
use netlink_packet_core::Emitable;
use netlink_packet_sock_diag::unix::{UnixResponse, nlas::Nla};
use rustix::fs::{CWD, Mode, OFlags, RenameFlags, renameat_with};
use rustix::io::Errno;
use serde::{Deserialize, Serialize};
use splice_mirror::{EntryPath, is_link_into};
use zerocopy::IntoBytes;

use crate::Cause;
use crate::engine::files::{PathClass, ScratchDirectory, WriteLog};
use crate::engine::identities::{FileIdentity, TableBuilder, get_identity};
use crate::engine::process::Process;

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct SocketFile {
    /// It is resolved, unlike the socket's name.
    path: OsString,
    mode: u32,
    /// The user and the group, unless they are the engine's.
    owner: [Option<u32>; 2],
    identity: FileIdentity,
    /// It tells the source's file from one that has the same identity on another machine.
    change_time: (i64, i64),
}

impl SocketFile {
    pub(super) fn scan(
        process: &Process,
        name: &[u8],
        response: &UnixResponse,
        log: &WriteLog,
    ) -> Result<Self> {
        let path = process.read_link("cwd")?.join(OsStr::from_bytes(name));
        let refuse =
            |text: &str| Cause::Descriptor(format!("the Unix socket {}, {text}", path.display()));
        let resolved = log.get_root().resolve_path(process.host_pid as u32, &path, false);
        let found = resolved.and_then(|path| Some((log.get_root().find_metadata(&path)?, path)));
        let Some((metadata, resolved)) = found.filter(|it| it.0.file_type().is_socket()) else {
            bail!(refuse("whose file is not at that path"));
        };
        ensure!(
            get_bound_inode(response) == Some(metadata.ino() as u32),
            refuse("whose file has been replaced")
        );
        ensure!(metadata.nlink() == 1, refuse("whose file has several links"));
        ensure!(
            log.classify_path(&resolved) != PathClass::Host,
            refuse("which is neither shared nor disposable")
        );
        let (user, group) = (rustix::process::geteuid(), rustix::process::getegid());
        let owner = [(metadata.uid(), user.as_raw()), (metadata.gid(), group.as_raw())];
        Ok(Self {
            path: resolved.into(),
            mode: metadata.mode() & 0o7777,
            owner: owner.map(|(id, own_id)| (id != own_id && user.is_root()).then_some(id)),
            identity: get_identity(&metadata),
            change_time: (metadata.ctime(), metadata.ctime_nsec()),
        })
    }
}

/// Returns the low 32 bits of the inode number of the file that `bind` has created.
fn get_bound_inode(response: &UnixResponse) -> Option<u32> {
    response.nlas.iter().find_map(|attribute| {
        let Nla::Vfs(file) = attribute else { return None };
        // The fields are private. The encoding has the inode, and then the device.
        let mut words = [0u32; 2];
        file.emit(words.as_mut_bytes());
        Some(words[0])
    })
}

/// Dropping it before [`Self::commit`] removes the files.
#[derive(Default)]
pub struct SocketFiles(Vec<StagedFile>);

struct StagedFile {
    file: SocketFile,
    /// As the engine names it.
    staged_path: PathBuf,
    log: Arc<WriteLog>,
    is_published: bool,
    _directory: ScratchDirectory,
}

impl SocketFiles {
    /// Returns the root directory in which a socket must be bound to `name` to create `file`.
    pub(super) fn add_file(
        &mut self,
        log: &Arc<WriteLog>,
        file: &SocketFile,
        name: &[u8],
    ) -> Result<PathBuf> {
        let (root, path) = (log.get_root(), Path::new(&file.path));
        // A temporary directory that the program has created is still being staged.
        let is_directory = |it: &&Path| root.find_metadata(it).is_some_and(|it| it.is_dir());
        let parent = path.ancestors().skip(1).find(is_directory).unwrap_or(path);
        root.open_trusted_path(parent, OFlags::PATH).map_err(|error| {
            Cause::IncompatibleTarget(format!("cannot open {}: {error}", parent.display()))
        })?;
        let directory = ScratchDirectory::create(log, parent)?;
        let mut relative_path = PathBuf::new();
        for component in Path::new(OsStr::from_bytes(name)).components() {
            match component {
                Component::Normal(name) => relative_path.push(name),
                Component::ParentDir => drop(relative_path.pop()),
                _ => {}
            }
        }
        let directory_path = directory.path.clone();
        self.0.push(StagedFile {
            file: file.clone(),
            staged_path: root.translate_path(&directory.path.join(relative_path)),
            log: log.clone(),
            is_published: false,
            _directory: directory,
        });
        Ok(directory_path)
    }

    pub fn add_identities(&self, builder: &mut TableBuilder) -> Result<()> {
        for staged in &self.0 {
            builder.add_copy(get_identity(&staged.staged_path.metadata()?), staged.file.identity);
        }
        Ok(())
    }

    /// Gives the files their names, except where they replace another socket's.
    pub fn publish_files(&mut self) -> Result<()> {
        self.0.iter_mut().try_for_each(StagedFile::publish)
    }

    /// Keeps the files, and replaces the others. Call it after the release.
    pub fn commit(&mut self) {
        for mut staged in self.0.drain(..) {
            if !std::mem::take(&mut staged.is_published)
                && let Err(error) =
                    staged.open_final_entry().and_then(|it| fs::rename(&staged.staged_path, &*it))
            {
                tracing::warn!(%error, path = ?staged.file.path, "cannot replace a Unix socket");
            }
        }
    }
}

impl StagedFile {
    fn open_final_entry(&self) -> std::io::Result<EntryPath> {
        self.log.get_root().open_entry(Path::new(&self.file.path))
    }

    fn publish(&mut self) -> Result<()> {
        let SocketFile { path, mode, owner: [user, group], .. } = &self.file;
        lchown(&self.staged_path, *user, *group)?;
        fs::set_permissions(&self.staged_path, Permissions::from_mode(*mode))?;
        let _ = self.log.get_root().create_ancestors(Path::new(path), &[]);
        self.log.link_host_entry(Path::new(path));
        let result = self.open_final_entry().and_then(|entry| {
            Ok(renameat_with(CWD, &self.staged_path, CWD, &*entry, RenameFlags::NOREPLACE)?)
        });
        let result = result.map_err(|error| Errno::from_io_error(&error).unwrap_or(Errno::IO));
        self.is_published = result.is_ok();
        bail!(Cause::IncompatibleTarget(match result {
            Ok(()) => return Ok(()),
            Err(Errno::EXIST) if self.can_replace().unwrap_or(false) => return Ok(()),
            Err(Errno::EXIST) => format!("has another {}", path.display()),
            Err(error) => format!("cannot create {}: {error}", path.display()),
        }))
    }

    /// Returns whether the existing file is the source's, a socket that nothing is bound to, or a
    /// private directory's link to the host's entry.
    fn can_replace(&self) -> Result<bool> {
        let entry = self.open_final_entry()?;
        if self
            .log
            .get_options()
            .paths
            .private
            .iter()
            .any(|it| is_link_into(&entry, &it.alias_path))
        {
            return Ok(true);
        }
        let flags = OFlags::PATH | OFlags::NOFOLLOW | OFlags::CLOEXEC;
        let file = fs::File::from(rustix::fs::open(&*entry, flags, Mode::empty())?);
        let metadata = file.metadata()?;
        let version = (get_identity(&metadata), (metadata.ctime(), metadata.ctime_nsec()));
        // This reaches no program: a datagram socket sends nothing when it connects.
        let link = format!("/proc/self/fd/{}", std::os::fd::AsRawFd::as_raw_fd(&file));
        let result = UnixDatagram::unbound()?.connect(link);
        let is_stale = result.is_err_and(|it| it.kind() == std::io::ErrorKind::ConnectionRefused);
        let is_original = version == (self.file.identity, self.file.change_time);
        Ok(metadata.file_type().is_socket() && (is_stale || is_original))
    }
}

impl Drop for StagedFile {
    fn drop(&mut self) {
        if self.is_published {
            let _ = self.open_final_entry().and_then(|entry| fs::remove_file(&*entry));
        }
    }
}
