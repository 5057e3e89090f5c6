//! A client's streams and datagrams, on raw QUIC or on WebTransport.

mod transfer;

use std::time::Instant;

use bytes::Bytes;
use quinn_proto::{
    ConnectionError, Dir, StreamEvent, StreamId, Transmit, TransportErrorCode, VarInt,
};
pub(super) use transfer::SessionState;
use web_transport_proto::{error_from_http3, error_to_http3, http::StatusCode};

use super::{
    connect_request::Request,
    connection::Connection,
    datagram_queue::DatagramQueue,
    frame_scan::InputEnd,
    http3_filter::{H3_REQUEST_REJECTED, Http3Filter, refuse_stream},
    session_event::{Event, SessionEnd},
    stream_limits::update_stream_limits,
    webtransport::{H3_INTERNAL_ERROR, H3_NO_ERROR, WebTransport},
    window::FlowControl,
};
use crate::config::QuicOptions;

pub(super) struct Session {
    pub(super) quic: Connection,
    pub(super) flow_control: FlowControl,
    uses_webtransport: bool,
    is_finishing: bool,
    datagrams: DatagramQueue,
    /// Includes every stream whose `RESET_STREAM` the client has not acknowledged.
    reset_streams: Vec<StreamId>,
    /// The code and reason of a close that follows the packets that can be sent at once.
    deferred_close: Option<Box<(u64, &'static str)>>,
    /// Present from the end of the QUIC handshake.
    webtransport: Option<Box<WebTransport>>,
    /// Present from the end of the handshake, if the service itself may speak HTTP/3.
    pub(super) http3: Option<Box<Http3Filter>>,
}

impl Session {
    pub(super) fn new(
        quic: Connection,
        flow_control: FlowControl,
        uses_webtransport: bool,
    ) -> Self {
        Self {
            quic,
            flow_control,
            uses_webtransport,
            is_finishing: false,
            datagrams: DatagramQueue::default(),
            reset_streams: Vec::new(),
            deferred_close: None,
            webtransport: None,
            http3: None,
        }
    }

    pub(super) fn poll_event(&mut self) -> Option<Event> {
        loop {
            if let Some(event) =
                self.webtransport.as_mut().and_then(|session| session.events.pop_front())
            {
                return Some(event);
            }
            if let Some(id) = self.http3.as_mut().and_then(|it| it.poll_accepted(&mut self.quic)) {
                return Some(Event::Opened(id));
            }
            let event = match self.quic.poll() {
                Some(event) => self.convert_event(event),
                None => {
                    let mut streams = self.quic.streams();
                    let id = streams.accept(Dir::Bi).or_else(|| streams.accept(Dir::Uni))?;
                    match &mut self.webtransport {
                        Some(webtransport) => webtransport.handle_opened(&mut self.quic, id),
                        None if self
                            .http3
                            .as_mut()
                            .is_some_and(|it| it.withhold_stream(&mut self.quic, id)) =>
                        {
                            None
                        }
                        None => Some(Event::Opened(id)),
                    }
                }
            };
            if event.is_some() {
                return event;
            }
        }
    }

    pub(super) fn take_request(&mut self) -> Option<Request> {
        self.webtransport.as_mut()?.take_request()
    }

    /// Answers a WebTransport client's request.
    pub(super) fn send_response(&mut self, status: StatusCode) {
        if let Some(webtransport) = &mut self.webtransport {
            webtransport.send_response(&mut self.quic, status);
        }
    }

    /// See [`FlowControl::adjust_windows`].
    pub(super) fn adjust_windows(&mut self, blocked_count: usize, now: Instant) -> bool {
        self.flow_control.adjust_windows(&mut self.quic, blocked_count, now)
    }

    /// Appends the next packets to the empty `buffer`, at most `max_count` of them.
    pub(super) fn poll_transmit(
        &mut self,
        now: Instant,
        max_count: usize,
        buffer: &mut Vec<u8>,
    ) -> Option<Transmit> {
        if self.is_finishing && !self.quic.has_pending_retransmits() {
            self.is_finishing = false;
            match &mut self.webtransport {
                Some(webtransport) => webtransport.finish(&mut self.quic),
                None => self.close(now, 0, ""),
            }
        }
        self.datagrams.poll_transmit(&mut self.quic, now, max_count, buffer).or_else(|| {
            let (code, reason) = *self.deferred_close.take()?;
            self.close(now, code, reason);
            self.quic.poll_transmit(now, max_count, buffer).ok()
        })
    }

    /// See [`update_stream_limits`].
    pub(super) fn update_stream_limits(&mut self, options: &QuicOptions) {
        update_stream_limits(&mut self.quic, self.uses_webtransport, options);
    }

