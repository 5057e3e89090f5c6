//! The demo's first part: a server that is installed on this machine moves under one client.

use std::{cell::Cell, net::SocketAddr, path::Path, time::Duration};

use anyhow::{Context, Result, ensure};
use splice_api::{Move, MoveOutcome, MovePhase, MoveRequest, path};
use splice_client::ControlClient;
use splice_init::{create_operator_client, topology::NodeCounts};
use tokio::{
    io::{AsyncBufReadExt, AsyncWriteExt, BufReader},
    net::TcpStream,
    time::{Instant, sleep, timeout},
};

use crate::{
    binaries::Binaries,
    cluster::{ClusterArguments, START_TIMEOUT, build_spec, create_service, wait_for_start},
    report::text::format_time,
};

const SERVICE_NAME: &str = "stock";
const PUBLIC_PORT: u16 = 10_000;
const MOVE_COUNT: usize = 3;
const REQUEST_INTERVAL: Duration = Duration::from_millis(2);

struct StockServer {
    name: &'static str,
    command: &'static [&'static str],
    request: &'static str,
    /// The last line of a reply starts with this.
    last_line_prefix: &'static str,
    /// Returns the first line of the reply to request number `count`.
    format_reply: fn(count: u64) -> String,
}

/// The demo takes the first one that is installed.
const SERVERS: [StockServer; 2] = [
    StockServer {
        name: "Redis",
        command: &[
            "redis-server",
            "--bind",
            "127.0.0.1",
            "--port",
            "{port}",
            "--protected-mode",
            "no",
        ],
        request: "INCR count\r\n",
        last_line_prefix: ":",
        format_reply: |count| format!(":{count}\r\n"),
    },
    StockServer {
        name: "Python's HTTP server",
        command: &["python3", "-c", PYTHON_SERVER, "{port}"],
        request: "HEAD / HTTP/1.1\r\nHost: localhost\r\n\r\n",
        last_line_prefix: "\r\n",
        format_reply: |_| "HTTP/1.1 200 OK\r\n".into(),
    },
];
/// Before Python 3.11, `-m http.server` has no option to keep connections open.
const PYTHON_SERVER: &str = "import http.server as h, sys; \
    h.test(h.SimpleHTTPRequestHandler, protocol='HTTP/1.1', port=int(sys.argv[1]), bind='127.0.0.1')";

/// Fails on a wrong reply or a failed move, but not if this machine cannot move a process image.
pub async fn move_stock_server(directory: &Path) -> Result<()> {
    let paths = std::env::var_os("PATH").unwrap_or_default();
    let is_installed = |server: &&StockServer| {
        std::env::split_paths(&paths).any(|path| path.join(server.command[0]).is_file())
    };
    let Some(server) = SERVERS.iter().find(is_installed) else {
        println!("Install redis-server to see an unmodified server move.\n");
        return Ok(());
    };
    println!("Moving {}, unmodified, while a client checks every reply", server.name);
    let arguments =
        ClusterArguments { overrides: Default::default(), binaries: Binaries::default() };
    let counts = NodeCounts { gateways: 1, hosts: 2, control_nodes: 1 };
    let (_block, cluster) = arguments.start_cluster(directory, counts, &[]).await?;
    let client = create_operator_client(directory)?;
    let command = arguments.binaries.wrap_in_sidecar(server.command)?;
    let spec = build_spec(SERVICE_NAME, &[format!("tcp://0.0.0.0:{PUBLIC_PORT}")], command)?;
    let service = wait_for_start(&client, create_service(&client, &spec).await?, 0).await?;
    if let Some(cause) = service.move_refusal {
        println!("  Not on this machine: {cause}\n");
        return Ok(());
    }
    let public_ip = cluster.list_running_nodes().into_iter().find_map(|node| node.public_ip);
    let address = SocketAddr::new(public_ip.context("the gateway exited")?, PUBLIC_PORT);
    let mut stream = connect_when_listening(address).await?;
    let (has_moved, mut count) = (Cell::new(false), 1);
    exchange_request(server, &mut stream, count).await?;
    let send_requests = async {
        let mut is_last = false;
        while !is_last {
            sleep(REQUEST_INTERVAL).await;
            (is_last, count) = (has_moved.get(), count + 1);
            exchange_request(server, &mut stream, count).await?;
        }
        Ok(())
    };
    tokio::try_join!(send_requests, async {
        run_moves(&client).await.map(|()| has_moved.set(true))
    })?;
    println!("  {count} correct replies on one connection\n");
    Ok(())
}

async fn connect_when_listening(address: SocketAddr) -> Result<BufReader<TcpStream>> {
    let deadline = Instant::now() + START_TIMEOUT;
    loop {
        match TcpStream::connect(address).await {
            Err(_) if Instant::now() < deadline => sleep(Duration::from_millis(20)).await,
            result => return Ok(BufReader::new(result?)),
        }
    }
}

async fn exchange_request(
    server: &StockServer,
    stream: &mut BufReader<TcpStream>,
    count: u64,
) -> Result<()> {
    stream.write_all(server.request.as_bytes()).await?;
    let (mut reply, mut line_start) = (String::new(), 0);
    while !reply[line_start..].starts_with(server.last_line_prefix) {
        line_start = reply.len();
        let length = timeout(START_TIMEOUT, stream.read_line(&mut reply)).await??;
        ensure!(length > 0, "the connection ended after {reply:?}");
    }
    let expected = (server.format_reply)(count);
    ensure!(reply.starts_with(&expected), "the reply is {reply:?}, expected {expected:?}");
    Ok(())
}

async fn run_moves(client: &ControlClient) -> Result<()> {
    for _ in 0..MOVE_COUNT {
        let request = MoveRequest { service: SERVICE_NAME.into(), ..MoveRequest::default() };
        let mut state: Move = client.post(path::MOVES).json(&request).send().await?;
        while state.phase != MovePhase::Finished {
            let request = client.get(path::fill_parameter(path::MOVE, state.move_id));
            state = request.wait(Duration::from_secs(1)).send().await?;
        }
        let Move { outcome, reason, source, target, statistics, .. } = state;
        ensure!(outcome == Some(MoveOutcome::Completed), "{}", reason.unwrap_or_default());
        let [source, target] = [source, target].map(|it| it.map(|it| it.host).unwrap_or_default());
        let pause = format_time(statistics.map_or(0.0, |it| it.stall_us as f64 / 1e3));
        println!("  {source} to {target}, with a pause of {pause}");
    }
    Ok(())
}
