//! A TCP relay that delays, blocks or resets one gateway's connections without any privilege.

use std::{
    collections::BTreeMap,
    io,
    net::{Ipv4Addr, SocketAddr},
    sync::Arc,
    time::Duration,
};

use anyhow::{Result, ensure};
use rand::{SeedableRng, rngs::StdRng};
use splice_api::AddressPool;
use tokio::{
    io::{AsyncBufReadExt, AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, BufReader},
    net::{TcpListener, TcpStream},
    runtime::Runtime,
    sync::{Notify, Semaphore, mpsc, watch},
    time::{Instant, sleep_until, timeout},
};

use super::shaping::{Conditions, Delay};
use crate::coordinator::bind_listener;

const READ_BUFFER_BYTES: usize = 16 << 10;
/// The most that one direction of one connection holds.
const WINDOW_BYTES: usize = 4 << 20;
const MAX_HEADER_BYTES: u64 = 64;

/// Where the connections of one listener go.
#[derive(Clone)]
pub enum Destination {
    Fixed(SocketAddr),
    /// The connection starts with the line `IP:PORT`, which must be in one of these pools.
    NamedInHeader(Arc<[AddressPool]>),
}

/// Listeners on the loopback interface, served by their own thread until the relay is dropped.
pub struct Relay {
    state: Arc<RelayState>,
    /// `None` only during `drop`.
    runtime: Option<Runtime>,
}

#[derive(Default)]
struct RelayState {
    /// The conditions of each fault in force, by fault index.
    conditions: watch::Sender<BTreeMap<usize, Conditions>>,
    reset_signal: Notify,
}

impl Relay {
    /// Starts a relay in the calling thread's network namespace, and returns it with the address
    /// that leads to each of `destinations`.
    pub fn start(
        destinations: Vec<Destination>,
        generator: &mut StdRng,
    ) -> Result<(Self, Vec<SocketAddr>)> {
        let mut builder = tokio::runtime::Builder::new_multi_thread();
        let runtime = builder.worker_threads(1).thread_name("relay").enable_all().build()?;
        let handle = runtime.handle().clone();
        let relay = Self { state: Arc::default(), runtime: Some(runtime) };
        let _guard = handle.enter();
        let mut addresses = Vec::new();
        for destination in destinations {
            let listener = bind_listener((Ipv4Addr::LOCALHOST, 0).into())?;
            addresses.push(listener.local_addr()?);
            let generator = StdRng::from_rng(generator);
            handle.spawn(accept_connections(listener, destination, relay.state.clone(), generator));
        }
        Ok((relay, addresses))
    }

    /// Applies `conditions` on top of those of other faults.
    pub fn add_conditions(&self, fault_index: usize, conditions: Conditions) {
        self.state.conditions.send_modify(|active| _ = active.insert(fault_index, conditions));
    }

    pub fn remove_conditions(&self, fault_index: usize) {
        self.state.conditions.send_modify(|active| _ = active.remove(&fault_index));
    }

    /// Resets both ends of every open connection.
    pub fn reset_connections(&self) {
        self.state.reset_signal.notify_waiters();
    }
}

impl Drop for Relay {
    fn drop(&mut self) {
        self.runtime.take().into_iter().for_each(Runtime::shutdown_background);
    }
}

impl RelayState {
    fn draw_delay(&self, length: usize, generator: &mut StdRng) -> Delay {
        self.conditions.borrow().values().fold(Delay::default(), |sum, conditions| {
            let delay = conditions.draw_delay(length, generator);
            Delay { transit: sum.transit + delay.transit, timeout: sum.timeout.max(delay.timeout) }
        })
    }

    async fn wait_until_healed(&self) {
        let mut receiver = self.conditions.subscribe();
        let _ = receiver.wait_for(|active| !active.values().any(|it| it.is_partitioned)).await;
    }
}

async fn accept_connections(
    listener: TcpListener,
    destination: Destination,
    state: Arc<RelayState>,
    mut generator: StdRng,
) {
    loop {
        let Ok((downstream, _)) = listener.accept().await else {
            tokio::time::sleep(Duration::from_millis(10)).await;
            continue;
        };
        let (destination, state) = (destination.clone(), state.clone());
        let generators = [(); 2].map(|()| StdRng::from_rng(&mut generator));
        tokio::spawn(async move {
            tokio::select! {
                () = state.reset_signal.notified() => {}
                _ = relay_connection(downstream, destination, &state, generators) => {}
            }
        });
    }
}

