//! The output of instances.

mod queries;
mod relay;

use std::{
    collections::{BTreeMap, HashSet, VecDeque},
    fs::{self, File},
    io::{self, BufRead, BufReader, Read, Seek, SeekFrom},
    path::PathBuf,
    time::Duration,
};

use parking_lot::Mutex;
use splice_api::{AgentInstance, FRAGMENT_BYTES, mask_secrets};
use tokio::{task::spawn_blocking, time::sleep};

pub use self::relay::{RELAY_COMMAND, relay_output};
pub(crate) use self::{queries::answer_log_queries, relay::OutputRelay};
use crate::{
    Config,
    directory::{DataDirectory, create_private_directory},
};

/// A rotation keeps the end of a longer line.
const MAX_DROPPED_FRAGMENT_BYTES: usize = 64 << 10;
const ROTATION_CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// How much of the log an exit report quotes.
const TAIL_BYTES: usize = 400;
/// How much of the log is searched for that quote, which omits stack traces.
const SCANNED_TAIL_BYTES: usize = 16 << 10;

/// Keeps a reader from seeing a rotation half done.
static ROTATION_LOCK: Mutex<()> = Mutex::new(());

/// The log directory.
pub(crate) struct Logs {
    directory: PathBuf,
    /// Oldest first. At most `max_exited_count`.
    exited: Mutex<VecDeque<InstanceLog>>,
    max_exited_count: u64,
}

impl Logs {
    pub fn new(config: &Config, directory: &DataDirectory) -> Self {
        Self {
            directory: directory.logs_path(),
            exited: Mutex::default(),
            max_exited_count: config.exited_log_count,
        }
    }

    pub fn get_log(&self, instance: &AgentInstance) -> InstanceLog {
        InstanceLog(
            self.directory.join(format!("{}.{}.log", instance.service_name, instance.instance_id)),
        )
    }

    /// Applies the retention limit to every log in the directory that is not of `instances`.
    pub fn adopt_exited_logs(&self, instances: &[AgentInstance]) -> io::Result<()> {
        let active_paths: HashSet<_> =
            instances.iter().map(|instance| self.get_log(instance).0).collect();
        let mut paths: Vec<_> = fs::read_dir(&self.directory)?
            .filter_map(|entry| Some(entry.ok()?.path()))
            .filter(|path| path.extension() == Some("log".as_ref()) && !active_paths.contains(path))
            .collect();
        paths.sort_by_cached_key(|path| {
            path.metadata().and_then(|metadata| metadata.modified()).ok()
        });
        paths.into_iter().for_each(|path| self.retire_log(InstanceLog(path)));
        Ok(())
    }

    /// Records that the instance of `log` has exited, and removes the oldest log past the limit.
    pub fn retire_log(&self, log: InstanceLog) {
        let mut exited = self.exited.lock();
        exited.push_back(log);
        if exited.len() as u64 > self.max_exited_count
            && let Some(oldest) = exited.pop_front()
        {
            let _ = fs::remove_file(oldest.rotated_path());
            let _ = fs::remove_file(oldest.offset_path());
            let _ = fs::remove_file(oldest.0);
        }
    }
}

/// Returns the words of `text` outside its stack traces. Node, Java and Go print an error's message
/// before its trace, which would push it out of the quote.
fn list_message_words(text: &str) -> Vec<&str> {
    let (mut words, mut is_in_frames, mut is_in_goroutine) = (Vec::new(), false, false);
    for line in text.lines() {
        let is_indented = line.starts_with(char::is_whitespace);
        // Node prints an error's properties after its last frame.
        is_in_frames = is_indented && (is_in_frames || line.trim_start().starts_with("at "));
        is_in_goroutine = !line.is_empty()
            && (is_in_goroutine || line.starts_with("goroutine ") && line.ends_with("]:"));
        if !is_in_frames && !is_in_goroutine {
            words.extend(line.split_whitespace());
        }
    }
    words
}

/// The path of one instance's log.
#[derive(Clone)]
pub(crate) struct InstanceLog(PathBuf);

impl InstanceLog {
    pub fn open_for_append(&self) -> io::Result<File> {
        self.0.parent().map(create_private_directory).transpose()?;
        File::options().create(true).append(true).open(&self.0)
    }

    /// Returns the end of the log on one line, without stack frames and the values of `environment`.
    pub fn read_tail(&self, environment: &BTreeMap<String, String>) -> io::Result<String> {
        // The margin holds the start of a fragment that ends inside the tail.
        let mut bytes = Vec::new();
        self.open_tail((SCANNED_TAIL_BYTES + FRAGMENT_BYTES) as u64)?.read_to_end(&mut bytes)?;
        let masked = mask_secrets(&bytes, environment.values());
        let text =
            String::from_utf8_lossy(&masked[masked.len().saturating_sub(SCANNED_TAIL_BYTES)..]);
        let text = list_message_words(&text).join(" ");
        Ok(text[text.ceil_char_boundary(text.len().saturating_sub(TAIL_BYTES))..].to_owned())
    }

