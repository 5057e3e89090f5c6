//! A service with large state that changes all the time. It shows parts, timers and the mailbox.
//!
//! Each WebSocket text message is a command, and each reply starts with the process id:
//!
//! | command | reply |
//! |---|---|
//! | `verify` | `ok` if every page holds what was last written to it |
//! | `alarm MILLISECONDS` | `alarm`, after that delay |
//! | `ticks` | how often a background thread has called through the mailbox |
//! | `fault snapshot\|restore\|crash\|hang\|omit\|rewrite\|none` | the command; later moves fail in that way |
//! | anything else | the command |

use std::{
    thread,
    time::{Duration, Instant},
};

use clap::{Parser, ValueEnum};
use serde::{Deserialize, Serialize};
use splice_sdk::{Activation, Context, Message, Options, Result, Runtime, Service, StreamId};

const PAGE_BYTES: usize = 16 * 1024;
const TICK_INTERVAL: Duration = Duration::from_millis(10);
/// Every other timer key is the stream that set an alarm.
const WRITE_TIMER: u64 = 0;

#[derive(Parser)]
struct Arguments {
    #[arg(long, default_value_t = 1)]
    state_mib: usize,
    /// The share of the pages that is rewritten each second
    #[arg(long, default_value_t = 0.01)]
    dirty_share: f64,
    #[arg(long, default_value = "parts")]
    transfer: TransferMode,
    #[arg(long, default_value_t = 1000)]
    freeze_timeout_ms: u64,
}

#[derive(Clone, Copy, PartialEq, ValueEnum)]
enum TransferMode {
    Snapshot,
    Differences,
    Parts,
}

struct Store {
    arguments: Arguments,
    summary: Summary,
    /// Each page repeats the number of the write that last changed it.
    pages: Vec<[u8; PAGE_BYTES]>,
    next_write_time: Instant,
}

/// The small part of the state, which every snapshot carries.
#[derive(Default, Serialize, Deserialize)]
struct Summary {
    write_count: u64,
    /// The sum of the numbers in all pages. A stale page lowers it.
    number_sum: u64,
    tick_count: u64,
    fault: String,
}

impl Store {
    fn rewrite_page(&mut self, index: usize) {
        self.summary.write_count += 1;
        self.summary.number_sum += self.summary.write_count - read_number(&self.pages[index]);
        self.pages[index].as_chunks_mut().0.fill(self.summary.write_count.to_le_bytes());
    }

    fn write_page(&mut self, context: &mut Context, index: usize) {
        self.rewrite_page(index);
        if self.arguments.transfer == TransferMode::Parts {
            context.mark_dirty(index as u64);
        }
    }

    fn write_random_pages(&mut self, context: &mut Context) {
        let writes_per_second = self.arguments.dirty_share * self.pages.len() as f64;
        while writes_per_second > 0.0 && self.next_write_time < context.now() {
            self.next_write_time += Duration::from_secs_f64(writes_per_second.recip());
            let hash = crc32fast::hash(&self.summary.write_count.to_le_bytes());
            self.write_page(context, hash as usize % self.pages.len());
        }
        context.set_timer(WRITE_TIMER, TICK_INTERVAL);
    }

    fn is_consistent(&self) -> bool {
        self.pages.iter().all(|page| page[8..] == page[..PAGE_BYTES - 8])
            && self.pages.iter().map(read_number).sum::<u64>() == self.summary.number_sum
    }
}

impl Service for Store {
    fn list_parts(&self) -> Vec<u64> {
        match self.arguments.transfer {
            _ if self.summary.fault == "omit" => Vec::new(),
            TransferMode::Parts => (0..self.pages.len() as u64).collect(),
            TransferMode::Snapshot | TransferMode::Differences => Vec::new(),
        }
    }

    fn snapshot_part(&mut self, key: u64, output: &mut Vec<u8>) -> Result<bool> {
        output.extend_from_slice(&self.pages[key as usize]);
        Ok(true)
    }

