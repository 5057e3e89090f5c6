//! Answers the leader's queries for `splice service logs`. The agent polls, so it needs no listener.

use std::{
    fs::{self, File},
    io::{self, Read, Seek, SeekFrom},
    path::{Path, PathBuf},
    time::{Duration, UNIX_EPOCH},
};

use splice_api::{LogAnswer, LogChunk, LogQuery, MAX_LOG_POLL_WAIT, path};
use splice_client::ControlClient;
use splice_proto::id::InstanceId;
use tokio::{task::spawn_blocking, time::sleep};

use super::{InstanceLog, ROTATION_LOCK};

const MAX_ANSWER_BYTES: u64 = 256 << 10;
/// A line without its newline is held back until the log has not changed for this time.
const PARTIAL_LINE_DELAY: Duration = Duration::from_secs(1);
const CALL_TIMEOUT: Duration = Duration::from_secs(2);
const RETRY_INTERVAL: Duration = Duration::from_secs(2);

/// Never returns.
pub(crate) async fn answer_log_queries(client: ControlClient, directory: PathBuf) {
    // This clone does not take the turns in which heartbeats retry.
    let client = client.with_heartbeat_retries().with_timeout(CALL_TIMEOUT);
    let mut answer = LogAnswer::default();
    loop {
        let request = client.post(path::AGENT_LOG_QUERIES).json(&std::mem::take(&mut answer));
        match request.wait(MAX_LOG_POLL_WAIT).send::<Option<LogQuery>>().await {
            Ok(None) => {}
            Ok(Some(query)) => {
                let (directory, query_id) = (directory.clone(), Some(query.query_id));
                let result = spawn_blocking(move || read_chunks(&directory, &query)).await;
                match result.unwrap_or_else(|error| Err(error.into())) {
                    Ok(chunks) => answer = LogAnswer { query_id, chunks },
                    // The leader then reports this host as unanswered.
                    Err(error) => {
                        tracing::warn!(%error, "cannot read the logs of a service");
                        sleep(RETRY_INTERVAL).await;
                    }
                }
            }
            Err(error) => {
                tracing::debug!(%error, "cannot poll for log queries");
                sleep(RETRY_INTERVAL).await;
            }
        }
    }
}

/// Returns the new output of each instance of the service, oldest instance first.
fn read_chunks(directory: &Path, query: &LogQuery) -> io::Result<Vec<LogChunk>> {
    let describe_entry = |entry: fs::DirEntry| {
        let file_name = entry.file_name();
        let (service, id) = file_name.to_str()?.strip_suffix(".log")?.rsplit_once('.')?;
        let instance_id: InstanceId = id.parse().ok().filter(|_| service == query.service)?;
        let metadata = entry.metadata().ok().filter(fs::Metadata::is_file)?;
        let time = metadata.created().or_else(|_| metadata.modified()).ok()?;
        Some((time.duration_since(UNIX_EPOCH).unwrap_or_default(), instance_id, entry.path()))
    };
    let mut logs: Vec<_> = fs::read_dir(directory)?.flatten().filter_map(describe_entry).collect();
    logs.sort();
    let (mut chunks, mut free_bytes) = (Vec::new(), MAX_ANSWER_BYTES);
    for (creation_time, instance_id, path) in logs {
        let offset = query.offsets.get(&instance_id).copied().unwrap_or(0);
        let range = match InstanceLog(path).read_range(offset, free_bytes) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => continue,
            result => result?,
        };
        let LogRange { start_offset, bytes, is_truncated } = range;
        free_bytes -= bytes.len() as u64;
        if is_truncated || !bytes.is_empty() {
            chunks.push(LogChunk {
                instance_id,
                host: String::new(),
                creation_time_ms: creation_time.as_millis() as u64,
                start_offset,
                end_offset: start_offset + bytes.len() as u64,
                text: String::from_utf8_lossy(&bytes).into_owned(),
                is_truncated,
            });
        }
        if is_truncated {
            break;
        }
    }
    Ok(chunks)
}

struct LogRange {
    start_offset: u64,
    bytes: Vec<u8>,
    is_truncated: bool,
}

