//! Packet protection that also removes the padding of a client's MTU probes. quinn would parse each
//! padding byte as a frame, which is a tenth of a new connection's cost.

use bytes::BytesMut;
use quinn_proto::crypto::{CryptoError, PacketKey};

/// Of every cipher suite that QUIC version 1 allows (RFC 9001 section 5.3).
const TAG_LEN: usize = 16;
/// The types of PING and IMMEDIATE_ACK, which have no fields.
const PROBE_FRAME_TYPES: [u8; 2] = [0x01, 0x1f];

pub(super) struct TrimmingPacketKey(pub(super) Box<dyn rustls::quic::PacketKey>);

impl PacketKey for TrimmingPacketKey {
    fn encrypt(&self, packet_number: u64, buffer: &mut [u8], header_len: usize) {
        self.0.encrypt(packet_number, buffer, header_len);
    }

    fn decrypt(
        &self,
        packet_number: u64,
        header: &[u8],
        payload: &mut BytesMut,
    ) -> Result<(), CryptoError> {
        self.0.decrypt(packet_number, header, payload)?;
        payload.truncate(get_trimmed_len(payload));
        Ok(())
    }

    fn tag_len(&self) -> usize {
        TAG_LEN
    }

    fn confidentiality_limit(&self) -> u64 {
        PacketKey::confidentiality_limit(&self.0)
    }

    fn integrity_limit(&self) -> u64 {
        PacketKey::integrity_limit(&self.0)
    }
}

/// Returns the length of a probe without its padding, or the whole length of any other `payload`.
fn get_trimmed_len(payload: &[u8]) -> usize {
    let frame_count = payload.iter().take_while(|byte| PROBE_FRAME_TYPES.contains(byte)).count();
    let is_probe = frame_count > 0 && payload[frame_count..].iter().all(|&byte| byte == 0);
    if is_probe { frame_count } else { payload.len() }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_padding_of_a_probe_is_removed() {
        assert_eq!(get_trimmed_len(&[0x01, 0x1f, 0, 0, 0]), 2);
        let ping_and_stream_of_zeros = [0x01, 0x08, 0, 0, 0];
        for payload in [&ping_and_stream_of_zeros[..], &[0x01, 0, 0x08, 0, 0], &[0, 0], &[]] {
            assert_eq!(get_trimmed_len(payload), payload.len());
        }
    }
}
