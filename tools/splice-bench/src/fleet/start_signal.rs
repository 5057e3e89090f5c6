//! Gives every machine the same start time, without relying on their wall clocks.
//!
//! The driver sends one JSON line on each connection, and closes it when the run is over.

use std::{convert::Infallible, net::SocketAddr, time::Duration};

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};
use tokio::{
    io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader, Take},
    net::{TcpListener, TcpStream},
    time::{Instant, sleep, timeout},
};

use crate::schedule::{add_seconds, subtract_instants};

const RETRY_INTERVAL: Duration = Duration::from_millis(250);
const CONNECT_TIMEOUT: Duration = Duration::from_secs(10);
const MAX_MESSAGE_BYTES: u64 = 1024;

/// The parameters of a run that the driver chooses.
#[derive(Debug, Clone, Copy)]
pub struct RunStart {
    pub seed: u64,
    pub has_faults: bool,
    pub ramp_start: Instant,
}

#[derive(Serialize, Deserialize)]
struct Message {
    seed: u64,
    has_faults: bool,
    /// Negative for a machine that connects late.
    ramp_start_in_ms: i32,
}

/// A machine's connection to the driver.
pub struct DriverConnection {
    reader: BufReader<Take<TcpStream>>,
}

/// Sends `start` to each machine that connects. Dropping the future closes their connections.
pub async fn announce_start(listener: &TcpListener, start: RunStart) -> Infallible {
    let mut connections = Vec::new();
    loop {
        let Ok((mut connection, _)) = listener.accept().await else {
            sleep(RETRY_INTERVAL).await;
            continue;
        };
        let ramp_start_in_ms = (subtract_instants(start.ramp_start, Instant::now()) * 1e3) as i32;
        let message = Message { seed: start.seed, has_faults: start.has_faults, ramp_start_in_ms };
        let line = serde_json::to_string(&message).expect("the fields are numbers") + "\n";
        if connection.write_all(line.as_bytes()).await.is_ok() {
            connections.push(connection);
        }
    }
}

impl DriverConnection {
    /// Dials `address` until the driver answers.
    pub async fn connect(address: SocketAddr) -> Self {
        loop {
            if let Ok(Ok(stream)) = timeout(CONNECT_TIMEOUT, TcpStream::connect(address)).await {
                return Self { reader: BufReader::new(stream.take(MAX_MESSAGE_BYTES)) };
            }
            sleep(RETRY_INTERVAL).await;
        }
    }

    pub async fn wait_for_start(&mut self) -> Result<RunStart> {
        let mut line = String::new();
        let length = self.reader.read_line(&mut line).await.unwrap_or_default();
        ensure!(length > 0, "the driver exited before it started the run");
        let Message { seed, has_faults, ramp_start_in_ms } = serde_json::from_str(&line)?;
        let ramp_start = add_seconds(Instant::now(), f64::from(ramp_start_in_ms) / 1e3);
        Ok(RunStart { seed, has_faults, ramp_start })
    }

    pub async fn wait_for_end(&mut self) {
        let _ = self.reader.read_u8().await;
    }
}
