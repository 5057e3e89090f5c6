//! A client's byte stream, on TCP, TLS or QUIC.

use std::{net::SocketAddr, time::Instant};

use anyhow::{Result, bail};
use mio::{Registry, event::Event, net::TcpStream};
use splice_io::{Read, ReadBuffer, Stream};

use super::{Endpoint, quic::QuicConnection};
use crate::peers::{connection::Connection, tls::SERVER_NAME};

pub(super) enum Transport {
    Tcp(Connection),
    Quic(Box<QuicConnection>),
}

impl Transport {
    pub fn connect(
        endpoint: &Endpoint,
        address: SocketAddr,
        registry: &Registry,
        index: usize,
    ) -> Result<Self> {
        let stream = match endpoint.tls.clone() {
            Some(config) if endpoint.uses_quic => {
                return Ok(Self::Quic(
                    QuicConnection::connect(address, config, registry, index)?.into(),
                ));
            }
            Some(config) => {
                Stream::connect_tls(TcpStream::connect(address)?, config, SERVER_NAME.try_into()?)?
            }
            None => Stream::plain(TcpStream::connect(address)?),
        };
        Ok(Self::Tcp(Connection::register(stream, registry, index)?))
    }

    pub fn close(self) -> Result<()> {
        match self {
            Self::Tcp(mut connection) => Ok(connection.stream.finish().map(drop)?),
            Self::Quic(mut connection) => connection.close(),
        }
    }

    pub fn get_output(&mut self) -> &mut Vec<u8> {
        match self {
            Self::Tcp(connection) => &mut connection.output,
            Self::Quic(connection) => &mut connection.output,
        }
    }

    pub fn flush_output(&mut self) -> Result<()> {
        match self {
            Self::Tcp(connection) => Ok(connection.flush_output().map(drop)?),
            Self::Quic(connection) => connection.flush_output(),
        }
    }

    /// See [`QuicConnection::take_deadline`].
    pub fn take_deadline(&mut self) -> Option<Instant> {
        match self {
            Self::Tcp(_) => None,
            Self::Quic(connection) => connection.take_deadline(),
        }
    }

    /// Handles a readiness `event` or a timer, and passes all available input to `handle_data`.
    pub fn read_input(
        &mut self,
        event: Option<&Event>,
        buffer: &mut ReadBuffer,
        mut handle_data: impl FnMut(&[u8]) -> Result<()>,
    ) -> Result<()> {
        let connection = match self {
            Self::Tcp(connection) => connection,
            Self::Quic(connection) => return connection.read_input(handle_data),
        };
        event.inspect(|event| connection.stream.handle_event(event));
        if !connection.flush_output()? {
            return Ok(());
        }
        loop {
            match connection.stream.read(buffer, usize::MAX)? {
                Read::Data(data) => handle_data(data)?,
                Read::Blocked => return Ok(()),
                Read::End => bail!("the proxy closed a connection"),
            }
        }
    }
}
