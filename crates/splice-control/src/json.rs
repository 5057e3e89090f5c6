//! Encodes the JSON of responses and watch events.

use serde::Serialize;

pub(crate) fn encode_json(value: &impl Serialize) -> Vec<u8> {
    serde_json::to_vec(value).expect("API types have only string keys")
}
