//! Reads a node's readiness and metrics endpoints.

use std::{net::SocketAddr, time::Duration};

use anyhow::{Context, Result, ensure};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
};

const REQUEST_TIMEOUT: Duration = Duration::from_secs(1);
const MAX_RESPONSE_BYTES: u64 = 4 << 20;

/// Returns the body of `path` on the monitoring server at `address`, if its status is 200.
pub async fn fetch_page(address: SocketAddr, path: &str) -> Result<String> {
    let mut response = String::new();
    // HTTP/1.0 has no chunked encoding, and the server closes the connection after the body.
    let exchange = async {
        let mut stream = TcpStream::connect(address).await?;
        stream.write_all(format!("GET {path} HTTP/1.0\r\n\r\n").as_bytes()).await?;
        stream.take(MAX_RESPONSE_BYTES).read_to_string(&mut response).await
    };
    tokio::time::timeout(REQUEST_TIMEOUT, exchange).await??;
    let (head, body) = response.split_once("\r\n\r\n").context("incomplete HTTP response")?;
    let status = head.split(' ').nth(1).unwrap_or_default();
    ensure!(status == "200", "http://{address}{path} has status {status}");
    Ok(body.to_owned())
}

/// Returns the sum of the samples of the metric `name` in the Prometheus text `page`.
pub fn sum_metric(page: &str, name: &str) -> Option<f64> {
    let parse_sample = |line: &str| {
        let rest = line.strip_prefix(name).filter(|rest| rest.starts_with([' ', '{']))?;
        rest.rsplit(' ').next()?.parse::<f64>().ok()
    };
    page.lines().filter_map(parse_sample).reduce(|sum, value| sum + value)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sum_metric_adds_labelled_samples_of_the_exact_name() {
        let page = "# HELP a 9\na{b=\"c d\"} 1\na{b=\"e\"} 2\na_total 4\n";
        assert_eq!(sum_metric(page, "a"), Some(3.0));
        assert_eq!(sum_metric(page, "b"), None);
    }
}
