//! Runs HAProxy, nginx or the quinn relay.

use std::{
    env, fs,
    net::{Ipv4Addr, SocketAddr, TcpStream},
    path::{Path, PathBuf},
    process::Child,
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use splice_lab::process::{Signal, get_binary_path, read_log_tail, send_signal, spawn_member};

use super::{RunningProxy, haproxy, list_public_addresses, nginx, quinn};
use crate::peers::{
    backend::SocketBackends,
    case::{Case, Population},
    cores::{Cores, run_on_cores},
    tls::PeerCertificates,
};

const START_TIMEOUT: Duration = Duration::from_secs(60);

/// A proxy that Splice is compared with.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Peer {
    Haproxy,
    Nginx,
    Quinn,
}

/// What a peer's configuration depends on.
pub struct PeerSetup<'a> {
    pub case: Case,
    pub population: Population,
    pub cores: &'a Cores,
    /// The directory of a cluster guard, which stops the peer if this process is killed.
    pub directory: &'a Path,
    pub ip: Ipv4Addr,
    pub certificates: &'a PeerCertificates,
    pub has_client_tls: bool,
    pub has_backend_tls: bool,
}

/// A peer and its backends. Dropping it stops them.
pub struct PeerProcess {
    pub proxy: RunningProxy,
    child: Child,
    _backends: SocketBackends,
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
}

impl PeerProcess {
    pub fn start(peer: Peer, setup: &PeerSetup) -> Result<Self> {
        let tls =
            setup.has_backend_tls.then(|| setup.certificates.build_backend_config()).transpose()?;
        let service_count = setup.population.service_count;
        let backends = SocketBackends::start(service_count, tls, setup.ip, setup.cores)?;
        let addresses = list_public_addresses(setup.ip.into(), service_count);
        let routes: Vec<_> =
            addresses.iter().copied().zip(backends.addresses.iter().copied()).collect();
        let (program, config_file) = (peer.find_program()?, setup.directory.join("peer.conf"));
        let (config, options) = match peer {
            Peer::Haproxy => (haproxy::generate_config(setup, &routes), &["-db", "-f"][..]),
            Peer::Nginx => (nginx::generate_config(setup, &routes), &["-e", "stderr", "-c"][..]),
            Peer::Quinn => {
                (quinn::generate_config(setup, &routes), &["bench", "peers", "--relay"][..])
            }
        };
        fs::write(&config_file, config)?;
        let mut command = vec![program.display().to_string()];
        command.extend(
            options.iter().map(ToString::to_string).chain([config_file.display().to_string()]),
        );
        let log_file = setup.directory.join("peer.log");
        let child = run_on_cores(&setup.cores.proxy, || {
            spawn_member(setup.directory, &command, &log_file)
        })?;
        let proxy = RunningProxy {
            pid: child.id(),
            addresses,
            ca_file: setup.certificates.ca_file.clone(),
        };
        let mut process = Self { proxy, child, _backends: backends };
        process.wait_until_listening(routes[service_count - 1].0, &log_file)?;
        Ok(process)
    }

    fn wait_until_listening(&mut self, address: SocketAddr, log_file: &Path) -> Result<()> {
        let deadline = Instant::now() + START_TIMEOUT;
        while TcpStream::connect(address).is_err() {
            let is_starting = self.child.try_wait()?.is_none() && Instant::now() < deadline;
            ensure!(
                is_starting,
                "the peer does not listen on {address}:\n{}",
                read_log_tail(log_file)
            );
            thread::sleep(Duration::from_millis(20));
        }
        Ok(())
    }
}

impl Drop for PeerProcess {
    fn drop(&mut self) {
        if matches!(self.child.try_wait(), Ok(None)) {
            send_signal(self.child.id(), Signal::TERM);
            let _ = self.child.wait();
        }
    }
}
