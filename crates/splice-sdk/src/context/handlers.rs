//! Contains the panics of service code, in builds that unwind.

use std::panic::{AssertUnwindSafe, catch_unwind};

use splice_proto::frame::AbortReason;

use super::Context;
use crate::Result;

impl Context {
    /// Runs a handler of the stream or connection with the number `id`, and resets that if the
    /// handler panics.
    #[inline]
    pub(super) fn call_handler(&mut self, id: u64, handler: impl FnOnce(&mut Self)) {
        if self.call_service(handler).is_none() {
            self.abort_by_number(id, AbortReason::Service(0));
        }
    }

    /// Runs service code. Returns `None`, and logs an error, if it panics.
    #[inline]
    pub(crate) fn call_service<R>(&mut self, function: impl FnOnce(&mut Self) -> R) -> Option<R> {
        self.request_checkpoint();
        catch_panic(|| Ok(function(self)))
            .inspect_err(|error| tracing::error!(%error, "a handler failed"))
            .ok()
    }
}

/// Runs service code, and turns its panic into an error.
#[inline]
pub(crate) fn catch_panic<R>(function: impl FnOnce() -> Result<R>) -> Result<R> {
    catch_unwind(AssertUnwindSafe(function)).unwrap_or_else(|payload| {
        let message = (payload.downcast_ref::<&str>().copied())
            .or_else(|| payload.downcast_ref::<String>().map(String::as_str));
        Err(format!("panic: {}", message.unwrap_or("the payload is not a string")).into())
    })
}
