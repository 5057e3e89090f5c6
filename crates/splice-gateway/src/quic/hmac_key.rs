//! HMAC-SHA256 for connection IDs and reset tokens, of which a connection needs over a dozen.
//! aws-lc takes longer to copy its context than to hash so few bytes.

use hmac::{Hmac, KeyInit, Mac};
use quinn_proto::crypto::{self, CryptoError};
use sha2::Sha256;

const TAG_LEN: usize = 32;

#[derive(Clone)]
pub(super) struct HmacKey(Hmac<Sha256>);

impl HmacKey {
    pub(super) fn new(key: &[u8]) -> Self {
        Self(Hmac::new_from_slice(key).expect("HMAC accepts a key of any length"))
    }

    pub(super) fn compute_tag(&self, data: &[u8]) -> [u8; TAG_LEN] {
        self.0.clone().chain_update(data).finalize().into_bytes().into()
    }
}

impl crypto::HmacKey for HmacKey {
    fn sign(&self, data: &[u8], tag: &mut [u8]) {
        tag.copy_from_slice(&self.compute_tag(data));
    }

    fn signature_len(&self) -> usize {
        TAG_LEN
    }

    fn verify(&self, data: &[u8], tag: &[u8]) -> Result<(), CryptoError> {
        self.0.clone().chain_update(data).verify_slice(tag).map_err(|_| CryptoError)
    }
}

#[test]
fn tag_equals_that_of_earlier_releases() {
    use aws_lc_rs::hmac::{HMAC_SHA256, Key, sign};

    let expected = sign(&Key::new(HMAC_SHA256, &[7; 32]), b"id");
    assert_eq!(HmacKey::new(&[7; 32]).compute_tag(b"id"), expected.as_ref());
}
