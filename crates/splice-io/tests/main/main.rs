//! Tests of `Stream` on loopback.

mod fixture;
mod openssl;
mod poller;
mod stream;
