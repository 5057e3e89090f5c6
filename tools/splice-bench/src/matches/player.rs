//! The WebSocket client of one match. It checks every byte that it receives.

use std::{io::ErrorKind, net::SocketAddr};

use anyhow::{Result, ensure};
use tokio::{
    io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader},
    net::TcpStream,
};
use tokio_rustls::{TlsConnector, client::TlsStream};

use crate::transport::{tls::SERVER_NAME, websocket};

const TEXT_FRAME: u8 = 0x81;
const LAST_MESSAGE: &[u8] = b"end";
/// The echo of `LAST_MESSAGE`, and a Close frame with status 1000.
const EXPECTED_ENDING: &[u8] = b"\x82\x03end\x88\x02\x03\xe8";

pub struct Player(BufReader<TlsStream<TcpStream>>);

impl Player {
    /// Connects, and reads the greeting. Returns `None` if the gateway does not route the match yet.
    pub async fn join_match(
        connector: &TlsConnector,
        address: SocketAddr,
        name: &str,
    ) -> Result<Option<Self>> {
        let socket = match TcpStream::connect(address).await {
            Err(error) if error.kind() == ErrorKind::ConnectionRefused => return Ok(None),
            result => result?,
        };
        socket.set_nodelay(true)?;
        let mut stream = BufReader::new(connector.connect(SERVER_NAME.try_into()?, socket).await?);
        let request = websocket::encode_upgrade_request(SERVER_NAME);
        stream.write_all(request.replacen('/', &format!("/{name}"), 1).as_bytes()).await?;
        let mut head = String::new();
        while !head.ends_with("\r\n\r\n") {
            match stream.read_line(&mut head).await {
                // The lobby resets a player that a stale gateway has sent to it.
                Err(error) if error.kind() == ErrorKind::ConnectionReset => return Ok(None),
                result => ensure!(result? > 0, "the response ended after {head:?}"),
            }
        }
        if ["HTTP/1.1 404", "HTTP/1.1 502", "HTTP/1.1 503"].iter().any(|it| head.starts_with(it)) {
            return Ok(None);
        }
        ensure!(head.starts_with("HTTP/1.1 101"), "unexpected response {head:?}");
        let expected = [&[TEXT_FRAME, name.len() as u8], name.as_bytes()].concat();
        let mut greeting = vec![0; expected.len()];
        stream.read_exact(&mut greeting).await?;
        ensure!(greeting == expected, "unexpected greeting {}", greeting.escape_ascii());
        Ok(Some(Self(stream)))
    }

    pub async fn finish_match(mut self) -> Result<()> {
        self.0.write_all(&websocket::encode_binary(LAST_MESSAGE, rand::random())).await?;
        let mut ending = Vec::new();
        self.0.read_to_end(&mut ending).await?;
        ensure!(ending == EXPECTED_ENDING, "unexpected ending {}", ending.escape_ascii());
        Ok(self.0.shutdown().await?)
    }
}
