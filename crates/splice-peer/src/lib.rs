//! Connections to a gateway's peer port, on the private network.
//! See `docs/contributing/evacuation.md#the-peer-port`.
//!
//! Both ends prove their identity with the cluster's certificates. The TLS handshake selects a
//! [`Protocol`], whose messages are values in postcard, each behind a 32-bit length.

use std::{net::SocketAddr, sync::Arc, time::Duration};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use futures_util::{
    SinkExt, StreamExt,
    stream::{SplitSink, SplitStream},
};
use serde::{Serialize, de::DeserializeOwned};
use splice_identity::{CertificateInfo, Credentials, Identity, Role};
use tokio::{net::TcpStream, time::timeout};
use tokio_rustls::{TlsAcceptor, TlsConnector, TlsStream};
use tokio_util::codec::{Framed, LengthDelimitedCodec};

/// The largest encoded message.
pub const MAX_MESSAGE_BYTES: usize = 1 << 30;
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(2);

type Frames = Framed<TlsStream<TcpStream>, LengthDelimitedCodec>;

/// What a connection is for. A changed message format needs a new variant.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Protocol {
    /// A gateway passes its connections to the dialled one.
    Evacuation,
    /// A control node relays one call of an operator, in JSON.
    EvacuationCall,
    /// A gateway looks for the owners of flows on shared addresses, and passes their packets on.
    SharedAddresses,
}

/// One end of an authenticated connection.
pub struct PeerConnection {
    pub identity: Identity,
    pub protocol: Protocol,
    pub sender: PeerSender,
    pub receiver: PeerReceiver,
}

pub struct PeerSender(SplitSink<Frames, Bytes>, PeerKey);

pub struct PeerReceiver(SplitStream<Frames>, PeerKey);

/// No message passes in either direction once the peer's key is revoked.
#[derive(Clone)]
struct PeerKey {
    certificate: CertificateInfo,
    own_credentials: Credentials,
}

impl PeerKey {
    fn check_revocation(&self) -> Result<()> {
        let CertificateInfo { identity, key_id, .. } = &self.certificate;
        let is_revoked = self.own_credentials.is_key_revoked(&self.certificate);
        ensure!(!is_revoked, "key {key_id} of {identity} is revoked");
        Ok(())
    }
}

impl Protocol {
    const ALL: [Self; 3] = [Self::Evacuation, Self::EvacuationCall, Self::SharedAddresses];

    fn get_alpn(self) -> Vec<u8> {
        match self {
            Self::Evacuation => b"splice-evacuation/1".into(),
            Self::EvacuationCall => b"splice-evacuation-call/1".into(),
            Self::SharedAddresses => b"splice-shared-addresses/1".into(),
        }
    }

    /// Returns the only role that may dial with this protocol.
    fn get_client_role(self) -> Role {
        match self {
            Self::Evacuation | Self::SharedAddresses => Role::Gateway,
            Self::EvacuationCall => Role::Control,
        }
    }
}

impl PeerConnection {
    /// Fails, before it has sent its own certificate, unless the peer proves to be the gateway `name`.
    pub async fn dial_gateway(
        credentials: &Credentials,
        name: &str,
        address: SocketAddr,
        protocol: Protocol,
    ) -> Result<Self> {
        let mut config = credentials.build_peer_client_config(name);
        config.alpn_protocols = vec![protocol.get_alpn()];
        let connect = async {
            let socket = TcpStream::connect(address).await?;
            splice_io::socket::configure_link(&socket)?;
            let connector = TlsConnector::from(Arc::new(config));
            Self::new(connector.connect(address.ip().into(), socket).await?.into(), credentials)
        };
        let result = timeout(HANDSHAKE_TIMEOUT, connect).await.unwrap_or_else(|it| Err(it.into()));
        result.with_context(|| format!("cannot connect to gateway {name} at {address}"))
    }

    /// Runs the handshake of an accepted socket. The caller checks that a gateway is registered.
    pub async fn accept_peer(credentials: &Credentials, socket: TcpStream) -> Result<Self> {
        let mut config = credentials.build_peer_server_config();
        config.alpn_protocols = Protocol::ALL.map(Protocol::get_alpn).into();
        splice_io::socket::configure_link(&socket)?;
        let handshake = TlsAcceptor::from(Arc::new(config)).accept(socket);
        let connection =
            Self::new(timeout(HANDSHAKE_TIMEOUT, handshake).await??.into(), credentials)?;
        let Self { identity, protocol, .. } = &connection;
        ensure!(
            identity.role() == protocol.get_client_role(),
            "{identity} may not use {protocol:?}"
        );
        Ok(connection)
    }

    fn new(stream: TlsStream<TcpStream>, credentials: &Credentials) -> Result<Self> {
        let (_, session) = stream.get_ref();
        let leaf = session.peer_certificates().and_then(<[_]>::first).context("no certificate")?;
        let certificate = CertificateInfo::parse(leaf)?;
        let identity = certificate.identity.clone();
        let key = PeerKey { certificate, own_credentials: credentials.clone() };
        key.check_revocation()?;
        let is_selected = |it: &Protocol| session.alpn_protocol() == Some(&it.get_alpn());
        let protocol = Protocol::ALL.into_iter().find(is_selected).context("no ALPN protocol")?;
        let codec = LengthDelimitedCodec::builder().max_frame_length(MAX_MESSAGE_BYTES).new_codec();
        let (sink, frames) = Framed::new(stream, codec).split();
        let (sender, receiver) = (PeerSender(sink, key.clone()), PeerReceiver(frames, key));
        Ok(Self { identity, protocol, sender, receiver })
    }
}

impl PeerSender {
    /// Waits while the socket is full.
    pub async fn send_message(&mut self, message: &impl Serialize) -> Result<()> {
        self.1.check_revocation()?;
        Ok(self.0.send(postcard::to_vec(message)?.into()).await?)
    }
}

impl PeerReceiver {
    /// Waits for the next message. It is cancel safe.
    pub async fn receive_message<T: DeserializeOwned>(&mut self) -> Result<T> {
        let frame = self.0.next().await.context("the peer has closed the connection")??;
        self.1.check_revocation()?;
        postcard::from_bytes_exact(&frame).context("the peer's message is malformed")
    }
}

#[cfg(test)]
mod tests;
