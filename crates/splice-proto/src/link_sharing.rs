//! Carries up to two links on one socket, so that a service's TCP and QUIC tunnels share packets.
//!
//! Each link uses one *channel*. The first has channel 0, which needs no marker.
//! See `journal/link-sharing.md`.

use std::mem;

pub const CHANNEL_COUNT: usize = 2;

/// The encoded `Skip(0)` with one byte of payload, which is a [`Control`].
const CONTROL_PREFIX: [u8; 5] = [4, 0, 1, 5, 0];

#[derive(Clone, Copy)]
enum Control {
    /// Asks whether the instance supports channel 1.
    Query,
    Supported,
    /// The following messages belong to this channel.
    Select(usize),
    /// The sender's last message for the channel's link. Each end sends it once.
    Close(usize),
}

impl Control {
    fn encode(self, output: &mut Vec<u8>) {
        output.extend(CONTROL_PREFIX);
        output.push(match self {
            Self::Query => 0,
            Self::Supported => 1,
            Self::Select(channel) => 2 + channel as u8,
            Self::Close(channel) => 4 + channel as u8,
        });
    }

    #[inline]
    fn decode(message: &[u8]) -> Option<Self> {
        match *message.strip_prefix(&CONTROL_PREFIX)?.first()? {
            0 => Some(Self::Query),
            1 => Some(Self::Supported),
            code @ 2..4 => Some(Self::Select(usize::from(code - 2))),
            code @ 4..6 => Some(Self::Close(usize::from(code - 4))),
            _ => None,
        }
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum State {
    Free,
    Open,
    /// This end has closed the link, and its `Close` is unsent.
    CloseDue,
    AwaitingClose,
    /// The peer's `Close` has arrived, and this end's is unsent.
    ReplyDue,
}

/// What a socket's input has for one channel.
#[derive(Debug, PartialEq, Eq)]
pub enum ChannelInput<'a> {
    /// Whole messages. On a free channel, they start a new link.
    Messages(&'a [u8]),
    /// The peer has closed the link of an open channel.
    Closed,
}

/// One end's view of a socket's channels.
#[derive(Debug, Clone, Copy)]
pub struct Channels {
    states: [State; CHANNEL_COUNT],
    is_supported: bool,
    is_query_due: bool,
    is_answer_due: bool,
    input_channel: u8,
    /// It alternates, so that a bulk transfer cannot starve the other channel.
    first_output_channel: u8,
}

impl Channels {
    pub fn for_instance() -> Self {
        Self {
            states: [State::Open, State::Free],
            is_supported: false,
            is_query_due: false,
            is_answer_due: false,
            input_channel: 0,
            first_output_channel: 0,
        }
    }

    pub fn for_gateway() -> Self {
        Self { is_query_due: true, ..Self::for_instance() }
    }

    /// Returns whether the instance has answered that it accepts a second link.
    pub fn is_supported(&self) -> bool {
        self.is_supported
    }

    /// Returns whether only channel 0 is in use, so that [`Self::for_gateway`] can continue the socket.
    pub fn is_exclusive(&self) -> bool {
        self.states == [State::Open, State::Free] && self.input_channel == 0
    }

    pub fn find_free_channel(&self) -> Option<usize> {
        self.states.iter().position(|&state| state == State::Free).filter(|_| self.is_supported)
    }

    pub fn open_channel(&mut self, channel: usize) {
        debug_assert_eq!(self.states[channel], State::Free);
        self.states[channel] = State::Open;
    }

    /// Discards the channel's further input, and frees it once the peer has closed it too.
    pub fn close_channel(&mut self, channel: usize) {
        if self.states[channel] == State::Open {
            self.states[channel] = State::CloseDue;
        }
    }

    /// Consumes `input` up to the next item, which it returns with its channel. After `None`, what
    /// remains is an incomplete message.
    #[inline]
    pub fn poll_input<'a>(&mut self, input: &mut &'a [u8]) -> Option<(usize, ChannelInput<'a>)> {
        loop {
            let (start, mut control) = (*input, None);
            while let Some((message, rest)) = split_message(input) {
                control = Control::decode(message).map(|control| (control, rest));
                if control.is_some() {
                    break;
                }
                *input = rest;
            }
            let messages = &start[..start.len() - input.len()];
            let channel = usize::from(self.input_channel);
            if !messages.is_empty() && matches!(self.states[channel], State::Open | State::Free) {
                return Some((channel, ChannelInput::Messages(messages)));
            }
            let (control, rest) = control?;
            *input = rest;
            if let Some(channel) = self.handle_control(control) {
                return Some((channel, ChannelInput::Closed));
            }
        }
    }

    /// Returns whether [`Self::write_batch`] has output even if no link has any.
    #[inline]
    pub fn has_output(&self) -> bool {
        self.is_answer_due
            || self.states.iter().any(|state| matches!(state, State::CloseDue | State::ReplyDue))
    }

    /// Has `write_link` append whole messages for each open channel, until `output` has `limit_bytes`.
    #[inline]
    pub fn write_batch(
        &mut self,
        output: &mut Vec<u8>,
        limit_bytes: usize,
        mut write_link: impl FnMut(usize, &mut Vec<u8>),
    ) {
        if mem::take(&mut self.is_answer_due) {
            Control::Supported.encode(output);
        }
        let (first, start_len) = (usize::from(self.first_output_channel), output.len());
        for channel in [first, 1 - first] {
            let has_space = output.len() == start_len || output.len() < limit_bytes;
            if has_space && self.states[channel] == State::Open {
                write_channel(channel, output, |output| write_link(channel, output));
            }
        }
        if output.len() > start_len {
            self.first_output_channel ^= 1;
            // An instance accepts a `Skip` only after the `Hello`.
            if mem::take(&mut self.is_query_due) {
                Control::Query.encode(output);
            }
        }
        // These come last, because an instance closes a socket when its last link closes.
        for (channel, state) in self.states.iter_mut().enumerate() {
            *state = match *state {
                State::CloseDue => State::AwaitingClose,
                State::ReplyDue => State::Free,
                _ => continue,
            };
            Control::Close(channel).encode(output);
        }
    }

    /// Returns the channel whose link `control` has closed, if any.
    fn handle_control(&mut self, control: Control) -> Option<usize> {
        match control {
            Control::Query => self.is_answer_due = true,
            Control::Supported => self.is_supported = true,
            Control::Select(channel) => self.input_channel = channel as u8,
            Control::Close(channel) => {
                let state = self.states[channel];
                let is_reply = state == State::AwaitingClose;
                self.states[channel] = if is_reply { State::Free } else { State::ReplyDue };
                return (state == State::Open).then_some(channel);
            }
        }
        None
    }
}

/// Marks what `write_link` appends as messages of `channel`. Channel 0 is selected before and after.
#[inline]
pub fn write_channel(channel: usize, output: &mut Vec<u8>, write_link: impl FnOnce(&mut Vec<u8>)) {
    if channel == 0 {
        return write_link(output);
    }
    let start_len = output.len();
    Control::Select(channel).encode(output);
    let selected_len = output.len();
    write_link(output);
    if output.len() == selected_len {
        output.truncate(start_len);
    } else {
        Control::Select(0).encode(output);
    }
}

#[inline]
fn split_message(input: &[u8]) -> Option<(&[u8], &[u8])> {
    let length = input.first_chunk::<2>()?;
    input.split_at_checked(length.len() + usize::from(u16::from_le_bytes(*length)))
}
