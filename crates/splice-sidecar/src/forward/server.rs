//! Starts the server, in its own namespaces if the host allows that.

use std::{
    net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr},
    os::fd::AsFd,
    rc::Rc,
};

use anyhow::{Context, Result};
use socket2::{Domain, Socket, Type};
use splice_image::{Program, check_host_support};
use splice_namespace::Namespaces;

use super::connector::Connector;
use crate::{
    child::{Child, ChildArguments, NamespaceSource, create_program_options},
    network::HostRelay,
};

/// The server's namespaces, and their connection with the host's network.
pub(crate) struct Isolation {
    pub namespaces: Rc<Namespaces>,
    pub host_relay: HostRelay,
}

impl Isolation {
    pub fn create(source: NamespaceSource) -> Result<Self> {
        let namespaces = Rc::new(source.join()?);
        Ok(Self { host_relay: HostRelay::start(namespaces.sockets())?, namespaces })
    }

    /// Starts the child with one more environment variable. Also returns its handle for the image
    /// engine, if the host supports that.
    pub fn spawn_child(
        &self,
        arguments: ChildArguments,
        variable: (&str, &str),
    ) -> Result<(Child, Option<Program>)> {
        let namespaces = self.namespaces.clone();
        let is_private = arguments.paths.allows_private_directories(&namespaces);
        let mut options = create_program_options(&namespaces, &arguments);
        options.paths.private.retain(|_| is_private);
        let prepare_program = |()| Program::prepare(options);
        let (program, channel) =
            check_host_support().ok().map(prepare_program).transpose()?.unzip();
        let channel = channel.as_ref().map(AsFd::as_fd);
        Ok((
            Child::spawn_in_namespaces(arguments, variable, namespaces, is_private, channel)?,
            program,
        ))
    }
}

/// A started or restored server.
pub(super) struct Server {
    pub child: Child,
    /// `None` if it cannot move as an image.
    pub program: Option<Program>,
    pub connector: Connector,
}

impl Server {
    /// Does not wait until it listens on `address`.
    pub fn spawn(
        mut arguments: ChildArguments,
        mut address: SocketAddr,
        isolation: Option<&Isolation>,
        control_addresses: &[SocketAddr],
    ) -> Result<Self> {
        if address.port() == 0 {
            address.set_port(find_free_port(address)?);
        }
        let port = address.port().to_string();
        for argument in &mut arguments.command {
            *argument = argument.replace("{port}", &port);
        }
        let Some(isolation @ Isolation { namespaces, .. }) = isolation else {
            let child = Child::spawn(arguments, &[("PORT", &port)])?;
            let connector = Connector::for_host(address, child.pid(), control_addresses);
            return Ok(Self { child, program: None, connector });
        };
        isolation.host_relay.set_client_port(address.port());
        let (child, program) = isolation.spawn_child(arguments, ("PORT", &port))?;
        Self::for_namespaces(child, program, address, namespaces)
    }

    pub fn for_namespaces(
        child: Child,
        program: Option<Program>,
        address: SocketAddr,
        namespaces: &Namespaces,
    ) -> Result<Self> {
        program.iter().for_each(|program| program.set_client_port(Some(address.port())));
        Ok(Self {
            child,
            program,
            connector: Connector::for_namespace(address, namespaces.sockets())?,
        })
    }

    pub fn wait_until_listening(&mut self) -> Result<()> {
        let action = self.describe_start();
        self.child
            .wait_for_start(&action, || Ok(self.connector.is_server_listening()?.then_some(())))
    }

    /// One step of [`Self::wait_until_listening`].
    pub fn poll_listening(&mut self) -> Result<bool> {
        Ok(self.connector.is_server_listening()?
            || self.child.check_start(&self.describe_start()).map(|()| false)?)
    }

    fn describe_start(&self) -> String {
        format!("listen on {}", self.connector.address())
    }
}

/// Returns a port that is free on every IP of the family of `address`, because most servers bind all.
fn find_free_port(address: SocketAddr) -> Result<u16> {
    let wildcard: IpAddr =
        if address.is_ipv4() { Ipv4Addr::UNSPECIFIED.into() } else { Ipv6Addr::UNSPECIFIED.into() };
    let socket = Socket::new(Domain::for_address(address), Type::STREAM, None)?;
    socket.bind(&SocketAddr::new(wildcard, 0).into())?;
    Ok(socket.local_addr()?.as_socket().context("the socket has no IP address")?.port())
}

#[test]
fn free_port_is_not_in_use_on_another_ip() {
    let bind_listener = |_| std::net::TcpListener::bind("127.0.0.2:0").unwrap();
    let listeners: Vec<_> = (0..400).map(bind_listener).collect();
    let used_ports: Vec<_> = listeners.iter().map(|it| it.local_addr().unwrap().port()).collect();
    for _ in 0..1000 {
        let port = find_free_port((Ipv4Addr::LOCALHOST, 0).into()).unwrap();
        assert!(!used_ports.contains(&port), "port {port} is in use");
    }
}
