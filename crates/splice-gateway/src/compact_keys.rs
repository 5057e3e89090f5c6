//! QUIC keys that are expanded for each short packet.
//!
//! A connection has four packet keys and two header keys, and each expands to hundreds of bytes.
//! With sparse traffic those are never cached. See `journal/quic-fleet-cost.md`.

use std::sync::LazyLock;

use aws_lc_rs::aead::{self, Aad, LessSafeKey, Nonce};
use parking_lot::Mutex;
use rustls::{
    CipherSuite, Error, SupportedCipherSuite, Tls13CipherSuite,
    crypto::{
        CipherSuiteCommon,
        cipher::{self, AeadKey, Iv},
    },
    quic::{Algorithm, HeaderProtectionKey, PacketKey, Tag},
};
use splice_io::KeyCache;

use crate::certificates::PROVIDER;

/// The provider's cipher suites, with compact packet keys and short ticket nonces.
pub(crate) static CIPHER_SUITES: LazyLock<Vec<SupportedCipherSuite>> = LazyLock::new(|| {
    let suites = PROVIDER.cipher_suites.iter();
    suites.map(|&suite| suite.tls13().and_then(convert_suite).unwrap_or(suite)).collect()
});

/// It ignores the bytes of a key beyond the cipher's key length.
#[derive(Clone, Copy)]
struct CompactAlgorithm(&'static Parameters);

struct Parameters {
    header: &'static aead::quic::Algorithm,
    aead: &'static aead::Algorithm,
    confidentiality_limit: u64,
    integrity_limit: u64,
}

struct CompactKey {
    parameters: &'static Parameters,
    key: AeadKey,
    iv: Iv,
    /// Never contended. rustls requires a key to be `Sync`.
    cache: Mutex<KeyCache>,
}

/// A header protection key that is expanded for each packet.
struct CompactHeaderKey {
    algorithm: &'static aead::quic::Algorithm,
    key: AeadKey,
}

fn convert_suite(suite: &'static Tls13CipherSuite) -> Option<SupportedCipherSuite> {
    // The limits are those of RFC 9001 section 6.6.
    let (aead, header, confidentiality_limit, integrity_limit) = match suite.common.suite {
        CipherSuite::TLS13_AES_128_GCM_SHA256 => {
            (&aead::AES_128_GCM, &aead::quic::AES_128, 1 << 23, 1 << 52)
        }
        CipherSuite::TLS13_AES_256_GCM_SHA384 => {
            (&aead::AES_256_GCM, &aead::quic::AES_256, 1 << 23, 1 << 52)
        }
        CipherSuite::TLS13_CHACHA20_POLY1305_SHA256 => {
            (&aead::CHACHA20_POLY1305, &aead::quic::CHACHA20, u64::MAX, 1 << 36)
        }
        _ => return None,
    };
    let parameters = Parameters { header, aead, confidentiality_limit, integrity_limit };
    let algorithm = CompactAlgorithm(Box::leak(parameters.into()));
    let mut suite = Tls13CipherSuite {
        common: CipherSuiteCommon { ..suite.common },
        quic: Some(Box::leak(Box::new(algorithm))),
        ..*suite
    };
    crate::ticket_nonce::wrap_suite(&mut suite);
    Some(SupportedCipherSuite::Tls13(Box::leak(suite.into())))
}

impl Algorithm for CompactAlgorithm {
    fn packet_key(&self, key: AeadKey, iv: Iv) -> Box<dyn PacketKey> {
        Box::new(CompactKey { parameters: self.0, key, iv, cache: Mutex::default() })
    }

    fn header_protection_key(&self, key: AeadKey) -> Box<dyn HeaderProtectionKey> {
        Box::new(CompactHeaderKey { algorithm: self.0.header, key })
    }

    fn aead_key_len(&self) -> usize {
        self.0.aead.key_len()
    }
}

impl CompactHeaderKey {
    /// Adds the protection of RFC 9001 section 5.4.1, or removes it if `is_protected`.
    fn apply_mask(
        &self,
        sample: &[u8],
        first_byte: &mut u8,
        packet_number: &mut [u8],
        is_protected: bool,
    ) -> Result<(), Error> {
        let key_bytes = &self.key.as_ref()[..self.algorithm.key_len()];
        let key = aead::quic::HeaderProtectionKey::new(self.algorithm, key_bytes);
        let (Ok([first_mask, number_mask @ ..]), ..=4) =
            (key.and_then(|key| key.new_mask(sample)), packet_number.len())
        else {
            return Err(Error::General("sample or packet_number has an invalid length".into()));
        };
        let is_long_header = *first_byte & 0x80 != 0;
        let result_byte = *first_byte ^ (first_mask & if is_long_header { 0x0f } else { 0x1f });
        let plain_byte = if is_protected { result_byte } else { *first_byte };
        let number_mask = &number_mask[..=usize::from(plain_byte & 0x03)];
        packet_number.iter_mut().zip(number_mask).for_each(|(byte, mask)| *byte ^= mask);
        *first_byte = result_byte;
        Ok(())
    }
}

impl HeaderProtectionKey for CompactHeaderKey {
    fn encrypt_in_place(
        &self,
        sample: &[u8],
        first_byte: &mut u8,
        packet_number: &mut [u8],
    ) -> Result<(), Error> {
        self.apply_mask(sample, first_byte, packet_number, false)
    }

    fn decrypt_in_place(
        &self,
        sample: &[u8],
        first_byte: &mut u8,
        packet_number: &mut [u8],
    ) -> Result<(), Error> {
        self.apply_mask(sample, first_byte, packet_number, true)
    }

    fn sample_len(&self) -> usize {
        self.algorithm.sample_len()
    }
}

impl CompactKey {
    fn apply_key<T>(
        &self,
        packet_number: u64,
        payload_len: usize,
        operation: impl FnOnce(&LessSafeKey, Nonce) -> T,
    ) -> T {
        let nonce = Nonce::assume_unique_for_key(cipher::Nonce::new(&self.iv, packet_number).0);
        let aead = self.parameters.aead;
        let key = &self.key.as_ref()[..aead.key_len()];
        self.cache.lock().apply_key(aead, key, payload_len, |key| operation(key, nonce))
    }
}

impl PacketKey for CompactKey {
    fn encrypt_in_place(
        &self,
        packet_number: u64,
        header: &[u8],
        payload: &mut [u8],
    ) -> Result<Tag, Error> {
        let result = self.apply_key(packet_number, payload.len(), |key, nonce| {
            key.seal_in_place_separate_tag(nonce, Aad::from(header), payload)
        });
        result.map(|tag| tag.as_ref().into()).map_err(|_| Error::EncryptError)
    }

    fn decrypt_in_place<'a>(
        &self,
        packet_number: u64,
        header: &[u8],
        payload: &'a mut [u8],
    ) -> Result<&'a [u8], Error> {
        let result = self.apply_key(packet_number, payload.len(), |key, nonce| {
            key.open_in_place(nonce, Aad::from(header), payload)
        });
        Ok(result.map_err(|_| Error::DecryptError)?)
    }

    fn tag_len(&self) -> usize {
        self.parameters.aead.tag_len()
    }

    fn confidentiality_limit(&self) -> u64 {
        self.parameters.confidentiality_limit
    }

    fn integrity_limit(&self) -> u64 {
        self.parameters.integrity_limit
    }
}

