//! The TLS protocol after the handshake, without I/O: application data, alerts and key updates.

use std::mem;

use rustls::{
    AlertDescription, ContentType, Error, HandshakeType, InvalidMessage, PeerMisbehaved,
    client::ClientConnectionData, kernel::KernelConnection,
};
use serde::{Deserialize, Serialize};

use super::cipher::{
    Cipher, CipherState, HEADER_LEN, MAX_FRAGMENT_LEN, RECORD_OVERHEAD, get_record_len,
};

/// The limit of RFC 8446 section 5.2. No TLS 1.2 AEAD record is longer either.
pub(super) const MAX_RECORD_LEN: usize = HEADER_LEN + MAX_FRAGMENT_LEN + 256;
/// Limit on the records and messages without application data that arrive in one burst.
const MAX_CONTROL_COUNT: u8 = 64;
/// Limit on a fragmented handshake message.
pub(super) const MAX_MESSAGE_LEN: usize = 32 * 1024;
const MESSAGE_HEADER_LEN: usize = 4;
/// A KeyUpdate message with `update_not_requested`.
const KEY_UPDATE: [u8; 5] = [24, 0, 0, 1, 0];
const WARNING_LEVEL: u8 = 1;
const FATAL_LEVEL: u8 = 2;

/// Stores a client's session tickets.
pub(super) type TicketReceiver = Box<KernelConnection<ClientConnectionData>>;

pub(super) struct RecordLayer {
    sealer: Cipher,
    opener: Cipher,
    protocol: ProtocolState,
    /// `None` on a server, and on an imported stream.
    ticket_receiver: Option<TicketReceiver>,
}

/// Everything that a [`RecordLayer`] is built from.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct RecordLayerState {
    pub(super) sealer: CipherState,
    pub(super) opener: CipherState,
    pub(super) protocol: ProtocolState,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct ProtocolState {
    is_client: bool,
    /// The most records that one TLS 1.3 key may encrypt. TLS 1.2 cannot change its key, and has
    /// no limit. See `journal/tls-record-layer.md`.
    record_limit: u64,
    /// The peer has requested a KeyUpdate. One answers all requests before the next data.
    is_key_update_due: bool,
    is_peer_closed: bool,
    /// `close_notify` or a fatal alert was sent, so no record may follow.
    is_output_closed: bool,
    has_refused_renegotiation: bool,
    /// Bounded by [`MAX_CONTROL_COUNT`].
    control_count: u8,
    /// An incomplete handshake message.
    partial_message: Vec<u8>,
}

impl ProtocolState {
    pub(super) fn new(is_client: bool, record_limit: u64) -> Self {
        Self { is_client, record_limit, ..Self::default() }
    }
}

impl RecordLayer {
    pub(super) fn new(state: RecordLayerState, ticket_receiver: Option<TicketReceiver>) -> Self {
        let RecordLayerState { sealer, opener, protocol } = state;
        Self { sealer: Cipher::new(sealer), opener: Cipher::new(opener), protocol, ticket_receiver }
    }

    pub(super) fn export_state(&self) -> RecordLayerState {
        let (sealer, opener) = (self.sealer.state.clone(), self.opener.state.clone());
        RecordLayerState { sealer, opener, protocol: self.protocol.clone() }
    }

    pub(super) fn is_peer_closed(&self) -> bool {
        self.protocol.is_peer_closed
    }

    /// Ends a burst of input. A peer that sends no data may update its keys any number of times.
    pub(super) fn reset_control_count(&mut self) {
        self.protocol.control_count = 0;
    }