    /// Rotates the log each time it exceeds its limit. It never returns.
    pub async fn rotate_periodically(&self, get_limit_bytes: impl Fn() -> u64) {
        loop {
            sleep(ROTATION_CHECK_INTERVAL).await;
            let limit_bytes = get_limit_bytes();
            if self.0.metadata().is_ok_and(|metadata| metadata.len() > limit_bytes) {
                let log = self.clone();
                if let Ok(Err(error)) = spawn_blocking(move || log.rotate(limit_bytes)).await {
                    tracing::warn!(%error, "cannot rotate the instance's log");
                }
            }
        }
    }

    /// Copies the whole lines of the last `limit_bytes` to the rotated file. Truncates the log even
    /// if that fails.
    fn rotate(&self, limit_bytes: u64) -> io::Result<()> {
        let _guard = ROTATION_LOCK.lock();
        let log_file = self.open_for_append()?;
        relay::lock_log(&log_file, relay::LOCK_TIMEOUT);
        // The further byte is the line end before the first line, if that is whole.
        let tail = self.open_tail(limit_bytes.saturating_add(1))?;
        let mut tail = BufReader::with_capacity(MAX_DROPPED_FRAGMENT_BYTES, tail);
        let line_end = tail.fill_buf()?.iter().position(|&byte| byte == b'\n');
        tail.consume(line_end.unwrap_or(0) + 1);
        let copied = File::create(self.rotated_path())
            .and_then(|mut rotated| io::copy(&mut tail, &mut rotated));
        log_file.set_len(0).and(log_file.unlock())?;
        let base_offset =
            self.read_base_offset() + tail.into_inner().into_inner().stream_position()?;
        copied.and(fs::write(self.offset_path(), base_offset.to_string()))
    }

    /// Returns how many bytes of output precede the current file. The rotated file ends there.
    fn read_base_offset(&self) -> u64 {
        fs::read_to_string(self.offset_path()).ok().and_then(|text| text.parse().ok()).unwrap_or(0)
    }

    fn offset_path(&self) -> PathBuf {
        self.0.with_extension("offset")
    }

    fn open_tail(&self, length: u64) -> io::Result<io::Take<File>> {
        let mut file = File::open(&self.0)?;
        file.seek(SeekFrom::Start(file.metadata()?.len().saturating_sub(length)))?;
        Ok(file.take(length))
    }

    fn rotated_path(&self) -> PathBuf {
        self.0.with_added_extension("1")
    }
}

#[cfg(test)]
mod tests {
    use std::io::Write;

    use super::*;

    #[test]
    fn quote_omits_stack_traces() {
        let node = "Error: no database\n    at main (/app.js:1:7)\n    at run {\n  code: 1\n}\n\nNode.js v20\n";
        assert_eq!(list_message_words(node).join(" "), "Error: no database } Node.js v20");
        let go = "panic: no database\n\ngoroutine 1 [running]:\nmain.main()\n\t/main.go:4 +0x25\n";
        assert_eq!(list_message_words(go).join(" "), "panic: no database");
    }

    #[test]
    fn rotation_keeps_whole_lines_and_the_open_descriptor() {
        let directory = tempfile::tempdir().unwrap();
        let log = InstanceLog(directory.path().join("a.log"));
        let mut output = log.open_for_append().unwrap();
        output.write_all(b"012345\n78\n").unwrap();
        log.rotate(6).unwrap();
        output.write_all(b"next\nline\n").unwrap();
        assert_eq!(fs::read(log.rotated_path()).unwrap(), b"78\n");
        assert_eq!(log.read_tail(&BTreeMap::new()).unwrap(), "next line");
    }

    #[test]
    fn tail_masks_a_secret_at_any_offset() {
        let directory = tempfile::tempdir().unwrap();
        let log = InstanceLog(directory.path().join("a.log"));
        let environment = [("A", "ZZZZ"), ("B", "YZZZZ Y\nY")]
            .map(|(key, value)| (key.into(), value.into()))
            .into();
        for suffix_length in 0..2 * TAIL_BYTES {
            fs::write(&log.0, format!("éYZZZZ Y\nY{}", ".".repeat(suffix_length))).unwrap();
            let tail = log.read_tail(&environment).unwrap();
            assert!(!tail.contains(['Y', 'Z']) && !tail.is_empty(), "{tail}");
        }
    }

    #[test]
    fn exited_logs_are_limited_across_restarts() {
        let directory = tempfile::tempdir().unwrap();
        for name in ["a.log", "a.log.1", "b.log", "b.log.1", "c.log", "c.log.1"] {
            fs::write(directory.path().join(name), "").unwrap();
        }
        let logs = Logs {
            directory: directory.path().into(),
            exited: Mutex::default(),
            max_exited_count: 1,
        };
        logs.adopt_exited_logs(&[]).unwrap();
        assert_eq!(fs::read_dir(&directory).unwrap().count(), 2);
    }
}
