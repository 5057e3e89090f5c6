//! The protection of one direction's records: RFC 8446 section 5 for TLS 1.3, and RFC 5288 and
//! RFC 7905 for TLS 1.2.

use aws_lc_rs::{
    aead::{self, Aad, LessSafeKey, NONCE_LEN, Nonce},
    hkdf,
};
use rustls::{ContentType, Error, PeerMisbehaved};
use serde::{Deserialize, Serialize};
use zeroize::Zeroize;

use crate::KeyCache;

pub(super) const HEADER_LEN: usize = 5;
pub(super) const MAX_FRAGMENT_LEN: usize = 16 * 1024;
/// Upper bound on a record's header, explicit nonce, content type and tag.
pub(super) const RECORD_OVERHEAD: usize = 32;
pub(super) const MAX_KEY_LEN: usize = 32;
pub(super) const MAX_SECRET_LEN: usize = 48;
const TAG_LEN: usize = 16;
const EXPLICIT_NONCE_LEN: usize = 8;

/// In TLS 1.3 the AEAD algorithm also determines the hash.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Algorithm {
    Aes128Gcm,
    Aes256Gcm,
    ChaCha20Poly1305,
}

/// Everything that a [`Cipher`] is built from.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct CipherState {
    pub(super) algorithm: Algorithm,
    pub(super) is_tls13: bool,
    /// Of the next record, and so the number of records that the key has protected.
    pub(super) sequence_number: u64,
    pub(super) iv: [u8; NONCE_LEN],
    pub(super) secrets: Secrets,
}

/// Each array is padded with zeros.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Secrets {
    pub(super) key: [u8; MAX_KEY_LEN],
    /// The TLS 1.3 traffic secret, from which the next key is derived.
    #[serde(with = "serde_bytes")]
    pub(super) traffic_secret: [u8; MAX_SECRET_LEN],
}

pub(super) struct Cipher {
    key_cache: KeyCache,
    pub(super) state: CipherState,
}

impl Cipher {
    pub(super) fn new(state: CipherState) -> Self {
        Self { key_cache: KeyCache::default(), state }
    }

    /// Returns the offset of the fragment in a record.
    pub(super) fn get_fragment_offset(&self) -> usize {
        let is_nonce_implicit =
            self.state.is_tls13 || self.state.algorithm == Algorithm::ChaCha20Poly1305;
        HEADER_LEN + if is_nonce_implicit { 0 } else { EXPLICIT_NONCE_LEN }
    }

    /// Encrypts the `fragment_len` bytes at [`Self::get_fragment_offset`] in `buffer`, and completes
    /// the record around them. Returns the record's length.
    pub(super) fn seal_record(
        &mut self,
        mut content_type: ContentType,
        buffer: &mut [u8],
        fragment_len: usize,
    ) -> usize {
        let (start, nonce) = (self.get_fragment_offset(), self.compute_nonce());
        let mut end = start + fragment_len;
        if self.state.is_tls13 {
            buffer[end] = content_type.into();
            (content_type, end) = (ContentType::ApplicationData, end + 1);
        }
        let [high, low] = ((end + TAG_LEN - HEADER_LEN) as u16).to_be_bytes();
        let header = [content_type.into(), 3, 3, high, low];
        buffer[..HEADER_LEN].copy_from_slice(&header);
        if start > HEADER_LEN {
            buffer[HEADER_LEN..start].copy_from_slice(&nonce[NONCE_LEN - EXPLICIT_NONCE_LEN..]);
        }
        let tls12_aad = self.encode_tls12_aad(&header, fragment_len);
        let aad = Aad::from(if self.state.is_tls13 { &header[..] } else { &tls12_aad });
        let nonce = Nonce::assume_unique_for_key(nonce);
        let tag = self.apply_key(end, |key| {
            key.seal_in_place_separate_tag(nonce, aad, &mut buffer[start..end])
        });
        let tag = tag.expect("a fragment is within the algorithm's length limit");
        buffer[end..end + TAG_LEN].copy_from_slice(tag.as_ref());
        self.state.sequence_number += 1;
        end + TAG_LEN
    }