#[cfg(test)]
mod tests {
    use rustls::{Side, quic::Version};

    use super::*;

    fn derive_key(suite: &SupportedCipherSuite) -> Option<Box<dyn PacketKey>> {
        Some(suite.tls13()?.quic_suite()?.keys(b"id", Side::Server, Version::V1).local.packet)
    }

    #[test]
    fn compact_header_key_equals_the_original_key() {
        let derive_header_key = |suite: &SupportedCipherSuite| {
            Some(suite.tls13()?.quic_suite()?.keys(b"id", Side::Server, Version::V1).local.header)
        };
        let [compact_keys, original_keys] = [&*CIPHER_SUITES, &PROVIDER.cipher_suites]
            .map(|suites| suites.iter().filter_map(derive_header_key).collect::<Vec<_>>());
        assert_eq!(compact_keys.len(), 3);
        for (compact, original) in compact_keys.iter().zip(&original_keys) {
            assert_eq!(compact.sample_len(), original.sample_len());
            for first_byte in 0..=u8::MAX {
                for (sample_len, number_len) in [(16, 1), (16, 4), (16, 5), (15, 4)] {
                    let sample = vec![first_byte; sample_len];
                    let [actual, expected] = [compact, original].map(|key| {
                        let mut sent = (first_byte, vec![7; number_len]);
                        let mut received = sent.clone();
                        let results = [
                            key.encrypt_in_place(&sample, &mut sent.0, &mut sent.1),
                            key.decrypt_in_place(&sample, &mut received.0, &mut received.1),
                        ];
                        (results.map(|result| result.is_ok()), sent, received)
                    });
                    assert_eq!(actual, expected);
                }
            }
        }
    }

    #[test]
    fn compact_key_equals_the_original_key() {
        let [compact_keys, original_keys] = [&*CIPHER_SUITES, &PROVIDER.cipher_suites]
            .map(|suites| suites.iter().filter_map(derive_key).collect::<Vec<_>>());
        assert_eq!(compact_keys.len(), 3);
        for (compact, original) in compact_keys.iter().zip(&original_keys) {
            assert_eq!(size_of_val(&**compact), size_of::<CompactKey>());
            assert_eq!(compact.confidentiality_limit(), original.confidentiality_limit());
            assert_eq!(compact.integrity_limit(), original.integrity_limit());
            for (number, payload_len) in (0..).zip([20, 1200, 1200, 20, 20]) {
                let plaintext = vec![7; payload_len];
                let [mut packet, expected] = [compact, original].map(|key| {
                    let mut payload = plaintext.clone();
                    let tag = key.encrypt_in_place(number, b"header", &mut payload).unwrap();
                    [&payload, tag.as_ref()].concat()
                });
                assert_eq!(packet, expected);
                assert!(compact.decrypt_in_place(number, b"forged", &mut packet.clone()).is_err());
                assert_eq!(
                    compact.decrypt_in_place(number, b"header", &mut packet).unwrap(),
                    plaintext
                );
            }
        }
    }
}
