//! Configures and launches the proxies that Splice is compared with.

mod certificates;
pub mod haproxy;
mod nginx;
mod quinn;

use std::{
    env, fs,
    net::{SocketAddr, TcpStream},
    path::{Path, PathBuf},
    process::Child,
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
pub use certificates::Certificates;
pub use quinn::run_relay;
use rustix::process::{Pid, Signal, kill_process_group};
use splice_lab::process::{get_binary_path, read_log_tail, spawn_member};

const START_TIMEOUT: Duration = Duration::from_secs(60);

/// A proxy that Splice is compared with.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Peer {
    Haproxy,
    Nginx,
    Quinn,
}

/// The settings of a peer that has one listener for each service.
pub struct PeerSettings<'a> {
    /// The public and the backend address of each service.
    pub routes: Vec<(SocketAddr, SocketAddr)>,
    pub worker_count: usize,
    pub connection_count: usize,
    /// Use buffers of 256 KiB, for bulk transfers.
    pub has_large_buffers: bool,
    /// Holds the [`Certificates`].
    pub directory: &'a Path,
    pub has_client_tls: bool,
    pub has_backend_tls: bool,
    /// Only nginx relays plain UDP.
    pub is_udp: bool,
}

/// A process of a testbed. Dropping it kills its process group.
pub struct TestbedProcess {
    child: Child,
    log_file: PathBuf,
}

impl Peer {
    /// Returns the path of the executable.
    pub fn find_program(self) -> Result<PathBuf> {
        let (name, packages) = match self {
            Self::Haproxy => ("haproxy", "haproxy"),
            Self::Nginx => ("nginx", "nginx libnginx-mod-stream"),
            Self::Quinn => return Ok(get_binary_path()?.into()),
        };
        (env::split_paths(&env::var_os("PATH").unwrap_or_default()))
            .chain(["/usr/sbin".into(), "/usr/local/sbin".into()])
            .map(|directory| directory.join(name))
            .find(|path| path.is_file())
            .with_context(|| {
                format!("{name} is not installed (on Debian: apt-get install {packages})")
            })
    }

    pub fn generate_config(self, settings: &PeerSettings) -> String {
        match self {
            Self::Haproxy => haproxy::generate_config(settings),
            Self::Nginx => nginx::generate_config(settings),
            Self::Quinn => quinn::generate_config(settings),
        }
    }

    /// Writes `config` to `config_file`, and returns the command that runs the peer with it.
    pub fn prepare_command(self, config: &str, config_file: &Path) -> Result<Vec<String>> {
        fs::write(config_file, config)?;
        let options: &[&str] = match self {
            Self::Haproxy => &["-db", "-f"],
            Self::Nginx => &["-e", "stderr", "-c"],
            Self::Quinn => &["bench", "peers", "--relay"],
        };
        let mut command = vec![self.find_program()?.display().to_string()];
        command.extend(options.iter().map(ToString::to_string));
        command.push(config_file.display().to_string());
        Ok(command)
    }
}

impl TestbedProcess {
    /// Starts `command` as a member of the guarded `directory`.
    pub fn spawn(directory: &Path, command: &[String]) -> Result<Self> {
        let log_file = directory.join("testbed.log");
        Ok(Self { child: spawn_member(directory, command, &log_file)?, log_file })
    }

    pub fn pid(&self) -> u32 {
        self.child.id()
    }

    pub fn wait_for_listener(&mut self, address: SocketAddr) -> Result<()> {
        let deadline = Instant::now() + START_TIMEOUT;
        while let Err(error) = TcpStream::connect(address) {
            ensure!(
                self.child.try_wait()?.is_none() && Instant::now() < deadline,
                "nothing listens on {address} ({error}):\n{}",
                read_log_tail(&self.log_file)
            );
            thread::sleep(Duration::from_millis(20));
        }
        Ok(())
    }
}

impl Drop for TestbedProcess {
    fn drop(&mut self) {
        // The id of a process that was reaped may belong to another.
        if matches!(self.child.try_wait(), Ok(None)) {
            let _ = kill_process_group(Pid::from_child(&self.child), Signal::KILL);
            let _ = self.child.wait();
        }
    }
}
