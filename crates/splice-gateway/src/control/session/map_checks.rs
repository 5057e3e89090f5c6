//! Tells the name server how recently its map was current. A delayed watch looks current by itself.

use std::time::{Duration, Instant};

use splice_api::{Committed, WatchQuery, path};
use tokio::time::sleep;

use super::Session;

const CHECK_INTERVAL: Duration = Duration::from_millis(250);
const POLL_INTERVAL: Duration = Duration::from_millis(10);

impl Session {
    /// Asks control which version the watch must reach, and waits for that. It never returns.
    pub(in crate::control) async fn check_map_periodically(&self) {
        if !self.data_path.config.dns.is_enabled() {
            return std::future::pending().await;
        }
        let get_version = || self.data_path.directory.get_map_version();
        while self.incarnation.get().is_none() {
            sleep(POLL_INTERVAL).await;
        }
        loop {
            let (send_time, query) = (Instant::now(), WatchQuery { since: Some(get_version()) });
            let request = self.client.get(path::GATEWAY_MAP_VERSION).query(&query);
            let required = request.send::<Committed>().await.ok();
            let is_reached = || required.as_ref().is_some_and(|it| get_version() >= it.version);
            let end_time = Instant::now() + CHECK_INTERVAL;
            while !is_reached() && Instant::now() < end_time {
                sleep(POLL_INTERVAL).await;
            }
            if is_reached() {
                self.authority.confirm_map(send_time);
            }
            tokio::time::sleep_until(end_time.into()).await;
        }
    }
}
