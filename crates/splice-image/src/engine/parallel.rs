//! Scoped threads for the steps of a pause. At a limit of tasks, the caller does their work.

use std::panic::resume_unwind;
use std::sync::LazyLock;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::thread::{self, ScopedJoinHandle};

use parking_lot::Mutex;

const MAX_WORKER_COUNT: usize = 8;
/// The query reads the cgroup's files, so it is not repeated.
static CPU_COUNT: LazyLock<usize> =
    LazyLock::new(|| thread::available_parallelism().map_or(1, usize::from));

/// Runs `background` on a new thread, and `foreground` on the calling one, which may be a tracer.
/// Without a new thread `background` runs first, so it must not wait for `foreground`.
pub fn run_both<A: Send, B>(
    background: impl FnOnce() -> A + Send,
    foreground: impl FnOnce() -> B,
) -> (A, B) {
    let background = Mutex::new(Some(background));
    let run_background = || background.lock().take().expect("only one thread runs it")();
    thread::scope(|scope| match thread::Builder::new().spawn_scoped(scope, run_background) {
        Ok(worker) => {
            let result = foreground();
            (join_worker(worker), result)
        }
        Err(_) => (run_background(), foreground()),
    })
}

/// Runs `function` on a thread that ends with it. Returns `None` at a limit of tasks.
pub fn run_on_new_thread<T: Send>(function: impl FnOnce() -> T + Send) -> Option<T> {
    thread::scope(|scope| {
        thread::Builder::new().spawn_scoped(scope, function).ok().map(join_worker)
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
        let spawn_worker = |_| thread::Builder::new().spawn_scoped(scope, process_items).ok();
        let workers: Vec<_> = (1..worker_count).map_while(spawn_worker).collect();
        let mut results = process_items();
        results.extend(workers.into_iter().flat_map(join_worker));
        results.sort_unstable_by_key(|result| result.0);
        results.into_iter().map(|result| result.1).collect()
    })
}

fn join_worker<T>(worker: ScopedJoinHandle<'_, T>) -> T {
    worker.join().unwrap_or_else(|payload| resume_unwind(payload))
}
