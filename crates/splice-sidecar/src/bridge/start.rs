//! Starts the bridge's child, and waits for its hello.
//!
//! Only a child can tell that it runs an adapter and needs namespaces. Its library does so as soon
//! as it is loaded, and the sidecar then starts it again. See `journal/adapter-images.md`.

use std::{
    fs::{self, File, Permissions},
    net::{Ipv4Addr, SocketAddr},
    os::{
        fd::AsRawFd,
        unix::{self, fs::PermissionsExt, net::UnixListener, net::UnixStream},
    },
    process,
};

use anyhow::{Context, Result, anyhow};
use rustix::{net::sockopt::socket_peercred, process::geteuid};
use socket2::{Domain, Socket, Type};
use splice_image::{Program, check_host_support};

use super::{channel::Channel, hello::Hello};
use crate::{
    child::{Child, ChildArguments, NamespaceSource, is_descendant},
    forward::Isolation,
};

const SOCKET_VARIABLE: &str = "SPLICE_SIDECAR_SOCKET";
const REQUEST_FILE_VARIABLE: &str = "SPLICE_NAMESPACE_REQUEST_FILE";
const CONNECT_ACTION: &str = "connect to the sidecar";

/// A started or restored child. The order of the fields is the order in which they must be dropped.
pub(super) struct Process {
    pub child: Child,
    /// An error is why it cannot move as an image.
    pub program: Result<Program, String>,
}

pub(super) struct StartedChild {
    pub channel: Channel,
    pub process: Process,
    pub isolation: Option<Isolation>,
}

impl StartedChild {
    pub fn wait_for_hello(&mut self) -> Result<Hello> {
        self.process.child.wait_for_start("send its hello", || self.channel.read_hello())
    }
}

/// An error is why no image can leave or reach this instance.
pub(super) fn create_isolation(source: NamespaceSource) -> Result<Isolation> {
    check_host_support().map_err(|cause| anyhow!("{cause}"))?;
    Isolation::create(source).context("it has no namespaces")
}

/// `namespaces` is an error if the caller has tried them already.
pub(super) fn start_child(
    arguments: &ChildArguments,
    namespaces: Result<NamespaceSource>,
) -> Result<(StartedChild, Hello)> {
    let mut started = match namespaces {
        Ok(source) if source.is_required() => match create_isolation(source) {
            Ok(isolation) => start_in_namespaces(arguments, isolation)?,
            Err(error) => start_on_host(arguments, Err(error))?,
        },
        namespaces => start_on_host(arguments, namespaces)?,
    };
    let hello = started.wait_for_hello()?;
    Ok((started, hello))
}

fn start_on_host(
    arguments: &ChildArguments,
    mut namespaces: Result<NamespaceSource>,
) -> Result<StartedChild> {
    let directory = tempfile::Builder::new()
        .prefix("splice-sidecar-")
        .permissions(Permissions::from_mode(0o700))
        .tempdir()
        .context("cannot create the socket's directory under TMPDIR")?;
    let directory_file = File::open(&directory)?;
    let mut path = directory.path().join("socket");
    // A socket's address has only 107 bytes for its path.
    if unix::net::SocketAddr::from_pathname(&path).is_err() {
        path = format!("/proc/{}/fd/{}/socket", process::id(), directory_file.as_raw_fd()).into();
    }
    let listener =
        UnixListener::bind(&path).with_context(|| format!("cannot bind {}", path.display()))?;
    listener.set_nonblocking(true)?;
    let request_path = directory.path().join("namespace-request");
    let variables = [(SOCKET_VARIABLE, &*path), (REQUEST_FILE_VARIABLE, &*request_path)];
    let mut child = Child::spawn(arguments.clone(), &variables)?;
    loop {
        let socket = child.wait_for_start(CONNECT_ACTION, || {
            let socket = listener.accept().ok().map(|(it, _)| it).filter(is_own_service);
            Ok((socket.is_some() || request_path.exists()).then_some(socket))
        })?;
        if let Some(socket) = socket {
            let cause = namespaces.err().map(|error| format!("{error:#}"));
            let cause = cause.unwrap_or("its library has not asked for namespaces".into());
            let process = Process { child, program: Err(cause) };
            return Ok(StartedChild {
                channel: Channel::new(socket.into())?,
                process,
                isolation: None,
            });
        }
        match namespaces.and_then(|source| child.spare_new_processes(|| create_isolation(source))) {
            Ok(isolation) => {
                drop((child, directory));
                return start_in_namespaces(arguments, isolation);
            }
            Err(error) => namespaces = Err(error),
        }
        fs::remove_file(&request_path)?;
    }
}

/// The socket is a TCP connection, whose queues the image engine carries.
pub(super) fn start_in_namespaces(
    arguments: &ChildArguments,
    isolation: Isolation,
) -> Result<StartedChild> {
    let listener =
        isolation.namespaces.sockets().create_socket(Domain::IPV4, Type::STREAM, None)?;
    listener.bind(&SocketAddr::from((Ipv4Addr::LOCALHOST, 0)).into())?;
    listener.listen(1)?;
    listener.set_nonblocking(true)?;
    let address = listener.local_addr()?.as_socket().context("the listener has no IP address")?;
    let variable = (SOCKET_VARIABLE, &*format!("tcp:{address}"));
    let (mut child, program) = isolation.spawn_child(arguments.clone(), variable)?;
    let (socket, _): (Socket, _) =
        child.wait_for_start(CONNECT_ACTION, || Ok(listener.accept().ok()))?;
    let process = Process { child, program: program.ok_or("the host has no image support".into()) };
    Ok(StartedChild { channel: Channel::new(socket)?, process, isolation: Some(isolation) })
}

/// Other instances share the sidecar's user, and Landlock does not stop them from connecting. The
/// only other user that can reach the socket is root, such as a service in a container.
fn is_own_service(socket: &UnixStream) -> bool {
    let is_own =
        socket_peercred(socket).is_ok_and(|peer| peer.uid != geteuid() || is_descendant(peer.pid));
    if !is_own {
        tracing::warn!(
            "refused a connection from a process that the sidecar's child did not start"
        );
    }
    is_own
}