    /// Writes one data record to `buffer`, behind a KeyUpdate if one is due, and returns their
    /// length. `fill_fragment` writes the plaintext and returns its length.
    pub(super) fn seal_data(
        &mut self,
        buffer: &mut [u8],
        fill_fragment: impl FnOnce(&mut [u8]) -> usize,
    ) -> usize {
        // The last record of a key is reserved for a KeyUpdate or an alert.
        let is_key_exhausted = self.sealer.state.sequence_number + 1 >= self.protocol.record_limit;
        let mut start = 0;
        if (is_key_exhausted || self.protocol.is_key_update_due) && self.sealer.state.is_tls13 {
            start = self.seal_message(ContentType::Handshake, &KEY_UPDATE, buffer);
            self.sealer.update_key();
            self.protocol.is_key_update_due = false;
        }
        let (record, offset) = (&mut buffer[start..], self.sealer.get_fragment_offset());
        let fragment_len = fill_fragment(&mut record[offset..offset + MAX_FRAGMENT_LEN]);
        start + self.sealer.seal_record(ContentType::ApplicationData, record, fragment_len)
    }

    pub(super) fn queue_close_notify(&mut self, output: &mut Vec<u8>) {
        self.queue_alert(WARNING_LEVEL, AlertDescription::CloseNotify, output);
    }

    /// Decrypts the complete records of `input` in place, and returns the incomplete one. Alerts
    /// for the peer are appended to `output`.
    pub(super) fn open_records<'a>(
        &mut self,
        mut input: &'a mut [u8],
        output: &mut Vec<u8>,
        mut handle_data: impl FnMut(&[u8]),
    ) -> Result<&'a [u8], Error> {
        while let Some(record_len) = get_record_len(input) {
            let result = match input.split_off_mut(..record_len) {
                Some(record) => self.open_record(record, output),
                None if record_len > MAX_RECORD_LEN => Err(Error::PeerSentOversizedRecord),
                None => break,
            };
            match result {
                Ok(_) if self.protocol.is_peer_closed => return Ok(&[]),
                Ok(data) => handle_data(data),
                Err(error) => {
                    if let Some(description) = select_alert(&error) {
                        self.queue_alert(FATAL_LEVEL, description, output);
                    }
                    return Err(error);
                }
            }
        }
        Ok(input)
    }

    /// Returns the application data of `record`, which may be empty.
    fn open_record<'a>(
        &mut self,
        record: &'a mut [u8],
        output: &mut Vec<u8>,
    ) -> Result<&'a [u8], Error> {
        match self.opener.open_record(record)? {
            (ContentType::Handshake, fragment @ [_, ..]) => {
                self.handle_handshake_fragment(fragment, output)?
            }
            _ if !self.protocol.partial_message.is_empty() => {
                return Err(PeerMisbehaved::MessageInterleavedWithHandshakeMessage.into());
            }
            (ContentType::ApplicationData, []) => {}
            (ContentType::ApplicationData, data) => {
                self.protocol.control_count = 0;
                return Ok(data);
            }
            (ContentType::Alert, &[level, description]) => {
                self.handle_alert(level, description.into())?
            }
            _ => return Err(InvalidMessage::InvalidContentType.into()),
        }
        self.count_control_input().map(|()| &[][..])
    }

    fn count_control_input(&mut self) -> Result<(), Error> {
        if self.protocol.control_count >= MAX_CONTROL_COUNT && !self.protocol.is_peer_closed {
            return Err(PeerMisbehaved::TooManyEmptyFragments.into());
        }
        self.protocol.control_count += 1;
        Ok(())
    }

    #[cold]
    fn handle_alert(&mut self, level: u8, description: AlertDescription) -> Result<(), Error> {
        match description {
            AlertDescription::CloseNotify => self.protocol.is_peer_closed = true,
            AlertDescription::UserCanceled if level == WARNING_LEVEL => {}
            _ if level == WARNING_LEVEL && !self.opener.state.is_tls13 => {}
            _ => return Err(Error::AlertReceived(description)),
        }
        Ok(())
    }

    #[cold]
    fn handle_handshake_fragment(
        &mut self,
        fragment: &[u8],
        output: &mut Vec<u8>,
    ) -> Result<(), Error> {
        let mut messages = mem::take(&mut self.protocol.partial_message);
        messages.extend_from_slice(fragment);
        let mut remainder = &messages[..];
        while let Some((header, rest)) = remainder.split_first_chunk::<MESSAGE_HEADER_LEN>() {
            let body_len = u32::from_be_bytes([0, header[1], header[2], header[3]]) as usize;
            if body_len > MAX_MESSAGE_LEN {
                return Err(InvalidMessage::HandshakePayloadTooLarge.into());
            }
            let Some((body, rest)) = rest.split_at_checked(body_len) else { break };
            self.count_control_input()?;
            self.handle_message(header[0].into(), body, rest.is_empty(), output)?;
            remainder = rest;
        }
        self.protocol.partial_message = remainder.to_vec();
        Ok(())
    }

    fn handle_message(
        &mut self,
        message_type: HandshakeType,
        body: &[u8],
        is_end_of_record: bool,
        output: &mut Vec<u8>,
    ) -> Result<(), Error> {
        let protocol = &mut self.protocol;
        match (message_type, self.opener.state.is_tls13, protocol.is_client) {
            (HandshakeType::KeyUpdate, true, _) => {
                let &[request @ (0 | 1)] = body else {
                    return Err(InvalidMessage::InvalidKeyUpdate.into());
                };
                if !is_end_of_record {
                    return Err(PeerMisbehaved::KeyEpochWithPendingFragment.into());
                }
                protocol.is_key_update_due |= request == 1;
                self.opener.update_key();
            }
            (HandshakeType::NewSessionTicket, true, true) => {
                if let Some(receiver) = &mut self.ticket_receiver {
                    receiver.handle_new_session_ticket(body)?;
                }
            }
            (HandshakeType::ClientHello, false, false)
            | (HandshakeType::HelloRequest, false, true)
                if !protocol.has_refused_renegotiation =>
            {
                protocol.has_refused_renegotiation = true;
                self.queue_alert(WARNING_LEVEL, AlertDescription::NoRenegotiation, output);
            }
            _ => return Err(InvalidMessage::UnexpectedMessage("after the handshake").into()),
        }
        Ok(())
    }

    #[cold]
    fn queue_alert(&mut self, level: u8, description: AlertDescription, output: &mut Vec<u8>) {
        if !self.protocol.is_output_closed {
            self.protocol.is_output_closed = description != AlertDescription::NoRenegotiation;
            let (alert, mut record) = ([level, description.into()], [0; RECORD_OVERHEAD + 2]);
            let record_len = self.seal_message(ContentType::Alert, &alert, &mut record);
            output.extend_from_slice(&record[..record_len]);
        }
    }

    fn seal_message(&mut self, content_type: ContentType, body: &[u8], buffer: &mut [u8]) -> usize {
        buffer[self.sealer.get_fragment_offset()..][..body.len()].copy_from_slice(body);
        self.sealer.seal_record(content_type, buffer, body.len())
    }
}

