//! The service's first frame: its protocol versions, flags and settings.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bytes::Buf;
use serde::Deserialize;
use splice_sdk::{Options, PingHandling};

use super::frame::{Frame, MAX_PAYLOAD_BYTES, Reply};

const MIN_VERSION: u64 = 2;
const MAX_VERSION: u64 = 3;
const ANSWERS_UPGRADES_FLAG: u64 = 1;
const ANSWERS_REQUESTS_FLAG: u64 = 2;
const GETS_PINGS_FLAG: u64 = 4;
const ANSWERS_PINGS_FLAG: u64 = 8;
const CHECKPOINTS_FLAG: u64 = 16;
const CHECKPOINTS_DURING_MOVES_FLAG: u64 = 32;
const REPLICA_REFUSAL: &str = "its program takes no checkpoints: only the Rust, Python and TypeScript \
 libraries do, without an adapter or a moved subscription";
/// Leaves room in a frame for the head of a request.
const MAX_LIMIT_BYTES: usize = MAX_PAYLOAD_BYTES - (1 << 20);

#[derive(Debug, Default)]
pub(crate) struct Hello {
    /// The highest version that both sides speak.
    pub version: u64,
    flags: u64,
    settings: Settings,
}

#[derive(Debug, Default, Deserialize)]
struct Settings {
    message_limit_bytes: Option<usize>,
    request_body_limit_bytes: Option<usize>,
    backlog_limit_bytes: Option<usize>,
    ping_interval_ms: Option<u64>,
    pong_timeout_ms: Option<u64>,
}

impl Hello {
    pub(super) fn decode(Frame { frame_type, id, mut payload }: Frame<'_>) -> Result<Self> {
        ensure!(frame_type == Reply::Hello as u8, "expected a hello, got frame type {frame_type}");
        let highest_version = payload.try_get_u64_le().unwrap_or(id).max(id);
        let version = highest_version.min(MAX_VERSION);
        ensure!(
            version >= id.max(MIN_VERSION),
            "protocol version {} is not supported; expected {MIN_VERSION} to {MAX_VERSION}",
            version.max(id)
        );
        let flags = payload.try_get_u64_le().unwrap_or(0);
        if version == 2 {
            let flags = flags & (ANSWERS_UPGRADES_FLAG | ANSWERS_REQUESTS_FLAG);
            return Ok(Self { version, flags, settings: Settings::default() });
        }
        let settings = match payload {
            [] => Settings::default(),
            json => serde_json::from_slice(json).context("the hello has invalid settings")?,
        };
        Ok(Self { version, flags, settings })
    }

    /// Returns whether the service itself answers WebSocket upgrades, or other HTTP requests.
    pub fn answers_requests(&self, is_upgrade: bool) -> bool {
        self.has_flag(if is_upgrade { ANSWERS_UPGRADES_FLAG } else { ANSWERS_REQUESTS_FLAG })
    }

    pub fn apply_settings(&self, options: &mut Options) {
        let settings = &self.settings;
        if let Some(limit_bytes) = settings.message_limit_bytes {
            options.message_limit_bytes = limit_bytes.min(MAX_LIMIT_BYTES);
            options.backlog_limit_bytes += options.message_limit_bytes;
        }
        if let Some(limit_bytes) = settings.backlog_limit_bytes {
            options.backlog_limit_bytes = options.backlog_limit_bytes.max(limit_bytes);
        }
        if let Some(limit_bytes) = settings.request_body_limit_bytes {
            options.request_body_limit_bytes = limit_bytes.min(MAX_LIMIT_BYTES);
        }
        if let Some(interval_ms) = settings.ping_interval_ms {
            options.websocket_ping_interval = Duration::from_millis(interval_ms);
        }
        if let Some(timeout_ms) = settings.pong_timeout_ms {
            options.websocket_pong_timeout = Duration::from_millis(timeout_ms);
        }
        if !self.has_flag(CHECKPOINTS_FLAG) {
            options.replica_refusal = Some(REPLICA_REFUSAL.into());
        }
        options.checkpoints_during_moves = self.has_flag(CHECKPOINTS_DURING_MOVES_FLAG);
        if self.has_flag(ANSWERS_PINGS_FLAG) {
            options.ping_handling = PingHandling::Manual;
        } else if self.has_flag(GETS_PINGS_FLAG) {
            options.ping_handling = PingHandling::Observed;
        }
    }

    fn has_flag(&self, flag: u64) -> bool {
        self.flags & flag != 0
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn decode_hello(lowest_version: u64, numbers: &[u64], settings: &str) -> Result<Hello> {
        let numbers = numbers.iter().flat_map(|number| number.to_le_bytes());
        let payload: Vec<_> = numbers.chain(settings.bytes()).collect();
        Hello::decode(Frame {
            frame_type: Reply::Hello as u8,
            id: lowest_version,
            payload: &payload,
        })
    }

    #[test]
    fn highest_common_version_is_chosen() {
        let greetings: [(u64, &[u64], u64); 5] =
            [(1, &[2, 0], 2), (2, &[2, 3], 2), (2, &[], 2), (3, &[3], 3), (1, &[99], 3)];
        for (lowest_version, numbers, expected) in greetings {
            assert_eq!(decode_hello(lowest_version, numbers, "").unwrap().version, expected);
        }
        for version in [0, 1, 99] {
            let error = decode_hello(version, &[], "").unwrap_err().to_string();
            assert!(error.contains(&format!("version {version} is not supported")), "{error}");
        }
    }

    #[test]
    fn settings_replace_the_default_limits() {
        let settings =
            r#"{"message_limit_bytes":9000000,"request_body_limit_bytes":9000000000,"new":1}"#;
        let mut options = Options::default();
        decode_hello(3, &[3, GETS_PINGS_FLAG], settings).unwrap().apply_settings(&mut options);
        assert_eq!(options.message_limit_bytes, 9_000_000);
        assert_eq!(options.backlog_limit_bytes, Options::default().backlog_limit_bytes + 9_000_000);
        assert_eq!(options.request_body_limit_bytes, MAX_LIMIT_BYTES);
        assert_eq!(options.ping_handling, PingHandling::Observed);
        assert!(decode_hello(3, &[3, 0], r#"{"message_limit_bytes":-1}"#).is_err());
    }
}
