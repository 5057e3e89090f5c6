//! Packet protection that also runs the [`FrameScan`]. It is quinn's only hook between decrypting a
//! packet and handling its frames.

use std::{borrow::Borrow, cell::RefCell};

use bytes::BytesMut;
use quinn_proto::crypto::{CryptoError, PacketKey};

use super::{connection_id::has_long_header, frame_scan::FrameScan, input_limits::InputLimits};

/// Of every cipher suite that QUIC version 1 allows (RFC 9001 section 5.3).
const TAG_LEN: usize = 16;

thread_local! {
    /// quinn passes a key nothing that identifies the connection.
    static CURRENT_PACKET: RefCell<PacketState> = RefCell::default();
}

#[derive(Default)]
struct PacketState {
    should_drop_data: bool,
    scan: FrameScan,
}

impl PacketState {
    fn is_accepted(&self) -> bool {
        !self.should_drop_data || (self.scan.data_len == 0 && !self.scan.has_datagram)
    }
}

/// Returns the scan of the 1-RTT packet that `handle_datagram` decrypts, and whether quinn got it.
/// At the memory limit, a packet with stream data or datagrams is dropped unacknowledged.
pub(super) fn scan_decrypted_packets(
    limits: &InputLimits,
    handle_datagram: impl FnOnce(),
) -> (FrameScan, bool) {
    CURRENT_PACKET
        .set(PacketState { should_drop_data: limits.is_memory_full, scan: FrameScan::default() });
    handle_datagram();
    let state = CURRENT_PACKET.take();
    let is_accepted = state.is_accepted();
    (state.scan, is_accepted)
}

pub(super) struct ScanningPacketKey<K>(pub(super) K);

impl<K: Borrow<Box<dyn rustls::quic::PacketKey>> + Send + Sync> PacketKey for ScanningPacketKey<K> {
    fn encrypt(&self, packet_number: u64, buffer: &mut [u8], header_len: usize) {
        self.0.borrow().encrypt(packet_number, buffer, header_len);
    }

    fn decrypt(
        &self,
        packet_number: u64,
        header: &[u8],
        payload: &mut BytesMut,
    ) -> Result<(), CryptoError> {
        self.0.borrow().decrypt(packet_number, header, payload)?;
        if has_long_header(header) {
            // quinn would parse each byte of an Initial's padding as a frame.
            let trimmed_len = FrameScan::default().scan_payload(payload);
            payload.truncate(trimmed_len);
            return Ok(());
        }
        CURRENT_PACKET.with_borrow_mut(|state| {
            let trimmed_len = state.scan.scan_payload(payload);
            payload.truncate(trimmed_len);
            state.is_accepted().then_some(()).ok_or(CryptoError)
        })
    }

    fn tag_len(&self) -> usize {
        TAG_LEN
    }

    fn confidentiality_limit(&self) -> u64 {
        PacketKey::confidentiality_limit(self.0.borrow())
    }

    fn integrity_limit(&self) -> u64 {
        PacketKey::integrity_limit(self.0.borrow())
    }
}
