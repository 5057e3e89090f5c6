//! The driver's channel to each machine. It gives all the same start time, without relying on their
//! wall clocks, and then the same targets for each fault.
//!
//! Each message is one JSON line. The driver closes the connection when the run is over.

use std::{convert::Infallible, net::SocketAddr, time::Duration};

use anyhow::{Context, Result};
use futures_util::future::join_all;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tokio::{
    io::{AsyncBufReadExt, AsyncWriteExt, BufReader},
    net::{TcpListener, TcpStream},
    sync::mpsc::UnboundedReceiver,
    time::{Instant, sleep, timeout},
};

use crate::{
    fault::InjectionOrder,
    schedule::{add_seconds, subtract_instants},
};

const RETRY_INTERVAL: Duration = Duration::from_millis(250);
const CONNECT_TIMEOUT: Duration = Duration::from_secs(10);

/// The parameters of a run that the driver chooses.
#[derive(Debug, Clone, Copy)]
pub struct RunStart {
    pub seed: u64,
    pub ramp_start: Instant,
}

#[derive(Serialize, Deserialize)]
struct Message {
    seed: u64,
    /// Negative for a machine that connects late.
    ramp_start_in_ms: i32,
}

/// A machine's connection to the driver.
pub struct DriverConnection {
    reader: BufReader<TcpStream>,
}

/// Sends `start` to each machine that connects, and each of `orders` to those that have.
/// Dropping the future closes their connections.
pub async fn serve_machines(
    listener: &TcpListener,
    start: RunStart,
    mut orders: UnboundedReceiver<InjectionOrder>,
) -> Infallible {
    let mut connections = Vec::new();
    loop {
        tokio::select! {
            biased;
            result = listener.accept() => {
                let Ok((mut connection, _)) = result else {
                    sleep(RETRY_INTERVAL).await;
                    continue;
                };
                let ramp_start_in_ms =
                    (subtract_instants(start.ramp_start, Instant::now()) * 1e3) as i32;
                write_line(&mut connection, &Message { seed: start.seed, ramp_start_in_ms }).await;
                connections.push(connection);
            }
            Some(order) = orders.recv() => {
                join_all(connections.iter_mut().map(|it| write_line(it, &order))).await;
            }
        }
    }
}

/// Gives up on a machine that has been lost.
async fn write_line(connection: &mut TcpStream, message: &impl Serialize) {
    let line = serde_json::to_string(message).expect("no message has a map") + "\n";
    _ = timeout(RETRY_INTERVAL, connection.write_all(line.as_bytes())).await;
}

impl DriverConnection {
    /// Dials `address` until the driver answers.
    pub async fn connect(address: SocketAddr) -> Self {
        loop {
            if let Ok(Ok(stream)) = timeout(CONNECT_TIMEOUT, TcpStream::connect(address)).await {
                return Self { reader: BufReader::new(stream) };
            }
            sleep(RETRY_INTERVAL).await;
        }
    }

    pub async fn wait_for_start(&mut self) -> Result<RunStart> {
        let Message { seed, ramp_start_in_ms } =
            self.read_line().await.context("the driver exited before it started the run")?;
        let ramp_start = add_seconds(Instant::now(), f64::from(ramp_start_in_ms) / 1e3);
        Ok(RunStart { seed, ramp_start })
    }

    /// Returns `None` at the end of the run.
    pub async fn read_order(&mut self) -> Option<InjectionOrder> {
        self.read_line().await
    }

    async fn read_line<T: DeserializeOwned>(&mut self) -> Option<T> {
        let mut line = String::new();
        self.reader.read_line(&mut line).await.ok()?;
        serde_json::from_str(&line).ok()
    }
}
