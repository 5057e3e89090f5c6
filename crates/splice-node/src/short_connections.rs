//! The accept loop of a listener whose clients send one short request.

use std::{collections::VecDeque, time::Duration};

use tokio::{
    net::{TcpListener, TcpStream},
    task::yield_now,
    time::{sleep, timeout},
};

const ACCEPT_RETRY_INTERVAL: Duration = Duration::from_millis(100);

/// Runs `serve_connection` for each connection, for at most `lifetime`. Beyond `max_count`
/// connections it closes the oldest, so idle ones cannot keep a new client out.
pub async fn serve_newest_connections<F: Future<Output: Send> + Send + 'static>(
    listener: TcpListener,
    max_count: usize,
    lifetime: Duration,
    serve_connection: impl Fn(TcpStream) -> F,
) {
    let mut tasks = VecDeque::new();
    loop {
        let Ok((stream, _)) = listener.accept().await else {
            sleep(ACCEPT_RETRY_INTERVAL).await;
            continue;
        };
        tasks.push_back(tokio::spawn(timeout(lifetime, serve_connection(stream))));
        tasks.retain(|task| !task.is_finished());
        if tasks.len() > max_count
            && let Some(oldest) = tasks.pop_front()
        {
            oldest.abort();
            let _ = oldest.await;
        }
        // The new connection reads its request before a burst of others can displace it.
        yield_now().await;
    }
}
