//! How many streams a client may open.

use quinn_proto::{Connection, Dir, VarInt};

use crate::config::QuicOptions;

/// HTTP/3's own streams: the session's request, and the control stream and two of QPACK.
const HTTP3_BIDIRECTIONAL_COUNT: u64 = 1;
const HTTP3_UNIDIRECTIONAL_COUNT: u64 = 3;

/// Keeps each limit at four times the client's open streams or more, up to the maximum, and tells
/// the client of every stream that it may open.
pub(super) fn update_stream_limits(
    quic: &mut Connection,
    uses_webtransport: bool,
    options: &QuicOptions,
) {
    let frames = quic.stats().frame_rx;
    for (direction, max_count, http3_count, blocked_frame_count) in [
        (
            Dir::Bi,
            options.max_bidirectional_streams,
            HTTP3_BIDIRECTIONAL_COUNT,
            frames.streams_blocked_bidi,
        ),
        (
            Dir::Uni,
            options.max_unidirectional_streams,
            HTTP3_UNIDIRECTIONAL_COUNT,
            frames.streams_blocked_uni,
        ),
    ] {
        let max_count = u64::from(max_count);
        let needed_count = if uses_webtransport {
            // A browser fails a stream that it cannot open at once.
            max_count + http3_count
        } else if blocked_frame_count > 0 {
            max_count
        } else {
            (4 * quic.streams().remote_open_streams(direction)).min(max_count)
        };
        let count = needed_count.max(quic.max_concurrent_streams(direction));
        // quinn announces only an increase of over an eighth of the limit. A limit of zero
        // withdraws no stream, and makes every increase large enough.
        quic.set_max_concurrent_streams(direction, VarInt::from_u32(0));
        quic.set_max_concurrent_streams(direction, VarInt::from_u32(count as u32));
    }
}