impl InstanceLog {
    /// Reads whole lines from `offset`, or from the oldest byte that rotation has kept.
    fn read_range(&self, offset: u64, max_bytes: u64) -> io::Result<LogRange> {
        let _guard = ROTATION_LOCK.lock();
        let (metadata, base_offset) = (self.0.metadata()?, self.read_base_offset());
        let rotated_bytes = self.rotated_path().metadata().map_or(0, |metadata| metadata.len());
        // Release 0.1.0 recorded no offset, so a file that it rotated has no position.
        let rotated_offset = base_offset.checked_sub(rotated_bytes).unwrap_or(base_offset);
        let is_kept = (rotated_offset..=base_offset + metadata.len()).contains(&offset);
        let start_offset = if is_kept { offset } else { rotated_offset };

        let mut bytes = Vec::new();
        let mut append_file = |path: &Path, position: u64| {
            let mut file = File::open(path)?;
            file.seek(SeekFrom::Start(position))?;
            file.take(max_bytes + 1 - bytes.len() as u64).read_to_end(&mut bytes)
        };
        if start_offset < base_offset {
            append_file(&self.rotated_path(), start_offset - rotated_offset)?;
        }
        append_file(&self.0, start_offset.saturating_sub(base_offset))?;

        let is_truncated = bytes.len() as u64 > max_bytes;
        bytes.truncate(max_bytes as usize);
        let is_idle =
            self.0.metadata()?.modified()?.elapsed().is_ok_and(|age| age >= PARTIAL_LINE_DELAY);
        let line_end = bytes.iter().rposition(|&byte| byte == b'\n').map(|index| index + 1);
        let is_oversized_line = line_end.is_none() && bytes.len() as u64 == MAX_ANSWER_BYTES;
        if (is_truncated || !is_idle) && !is_oversized_line {
            bytes.truncate(line_end.unwrap_or(0));
        }
        Ok(LogRange { start_offset, bytes, is_truncated })
    }
}

#[cfg(test)]
mod tests {
    use std::io::Write;

    use super::*;

    #[test]
    fn offsets_continue_across_rotations() {
        let directory = tempfile::tempdir().unwrap();
        let log = InstanceLog(directory.path().join("a.log"));
        let read_text = |offset, max_bytes| {
            let range = log.read_range(offset, max_bytes).unwrap();
            (range.start_offset, String::from_utf8(range.bytes).unwrap(), range.is_truncated)
        };
        let mut output = log.open_for_append().unwrap();
        output.write_all(b"1\n2\n3\n").unwrap();
        log.rotate(4).unwrap();
        output.write_all(b"4\n5\n6\n").unwrap();
        assert_eq!(read_text(0, 99), (2, "2\n3\n4\n5\n6\n".into(), false));
        assert_eq!(read_text(4, 5), (4, "3\n4\n".into(), true));
        log.rotate(4).unwrap();
        output.write_all(b"7\npartial").unwrap();
        output.set_modified(std::time::SystemTime::now() + Duration::from_hours(1)).unwrap();
        assert_eq!(read_text(10, 99), (10, "6\n7\n".into(), false));
        output.set_modified(UNIX_EPOCH).unwrap();
        assert_eq!(read_text(14, 99), (14, "partial".into(), false));
    }

    #[test]
    fn pages_cover_an_oversized_line_and_no_other_service() {
        let directory = tempfile::tempdir().unwrap();
        let expected = format!("short\n{}\nlast\n", "x".repeat(2 * MAX_ANSWER_BYTES as usize));
        for (index, service) in ["a", "a.b", "ab"].into_iter().enumerate() {
            let file_name = format!("{service}.{}.log", InstanceId(index as u128));
            fs::write(directory.path().join(file_name), &expected).unwrap();
        }
        let mut query = LogQuery { query_id: 0, service: "a".into(), offsets: Default::default() };
        let mut text = String::new();
        while let Some(chunk) = read_chunks(directory.path(), &query).unwrap().pop() {
            query.offsets.insert(chunk.instance_id, chunk.end_offset);
            text += &chunk.text;
        }
        assert!(text == expected);
    }
}
