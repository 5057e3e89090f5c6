//! Tests of `Stream` on loopback.

mod fixture;
mod openssl;
mod stream;
