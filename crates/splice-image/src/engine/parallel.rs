//! Scoped threads for the steps of a pause.

use std::panic::resume_unwind;
use std::sync::LazyLock;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::thread::{self, ScopedJoinHandle};

const MAX_WORKER_COUNT: usize = 8;
/// The query reads the cgroup's files, so it is not repeated.
static CPU_COUNT: LazyLock<usize> =
    LazyLock::new(|| thread::available_parallelism().map_or(1, usize::from));

/// Runs `background` on a new thread, and `foreground` on the calling one, which may be a tracer.
pub fn run_both<A: Send, B>(
    background: impl FnOnce() -> A + Send,
    foreground: impl FnOnce() -> B,
) -> (A, B) {
    thread::scope(|scope| {
        let worker = scope.spawn(background);
        let result = foreground();
        (join_worker(worker), result)
    })
}

/// Returns the results of `function` in the order of `items`.
pub fn map_in_parallel<I: Sync, T: Send>(items: &[I], function: impl Fn(&I) -> T + Sync) -> Vec<T> {
    let next_index = AtomicUsize::new(0);
    let process_items = || {
        let indexes = std::iter::repeat_with(|| next_index.fetch_add(1, Ordering::Relaxed));
        indexes.map_while(|index| Some((index, function(items.get(index)?)))).collect::<Vec<_>>()
    };
    thread::scope(|scope| {
        let worker_count = items.len().min(MAX_WORKER_COUNT).min(*CPU_COUNT);
        let workers: Vec<_> = (1..worker_count).map(|_| scope.spawn(process_items)).collect();
        let mut results = process_items();
        results.extend(workers.into_iter().flat_map(join_worker));
        results.sort_unstable_by_key(|result| result.0);
        results.into_iter().map(|result| result.1).collect()
    })
}

fn join_worker<T>(worker: ScopedJoinHandle<'_, T>) -> T {
    worker.join().unwrap_or_else(|payload| resume_unwind(payload))
}