    /// Returns `None` while the client allows no further stream.
    pub(super) fn open_stream(&mut self, direction: Dir) -> Option<StreamId> {
        let id = self.quic.streams().open(direction)?;
        if let Some(webtransport) = &mut self.webtransport {
            webtransport.start_stream(&mut self.quic, id);
        }
        Some(id)
    }

    /// Like [`Connection::read_stream`], but a reset has the application's code.
    pub(super) fn read(
        &mut self,
        id: StreamId,
        mut limit: usize,
        mut handle_data: impl FnMut(&[u8]),
    ) -> Option<InputEnd> {
        if let Some(head) = self.http3.as_mut().and_then(|it| it.take_head(id, limit)) {
            if limit > 0 {
                handle_data(&head);
            }
            self.flow_control.read_len += head.len();
            limit -= head.len();
            if self.http3.as_ref().is_some_and(|it| it.has_head(id)) {
                return None;
            }
        }
        let early_end = self.http3.as_mut().and_then(|it| it.take_end(id));
        let mut is_refused = false;
        let handle_data = |data: &[u8]| {
            is_refused |= self.http3.as_mut().is_some_and(|it| !it.check_early_input(id, data));
            self.http3.iter_mut().for_each(|it| it.observe_bytes(id, data));
            self.flow_control.read_len += data.len();
            if !is_refused {
                handle_data(data);
            }
        };
        let mut end = early_end.or_else(|| self.quic.read_stream(id, limit, handle_data));
        if is_refused {
            refuse_stream(&mut self.quic, id, false);
            end = Some(InputEnd::Reset(H3_REQUEST_REJECTED.into()));
        }
        let end = end?;
        self.http3.iter_mut().for_each(|it| it.remove_stream(id));
        Some(match end {
            InputEnd::Reset(code) => InputEnd::Reset(self.decode_error(code)),
            end => end,
        })
    }

    /// See [`Connection::has_unread_input`].
    pub(super) fn has_unread_input(&mut self, id: StreamId) -> bool {
        self.http3.as_ref().is_some_and(|it| it.has_head(id)) || self.quic.has_unread_input(id)
    }

    /// Writes a prefix of `data` and returns its length. [`Event::Writable`] or
    /// [`Event::Stopped`] follows a short write.
    pub(super) fn write(&mut self, id: StreamId, data: &[u8]) -> usize {
        let mut written_len = 0;
        // quinn reports writability only after a write that accepted nothing.
        while written_len < data.len()
            && self.flush_header(id)
            && let Ok(accepted_len) = self.quic.send_stream(id).write(&data[written_len..])
        {
            written_len += accepted_len;
        }
        self.flow_control.written_len += written_len;
        self.http3.iter_mut().for_each(|it| it.observe_bytes(id, &data[..written_len]));
        written_len
    }

    /// Returns whether the FIN is queued. If not, [`Event::Writable`] follows.
    pub(super) fn finish_stream(&mut self, id: StreamId) -> bool {
        self.flush_header(id) && self.quic.send_stream(id).finish().is_ok()
    }

    /// Sends `RESET_STREAM`, unless the stream's output has already ended.
    pub(super) fn reset_stream(&mut self, id: StreamId, code: u64) {
        if let Some(webtransport) = &mut self.webtransport {
            webtransport.discard_output(id);
        }
        let code = self.encode_error(code);
        let _ = self.quic.send_stream(id).reset(code);
    }

    /// Makes [`Self::is_flushed`] wait for the acknowledgement of the reset of stream `id`.
    pub(super) fn track_reset(&mut self, id: StreamId) {
        if self.reset_streams.len() == self.reset_streams.capacity() {
            self.remove_acknowledged_resets();
            self.reset_streams.reserve(self.reset_streams.len());
        }
        self.reset_streams.push(id);
    }

    /// Returns whether all datagrams are sent, and all tracked resets are acknowledged.
    pub(super) fn is_flushed(&mut self) -> bool {
        self.remove_acknowledged_resets();
        self.reset_streams.is_empty() && self.datagrams.is_empty(&mut self.quic)
    }

    /// Sends `STOP_SENDING`, unless the stream's input has already ended.
    pub(super) fn stop_stream(&mut self, id: StreamId, code: u64) {
        self.http3.iter_mut().for_each(|it| it.remove_stream(id));
        let code = self.encode_error(code);
        self.quic.stop_stream(id, code);
    }

    /// Returns the code of the client's `STOP_SENDING`.
    pub(super) fn get_stop_code(&mut self, id: StreamId) -> Option<u64> {
        let code = self.quic.send_stream(id).stopped().ok()??;
        Some(self.decode_error(code.into()))
    }

    pub(super) fn receive_datagram(&mut self) -> Option<Bytes> {
        let mut datagrams = std::iter::from_fn(|| self.quic.datagrams().recv());
        match &self.webtransport {
            Some(webtransport) => datagrams.find_map(|bytes| webtransport.decode_datagram(bytes)),
            None => datagrams.next(),
        }
    }

