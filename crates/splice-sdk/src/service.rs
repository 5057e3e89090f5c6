//! The trait that a service implements.

use std::{os::fd::BorrowedFd, task::Poll};

use crate::{
    Activation, CloseReason, ConnectionId, Context, HttpRequest, HttpResponse, Message, Result,
    StopReason, StreamId,
};

/// A single-threaded event handler whose state and connections can move to another process.
///
/// Handlers never nest, and a move happens between two of them. A handler that blocks delays
/// every client; run slow work on another thread and return its result by a
/// [`Mailbox`](crate::Mailbox).
///
/// In a build that unwinds, a panic in the handler of a stream or connection resets only that one.
/// A panic in `handle_timer` is logged, and one in `snapshot` aborts the move.
#[allow(unused_variables)]
pub trait Service {
    /// Serializes all state that is not in [parts](Self::list_parts). Clients are stalled
    /// meanwhile. The move may still be aborted, so the service must remain usable.
    ///
    /// With a replica it runs up to 500 times a second, so keep large state in parts.
    fn snapshot(&mut self) -> Result<Vec<u8>>;

    /// Loads a [`snapshot`](Self::snapshot) on the target, after all parts. An error aborts the
    /// move, and the source continues.
    fn restore(&mut self, snapshot: &[u8]) -> Result;

    /// This instance now holds the service. No client event precedes this one.
    fn handle_activate(&mut self, context: &mut Context, activation: Activation) {}

    /// This instance will never serve again. It is the last call.
    fn handle_stop(&mut self, reason: StopReason) {}

    /// Answers an HTTP request on a `ws` or `wss` address, once its body has arrived. Return
    /// [`HttpResponse::Deferred`] to answer later. Exactly one of [`handle_open`](Self::handle_open),
    /// after an upgrade, and [`handle_http_close`](Self::handle_http_close) follows.
    fn handle_request(
        &mut self,
        context: &mut Context,
        stream: StreamId,
        request: &HttpRequest<'_>,
    ) -> HttpResponse {
        HttpResponse::upgrade()
    }

    /// The request on `stream` ended without an upgrade. `reason` is `Finished` if its response is
    /// complete, and `ClientReset` if the client left before that.
    fn handle_http_close(&mut self, context: &mut Context, stream: StreamId, reason: CloseReason) {}

    /// A client opened `stream`.
    fn handle_open(&mut self, context: &mut Context, stream: StreamId) {}

    /// The next bytes of a TCP, TLS or QUIC stream arrived.
    fn handle_data(&mut self, context: &mut Context, stream: StreamId, data: &[u8]) {}

    /// A complete WebSocket message arrived.
    fn handle_message(&mut self, context: &mut Context, stream: StreamId, message: Message<'_>) {}

    /// A WebSocket Ping frame arrived. It needs [`Options::ping_handling`](crate::Options).
    fn handle_ping(&mut self, context: &mut Context, stream: StreamId, payload: &[u8]) {}

    /// Like [`handle_ping`](Self::handle_ping), for a Pong that answers no Ping of the SDK's own.
    fn handle_pong(&mut self, context: &mut Context, stream: StreamId, payload: &[u8]) {}

    /// The client half-closed `stream`, or sent a WebSocket Close frame. The service may send
    /// until it calls [`Context::finish`], which the default does at once.
    fn handle_finish(&mut self, context: &mut Context, stream: StreamId) {
        context.finish(stream);
    }

    /// `stream` ended. Called once for each open stream, whichever side opened or closed it.
    /// [`Context::stream_close_status`] has the code and reason of a WebSocket.
    fn handle_close(&mut self, context: &mut Context, stream: StreamId, reason: CloseReason) {}

    /// The [backlog](Context::backlog_bytes) of `stream` drained.
    fn handle_writable(&mut self, context: &mut Context, stream: StreamId) {}

    /// A QUIC or WebTransport client connected, or a UDP flow began.
    fn handle_connection_open(&mut self, context: &mut Context, connection: ConnectionId) {}

    /// Follows `handle_connection_open` for WebTransport, with the path and `Origin` header of the
    /// request. Refuse a client with [`Context::close_connection`].
    fn handle_session(
        &mut self,
        context: &mut Context,
        connection: ConnectionId,
        path: &str,
        origin: Option<&str>,
    ) {
    }

    /// `connection` ended. Its streams were closed before.
    /// [`Context::connection_close_status`] has the client's code and reason.
    fn handle_connection_close(
        &mut self,
        context: &mut Context,
        connection: ConnectionId,
        reason: CloseReason,
    ) {
    }

    /// A datagram arrived.
    fn handle_datagram(&mut self, context: &mut Context, connection: ConnectionId, data: &[u8]) {}

    /// The [timer](Context::set_timer) `key` expired.
    fn handle_timer(&mut self, context: &mut Context, key: u64) {}

    /// Answers a health check, which begins about every 2 s. It is polled on each turn until it is
    /// ready. Stay pending while a thread or process that clients depend on does not respond.
    fn poll_health(&mut self, context: &mut Context) -> Poll<()> {
        Poll::Ready(())
    }

    /// Returns the keys of the state that is copied ahead of the pause, while clients are served.
    ///
    /// Call [`Context::mark_dirty`] whenever a part is changed, added or removed. Keep each part
    /// under about 256 KiB, because the event loop waits while one is serialized.
    fn list_parts(&self) -> Vec<u64> {
        Vec::new()
    }

    /// Appends the part `key` to `output`. Returns `false` if the part no longer exists.
    fn snapshot_part(&mut self, key: u64, output: &mut Vec<u8>) -> Result<bool> {
        Ok(false)
    }

    /// Replaces the part `key` on the target, or removes it if `part` is `None`.
    fn restore_part(&mut self, key: u64, part: Option<&[u8]>) -> Result {
        Err(format!("received part {key}, but the service does not implement restore_part").into())
    }

    /// Has no effect: the target of a replicated move always compares every part before its first
    /// output, because a failover must not rely on an unchecked declaration.
    #[deprecated(since = "0.6.0", note = "it has no effect")]
    fn has_stable_parts(&self) -> bool {
        false
    }

    /// Runs before the instance reports that it is ready, and may block.
    ///
    /// This method and those below serve state that lives outside the event loop. They also run
    /// while the instance is not [active](Context::is_active).
    fn handle_start(&mut self, context: &mut Context) -> Result {
        Ok(())
    }

    /// The descriptor [registered](Context::register_io) as `key` became readable or writable.
    fn handle_io(&mut self, context: &mut Context, key: u32) {}

    /// Returns the registered descriptor on which another process answers the service's events.
    /// [Batching](crate::Options::max_batching_delay) never delays its input, and then applies only
    /// while a gateway's core is full.
    fn get_reply_descriptor(&self) -> Option<BorrowedFd<'_>> {
        None
    }

