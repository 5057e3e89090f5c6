//! Relays control's refusals to an instance that may be cut off from control.

use std::time::Duration;

use anyhow::{Result, ensure};
use rustls::pki_types::ServerName;
use splice_gateway_core::RefusalRelay;
use splice_proto::{
    frame::{LinkMessage, Message},
    id::Incarnation,
};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
    time::timeout,
};
use tokio_rustls::TlsConnector;

use crate::data_path::DataPath;

pub(super) const RELAY_INTERVAL: Duration = Duration::from_millis(250);
pub(super) const MAX_CONCURRENT_RELAYS: usize = 32;

/// Returns once the instance has acknowledged the refusals.
pub(super) async fn send_relay(
    relay: &RefusalRelay,
    incarnation: Incarnation,
    data_path: &DataPath,
) -> Result<()> {
    let RefusalRelay { placement, refusals, .. } = relay;
    let exchange = async {
        let (address, proxy) = (placement.private_address, data_path.config.link_proxy);
        let mut socket = TcpStream::connect(proxy.unwrap_or(address)).await?;
        socket.set_nodelay(true)?;
        // A reset leaves no `TIME_WAIT` socket to hold a source port.
        socket.set_zero_linger()?;
        if proxy.is_some() {
            socket.write_all(format!("{address}\n").as_bytes()).await?;
        }
        let config = data_path.credentials.build_link_client_config(placement.instance_id);
        let server_name = ServerName::try_from(placement.server_name())?;
        let mut stream = TlsConnector::from(config).connect(server_name, socket).await?;
        stream.write_all(&refusals.encode_relay(incarnation, relay.replica_drop)).await?;
        stream.flush().await?;
        let mut input = Vec::new();
        loop {
            ensure!(stream.read_buf(&mut input).await? > 0, "the instance closed the link");
            while let Some((answer, size)) =
                Message::decode(&input)?.map(|it| (it.message, it.size))
            {
                input.drain(..size);
                // A holder that waits for its replica sends keepalives.
                if matches!(answer, Message::Link(LinkMessage::Acknowledge(_))) {
                    continue;
                }
                let expected = Message::Link(LinkMessage::RefusalsApplied(refusals.version));
                ensure!(answer == expected, "the instance answered {answer:?}");
                return Ok(());
            }
        }
    };
    timeout(data_path.settings.tunnel.link_timeout, exchange).await?
}