/// Both peers see a reset unless this function runs to its end.
async fn relay_connection(
    mut downstream: TcpStream,
    destination: Destination,
    state: &RelayState,
    [upstream_generator, downstream_generator]: [StdRng; 2],
) -> Result<()> {
    configure_socket(&downstream, Some(Duration::ZERO))?;
    let (downstream_reader, downstream_writer) = downstream.split();
    let mut downstream_reader = BufReader::with_capacity(READ_BUFFER_BYTES, downstream_reader);
    let address = match destination {
        Destination::Fixed(address) => address,
        Destination::NamedInHeader(pools) => {
            let mut header = String::new();
            (&mut downstream_reader).take(MAX_HEADER_BYTES).read_line(&mut header).await?;
            let address = header.trim_end().parse()?;
            ensure!(pools.iter().any(|pool| pool.contains(address)), "{address} is in no pool");
            address
        }
    };
    state.wait_until_healed().await;
    let mut upstream = TcpStream::connect(address).await?;
    configure_socket(&upstream, Some(Duration::ZERO))?;
    let (upstream_reader, upstream_writer) = upstream.split();
    let upstream_reader = BufReader::with_capacity(READ_BUFFER_BYTES, upstream_reader);
    let (upstream_copy, downstream_copy) = (
        copy_with_delay(downstream_reader, upstream_writer, state, upstream_generator),
        copy_with_delay(upstream_reader, downstream_writer, state, downstream_generator),
    );
    tokio::try_join!(upstream_copy, downstream_copy)?;
    Ok(configure_socket(&upstream, None).and(configure_socket(&downstream, None))?)
}

fn configure_socket(socket: &TcpStream, linger: Option<Duration>) -> io::Result<()> {
    socket.set_nodelay(true)?;
    Ok(rustix::net::sockopt::set_socket_linger(socket, linger)?)
}

/// Copies `reader` to `writer`. The end of the stream, or its error, follows the last byte.
async fn copy_with_delay(
    mut reader: BufReader<impl AsyncRead + Unpin>,
    mut writer: impl AsyncWrite + Unpin,
    state: &RelayState,
    mut generator: StdRng,
) -> io::Result<()> {
    let window = &Semaphore::new(WINDOW_BYTES);
    let (sender, mut receiver) = mpsc::unbounded_channel();
    let read_chunks = async move {
        loop {
            let chunk = reader.fill_buf().await?.to_vec();
            if chunk.is_empty() {
                return io::Result::Ok(());
            }
            reader.consume(chunk.len());
            let permit = window.acquire_many(chunk.len() as u32).await;
            let delay = state.draw_delay(chunk.len(), &mut generator);
            let next_read = match delay.timeout {
                Duration::ZERO => None,
                duration => timeout(duration, reader.fill_buf()).await.ok(),
            };
            let _ = sender.send((Instant::now() + delay.transit, chunk, permit));
            next_read.transpose()?;
        }
    };
    let write_chunks = async {
        while let Some((due_at, chunk, _permit)) = receiver.recv().await {
            if due_at > Instant::now() {
                sleep_until(due_at).await;
            }
            state.wait_until_healed().await;
            writer.write_all(&chunk).await?;
        }
        state.wait_until_healed().await;
        io::Result::Ok(())
    };
    let (read_result, ()) = tokio::try_join!(async { Ok(read_chunks.await) }, write_chunks)?;
    read_result?;
    writer.shutdown().await
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns a relay and both ends of a connection through it.
    async fn connect_through_relay() -> (Relay, TcpStream, TcpStream) {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap().to_string();
        let destination = Destination::NamedInHeader([address.parse().unwrap()].into());
        let (relay, addresses) =
            Relay::start(vec![destination], &mut StdRng::seed_from_u64(1)).unwrap();
        let mut client = TcpStream::connect(addresses[0]).await.unwrap();
        client.write_all(format!("{address}\n").as_bytes()).await.unwrap();
        (relay, client, listener.accept().await.unwrap().0)
    }

    #[tokio::test]
    async fn noise_preserves_every_byte_and_the_end_of_stream() {
        let (relay, mut client, mut server) = connect_through_relay().await;
        relay.add_conditions(0, Conditions { jitter_ms: 5.0, loss: 0.3, ..Conditions::default() });
        let payload: Vec<u8> = (0..100_000_u32).flat_map(u32::to_le_bytes).collect();
        client.write_all(&payload).await.unwrap();
        client.shutdown().await.unwrap();
        let mut received = Vec::new();
        server.read_to_end(&mut received).await.unwrap();
        assert!(received == payload);
    }

    #[tokio::test]
    async fn partition_holds_data_and_reset_reaches_both_ends() {
        let (relay, mut client, mut server) = connect_through_relay().await;
        relay.add_conditions(0, Conditions { is_partitioned: true, ..Conditions::default() });
        client.write_u8(7).await.unwrap();
        assert!(timeout(Duration::from_millis(100), server.read_u8()).await.is_err());
        relay.remove_conditions(0);
        assert_eq!(server.read_u8().await.unwrap(), 7);

        relay.reset_connections();
        for mut socket in [client, server] {
            assert_eq!(socket.read_u8().await.unwrap_err().kind(), io::ErrorKind::ConnectionReset);
        }
    }
}
