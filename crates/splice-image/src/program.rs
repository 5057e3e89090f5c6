//! The handle of a running process tree.

use std::io;
use std::os::fd::OwnedFd;
use std::path::PathBuf;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::engine::ProgramState;
use crate::{HostRequirements, Refusal};

/// Takes the arguments of `socket`, and creates the socket in the program's network namespace.
pub type SocketFactory = Arc<dyn Fn(i32, i32, i32) -> io::Result<OwnedFd> + Send + Sync>;

#[derive(Clone)]
pub struct ProgramOptions {
    /// Pid 1 of the program's pid namespace, as the caller's namespace numbers it.
    pub init_pid: i32,
    /// The directory that the agent made for this instance, as the program names it.
    pub working_directory: Option<PathBuf>,
    /// The same directory, as the caller names it.
    pub host_working_directory: Option<PathBuf>,
    pub paths: PathOptions,
    pub create_socket: SocketFactory,
}

/// Classes of the host's paths. A change of a path in none of them refuses moves. Each path is
/// canonical and includes what is below it, unless a longer path has another class.
#[derive(Clone, Debug, Default)]
pub struct PathOptions {
    /// Every host has the same files there.
    pub shared: Vec<PathBuf>,
    /// What the program writes there may stay behind.
    pub disposable: Vec<PathBuf>,
    /// What the program creates there moves with it.
    pub temporary: Vec<PathBuf>,
    /// Exceptions from `temporary`.
    pub persistent: Vec<PathBuf>,
    /// They move whole. A target uses them only for a program that has them on its source.
    pub private: Vec<PrivateDirectory>,
}

/// A temporary directory of the program alone. It has a link to each entry of the host's.
#[derive(Clone, Debug)]
pub struct PrivateDirectory {
    pub path: PathBuf,
    /// Where the program sees the host's directory of that path.
    pub alias_path: PathBuf,
    /// The private directory, as the caller names it.
    pub storage_path: PathBuf,
}

/// What a program has kept from its first host. The default is that of an image of release 0.5.0.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct HostView {
    pub has_private_directories: bool,
    /// `None` for the name of its current host.
    pub host_name: Option<Vec<u8>>,
}

/// A process tree that can move. A thread of the engine traces it until it has exited.
///
/// It holds duplicates of the program's standard streams.
#[derive(Clone)]
pub struct Program(pub(crate) Arc<ProgramState>);

impl Program {
    /// Also returns the channel that the new process passes to [`run_exec_hook`](crate::run_exec_hook).
    pub fn prepare(options: ProgramOptions) -> io::Result<(Self, OwnedFd)> {
        let (state, channel) = ProgramState::prepare(options)?;
        Ok((Self(Arc::new(state)), channel))
    }

    /// Returns every cause for which a move would be refused now. It does not stop the program,
    /// but blocks for some microseconds per descriptor and mapping.
    pub fn list_refusals(&self) -> Vec<Refusal> {
        self.0.list_refusals()
    }

    /// If a process is killed or exits with an error, its connections at `port` are reset, unless
    /// another process has them too. Call it once the root process has started.
    pub fn set_client_port(&self, port: Option<u16>) {
        self.0.set_client_port(port);
    }

    /// Returns what a target must provide. It blocks for some microseconds per process.
    pub fn get_requirements(&self) -> HostRequirements {
        self.0.get_requirements()
    }
}
