//! Moves TCP and TLS connections to another process.

use std::{
    net::{IpAddr, SocketAddr},
    sync::Arc,
};

use anyhow::{Context, Result, bail};
use serde::{Deserialize, Serialize};
use splice_gateway_core::{
    Admission, ClientKey, Directory, Lease, Service, StreamKey,
    http::{Exchange, HttpBudget, RequestReader},
    relay::TcpRelay,
    upgrade::format::{ExchangeState, RelayState, RequestReaderState},
};
use splice_io::Stream;
use splice_proto::{frame::ConnectionInfo, listen::RouteStamp};

use super::{
    client::Client,
    client_stream::{ClientStream, HttpConnection},
    clients::Clients,
    connection::{Connection, Origin, RoutedConnection, UnroutedConnection},
    driver::{Message, TcpResources},
    handshake_steps::Phase,
};
use crate::{
    descriptors::{DescriptorIndex, ExportedDescriptors, ExportedStream, ImportedDescriptors},
    token::Source,
};

/// The driver's part of a client that moves with its tunnel.
#[derive(Serialize, Deserialize)]
pub(crate) struct ClientState {
    origin: OriginState,
    stream: ClientStreamState,
    relay: RelayState,
    socket_buffer_size: usize,
}

/// A connection that moves by itself.
#[derive(Serialize, Deserialize)]
pub(crate) struct ConnectionState {
    origin: OriginState,
    stage: Stage,
}

#[derive(Serialize, Deserialize)]
enum Stage {
    ProxyHeader(DescriptorIndex),
    Hello(DescriptorIndex),
    Request(ExportedStream, RequestReaderState),
    Rejected(ExportedStream),
    Routed(ClientStreamState, Box<ConnectionInfo>, Box<RouteStamp>),
}

#[derive(Serialize, Deserialize)]
struct OriginState {
    client_address: SocketAddr,
    public_address: SocketAddr,
    is_reused: bool,
}

#[derive(Serialize, Deserialize)]
struct ClientStreamState {
    stream: ExportedStream,
    exchange: Option<ExchangeState>,
}

impl Clients {
    pub(crate) fn export_client<'a>(
        &'a self,
        key: ClientKey,
        descriptors: &mut ExportedDescriptors<'a>,
    ) -> Result<ClientState> {
        let client = &self.table[key];
        debug_assert!(client.staged.is_none());
        Ok(ClientState {
            origin: client.origin.export_state(),
            stream: ClientStreamState::new(&client.stream, &client.relay.exchange, descriptors)?,
            relay: client.relay.export_state(),
            socket_buffer_size: self.socket_buffers.get_buffer_size(key),
        })
    }

    pub(crate) fn import_client(
        &mut self,
        key: ClientKey,
        stream_key: Option<StreamKey>,
        lease: Lease,
        state: ClientState,
        descriptors: &mut ImportedDescriptors,
    ) -> Result<()> {
        let ClientStream { stream, exchange } = ClientStream::import_state(
            state.stream,
            &lease.service,
            &self.directory,
            &self.http_budget,
            descriptors,
        )?;
        let relay = TcpRelay::import_state(state.relay, stream_key, exchange);
        let origin = Origin::import_state(state.origin, &self.admission);
        let mut client = Client::new(stream, relay, origin, lease);
        if stream_key.is_some() {
            Source::Client(key).register_socket(&self.registry, &mut client.stream)?;
        }
        self.table.insert(key, client);
        self.socket_buffers.inherit_client(key, state.socket_buffer_size);
        self.queue_client(key);
        Ok(())
    }

    pub(crate) fn get_public_ip(&self, key: ClientKey) -> Option<IpAddr> {
        Some(self.table.get(key)?.origin.public_address.ip())
    }

    /// Iterates over the IP that each client has dialled.
    pub(crate) fn iter_public_ips(&self) -> impl Iterator<Item = IpAddr> {
        self.table.values().map(|client| client.origin.public_address.ip())
    }

    /// Drops an exported client, whose socket stays open in the successor.
    pub(crate) fn release_client(&mut self, key: ClientKey) {
        if let Some(mut client) = self.table.remove(key) {
            // It fails for a client without a stream, which is not registered.
            let _ = self.registry.deregister(&mut client.stream);
            self.socket_buffers.release_client(key);
        }
    }
}

