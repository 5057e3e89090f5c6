//! Reads the descriptors of a stopped program.

use std::fs::{File, Metadata};
use std::ops::Range;
use std::os::fd::{AsRawFd, OwnedFd, RawFd};
use std::os::unix::fs::{FileTypeExt, MetadataExt};

use anyhow::{Context, Result, bail};
use parking_lot::Mutex;
use rustc_hash::{FxBuildHasher, FxHashMap, FxHashSet};
use rustix::fs::OFlags;
use syscalls::Sysno;

use super::epoll::{EpollReader, RawEntry};
use super::locks::{FileLock, read_locks};
use super::options::{CONNECTIONLESS_OPTIONS, ENGINE_OWNER, read_options, read_owners};
use super::support::{Kind, StandardStreams, classify_descriptor};
use super::table::Table;
use super::tcp::{TcpInfo, scan_tcp_socket};
use super::tcp_queues::ConnectionState;
use super::unix::UnixDiagnostics;
use super::{Description, DescriptionId, Object, SignalOwner, inotify, pipes, timerfd, udp, unix};
use crate::engine::batch::{Batch, Tracee, words};
use crate::engine::files::FileCatalog;
use crate::engine::parallel::map_in_parallel;
use crate::engine::process::{Fields, Process};
use crate::engine::program::{Launch, ProgramState};
use crate::engine::refusals::RefusalList;
use crate::engine::seccomp::observations::UsedFeatures;
use crate::engine::stop::{StoppedProcess, StoppedTree};
use crate::engine::sys::descriptor::{get_option, get_signal_owner, is_same_description};
use crate::engine::tracer::Tracer;
use crate::{Cause, ClockOffsets, ConnectionKey};

/// The number of descriptors that a worker takes at a time.
const SCAN_STEP: RawFd = 32;

pub type RelayedSockets = FxHashMap<ConnectionKey, RawFd>;

pub struct Scanner<'a> {
    pub program: &'a ProgramState,
    pub files: &'a FileCatalog<'a>,
    pub features: &'a UsedFeatures,
    pub refusals: &'a RefusalList,
    pub clocks: ClockOffsets,
    pub epoll_reader: &'a EpollReader,
    /// The descriptors that the target has.
    pub sent_table: &'a Table,
    /// `None` before the pause. Such a scan reads only what the target can build ahead.
    pub relayed: Option<&'a RelayedSockets>,
}

pub struct ScannedDescriptor<'a> {
    pub process: &'a Process,
    pub fd: RawFd,
    pub device: u64,
    pub inode: u64,
    /// `None` for a socket that another descriptor describes.
    pub description: Option<Description>,
    pub details: Details,
}

/// What a scan finds besides the description.
#[derive(Default)]
pub enum Details {
    #[default]
    None,
    Epoll(Vec<RawEntry>),
    Locks(Vec<FileLock>),
    Listener {
        accept_queue_length: u32,
    },
    /// `None` for an open connection with empty queues.
    Relayed(Option<Box<ConnectionState>>),
    /// A connection that is not the relay's, with its TCP state.
    Unmatched(u8),
}

/// What the workers of one scan share.
struct SharedState<'a> {
    launch: &'a Launch,
    streams: StandardStreams,
    claimed_sockets: Mutex<FxHashSet<u64>>,
    unix_diagnostics: UnixDiagnostics,
}

/// Returns an upper bound of the open descriptors.
pub fn get_fd_limit(stopped: &StoppedProcess) -> Result<RawFd> {
    stopped.status.parse("FDSize")
}

/// Returns `FD_CLOEXEC` for each descriptor, which only the process itself can query cheaply.
pub fn read_close_on_exec_flags(
    tracer: &mut Tracer,
    tracee: &Tracee,
    stopped: &StoppedProcess,
) -> Result<Vec<bool>> {
    let mut batch = Batch::new(tracee.process.host_pid);
    let calls: Vec<_> = (0..get_fd_limit(stopped)?)
        .map(|fd| batch.push_fallible(Sysno::fcntl, words![fd, libc::F_GETFD]))
        .collect();
    let results = batch.run(tracer, tracee)?;
    Ok(calls.into_iter().map(|call| results.get(call) == i64::from(libc::FD_CLOEXEC)).collect())
}

