//! Passes log queries to the agents that poll for them, and joins their answers.
//!
//! A query goes to every live host, because the map forgets where exited instances ran.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use parking_lot::Mutex;
use splice_api::{Host, LogAnswer, LogChunk, LogPage, LogQuery, LogRequest, MAX_LOG_POLL_WAIT};
use tokio::{
    sync::{Notify, mpsc},
    time::timeout,
};

const ANSWER_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(super) struct LogRelay {
    /// By host, oldest first. A query stays until it is answered, since a poll's reply may be lost.
    queries: Mutex<BTreeMap<String, Vec<PendingQuery>>>,
    new_query: Notify,
}

struct PendingQuery {
    query: LogQuery,
    /// Closed once the operator's call has ended.
    answers: mpsc::UnboundedSender<(String, Vec<LogChunk>)>,
}

impl LogRelay {
    pub async fn collect_page(
        &self,
        hosts: &[Host],
        service: String,
        request: LogRequest,
    ) -> LogPage {
        let query = LogQuery { query_id: rand::random(), service, offsets: request.offsets };
        let (sender, mut receiver) = mpsc::unbounded_channel();
        for host in hosts.iter().filter(|host| host.is_live) {
            let mut queries = self.queries.lock();
            let queue = queries.entry(host.name.clone()).or_default();
            queue.retain(|pending| !pending.answers.is_closed());
            queue.push(PendingQuery { query: query.clone(), answers: sender.clone() });
        }
        drop(sender);
        self.new_query.notify_waiters();

        let mut unanswered_hosts: BTreeSet<_> =
            hosts.iter().map(|host| host.name.clone()).collect();
        let mut chunks = Vec::new();
        let receive_answers = async {
            while let Some((host, answer)) = receiver.recv().await {
                unanswered_hosts.remove(&host);
                chunks.extend(answer.into_iter().map(|it| LogChunk { host: host.clone(), ..it }));
            }
        };
        let _ = timeout(ANSWER_TIMEOUT, receive_answers).await;
        chunks.sort_by_key(|chunk| chunk.creation_time_ms);
        // Later instances wait for the next page, which keeps the output in order.
        if let Some(index) = chunks.iter().position(|chunk| chunk.is_truncated) {
            chunks.truncate(index + 1);
        }
        let unanswered_hosts = unanswered_hosts.into_iter().collect();
        LogPage { chunks, host_count: hosts.len() as u32, unanswered_hosts }
    }

    /// Delivers `answer`, and waits for the next query for `host`.
    pub async fn poll_query(
        &self,
        host: &str,
        answer: LogAnswer,
        wait_ms: u64,
    ) -> Option<LogQuery> {
        if let Some(queue) = self.queries.lock().get_mut(host)
            && let Some(index) =
                queue.iter().position(|it| Some(it.query.query_id) == answer.query_id)
        {
            let _ = queue.remove(index).answers.send((host.to_owned(), answer.chunks));
        }
        let wait_for_query = async {
            loop {
                let notification = self.new_query.notified();
                match self.find_query(host) {
                    Some(query) => return query,
                    None => notification.await,
                }
            }
        };
        timeout(Duration::from_millis(wait_ms).min(MAX_LOG_POLL_WAIT), wait_for_query).await.ok()
    }

    fn find_query(&self, host: &str) -> Option<LogQuery> {
        let queries = self.queries.lock();
        Some(queries.get(host)?.iter().find(|it| !it.answers.is_closed())?.query.clone())
    }
}