impl TcpResources {
    /// Gives a predecessor's connection to a worker.
    pub(crate) fn import_connection(
        &self,
        state: ConnectionState,
        descriptors: &mut ImportedDescriptors,
    ) -> Result<()> {
        let origin = Origin::import_state(state.origin, &self.admission);
        let phase = Box::new(match state.stage {
            Stage::ProxyHeader(socket) => {
                Phase::ProxyHeader { socket: descriptors.take(socket)?, is_closed: false }
            }
            Stage::Hello(socket) => {
                Phase::Hello { socket: descriptors.take(socket)?, is_closed: false }
            }
            Stage::Request(stream, reader) => Phase::Request(HttpConnection {
                stream: descriptors.take_stream(stream)?,
                reader: RequestReader::import_state(reader, &self.http_budget),
            }),
            Stage::Rejected(stream) => Phase::Rejected(descriptors.take_stream(stream)?),
            Stage::Routed(stream, info, stamp) => {
                let service = self.directory.get_service(stamp.service_id);
                let lease = service.context("its service was deleted")?.assign_worker();
                let stream = ClientStream::import_state(
                    stream,
                    &lease.service,
                    &self.directory,
                    &self.http_budget,
                    descriptors,
                )?;
                let worker_index = lease.worker_index;
                let connection = RoutedConnection { stream, origin, lease, info, stamp };
                let message = Message::Connection(Connection::Routed(connection));
                self.mailboxes.send(worker_index, message);
                return Ok(());
            }
        });
        let connection = Connection::Unrouted(UnroutedConnection { phase, origin });
        let worker_index = rand::random_range(0..self.mailboxes.get_worker_count());
        self.mailboxes.send(worker_index, Message::Connection(connection));
        Ok(())
    }
}

impl Connection {
    pub(crate) fn export_state<'a>(
        &'a self,
        descriptors: &mut ExportedDescriptors<'a>,
    ) -> Result<ConnectionState> {
        let (origin, stage) = match self {
            Self::Routed(RoutedConnection { stream, origin, info, stamp, .. }) => (
                origin,
                Stage::Routed(
                    ClientStreamState::new(&stream.stream, &stream.exchange, descriptors)?,
                    info.clone(),
                    stamp.clone(),
                ),
            ),
            Self::Unrouted(UnroutedConnection { phase, origin }) => {
                (origin, phase.export_state(descriptors)?)
            }
        };
        Ok(ConnectionState { origin: origin.export_state(), stage })
    }
}

impl Phase {
    fn export_state<'a>(&'a self, descriptors: &mut ExportedDescriptors<'a>) -> Result<Stage> {
        Ok(match self {
            Self::ProxyHeader { socket, .. } => Stage::ProxyHeader(descriptors.push(socket)),
            Self::Hello { socket, .. } => Stage::Hello(descriptors.push(socket)),
            Self::Tls { .. } => bail!("a TLS handshake is unfinished"),
            Self::Request(HttpConnection { stream, reader }) => {
                Stage::Request(descriptors.push_stream(stream)?, reader.export_state())
            }
            Self::Rejected(stream) | Self::Closing(stream) => {
                Stage::Rejected(descriptors.push_stream(stream)?)
            }
        })
    }
}

impl Origin {
    fn export_state(&self) -> OriginState {
        let Self { client_address, public_address, is_reused, .. } = *self;
        OriginState { client_address, public_address, is_reused }
    }

    fn import_state(state: OriginState, admission: &Admission) -> Box<Self> {
        let OriginState { client_address, public_address, is_reused } = state;
        let _permit = admission.inherit_client(client_address.ip());
        Box::new(Self {
            client_address,
            public_address,
            is_reused,
            _permit,
            buffer_reservation: None,
        })
    }
}

impl ClientStreamState {
    fn new<'a>(
        stream: &'a Stream,
        exchange: &Option<Box<Exchange>>,
        descriptors: &mut ExportedDescriptors<'a>,
    ) -> Result<Self> {
        let exchange = exchange.as_deref().map(Exchange::export_state);
        Ok(Self { stream: descriptors.push_stream(stream)?, exchange })
    }
}

impl ClientStream {
    fn import_state(
        state: ClientStreamState,
        service: &Service,
        directory: &Arc<Directory>,
        budget: &HttpBudget,
        descriptors: &mut ImportedDescriptors,
    ) -> Result<Self> {
        let import_exchange = |state| {
            Exchange::import_with_filter(state, service, directory, budget)
                .context("the state of an HTTP/2 connection is malformed")
        };
        Ok(Self {
            stream: descriptors.take_stream(state.stream)?,
            exchange: state.exchange.map(import_exchange).transpose()?,
        })
    }
}
