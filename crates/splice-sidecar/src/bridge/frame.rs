//! The frames of the sidecar protocol. `docs/contributing/sidecar-protocol.md` is the specification.

#[path = "protocol.rs"]
mod protocol;

use anyhow::{Result, ensure};
use bytes::{Buf, BufMut};

pub(super) use self::protocol::*;

/// Payload length (u32), type (u8) and id (u64), little-endian.
const HEADER_BYTES: usize = 13;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) struct Frame<'a> {
    pub frame_type: u8,
    pub id: u64,
    pub payload: &'a [u8],
}

impl<'a> Frame<'a> {
    /// Decodes the first frame of `input` and advances past it. Returns `None` if it is incomplete.
    pub fn decode(input: &mut &'a [u8]) -> Result<Option<Self>> {
        let Some((mut header, rest)) = input.split_at_checked(HEADER_BYTES) else {
            return Ok(None);
        };
        let length = header.get_u32_le() as usize;
        ensure!(length <= MAX_PAYLOAD_BYTES, "payload length {length} exceeds {MAX_PAYLOAD_BYTES}");
        let Some((payload, rest)) = rest.split_at_checked(length) else { return Ok(None) };
        *input = rest;
        Ok(Some(Self { frame_type: header.get_u8(), id: header.get_u64_le(), payload }))
    }
}

impl Event {
    /// Appends a frame of this type to `output`.
    pub fn encode(self, id: u64, payload: &[u8], output: &mut impl BufMut) {
        output.put_u32_le(payload.len() as u32);
        output.put_u8(self as u8);
        output.put_u64_le(id);
        output.put_slice(payload);
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    const GOLDEN_FRAMES: &str = include_str!("../../../../sdk/conformance/golden/version-1.txt");

    #[test]
    fn version_1_frames_keep_their_types_and_layout() {
        let lines: Vec<_> = GOLDEN_FRAMES.lines().filter(|line| !line.starts_with('#')).collect();
        assert_eq!(lines.len(), 51);
        for line in lines {
            let [sender, name, hex] = line.split(' ').collect::<Vec<_>>().try_into().unwrap();
            let parse_byte = |index| u8::from_str_radix(&hex[index..index + 2], 16).unwrap();
            let bytes: Vec<_> = (0..hex.len()).step_by(2).map(parse_byte).collect();
            let Frame { frame_type, id, payload } =
                Frame::decode(&mut &bytes[..]).unwrap().unwrap();
            assert_eq!(id.to_le_bytes(), bytes[5..13], "{name}");
            assert_eq!(payload, &bytes[13..], "{name}");
            let decoded_name = if sender == "sidecar" {
                let (event, mut encoded) = (Event::from_repr(frame_type).unwrap(), Vec::new());
                event.encode(id, payload, &mut encoded);
                assert_eq!(encoded, bytes, "{name}");
                format!("{event:?}")
            } else if let Some(command) = Command::from_repr(frame_type) {
                format!("{command:?}")
            } else {
                format!("{:?}", Reply::from_repr(frame_type).unwrap())
            };
            assert_eq!(decoded_name, name);
        }
    }

    proptest! {
        #[test]
        fn frame_decodes_only_when_complete(id: u64, payload: Vec<u8>) {
            let mut encoded = Vec::new();
            Event::Data.encode(id, &payload, &mut encoded);
            for length in 0..encoded.len() {
                prop_assert_eq!(Frame::decode(&mut &encoded[..length]).unwrap(), None);
            }
            let expected = Frame { frame_type: Event::Data as u8, id, payload: &payload };
            prop_assert_eq!(Frame::decode(&mut &encoded[..]).unwrap(), Some(expected));
        }

        #[test]
        fn arbitrary_input_does_not_panic(bytes in prop::collection::vec(prop_oneof![Just(0), any::<u8>()], 0..400)) {
            let mut input = &bytes[..];
            while let Ok(Some(_)) = Frame::decode(&mut input) {}
        }
    }
}
