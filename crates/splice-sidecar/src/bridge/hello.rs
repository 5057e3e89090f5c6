//! The service's first frame: its protocol versions, flags and settings.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bytes::Buf;
use serde::{Deserialize, Serialize};
use splice_sdk::{Options, PingHandling};

use super::frame::{
    ALLOWS_ROLLOUTS_FLAG, ANSWERS_PINGS_FLAG, ANSWERS_REQUESTS_FLAG, ANSWERS_UPGRADES_FLAG,
    CHECKPOINTS_FLAG, DEFAULT_TIMEOUTS, Frame, GETS_PINGS_FLAG, IMAGE_FLAG, MAX_PAYLOAD_BYTES,
    PROTOCOL_VERSION, Reply, Timeouts,
};

const MIN_VERSION: u64 = Version::V3 as u64;
/// In version 3, the libraries of release 0.3.0 lack this flag, and cannot checkpoint in a move.
const CHECKPOINTS_DURING_MOVES_FLAG: u64 = 32;
/// In the payload of version 3's `Version`: `Finish` may carry the status of a Close frame.
const FINISH_STATUS_FLAG: u64 = 1;
const REPLICA_REFUSAL: &str = "its program takes no checkpoints: only the Rust, Python and TypeScript \
 libraries do, without an adapter or a moved subscription";
/// How far the freeze hook of an aborted move may stall clients beyond the freeze timeout.
const FREEZE_HOOK_GRACE_MS: u64 = 300;
const MAX_ROLLOUT_OPTION_BYTES: usize = 128;
/// Leaves room in a frame for the head of a request.
const MAX_LIMIT_BYTES: usize = MAX_PAYLOAD_BYTES - (1 << 20);

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Version {
    /// That of release 0.4.0, without request ids and `Quiesce`.
    V3 = 3,
    V4 = 4,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Hello {
    /// The highest version that both sides speak.
    pub version: Version,
    flags: u64,
    settings: Settings,
}

#[derive(Debug, Default, Serialize, Deserialize)]
struct Settings {
    message_limit_bytes: Option<usize>,
    request_body_limit_bytes: Option<usize>,
    backlog_limit_bytes: Option<usize>,
    ping_interval_ms: Option<u64>,
    pong_timeout_ms: Option<u64>,
    /// How a program sets `ALLOWS_ROLLOUTS_FLAG`, for a refusal.
    rollout_option: Option<String>,
}

impl Hello {
    pub(super) fn decode(Frame { frame_type, id, mut payload }: Frame<'_>) -> Result<Self> {
        ensure!(frame_type == Reply::Hello as u8, "expected a hello, got frame type {frame_type}");
        let highest_version = payload.try_get_u64_le().unwrap_or(id).max(id);
        let version = highest_version.min(PROTOCOL_VERSION);
        ensure!(
            version >= id.max(MIN_VERSION),
            "protocol version {} is not supported; expected {MIN_VERSION} to {PROTOCOL_VERSION}",
            version.max(id)
        );
        let version = if version == MIN_VERSION { Version::V3 } else { Version::V4 };
        let mut flags = payload.try_get_u64_le().unwrap_or(0);
        if version == Version::V3 && flags & CHECKPOINTS_DURING_MOVES_FLAG == 0 {
            flags &= !CHECKPOINTS_FLAG;
        }
        let settings: Settings = match payload {
            [] => Settings::default(),
            json => serde_json::from_slice(json).context("the hello has invalid settings")?,
        };
        let option_bytes = settings.rollout_option.as_ref().map_or(0, String::len);
        ensure!(
            option_bytes <= MAX_ROLLOUT_OPTION_BYTES,
            "rollout_option has {option_bytes} bytes, expected at most {MAX_ROLLOUT_OPTION_BYTES}"
        );
        Ok(Self { version, flags, settings })
    }

    /// Returns the payload of `Version`, which has every timeout that the service applies.
    pub fn encode_answer(&self, freeze_timeout: Duration) -> Result<Vec<u8>> {
        if self.version == Version::V3 {
            return Ok(FINISH_STATUS_FLAG.to_le_bytes().into());
        }
        let (freeze_ms, age_ms) =
            (freeze_timeout.as_millis() as u64, DEFAULT_TIMEOUTS.blocking_age_ms);
        Ok(serde_json::to_vec(&Timeouts {
            refusal_age_ms: age_ms.max(freeze_ms),
            // The rest of the pause is for the snapshot, because SIGTERM may allow no second attempt.
            interrupt_ms: age_ms.min(freeze_ms * 2 / 5),
            freeze_hook_ms: freeze_ms + FREEZE_HOOK_GRACE_MS,
            ..DEFAULT_TIMEOUTS
        })?)
    }

    /// Returns whether the service itself answers WebSocket upgrades, or other HTTP requests.
    pub fn answers_requests(&self, is_upgrade: bool) -> bool {
        self.has_flag(if is_upgrade { ANSWERS_UPGRADES_FLAG } else { ANSWERS_REQUESTS_FLAG })
    }

    /// Returns whether the service moves as a process image while its program stays the same.
    pub fn is_adapter(&self) -> bool {
        self.has_flag(IMAGE_FLAG)
    }

    pub fn allows_rollouts(&self) -> bool {
        self.has_flag(ALLOWS_ROLLOUTS_FLAG)
    }

    /// Returns why the service takes no declared state from an adapter, if so. `image_refusal` is
    /// why the move carries no image, unless the reason is a new program.
    pub fn describe_refusal(&self, image_refusal: Option<&str>) -> Option<String> {
        let option = self.settings.rollout_option.as_deref().unwrap_or("its option for rollouts");
        let advice = format!("add {option}, and declare the state that must continue");
        (self.is_adapter() && !self.allows_rollouts()).then(|| match image_refusal {
            Some(cause) => format!(
                "the program has not opted in to moves without a process image: {advice}. It has \
                 no image because {cause}"
            ),
            None => format!(
                "the new program has not opted in to rollouts, which reset undeclared state: \
                 {advice}; or force the rollout, which resets all clients"
            ),
        })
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
        options.checkpoints_during_moves = true;
        options.restarts_if_forced = self.is_adapter();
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
        let greetings: [(u64, &[u64], Version); 4] = [
            (1, &[3, 0], Version::V3),
            (3, &[], Version::V3),
            (4, &[4], Version::V4),
            (1, &[99], Version::V4),
        ];
        for (lowest_version, numbers, expected) in greetings {
            assert_eq!(decode_hello(lowest_version, numbers, "").unwrap().version, expected);
        }
        for version in [0, 2, 99] {
            let error = decode_hello(version, &[], "").unwrap_err().to_string();
            assert!(error.contains(&format!("version {version} is not supported")), "{error}");
        }
    }

    #[test]
    fn default_timeouts_are_those_of_the_default_freeze_timeout() {
        let answer =
            decode_hello(4, &[], "").unwrap().encode_answer(Options::default().freeze_timeout);
        assert_eq!(answer.unwrap(), serde_json::to_vec(&DEFAULT_TIMEOUTS).unwrap());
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
