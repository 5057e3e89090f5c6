//! Frames of a 32-bit index, a 32-bit length and a payload. A tunnel's frames name a client. A host
//! link's frames name one of the host's services and carry a part of its tunnel.

const HEADER_LEN: usize = 8;

pub fn append_frame(output: &mut Vec<u8>, index: usize, payload: &[u8]) {
    output.extend_from_slice(&((index as u64) << 32 | payload.len() as u64).to_be_bytes());
    output.extend_from_slice(payload);
}

/// Splits a byte stream into frames.
#[derive(Default)]
pub struct Decoder {
    partial_input: Vec<u8>,
}

impl Decoder {
    pub fn decode_frames(&mut self, data: &[u8], mut handle_frame: impl FnMut(usize, &[u8])) {
        let mut joined = std::mem::take(&mut self.partial_input);
        let mut input = data;
        if !joined.is_empty() {
            joined.extend_from_slice(data);
            input = &joined;
        }
        while let Some((header, body)) = input.split_first_chunk::<HEADER_LEN>()
            && let header = u64::from_be_bytes(*header)
            && let Some((payload, remainder)) = body.split_at_checked(header as u32 as usize)
        {
            handle_frame((header >> 32) as usize, payload);
            input = remainder;
        }
        self.partial_input = input.to_vec();
    }
}

#[test]
fn frames_survive_every_chunk_length() {
    let expected = [(3, b"first".to_vec()), (70_000, b"second".to_vec())];
    let mut encoded = Vec::new();
    expected.iter().for_each(|(index, payload)| append_frame(&mut encoded, *index, payload));
    for chunk_len in 1..=encoded.len() {
        let (mut decoder, mut frames) = (Decoder::default(), Vec::new());
        for chunk in encoded.chunks(chunk_len) {
            decoder.decode_frames(chunk, |index, payload| frames.push((index, payload.to_vec())));
        }
        assert_eq!(frames, expected);
    }
}