impl Scanner<'_> {
    /// The result omits the descriptors that refuse.
    pub fn scan_tree<'t>(&self, tree: &'t StoppedTree) -> Result<Vec<ScannedDescriptor<'t>>> {
        let launch = self.program.get_launch()?;
        let shared = SharedState {
            launch,
            streams: StandardStreams::new(launch),
            claimed_sockets: Mutex::new(FxHashSet::with_capacity_and_hasher(
                self.sent_table.descriptions.len(),
                FxBuildHasher,
            )),
            unix_diagnostics: UnixDiagnostics::default(),
        };
        let mut steps: Vec<(&Process, Range<RawFd>)> = Vec::new();
        for stopped in tree.list_live() {
            let limit = get_fd_limit(stopped)?;
            let starts = (0..limit).step_by(SCAN_STEP as usize);
            steps.extend(
                starts.map(|start| (&*stopped.process, start..limit.min(start + SCAN_STEP))),
            );
        }
        let parts = map_in_parallel(&steps, |(process, fds)| -> Result<_> {
            let mut part = Vec::with_capacity(fds.len());
            for fd in fds.clone() {
                self.files.writer.check_cancellation()?;
                let Some(duplicate) = process.find_descriptor(fd)? else { continue };
                let result = self.scan_descriptor(&shared, process, fd, duplicate.into());
                let result =
                    result.with_context(|| format!("descriptor {fd} of process {}", process.pid));
                part.extend(self.refusals.filter_result(process, result)?.flatten());
            }
            Ok(part)
        });
        let mut descriptors = Vec::with_capacity(steps.len() * SCAN_STEP as usize);
        for part in parts {
            descriptors.extend(part?);
        }
        Ok(descriptors)
    }

    fn scan_descriptor<'t>(
        &self,
        shared: &SharedState,
        process: &'t Process,
        fd: RawFd,
        file: File,
    ) -> Result<Option<ScannedDescriptor<'t>>> {
        let metadata = file.metadata()?;
        let (file, device, inode) = (OwnedFd::from(file), metadata.dev(), metadata.ino());
        let mut scanned = ScannedDescriptor {
            process,
            fd,
            device,
            inode,
            description: None,
            details: Details::None,
        };
        let stream = find_standard_stream(shared, &file, &metadata)?;
        let is_socket = stream.is_none() && metadata.file_type().is_socket();
        if is_socket && !shared.claimed_sockets.lock().insert(inode) {
            return Ok(Some(scanned));
        }
        let status_flags = rustix::fs::fcntl_getfl(&file)?;
        // Only TCP answers, and most descriptors are TCP sockets, so this skips the classification.
        let tcp_info = if is_socket { TcpInfo::read(&file).ok() } else { None };
        let object = match (stream, tcp_info) {
            (Some(object), _) => object,
            (_, Some(info)) => {
                let object;
                (object, scanned.details) = scan_tcp_socket(&file, inode, info, self.relayed)?;
                object
            }
            _ => match classify_descriptor(process, fd, &metadata, &shared.launch.write_log)? {
                Kind::Epoll => {
                    scanned.details = Details::Epoll(self.epoll_reader.read_entries(process, fd)?);
                    Object::Epoll
                }
                // Hashing the file now keeps that out of the pause.
                kind @ Kind::Path(_) => {
                    scanned.details = Details::Locks(read_locks(process, fd)?);
                    self.scan_object(shared, &scanned, &file, kind, status_flags)?
                }
                Kind::Inotify => {
                    self.scan_object(shared, &scanned, &file, Kind::Inotify, status_flags)?
                }
                _ if self.relayed.is_none() => return Ok(None),
                kind => self.scan_object(shared, &scanned, &file, kind, status_flags)?,
            },
        };
        // Options rarely change, and the pause reads them in any case.
        let sent = (is_socket && self.relayed.is_none())
            .then(|| self.sent_table.descriptions.get(&DescriptionId::Socket(inode)))
            .flatten();
        let mut socket_options = match (sent, &object) {
            (Some(sent), Object::TcpConnection { .. }) if sent.object == object => {
                sent.socket_options.clone()
            }
            (_, Object::Pipe(_)) => read_owners(&file, &metadata, false).collect(),
            // The target creates a copy of a file without a name, and only root can give that away.
            (_, Object::File { .. })
                if metadata.is_file()
                    && metadata.nlink() == 0
                    && ENGINE_OWNER[0] == 0
                    && !status_flags.contains(OFlags::PATH) =>
            {
                read_owners(&file, &metadata, false).collect()
            }
            _ if is_socket => {
                let owners = read_owners(&file, &metadata, matches!(object, Object::Unix(_)));
                owners.chain(read_options(&file, self.features)).collect()
            }
            _ => Vec::new(),
        };
        if matches!(object, Object::TcpConnection { .. } | Object::TcpConnecting { .. }) {
            socket_options.retain(|value| !CONNECTIONLESS_OPTIONS.contains(&value.name));
        }
        let signal_owner = if self.features.has_signal_owners {
            read_signal_owner(&file, status_flags)?
        } else {
            None
        };
        scanned.description = Some(Description {
            object,
            status_flags: status_flags.bits(),
            socket_options,
            signal_owner,
        });
        Ok(Some(scanned))
    }

    fn scan_object(
        &self,
        shared: &SharedState,
        scanned: &ScannedDescriptor,
        file: &OwnedFd,
        kind: Kind,
        flags: OFlags,
    ) -> Result<Object> {
        let ScannedDescriptor { process, fd, inode, .. } = *scanned;
        let read_information = || process.read_fields(&format!("fdinfo/{fd}"));
        Ok(match kind {
            Kind::Epoll => Object::Epoll,
            Kind::Inotify => {
                Object::Inotify(inotify::scan_watches(self, process, file, &read_information()?)?)
            }
            Kind::EventFd => {
                let information = read_information()?;
                let count = information.parse_radix("eventfd-count", 16)?;
                Object::EventFd {
                    count,
                    is_semaphore: information.get("eventfd-semaphore")? == "1",
                }
            }
            Kind::SignalFd => {
                Object::SignalFd { mask: read_information()?.parse_radix("sigmask", 16)? }
            }
            Kind::TimerFd => {
                Object::TimerFd(timerfd::scan_timer(file, read_information, self.clocks)?)
            }
            Kind::PidFd => match read_information()?.get_innermost_id("NSpid")? {
                pid @ 2.. => Object::PidFd { pid },
                _ => bail!(Cause::Descriptor(
                    "a pidfd of a process that has been reaped, or of init".into()
                )),
            },
            Kind::Pipe => Object::Pipe(pipes::scan_pipe(file, inode, flags)?),
            Kind::Path(path) => {
                let link = process.get_path(&format!("fd/{fd}"));
                let id = self.files.add_open_file(&path, &link, Some((file, flags)))?;
                Object::File {
                    id,
                    offset: rustix::fs::tell(file).unwrap_or(0),
                    identity: (scanned.device, inode),
                }
            }
            Kind::Socket
                if get_option::<i32>(file, libc::SOL_SOCKET, libc::SO_DOMAIN)? == libc::AF_UNIX =>
            {
                Object::Unix(unix::scan_socket(
                    scanned,
                    file,
                    &shared.unix_diagnostics,
                    &self.program.hidden_message_sockets,
                    &shared.launch.write_log,
                )?)
            }
            Kind::Socket => {
                Object::Udp(udp::scan_socket(file, &self.program.options.create_socket)?)
            }
        })
    }
}

fn find_standard_stream(
    shared: &SharedState,
    file: &OwnedFd,
    metadata: &Metadata,
) -> Result<Option<Object>> {
    let mut object = None;
    for index in shared.streams.list_indexes(metadata) {
        let own_pid = std::process::id() as i32;
        let original_fd = shared.launch.standard_streams[index].as_raw_fd();
        let is_reopened =
            !is_same_description((own_pid, original_fd), (own_pid, file.as_raw_fd()))?;
        object = Some(Object::StandardStream { index: index as u8, is_reopened });
        if !is_reopened {
            break;
        }
    }
    Ok(object)
}

fn read_signal_owner(file: &OwnedFd, flags: OFlags) -> Result<Option<SignalOwner>> {
    if flags.contains(OFlags::PATH) {
        return Ok(None);
    }
    let ([kind, host_id], signal) = get_signal_owner(file)?;
    let id = match host_id {
        0 if signal == 0 => return Ok(None),
        0 => 0,
        _ => Fields::read(format!("/proc/{host_id}/status"))?.get_innermost_id("NSpid")?,
    };
    Ok(Some(SignalOwner { kind, id, signal }))
}
