//! AEAD keys that stay expanded only during bulk transfers.

use aws_lc_rs::aead::{Algorithm, LessSafeKey, UnboundKey};

/// The expanded key is kept after a payload of this length.
const MIN_BULK_PAYLOAD_LEN: usize = 1024;

/// The expansion of one key. It is dropped after a short payload: expanding the key again is faster
/// than loading it from memory that is not cached, and an idle connection saves its 600 bytes.
#[derive(Default)]
pub struct KeyCache(Option<LessSafeKey>);

impl KeyCache {
    /// Runs `operation` on a payload of `payload_len` bytes. Each call must pass the same `key`.
    ///
    /// # Panics
    /// If `key` is shorter than a key of `algorithm`. It may be longer.
    #[inline]
    pub fn apply_key<T>(
        &mut self,
        algorithm: &'static Algorithm,
        key: &[u8],
        payload_len: usize,
        operation: impl FnOnce(&LessSafeKey) -> T,
    ) -> T {
        let key = self.0.take().unwrap_or_else(|| {
            let key = UnboundKey::new(algorithm, &key[..algorithm.key_len()]);
            LessSafeKey::new(key.expect("the key has the algorithm's length"))
        });
        let result = operation(&key);
        self.0 = (payload_len >= MIN_BULK_PAYLOAD_LEN).then_some(key);
        result
    }
}