/// Returns the alert that explains `error` to the peer.
fn select_alert(error: &Error) -> Option<AlertDescription> {
    Some(match error {
        Error::AlertReceived(_) => return None,
        Error::DecryptError => AlertDescription::BadRecordMac,
        Error::PeerSentOversizedRecord => AlertDescription::RecordOverflow,
        Error::InvalidMessage(InvalidMessage::InvalidKeyUpdate) => {
            AlertDescription::IllegalParameter
        }
        _ => AlertDescription::UnexpectedMessage,
    })
}

#[cfg(test)]
mod tests {
    use ContentType::{Alert, ApplicationData, ChangeCipherSpec, Handshake};
    use proptest::prelude::*;

    use super::*;
    use crate::tls::cipher::{Algorithm, Secrets};

    type Record<'a> = (ContentType, &'a [u8]);

    /// Returns a server whose two directions have equal keys, so that it opens its own records.
    fn create_layer(is_tls13: bool) -> RecordLayer {
        let secrets = Secrets { key: [1; _], traffic_secret: [2; _] };
        let algorithm = Algorithm::Aes128Gcm;
        let sealer = CipherState { algorithm, is_tls13, sequence_number: 0, iv: [3; _], secrets };
        let protocol = ProtocolState::new(false, u64::MAX);
        RecordLayer::new(RecordLayerState { opener: sealer.clone(), sealer, protocol }, None)
    }

    fn seal_records(layer: &mut RecordLayer, records: &[Record]) -> Vec<u8> {
        let seal_record = |&(content_type, body): &Record| {
            let mut buffer = vec![0; body.len() + RECORD_OVERHEAD];
            let record_len = layer.seal_message(content_type, body, &mut buffer);
            buffer.into_iter().take(record_len)
        };
        records.iter().flat_map(seal_record).collect()
    }

    fn open_input(layer: &mut RecordLayer, mut input: Vec<u8>) -> Result<Vec<u8>, Error> {
        let mut data = Vec::new();
        layer.open_records(&mut input, &mut Vec::new(), |part| data.extend(part))?;
        Ok(data)
    }

    #[test]
    fn authentic_records_that_violate_the_protocol_are_rejected() {
        let cases: [(&[Record], Error); 9] = [
            (&[(ChangeCipherSpec, &[1])], InvalidMessage::InvalidContentType.into()),
            (&[(Handshake, &[24, 0, 0, 1, 2])], InvalidMessage::InvalidKeyUpdate.into()),
            (
                &[(Handshake, &[24, 0, 0, 1, 0, 24])],
                PeerMisbehaved::KeyEpochWithPendingFragment.into(),
            ),
            (
                &[(Handshake, &[24, 0]), (ApplicationData, b"data")],
                PeerMisbehaved::MessageInterleavedWithHandshakeMessage.into(),
            ),
            (&[(Handshake, &[24, 1, 0, 0])], InvalidMessage::HandshakePayloadTooLarge.into()),
            (&[(ApplicationData, &[][..]); 65], PeerMisbehaved::TooManyEmptyFragments.into()),
            (&[(ApplicationData, &[1; MAX_FRAGMENT_LEN + 1])], Error::PeerSentOversizedRecord),
            (&[(0.into(), &[0; 4])], PeerMisbehaved::IllegalTlsInnerPlaintext.into()),
            (&[(Alert, &[1, 40])], Error::AlertReceived(AlertDescription::HandshakeFailure)),
        ];
        for (records, expected) in cases {
            let mut layer = create_layer(true);
            let input = seal_records(&mut layer, records);
            assert_eq!(open_input(&mut layer, input), Err(expected));
        }
    }

    #[test]
    fn fragmented_key_update_survives_an_export() {
        let mut layer = create_layer(true);
        let input = seal_records(&mut layer, &[(Handshake, &KEY_UPDATE[..2])]);
        assert_eq!(open_input(&mut layer, input).unwrap(), b"");
        let mut layer = RecordLayer::new(layer.export_state(), None);
        let mut input = seal_records(&mut layer, &[(Handshake, &KEY_UPDATE[2..])]);
        layer.sealer.update_key();
        input.extend(seal_records(&mut layer, &[(ApplicationData, b"data")]));
        assert_eq!(open_input(&mut layer, input).unwrap(), b"data");
    }

    #[test]
    fn data_after_close_notify_is_ignored() {
        let mut layer = create_layer(true);
        let input = seal_records(&mut layer, &[(Alert, &[1, 0]), (ApplicationData, b"late")]);
        assert_eq!(open_input(&mut layer, input).unwrap(), b"");
        assert!(layer.is_peer_closed());
    }

    proptest! {
        #[test]
        fn modified_or_replayed_record_yields_no_data(
            is_tls13: bool,
            index: prop::sample::Index,
            mask in 1..=u8::MAX,
        ) {
            let mut layer = create_layer(is_tls13);
            let mut record = seal_records(&mut layer, &[(ApplicationData, b"data")]);
            prop_assert_eq!(open_input(&mut layer, record.clone()), Ok(b"data".to_vec()));
            prop_assert_eq!(open_input(&mut layer, record.clone()), Err(Error::DecryptError));
            *index.get_mut(&mut record) ^= mask;
            let data = open_input(&mut create_layer(is_tls13), record).unwrap_or_default();
            prop_assert!(data.is_empty());
        }
    }
}
