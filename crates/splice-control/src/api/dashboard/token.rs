//! A session's token: its expiry and the HMAC of that, in hexadecimal.

use aws_lc_rs::hmac;

pub(super) fn sign_token(key: &hmac::Key, expires_at_ms: u64) -> String {
    let expiry = expires_at_ms.to_be_bytes();
    hex::encode([&expiry, hmac::sign(key, &expiry).as_ref()].concat())
}

pub(super) fn is_token_valid(key: &hmac::Key, token: &str, now_ms: u64) -> bool {
    hex::decode(token).unwrap_or_default().split_first_chunk().is_some_and(|(expiry, tag)| {
        hmac::verify(key, expiry, tag).is_ok() && u64::from_be_bytes(*expiry) > now_ms
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_key(secret: &str) -> hmac::Key {
        hmac::Key::new(hmac::HMAC_SHA256, secret.as_bytes())
    }

    #[test]
    fn token_needs_the_right_key_and_a_future_expiry() {
        let key = create_key("own");
        assert!(is_token_valid(&key, &sign_token(&key, 6), 5));
        assert!(!is_token_valid(&key, &sign_token(&key, 5), 5));
        assert!(!is_token_valid(&key, &sign_token(&create_key("other"), 6), 5));
    }

    proptest::proptest! {
        #[test]
        fn arbitrary_token_is_refused(token in "[0-9a-f]{0,90}|.*") {
            assert!(!is_token_valid(&create_key("own"), &token, 5));
        }
    }
}
