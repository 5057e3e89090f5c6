//! The TLS record layer after the handshake. The peer has the keys, so its records decrypt. However
//! the ciphertext is split, the reader delivers a prefix of the peer's data, and the same one.
//!
//! The input is a chunk length, a cipher, and records: a content type, a length and a fragment.
#![no_main]

#[path = "../../../crates/splice-io/src/tls/cipher.rs"]
mod cipher;
#[path = "../../../crates/splice-io/src/key_cache.rs"]
mod key_cache;
#[path = "../../../crates/splice-io/src/tls/records.rs"]
mod records;

use cipher::{Algorithm, Cipher, CipherState, RECORD_OVERHEAD, Secrets};
use key_cache::KeyCache;
use records::{ProtocolState, RecordLayer, RecordLayerState};
use rustls::ContentType;

const KEY_UPDATE_PREFIX: [u8; 4] = [24, 0, 0, 1];

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let (chunk_len, input) = splice_fuzz::split_chunk_len(input);
    let Some((&flags, mut input)) = input.split_first() else { return };
    let algorithms = [Algorithm::Aes128Gcm, Algorithm::Aes256Gcm, Algorithm::ChaCha20Poly1305];
    let state = CipherState {
        algorithm: algorithms[usize::from(flags >> 2) % 3],
        is_tls13: flags & 1 != 0,
        sequence_number: 0,
        iv: [1; _],
        secrets: Secrets { key: [2; _], traffic_secret: [3; _] },
    };
    let (mut peer, mut ciphertext, mut data) = (Cipher::new(state.clone()), Vec::new(), Vec::new());
    while let [content_type, len, rest @ ..] = input {
        let fragment;
        (fragment, input) = rest.split_at(rest.len().min((*len).into()));
        // Type 0 stands for bytes that are not encrypted.
        if *content_type == 0 {
            ciphertext.extend(fragment);
            continue;
        }
        let (content_type, mut record) =
            (ContentType::from(*content_type), vec![0; fragment.len() + RECORD_OVERHEAD]);
        record[peer.get_fragment_offset()..][..fragment.len()].copy_from_slice(fragment);
        let record_len = peer.seal_record(content_type, &mut record, fragment.len());
        ciphertext.extend(&record[..record_len]);
        match content_type {
            ContentType::ApplicationData => data.extend(fragment),
            ContentType::Handshake
                if state.is_tls13 && fragment.starts_with(&KEY_UPDATE_PREFIX) =>
            {
                peer.update_key()
            }
            _ => {}
        }
    }
    let protocol = ProtocolState::new(flags & 2 != 0, 1 << 24);
    let state = RecordLayerState { sealer: state.clone(), opener: state, protocol };
    let outcome = read_records(state.clone(), &ciphertext, chunk_len);
    assert!(data.starts_with(&outcome.0));
    assert_eq!(outcome, read_records(state, &ciphertext, ciphertext.len() + 1));
});

/// Returns the data, the alerts for the peer, and whether the input failed. The layer is exported
/// and imported between two chunks.
fn read_records(
    mut state: RecordLayerState,
    ciphertext: &[u8],
    chunk_len: usize,
) -> (Vec<u8>, Vec<u8>, bool) {
    let (mut data, mut alerts, mut input) = (Vec::new(), Vec::new(), Vec::new());
    for chunk in ciphertext.chunks(chunk_len) {
        let mut layer = RecordLayer::new(state, None);
        input.extend(chunk);
        match layer.open_records(&mut input, &mut alerts, |part| data.extend(part)) {
            Ok(_) if layer.is_peer_closed() => break,
            Ok(rest) => input = rest.to_vec(),
            Err(_) => return (data, alerts, true),
        }
        state = layer.export_state();
    }
    (data, alerts, false)
}
