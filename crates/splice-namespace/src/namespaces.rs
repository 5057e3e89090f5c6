//! The caller's handles to the namespaces.

use std::{
    collections::HashMap,
    fs::File,
    io::{self, Write},
    os::{
        fd::{AsFd, BorrowedFd, OwnedFd},
        unix::process::ExitStatusExt,
    },
    path::{Path, PathBuf},
    process::ExitStatus,
    sync::Arc,
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use rustix::{
    event::{PollFd, PollFlags, poll},
    io::retry_on_intr,
    process::{Pid, Resource, WaitId, WaitIdOptions, getrlimit, waitid},
};
use socket2::{Domain, Protocol, Socket, Type};

use crate::{
    PrivateDirectory, SpawnOptions,
    channel::{Channel, MAX_DESCRIPTOR_COUNT, expect_descriptors},
    init::Offer,
    spawner::{Request, SocketKind},
    spawner_client::SpawnerClient,
};

/// Limits the wait for a process that SIGKILL cannot end yet, such as one in a hung disk read.
const EXIT_TIMEOUT: Duration = Duration::from_secs(5);
/// Limits the wait for the links of the private directories, which are created on a disk.
const LINK_TIMEOUT: Duration = Duration::from_secs(60);
/// A batch of sockets takes at most this fraction of the caller's descriptors.
const DESCRIPTOR_LIMIT_DIVISOR: u64 = 512;

/// Dropping it kills every process in the namespaces.
pub struct Namespaces {
    offer: Offer,
    init_pidfd: OwnedFd,
    /// The mount namespace with [`Self::get_private_directories`].
    private_namespace: Option<OwnedFd>,
    sockets: SocketFactory,
}

/// Creates sockets in the network namespace, from any thread.
#[derive(Clone)]
pub struct SocketFactory {
    spawner: Arc<Mutex<SpawnerClient>>,
    unused_sockets: Arc<Mutex<HashMap<SocketKind, Vec<OwnedFd>>>>,
    has_ipv6: bool,
    init_pid: i32,
}

/// A process of [`Namespaces::spawn_process`]. Its parent is the spawner, so a `wait` in the caller
/// sees only the events of its own tracing.
pub struct NamespaceProcess {
    /// The pid outside the namespaces, which is also the id of its process group.
    pub pid: Pid,
    pub pidfd: OwnedFd,
    error_pipe: File,
}

impl Namespaces {
    /// Takes the namespaces of [`PreparedNamespaces::socket`](crate::PreparedNamespaces::socket),
    /// and adds the [network](crate::network). It fails if the kernel lacks any part.
    pub fn join(socket: OwnedFd) -> Result<Self> {
        let init = Channel(socket.into());
        init.0.set_read_timeout(Some(EXIT_TIMEOUT))?;
        let (offer, descriptors) = init.receive_reply::<Offer>()?;
        let private_namespace = match offer.private_directories.is_empty() {
            true => None,
            false => {
                (&init.0).write_all(&[0])?;
                init.0.set_read_timeout(Some(LINK_TIMEOUT))?;
                init.receive_reply::<()>()?.1.pop()
            }
        };
        let [init_pidfd, user, pid, mount] = expect_descriptors(descriptors)?;
        let descriptors = vec![init.0.try_clone()?.into(), user, pid, mount];
        let (client, has_ipv6) = SpawnerClient::start(descriptors).inspect_err(|_| {
            let _ = init.0.shutdown(std::net::Shutdown::Both);
            reap_init(&init_pidfd);
        })?;
        let (spawner, unused_sockets) = (Arc::new(client.into()), Arc::default());
        let sockets = SocketFactory { spawner, unused_sockets, has_ipv6, init_pid: offer.init_pid };
        Ok(Self { offer, init_pidfd, private_namespace, sockets })
    }

    /// Returns the pid of init outside the namespaces.
    pub fn init_pid(&self) -> i32 {
        self.offer.init_pid
    }

    /// Returns the host's path of [`SERVICE_DIRECTORY`](crate::SERVICE_DIRECTORY), if that exists.
    pub fn service_directory(&self) -> Option<&Path> {
        self.offer.service_directory.as_deref()
    }

    /// Returns what [`SpawnOptions::has_private_directories`] gives a process.
    pub fn get_private_directories(&self) -> &[PrivateDirectory] {
        &self.offer.private_directories
    }

    pub fn sockets(&self) -> &SocketFactory {
        &self.sockets
    }

    /// Returns the path inside the namespaces of the host's `path`.
    pub fn translate_path(&self, path: &Path) -> PathBuf {
        let directories = self.service_directory().into_iter().flat_map(|directory| {
            [directory.to_owned()].into_iter().chain(directory.canonicalize())
        });
        match directories.into_iter().find_map(|directory| path.strip_prefix(directory).ok()) {
            Some(rest) => Path::new(crate::SERVICE_DIRECTORY).join(rest).components().collect(),
            None => path.to_owned(),
        }
    }

    /// Starts a process, without waiting for its `execve`. With `hook_descriptor`, it runs the
    /// [`ExecHook`](crate::ExecHook).
    pub fn spawn_process(
        &self,
        options: SpawnOptions,
        hook_descriptor: Option<BorrowedFd<'_>>,
    ) -> Result<NamespaceProcess> {
        let mut client = self.sockets.spawner.lock();
        let namespace = options.has_private_directories.then(|| {
            self.private_namespace.as_ref().map(AsFd::as_fd).context("no directory is private")
        });
        let descriptors = Vec::from_iter(namespace.transpose()?.into_iter().chain(hook_descriptor));
        let (pid, descriptors) = client.send_request(&Request::Spawn(options), &descriptors)?;
        let [pidfd, error_pipe] = expect_descriptors(descriptors)?;
        let pid = Pid::from_raw(pid).ok_or(io::Error::other("the spawner returned pid 0"))?;
        Ok(NamespaceProcess { pid, pidfd, error_pipe: error_pipe.into() })
    }

    /// Returns the status of `process` once it has exited, after which it must not be asked again.
    /// It fails if the process has outlived its spawner.
    pub fn reap_process(&self, process: &NamespaceProcess) -> Result<Option<ExitStatus>> {
        let mut client = self.sockets.spawner.lock();
        if !wait_for_exit(&process.pidfd, Duration::ZERO) {
            // The next call repeats a failed attempt.
            let _ = client.restart_if_exited();
            return Ok(None);
        }
        let (status, _) =
            client.send_request(&Request::Reap { pid: process.pid.as_raw_pid() }, &[])?;
        Ok(Some(ExitStatus::from_raw(status)))
    }

    /// Kills every process in the namespaces, and waits for their end.
    pub fn kill_processes(&self) {
        self.sockets.spawner.lock().shut_down();
        if reap_init(&self.init_pidfd) {
            self.sockets.spawner.lock().reap_spawner();
        }
    }
}

impl Drop for Namespaces {
    fn drop(&mut self) {
        self.kill_processes();
    }
}

impl SocketFactory {
    /// Returns [`Namespaces::init_pid`].
    pub fn init_pid(&self) -> i32 {
        self.init_pid
    }

    pub fn has_ipv6(&self) -> bool {
        self.has_ipv6
    }

    /// Like [`Socket::new`]. TCP sockets are fetched in batches.
    pub fn create_socket(
        &self,
        domain: Domain,
        kind: Type,
        protocol: Option<Protocol>,
    ) -> io::Result<Socket> {
        let is_tcp = kind == Type::STREAM && domain != Domain::UNIX;
        let protocol = protocol.filter(|&it| it != Protocol::TCP).map_or(0, i32::from);
        let kind = (domain.into(), kind.into(), protocol);
        let mut unused_sockets = self.unused_sockets.lock();
        if let Some(socket) = unused_sockets.get_mut(&kind).and_then(Vec::pop) {
            return Ok(socket.into());
        }
        let count = if is_tcp { get_batch_size() } else { 1 };
        let (errno, mut sockets) = (self.spawner.lock())
            .send_request(&Request::CreateSockets { kind, count }, &[])
            .map_err(|error| error.downcast().unwrap_or_else(io::Error::other))?;
        let socket = sockets.pop().ok_or_else(|| io::Error::from_raw_os_error(errno))?;
        unused_sockets.insert(kind, sockets);
        Ok(socket.into())
    }
}

impl NamespaceProcess {
    /// Blocks until the process has executed its program, or has failed to.
    pub fn wait_for_exec(&self) -> Result<()> {
        let cause = io::read_to_string(&self.error_pipe)?;
        ensure!(cause.is_empty(), cause);
        Ok(())
    }
}

/// Returns whether init has exited within [`EXIT_TIMEOUT`].
fn reap_init(pidfd: &OwnedFd) -> bool {
    let has_exited = wait_for_exit(pidfd, EXIT_TIMEOUT);
    if has_exited {
        // This fails if another process has prepared the namespaces.
        let _ = waitid(WaitId::PidFd(pidfd.as_fd()), WaitIdOptions::EXITED);
    }
    has_exited
}

fn get_batch_size() -> usize {
    let limit = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
    (limit / DESCRIPTOR_LIMIT_DIVISOR).clamp(1, MAX_DESCRIPTOR_COUNT as u64) as usize
}

fn wait_for_exit(pidfd: &OwnedFd, timeout: Duration) -> bool {
    let timeout = timeout.try_into().unwrap_or_default();
    retry_on_intr(|| poll(&mut [PollFd::new(pidfd, PollFlags::IN)], Some(&timeout))) == Ok(1)
}