    /// The event loop is about to sleep, or to take a checkpoint. Flush batched writes and
    /// [`Context::mark_dirty`] calls here.
    fn handle_turn_end(&mut self, context: &mut Context) {}

    /// A move began. [`Context::copy_part`] works from now on.
    fn handle_prepare(&mut self, context: &mut Context) {
        context.hooks.has_default_handle_prepare = true;
    }

    /// Polled on each turn of the event loop until the service has copied enough ahead.
    fn poll_prepare(&mut self, context: &mut Context) -> Poll<Result> {
        Poll::Ready(Ok(()))
    }

    /// Polled on each turn from the start of the pause until the service has finished its work in
    /// progress. Events are queued meanwhile, and travel in the checkpoint; the service may still
    /// send. [`snapshot`](Self::snapshot) follows at once.
    fn poll_freeze(&mut self, context: &mut Context) -> Poll<Result> {
        // Nothing is stopped here, so a checkpoint has nothing to resume.
        context.is_frozen_for_checkpoint = false;
        Poll::Ready(Ok(()))
    }

    /// Polled on the target after each 128 KiB or round of parts, and after
    /// [`restore`](Self::restore), until the service has applied everything that it was given.
    fn poll_restore(&mut self, context: &mut Context) -> Poll<Result> {
        Poll::Ready(Ok(()))
    }

    /// The move that [`handle_prepare`](Self::handle_prepare) announced was aborted, or the
    /// checkpoint for which [`poll_checkpoint`](Self::poll_checkpoint) ran `poll_freeze` has ended.
    fn handle_abort(&mut self, context: &mut Context) {}

    /// Replication to a replica starts or ends. In between, [`Context::copy_part`] works, and
    /// [`poll_prepare`](Self::poll_prepare) is polled until the service has copied enough ahead.
    fn handle_replication(&mut self, context: &mut Context, is_on: bool) {
        context.hooks.has_default_handle_replication = true;
    }

    /// Polled before each checkpoint for a replica, until the service has finished its work in
    /// progress. An error drops the replica.
    ///
    /// If the service implements [`poll_freeze`](Self::poll_freeze), the default runs that, and
    /// [`handle_abort`](Self::handle_abort) follows the checkpoint.
    fn poll_checkpoint(&mut self, context: &mut Context) -> Poll<Result> {
        context.is_frozen_for_checkpoint = true;
        self.poll_freeze(context)
    }

    /// Returns whether another process still works on the activation. A move's source keeps its state meanwhile.
    #[doc(hidden)]
    fn is_activation_pending(&self) -> bool {
        false
    }

    /// A paced drain is closing a stream of raw bytes. Returns whether the service ends it itself.
    #[doc(hidden)]
    fn handle_drain_request(&mut self, _context: &mut Context, _stream: StreamId) -> bool {
        false
    }
}
