//! Request paths, reduced to the one spelling that routes.

use std::iter;

use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, percent_decode_str, percent_encode};
use serde::{Deserialize, Serialize};

/// The longest path of a listen URL, and so the longest prefix of a request's path that can match.
const MAX_PATH_BYTES: usize = 255;
/// Every byte but the unreserved characters of RFC 3986.
const ENCODED_BYTES: &AsciiSet =
    &NON_ALPHANUMERIC.remove(b'-').remove(b'.').remove(b'_').remove(b'~');

/// A sequence of `/SEGMENT` with canonical percent-encoding, and without empty or dot segments.
/// The root is empty.
#[derive(Debug, Default, Clone, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct RoutePath(String);

impl RoutePath {
    /// Normalizes the path of a request. Drops its query, and the segments that no URL can reach.
    pub fn new(target: &str) -> Self {
        let mut path = normalize_path(target.split(['?', '#']).next().unwrap_or_default());
        let prefix = list_prefixes(&path).find(|prefix| prefix.len() <= MAX_PATH_BYTES);
        path.truncate(prefix.map_or(0, str::len));
        path.shrink_to_fit();
        Self(path)
    }

    pub fn as_str(&self) -> &str {
        &self.0
    }

    pub fn is_root(&self) -> bool {
        self.0.is_empty()
    }

    /// Parses the path of a listen URL.
    pub(super) fn parse_prefix(text: &str) -> Result<Self, &'static str> {
        let path = normalize_path(text);
        if text.contains(['*', '#']) {
            Err("the path is a prefix of whole segments, and cannot contain * or #")
        } else if path.len() > MAX_PATH_BYTES {
            Err("the percent-encoded path must have at most 255 bytes")
        } else {
            Ok(Self(path))
        }
    }

    pub(super) fn find_common_prefix(&self, other: &Self) -> Self {
        let mut prefixes = list_prefixes(&self.0).map(|prefix| Self(prefix.to_owned()));
        prefixes.find(|prefix| prefix.is_prefix_of(other)).unwrap_or_default()
    }

    /// Returns whether the segments of `self` are the first segments of `path`.
    pub(super) fn is_prefix_of(&self, path: &Self) -> bool {
        list_prefixes(&path.0).any(|prefix| prefix == self.0)
    }
}

/// Returns the prefixes of whole segments of a normalized `path`, from itself to the root.
pub(super) fn list_prefixes(path: &str) -> impl Iterator<Item = &str> {
    iter::successors(Some(path), |path| path.rsplit_once('/').map(|(parent, _)| parent))
}

fn normalize_path(text: &str) -> String {
    let mut path = String::new();
    for segment in text.split('/') {
        match percent_decode_str(segment).collect::<Vec<_>>().as_slice() {
            b"" | b"." => {}
            b".." => path.truncate(path.rfind('/').unwrap_or(0)),
            bytes => path.extend(iter::once("/").chain(percent_encode(bytes, ENCODED_BYTES))),
        }
    }
    path
}