    /// Decrypts the complete `record` in place, and returns its content type and fragment.
    pub(super) fn open_record<'a>(
        &mut self,
        record: &'a mut [u8],
    ) -> Result<(ContentType, &'a [u8]), Error> {
        let (start, mut nonce) = (self.get_fragment_offset(), self.compute_nonce());
        let plaintext_len = record.len().checked_sub(start + TAG_LEN).ok_or(Error::DecryptError)?;
        if plaintext_len > MAX_FRAGMENT_LEN + usize::from(self.state.is_tls13) {
            return Err(Error::PeerSentOversizedRecord);
        }
        let (prefix, body) = record.split_at_mut(start);
        if start > HEADER_LEN {
            nonce[NONCE_LEN - EXPLICIT_NONCE_LEN..].copy_from_slice(&prefix[HEADER_LEN..]);
        }
        let tls12_aad = self.encode_tls12_aad(prefix, plaintext_len);
        let aad = Aad::from(if self.state.is_tls13 { &*prefix } else { &tls12_aad });
        let nonce = Nonce::assume_unique_for_key(nonce);
        let plaintext = self.apply_key(plaintext_len, |key| key.open_in_place(nonce, aad, body));
        let plaintext = plaintext.map_err(|_| Error::DecryptError)?;
        self.state.sequence_number += 1;
        if !self.state.is_tls13 {
            return Ok((prefix[0].into(), plaintext));
        }
        let type_index = plaintext.iter().rposition(|&byte| byte != 0);
        let type_index = type_index.ok_or(PeerMisbehaved::IllegalTlsInnerPlaintext)?;
        Ok((plaintext[type_index].into(), &plaintext[..type_index]))
    }

    /// Changes to the next TLS 1.3 key (RFC 8446 section 7.2).
    pub(super) fn update_key(&mut self) {
        let mut state = self.state.clone();
        state.secrets.traffic_secret = state.expand_label("traffic upd", state.get_secret_len());
        state.secrets.key = state.expand_label("key", state.algorithm.get_aead().key_len());
        (state.iv, state.sequence_number) = (state.derive_iv(), 0);
        *self = Self::new(state);
    }

    fn apply_key<T>(&mut self, record_len: usize, operation: impl FnOnce(&LessSafeKey) -> T) -> T {
        let CipherState { algorithm, secrets, .. } = &self.state;
        self.key_cache.apply_key(algorithm.get_aead(), &secrets.key, record_len, operation)
    }

    fn compute_nonce(&self) -> [u8; NONCE_LEN] {
        let (mut nonce, sequence_bytes) = (self.state.iv, self.state.sequence_number.to_be_bytes());
        for (byte, sequence_byte) in nonce.iter_mut().rev().zip(sequence_bytes.iter().rev()) {
            *byte ^= sequence_byte;
        }
        nonce
    }

    fn encode_tls12_aad(&self, header: &[u8], fragment_len: usize) -> [u8; 8 + HEADER_LEN] {
        let mut aad = [0; _];
        aad[..8].copy_from_slice(&self.state.sequence_number.to_be_bytes());
        aad[8..11].copy_from_slice(&header[..3]);
        aad[11..].copy_from_slice(&(fragment_len as u16).to_be_bytes());
        aad
    }
}

impl CipherState {
    /// Returns the IV that belongs to the traffic secret.
    pub(super) fn derive_iv(&self) -> [u8; NONCE_LEN] {
        self.expand_label("iv", NONCE_LEN)
    }

    fn get_secret_len(&self) -> usize {
        hkdf::KeyType::len(&self.algorithm.get_hkdf())
    }

    /// `HKDF-Expand-Label` of the traffic secret with an empty context, padded with zeros.
    fn expand_label<const N: usize>(&self, label: &str, output_len: usize) -> [u8; N] {
        struct OutputLen(usize);
        impl hkdf::KeyType for OutputLen {
            fn len(&self) -> usize {
                self.0
            }
        }
        const PREFIX: &[u8] = b"tls13 ";
        let secret = &self.secrets.traffic_secret[..self.get_secret_len()];
        let lengths = [0, output_len as u8, (PREFIX.len() + label.len()) as u8];
        let mut output = [0; N];
        hkdf::Prk::new_less_safe(self.algorithm.get_hkdf(), secret)
            .expand(&[&lengths, PREFIX, label.as_bytes(), &[0]], OutputLen(output_len))
            .and_then(|material| material.fill(&mut output[..output_len]))
            .expect("output_len is at most the length of one hash");
        output
    }
}

impl Algorithm {
    fn get_aead(self) -> &'static aead::Algorithm {
        match self {
            Self::Aes128Gcm => &aead::AES_128_GCM,
            Self::Aes256Gcm => &aead::AES_256_GCM,
            Self::ChaCha20Poly1305 => &aead::CHACHA20_POLY1305,
        }
    }

    fn get_hkdf(self) -> hkdf::Algorithm {
        if self == Self::Aes256Gcm { hkdf::HKDF_SHA384 } else { hkdf::HKDF_SHA256 }
    }
}

impl Drop for Secrets {
    fn drop(&mut self) {
        self.key.zeroize();
        self.traffic_secret.zeroize();
    }
}

/// Returns the length of the record that starts `input`, once its header is complete.
pub(super) fn get_record_len(input: &[u8]) -> Option<usize> {
    let &[.., high, low] = input.first_chunk::<HEADER_LEN>()?;
    Some(HEADER_LEN + usize::from(u16::from_be_bytes([high, low])))
}
