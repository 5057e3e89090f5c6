//! A QUIC client with quinn's defaults, its own socket and one stream.

use std::{
    net::{Ipv4Addr, SocketAddr},
    sync::Arc,
    time::Instant,
};

use anyhow::{Result, bail};
use mio::Registry;
use quinn_proto::{
    ClientConfig, Dir, Event, ReadError, StreamId, TransportConfig,
    crypto::rustls::QuicClientConfig,
};

use crate::{
    peers::tls::SERVER_NAME,
    transport::quic::{ClientConnection, ClientEndpoint},
};

pub(super) struct QuicConnection {
    pub output: Vec<u8>,
    endpoint: ClientEndpoint,
    connection: ClientConnection,
    stream: Option<StreamId>,
    /// The deadline that the caller's timer is set to.
    timer_deadline: Option<Instant>,
}

impl QuicConnection {
    pub fn connect(
        address: SocketAddr,
        tls: Arc<rustls::ClientConfig>,
        registry: &Registry,
        index: usize,
    ) -> Result<Self> {
        let mut transport = TransportConfig::default();
        // Clients do not run between the steps of a measurement.
        transport.max_idle_timeout(None);
        let mut config = ClientConfig::new(Arc::new(QuicClientConfig::try_from(tls)?));
        config.transport_config(transport.into());
        let mut endpoint =
            ClientEndpoint::bind(Ipv4Addr::LOCALHOST.into(), registry, index..index + 1)?;
        let connection = endpoint.connect(config, address, SERVER_NAME)?;
        Ok(Self { output: Vec::new(), endpoint, connection, stream: None, timer_deadline: None })
    }

    pub fn close(&mut self) -> Result<()> {
        self.connection.quic.close(Instant::now(), 0_u32.into(), "".into());
        self.flush_output()
    }

    /// Runs the timers that are due, writes to the stream and sends packets.
    pub fn flush_output(&mut self) -> Result<()> {
        let (quic, now) = (&mut self.connection.quic, Instant::now());
        if self.timer_deadline.take_if(|deadline| *deadline <= now).is_some() {
            quic.handle_timeout(now);
        }
        while let Some(event) = quic.poll() {
            if let Event::ConnectionLost { reason } = event {
                bail!("the QUIC connection was lost: {reason}");
            }
        }
        self.stream = self.stream.or_else(|| quic.streams().open(Dir::Bi));
        if let Some(stream) = self.stream {
            let written_len = self.connection.write_stream(stream, &self.output)?;
            self.output.drain(..written_len);
        }
        Ok(self.endpoint.send_packets(&mut self.connection, now)?)
    }

    pub fn read_input(&mut self, mut handle_data: impl FnMut(&[u8]) -> Result<()>) -> Result<()> {
        let quic = &mut self.connection.quic;
        while self.endpoint.receive_batch(0, |_, event| quic.handle_event(event)) {}
        if let Some(stream) = self.stream {
            let mut stream = quic.recv_stream(stream);
            let mut chunks = stream.read(true)?;
            loop {
                match chunks.next(usize::MAX) {
                    Ok(Some(chunk)) => handle_data(&chunk.bytes)?,
                    Err(ReadError::Blocked) => break,
                    end => bail!("the proxy ended the stream: {end:?}"),
                }
            }
        }
        self.flush_output()
    }

    /// Returns when to call [`Self::read_input`], unless an earlier result is still pending.
    pub fn take_deadline(&mut self) -> Option<Instant> {
        let deadline = self.connection.quic.poll_timeout()?;
        self.timer_deadline
            .is_none_or(|pending| deadline < pending)
            .then(|| *self.timer_deadline.insert(deadline))
    }
}
