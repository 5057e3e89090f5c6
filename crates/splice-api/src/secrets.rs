//! Masks the values of a service's environment in its output.

use std::collections::HashSet;

use crate::report::REASON_MARKERS;

/// Shorter values and words, such as `1` or `off`, would mask unrelated text.
const MIN_WORD_BYTES: usize = 4;
/// Any part of a value that is this long is masked, since programs print secrets cut short.
pub const FRAGMENT_BYTES: usize = 6;

/// Replaces each fragment of `values`, and each of their short words, with asterisks.
pub fn mask_secrets<'a>(text: &[u8], values: impl Iterator<Item = &'a String>) -> Vec<u8> {
    let mut fragments = HashSet::new();
    for value in values.map(String::as_bytes) {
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
