//! Masks the values of a service's environment in its output.

use std::collections::HashSet;

use crate::report::REASON_MARKERS;

/// Shorter values and words, such as `1` or `off`, would mask unrelated text.
const MIN_WORD_BYTES: usize = 4;
/// Any part of a value that is this long is masked, since programs print secrets cut short.
pub const FRAGMENT_BYTES: usize = 6;

/// Replaces each fragment of `values`, and each of their short words, with asterisks. The scheme
/// of a URL names a protocol and is no secret, so the words that it starts with stay.
pub fn mask_secrets<'a>(text: &[u8], values: impl Iterator<Item = &'a String>) -> Vec<u8> {
    let (mut fragments, mut schemes) = (HashSet::new(), Vec::new());
    for value in values {
        let is_scheme = |text: &str| text.bytes().all(|it| it.is_ascii_lowercase() || it == b'+');
        let (scheme, rest) = value.split_once("://").filter(|it| is_scheme(it.0)).unzip();
        schemes.extend(scheme.map(str::as_bytes));
        let value = rest.unwrap_or(value).as_bytes();
        fragments.extend(value.windows(FRAGMENT_BYTES));
        let words = value.split(|byte| !byte.is_ascii_alphanumeric()).chain([value]);
        fragments.extend(words.filter(|word| word.len() < FRAGMENT_BYTES));
    }
    let mut masked = text.to_vec();
    for len in MIN_WORD_BYTES..=FRAGMENT_BYTES {
        for (index, _) in text.windows(len).enumerate().filter(|(_, it)| fragments.contains(it)) {
            masked[index..index + len].fill(b'*');
        }
    }
    let mut start = 0;
    for word in text.split(|byte| !byte.is_ascii_alphanumeric()) {
        let is_prefix = |scheme: &&[u8]| {
            scheme.get(..word.len()).is_some_and(|it| it.eq_ignore_ascii_case(word))
        };
        if word.len() > MIN_WORD_BYTES && schemes.iter().any(is_prefix) {
            masked[start..start + word.len()].copy_from_slice(word);
        }
        start += word.len() + 1;
    }
    masked
}

/// Like [`mask_secrets`], but keeps the fixed phrases by which control classifies a `reason`.
pub fn mask_reason<'a>(reason: &str, values: impl Iterator<Item = &'a String>) -> String {
    let mut masked = mask_secrets(reason.as_bytes(), values);
    for (index, marker) in REASON_MARKERS.into_iter().flat_map(|it| reason.match_indices(it)) {
        masked[index..index + marker.len()].copy_from_slice(marker.as_bytes());
    }
    String::from_utf8_lossy(&masked).into_owned()
}

#[test]
fn parts_of_a_value_are_masked() {
    let values = ["postgres://app:s3cr@db/chat", "sk_0123456789abcdef", "on"].map(String::from);
    let masked = mask_secrets(b"password s3cr, key 0123456... is not on", values.iter());
    assert_eq!(String::from_utf8(masked).unwrap(), "password ****, key *******... is not on");
}

#[test]
fn name_of_a_protocol_stays_readable() {
    for value in ["postgres://app:Zq7vX2kW9j@db", "postgresql://postgres:Zq7vX2kW9j@db/postgres"] {
        let reason = mask_reason("the Postgres subscription of Zq7vX2kW9j", [value.into()].iter());
        assert_eq!(reason, "the Postgres subscription of **********");
    }
}
