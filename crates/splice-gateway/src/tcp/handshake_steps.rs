//! The steps that take one connection from its first byte to its service.

use std::{io, net::SocketAddr, sync::Arc};

use mio::{
    event::{Event, Source},
    net::TcpStream,
};
use splice_api::Scheme;
use splice_gateway_core::{
    CloseReason, Destination, Directory, Match,
    http::{Exchange, HttpBudget},
};
use splice_io::{Read, Stream};
use splice_proto::listen::Preamble;

use super::{
    client_stream::{ClientStream, HttpConnection},
    proxy_header::{peek_input, read_proxy_header},
    requests::{Progress, READ_LEN},
};
use crate::hello::{MAX_HELLO_LEN, PreferredGroup, TlsConfigs, find_alert, parse_hello};

/// What selects a connection's service and TLS configuration.
pub(super) struct ServiceSelector {
    pub(super) directory: Arc<Directory>,
    pub(super) tls_configs: Arc<TlsConfigs>,
    pub(super) http_budget: HttpBudget,
}

/// What a connection without a service waits for.
pub(super) enum Phase {
    /// The load balancer's header stays in the kernel until it is complete.
    ProxyHeader {
        socket: TcpStream,
        is_closed: bool,
    },
    /// The ClientHello stays in the kernel until it is complete.
    Hello {
        socket: TcpStream,
        is_closed: bool,
    },
    /// `found` is `None` if each request selects its own service.
    Tls {
        stream: Stream,
        destination: Box<Destination>,
        found: Option<Match>,
    },
    Request(HttpConnection),
    /// Discards input until the client closes, because a reset could destroy its error response.
    Rejected(Stream),
    /// Both directions have ended, but the output may not have reached the client.
    Closing(Stream),
}

/// The result of [`Phase::run_step`].
pub(super) enum Step {
    Pending(Phase),
    Complete(ClientStream, Destination, Match),
    /// The PROXY header has been read, and may name the client.
    Proxied(TcpStream, Option<SocketAddr>),
    NoService(String),
    /// The client that the PROXY header names is not admitted.
    Refused(CloseReason, String),
    Rejected(Stream, CloseReason, String),
}

impl Phase {
    pub(super) fn get_source(&mut self) -> &mut dyn Source {
        match self {
            Self::ProxyHeader { socket, .. } | Self::Hello { socket, .. } => socket,
            Self::Tls { stream, .. }
            | Self::Request(HttpConnection { stream, .. })
            | Self::Rejected(stream)
            | Self::Closing(stream) => stream,
        }
    }

    pub(super) fn handle_event(&mut self, event: &Event) {
        match self {
            Self::ProxyHeader { is_closed, .. } | Self::Hello { is_closed, .. } => {
                *is_closed = event.is_read_closed()
            }
            Self::Tls { stream, .. }
            | Self::Request(HttpConnection { stream, .. })
            | Self::Rejected(stream)
            | Self::Closing(stream) => stream.handle_event(event),
        }
    }

    /// Returns whether another step may advance without a new event.
    pub(super) fn has_input(&self) -> bool {
        match self {
            Self::ProxyHeader { .. } | Self::Hello { .. } | Self::Tls { .. } | Self::Closing(_) => {
                false
            }
            Self::Request(HttpConnection { stream, reader }) => {
                stream.is_readable() || reader.has_unparsed_bytes()
            }
            Self::Rejected(stream) => stream.is_readable(),
        }
    }

    /// Returns the stream of an HTTP connection.
    pub(super) fn get_http_stream(&self) -> Option<&Stream> {
        match self {
            Self::ProxyHeader { .. } | Self::Hello { .. } | Self::Tls { .. } => None,
            Self::Request(HttpConnection { stream, .. })
            | Self::Rejected(stream)
            | Self::Closing(stream) => Some(stream),
        }
    }

    pub(super) fn is_idle(&self) -> bool {
        matches!(self, Self::Closing(_))
            || matches!(self, Self::Request(connection) if connection.is_idle())
    }

