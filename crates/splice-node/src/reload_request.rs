//! `splice reload`: sends SIGHUP to a node, and learns whether it applied its configuration.
//!
//! The command connects to an abstract socket of the node before it sends the signal. The socket
//! only tells the result, which the node's metrics show too, so it needs no access control.

use std::{
    io::{self, Read, Write},
    os::{
        linux::net::SocketAddrExt,
        unix::net::{SocketAddr, UnixListener, UnixStream},
    },
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use rustix::{
    net::sockopt::socket_peercred,
    process::{Pid, Signal, kill_process},
};

const RESULT_TIMEOUT: Duration = Duration::from_secs(60);
const MAX_REQUEST_COUNT: usize = 64;

/// Arguments of `splice reload`.
#[derive(Debug, clap::Args)]
pub struct ReloadArguments {
    /// The process id of a control node, gateway or agent on this machine.
    #[arg(value_parser = clap::value_parser!(i32).range(1..))]
    pid: i32,
}

/// The node's end of the socket.
pub(crate) struct ReloadRequests(UnixListener);

/// The commands that wait for one reload.
pub(crate) struct Requesters(Vec<UnixStream>);

/// Fails if the node keeps its previous configuration.
pub fn run_reload(ReloadArguments { pid }: ReloadArguments) -> Result<()> {
    let mut stream = UnixStream::connect_addr(&get_address(pid)?)
        .with_context(|| format!("process {pid} is not a node in this network namespace"))?;
    let peer: Pid = socket_peercred(&stream)?.pid;
    ensure!(peer.as_raw_pid() == pid, "another process has the reload socket of process {pid}");
    kill_process(peer, Signal::HUP).with_context(|| format!("cannot signal process {pid}"))?;
    let mut result = [0];
    stream.set_read_timeout(Some(RESULT_TIMEOUT))?;
    stream.read_exact(&mut result).context("the node did not report the result")?;
    ensure!(result == [1], "the node kept its previous configuration: its log has the reason");
    Ok(())
}

impl ReloadRequests {
    pub fn bind() -> io::Result<Self> {
        let listener = UnixListener::bind_addr(&get_address(std::process::id().cast_signed())?)?;
        listener.set_nonblocking(true)?;
        Ok(Self(listener))
    }

    /// Returns those that have connected so far. Call it before reading the file.
    pub fn take_requesters(&self) -> Requesters {
        Requesters(self.0.incoming().map_while(Result::ok).take(MAX_REQUEST_COUNT).collect())
    }
}

impl Requesters {
    pub fn send_result(self, is_applied: bool) {
        self.0.into_iter().for_each(|mut stream| _ = stream.write(&[is_applied.into()]));
    }
}

fn get_address(pid: i32) -> io::Result<SocketAddr> {
    SocketAddr::from_abstract_name(format!("splice-reload-{pid}"))
}