    fn restore_part(&mut self, key: u64, part: Option<&[u8]>) -> Result {
        let page = self.pages.get_mut(key as usize).ok_or("the page is beyond --state-mib")?;
        *page = part.unwrap_or_default().try_into()?;
        Ok(())
    }

    fn has_stable_parts(&self) -> bool {
        true
    }

    fn snapshot(&mut self) -> Result<Vec<u8>> {
        if self.summary.fault == "snapshot" {
            return Err("injected snapshot fault".into());
        }
        let mut snapshot = postcard::to_vec(&self.summary)?;
        if self.arguments.transfer != TransferMode::Parts {
            snapshot.extend_from_slice(self.pages.as_flattened());
        }
        Ok(snapshot)
    }

    fn restore(&mut self, snapshot: &[u8]) -> Result {
        let pages;
        (self.summary, pages) = postcard::take_from_bytes(snapshot)?;
        match self.summary.fault.as_str() {
            "restore" => return Err("injected restore fault".into()),
            "crash" => std::process::exit(1),
            "hang" => thread::sleep(Duration::MAX),
            // This contradicts `has_stable_parts`.
            "rewrite" => self.rewrite_page(0),
            _ => {}
        }
        (0..)
            .zip(pages.chunks(PAGE_BYTES))
            .try_for_each(|(key, page)| self.restore_part(key, Some(page)))
    }

    fn handle_activate(&mut self, context: &mut Context, activation: Activation) {
        if activation == Activation::Fresh {
            (0..self.pages.len()).for_each(|index| self.write_page(context, index));
            context.set_timer(WRITE_TIMER, TICK_INTERVAL);
        }
        self.next_write_time = context.now();
    }

    fn handle_message(&mut self, context: &mut Context, stream: StreamId, message: Message) {
        let Message::Text(command) = message else { return };
        match command.split_once(' ').unwrap_or((command, "")) {
            ("verify", _) if self.is_consistent() => send_reply(context, stream, "ok"),
            ("verify", _) => send_reply(context, stream, "corrupt"),
            ("ticks", _) => send_reply(context, stream, &self.summary.tick_count.to_string()),
            ("alarm", delay) => match delay.parse() {
                Ok(delay) => context.set_timer(stream.0, Duration::from_millis(delay)),
                Err(error) => send_reply(context, stream, &error.to_string()),
            },
            ("fault", fault) => {
                self.summary.fault = fault.to_owned();
                send_reply(context, stream, command);
            }
            _ => send_reply(context, stream, command),
        }
    }

    fn handle_timer(&mut self, context: &mut Context, key: u64) {
        match key {
            WRITE_TIMER => self.write_random_pages(context),
            stream => send_reply(context, StreamId(stream), "alarm"),
        }
    }
}

fn read_number(page: &[u8; PAGE_BYTES]) -> u64 {
    u64::from_le_bytes(page.as_chunks().0[0])
}

fn send_reply(context: &mut Context, stream: StreamId, text: &str) {
    context.send(stream, &format!("{} {text}", std::process::id()));
}

fn main() -> Result {
    let arguments = Arguments::parse();
    let runtime = Runtime::<Store>::new(Options {
        chunk_differences: arguments.transfer == TransferMode::Differences,
        freeze_timeout: Duration::from_millis(arguments.freeze_timeout_ms),
        ..Options::default()
    })?;
    let mailbox = runtime.mailbox();
    thread::spawn(move || {
        while mailbox.call_blocking(|store, _| store.summary.tick_count += 1).is_ok() {
            thread::sleep(TICK_INTERVAL);
        }
    });
    let pages = vec![[0; PAGE_BYTES]; (arguments.state_mib << 20) / PAGE_BYTES];
    let summary = Summary::default();
    Ok(runtime.run(Store { arguments, summary, pages, next_write_time: Instant::now() })?)
}