    /// Advances a connection that dialled `address`.
    pub(super) fn run_step(
        self,
        address: SocketAddr,
        selector: &ServiceSelector,
    ) -> io::Result<Step> {
        match self {
            Self::ProxyHeader { socket, is_closed } => match read_proxy_header(&socket)? {
                Some(header) => Ok(Step::Proxied(socket, header.client_address)),
                None if is_closed => {
                    Err(io::Error::other("the balancer closed before its PROXY header"))
                }
                None => Ok(Step::Pending(Self::ProxyHeader { socket, is_closed })),
            },
            Self::Hello { socket, is_closed } => read_hello(socket, is_closed, address, selector),
            Self::Tls { mut stream, destination, found } => match (stream.handshake()?, found) {
                (false, found) => Ok(Step::Pending(Self::Tls { stream, destination, found })),
                (true, None) => {
                    Ok(Step::Pending(Self::Request(HttpConnection::new(stream, destination))))
                }
                (true, Some(found)) => {
                    let ServiceSelector { directory, http_budget, .. } = selector;
                    let exchange = (destination.alpn.as_deref() == Some(b"h2")).then(|| {
                        Exchange::start_http2(
                            destination.clone(),
                            &found.service,
                            directory,
                            http_budget,
                        )
                    });
                    Ok(Step::Complete(ClientStream { stream, exchange }, *destination, found))
                }
            },
            Self::Request(connection) => {
                Ok(match connection.read_request(&selector.directory, &selector.http_budget)? {
                    Progress::Incomplete(connection) => Step::Pending(Self::Request(connection)),
                    Progress::Ended(stream) => Step::Pending(Self::Closing(stream)),
                    Progress::Routed(stream, destination, found) => {
                        Step::Complete(stream, destination, found)
                    }
                    Progress::Rejected(stream, reason, detail) => {
                        Step::Rejected(stream, reason, detail)
                    }
                })
            }
            Self::Closing(mut stream) => {
                stream.check_error()?;
                stream.flush().map(|_| Step::Pending(Self::Closing(stream)))
            }
            Self::Rejected(mut stream) => {
                stream.flush()?;
                match stream.read_into(&mut [0; READ_LEN])? {
                    Read::End => Ok(Step::Pending(Self::Closing(stream))),
                    _ => Ok(Step::Pending(Self::Rejected(stream))),
                }
            }
        }
    }
}

/// Decides what the client of `socket`, which dialled `address`, must send first.
pub(super) fn begin_routing(socket: TcpStream, address: SocketAddr, directory: &Directory) -> Step {
    match directory.get_preamble(address) {
        Some(Preamble::ClientHello) => Step::Pending(Phase::Hello { socket, is_closed: false }),
        Some(Preamble::HttpHead) => {
            let destination = Destination::from_address(Scheme::Ws, address).into();
            Step::Pending(Phase::Request(HttpConnection::new(Stream::plain(socket), destination)))
        }
        Some(Preamble::None) | None => {
            let mut destination = Destination::from_address(Scheme::Tcp, address);
            match directory.route_destination(&mut destination) {
                Ok(found) => {
                    Step::Complete(ClientStream::new(Stream::plain(socket)), destination, found)
                }
                Err(_) => Step::NoService(address.to_string()),
            }
        }
    }
}

fn read_hello(
    socket: TcpStream,
    is_closed: bool,
    address: SocketAddr,
    selector: &ServiceSelector,
) -> io::Result<Step> {
    let mut buffer = [0; MAX_HELLO_LEN];
    let peeked_len = peek_input(&socket, &mut buffer)?;
    let accepted = parse_hello(&buffer[..peeked_len]).inspect_err(|error| {
        // The connection is reset whether or not the write succeeds.
        let _ = find_alert(error).map(|alert| io::Write::write(&mut &socket, alert));
    })?;
    // A client that gave up while it waited must not cost a signature.
    if is_closed {
        return Err(io::Error::other("the client closed before the ServerHello"));
    }
    let Some(accepted) = accepted else {
        return Ok(Step::Pending(Phase::Hello { socket, is_closed }));
    };
    let (hello, directory) = (accepted.client_hello(), &selector.directory);
    let (name, alpn) = (hello.server_name(), Vec::from_iter(hello.alpn().into_iter().flatten()));
    let refuse_client =
        || Ok(Step::NoService(format!("{address} server_name={}", name.unwrap_or_default())));
    let Some((destination, found)) = directory.route_hello(false, address, name, &alpn) else {
        return refuse_client();
    };
    let config = selector
        .tls_configs
        .get_config(destination.alpn.as_deref(), PreferredGroup::from_hello(&hello));
    let found = match found {
        _ if is_routed_by_request(&destination) => None,
        Ok(found) => Some(found),
        Err(_) => return refuse_client(),
    };
    Phase::Tls {
        stream: Stream::accept_tls(socket, config)?,
        destination: destination.into(),
        found,
    }
    .run_step(address, selector)
}

/// A `wss` URL may negotiate another protocol than HTTP/1, which the gateway does not read.
fn is_routed_by_request(destination: &Destination) -> bool {
    destination.scheme == Scheme::Wss
        && destination.alpn.as_ref().is_none_or(|alpn| alpn.starts_with(b"http/1"))
}