    /// See [`DatagramQueue::push_datagram`].
    pub(super) fn send_datagram(&mut self, payload: &[u8]) {
        let datagram = match &self.webtransport {
            Some(webtransport) => webtransport.encode_datagram(payload),
            None => Bytes::copy_from_slice(payload),
        };
        self.datagrams.push_datagram(&mut self.quic, datagram);
    }

    /// Closes cleanly, after the control frames. WebTransport's connection stays until the client
    /// answers with [`Event::Closed`], because a browser reports an earlier close as an error.
    pub(super) fn finish(&mut self) {
        self.is_finishing = true;
    }

    /// Like [`Self::close`], but first sends the output that congestion control allows at once.
    pub(super) fn close_after_transmit(&mut self, code: u64, reason: &'static str) {
        self.deferred_close.get_or_insert_with(|| Box::new((code, reason)));
    }

    /// Closes the QUIC connection at once. Any `code` but zero is a failure.
    pub(super) fn close(&mut self, now: Instant, code: u64, reason: &'static str) {
        let (code, reason) = self.deferred_close.take().map_or((code, reason), |close| *close);
        let code = match (self.uses_webtransport, code) {
            (true, 0) => H3_NO_ERROR.into(),
            (true, _) => H3_INTERNAL_ERROR.into(),
            (false, _) => self.encode_error(code),
        };
        self.quic.close(now, code, reason.into());
    }

    fn remove_acknowledged_resets(&mut self) {
        self.reset_streams.retain(|&id| self.quic.send_stream(id).stopped().is_ok());
    }

    fn convert_event(&mut self, event: quinn_proto::Event) -> Option<Event> {
        match event {
            quinn_proto::Event::Connected if self.uses_webtransport => {
                self.webtransport = WebTransport::start(&mut self.quic).map(Box::new);
                let message = "HTTP/3 client allows no control stream";
                self.webtransport
                    .is_none()
                    .then(|| Event::Ended(SessionEnd::Failed(message.into())))
            }
            quinn_proto::Event::Connected => Some(Event::Connected),
            quinn_proto::Event::ConnectionLost { reason } => {
                Some(Event::Ended(self.convert_close(reason)))
            }
            quinn_proto::Event::Stream(event) => self.convert_stream_event(event),
            quinn_proto::Event::DatagramReceived => Some(Event::DatagramReceived),
            quinn_proto::Event::HandshakeDataReady | quinn_proto::Event::DatagramsUnblocked => None,
        }
    }

    fn convert_stream_event(&mut self, event: StreamEvent) -> Option<Event> {
        match event {
            StreamEvent::Opened { .. } => None,
            StreamEvent::Readable { id } => match &mut self.webtransport {
                Some(webtransport) => webtransport.handle_readable(&mut self.quic, id),
                None if self
                    .http3
                    .as_mut()
                    .is_some_and(|it| it.check_stream(&mut self.quic, id)) =>
                {
                    None
                }
                None => Some(Event::Readable(id)),
            },
            StreamEvent::Writable { id } => self.flush_header(id).then_some(Event::Writable(id)),
            StreamEvent::Finished { id } => Some(Event::Delivered(id)),
            StreamEvent::Stopped { id, .. } => Some(Event::Stopped(id)),
            StreamEvent::Available { .. } => Some(Event::StreamsAvailable),
        }
    }

    fn convert_close(&self, reason: ConnectionError) -> SessionEnd {
        match reason {
            ConnectionError::ApplicationClosed(close) => {
                let is_clean = self.uses_webtransport && close.error_code == H3_NO_ERROR.into();
                let code = if is_clean { 0 } else { close.error_code.into() };
                SessionEnd::Closed { code, reason: close.reason }
            }
            ConnectionError::ConnectionClosed(close)
                if close.error_code == TransportErrorCode::NO_ERROR =>
            {
                SessionEnd::Closed { code: 0, reason: close.reason }
            }
            ConnectionError::TimedOut | ConnectionError::Reset => SessionEnd::TimedOut,
            error => SessionEnd::Failed(error.to_string()),
        }
    }

    fn flush_header(&mut self, id: StreamId) -> bool {
        self.webtransport.as_mut().is_none_or(|session| session.flush_output(&mut self.quic, id))
    }

    /// Clamps `code` to the protocol's range: 62 bits, or 32 on WebTransport.
    fn encode_error(&self, code: u64) -> VarInt {
        let code = match self.uses_webtransport {
            true => error_to_http3(code.try_into().unwrap_or(u32::MAX)),
            false => code,
        };
        VarInt::from_u64(code).unwrap_or(VarInt::MAX)
    }

    /// HTTP/3's own codes, with which a browser resets the streams of a closed session, become 0.
    fn decode_error(&self, code: u64) -> u64 {
        if self.uses_webtransport { error_from_http3(code).map_or(0, u64::from) } else { code }
    }
}
