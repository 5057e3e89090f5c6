//! Reads the server name and ALPN list from a client's Initial packets, before any connection
//! state exists. They select the service, and so the worker that runs the handshake.

use std::io::Cursor;

use bytes::BytesMut;
use quinn_proto::{
    FixedLengthConnectionIdParser, ProtectedHeader, VarInt, coding::Codec, crypto::Keys,
};

use super::{QUIC_VERSION, connection_id::CONNECTION_ID_LEN, tls::derive_initial_keys};

/// Limit on a ClientHello. One with a post-quantum key share has about 2,000 bytes.
const MAX_HELLO_LEN: usize = 8 * 1024;
/// Limit on the disjoint parts of an incomplete ClientHello.
const MAX_RANGE_COUNT: usize = 64;
const MAX_PACKET_NUMBER_LEN: usize = 4;
const HANDSHAKE_HEADER_LEN: usize = 4;

/// The routing fields of a ClientHello.
#[derive(Debug, PartialEq, Eq)]
pub(super) struct Hello {
    pub(super) group: crate::hello::PreferredGroup,
    pub(super) server_name: Option<String>,
    pub(super) protocols: Vec<Vec<u8>>,
}

/// The packet is not an authentic Initial, or the ClientHello is malformed or exceeds a limit.
#[derive(Debug, PartialEq, Eq)]
pub(super) struct InvalidHello;

/// Reassembles a ClientHello from CRYPTO frames that arrive in any order.
#[derive(Default)]
pub(super) struct HelloAssembler {
    message: Vec<u8>,
    /// The received parts of `message`, as sorted and disjoint `(start, end)` offsets.
    ranges: Vec<(usize, usize)>,
}

impl HelloAssembler {
    /// Adds the frames of one Initial packet. Returns the ClientHello once it is complete.
    pub(super) fn add_frames(&mut self, mut frames: &[u8]) -> Result<Option<Hello>, InvalidHello> {
        while !frames.is_empty() {
            self.add_frame(&mut frames).ok_or(InvalidHello)?;
        }
        self.get_complete_message()
            .map(|message| parse_hello(message).ok_or(InvalidHello))
            .transpose()
    }

    /// Consumes one frame. The server has sent nothing yet, so an ACK is invalid.
    fn add_frame(&mut self, frames: &mut &[u8]) -> Option<()> {
        const PADDING: u8 = 0;
        const PING: u8 = 1;
        const CRYPTO: u8 = 6;
        match *frames.split_off_first()? {
            PADDING | PING => Some(()),
            CRYPTO => {
                let (offset, data_len) = (read_varint(frames)?, read_varint(frames)?);
                self.insert_data(offset, frames.split_off(..data_len)?)
            }
            _ => None,
        }
    }

    fn insert_data(&mut self, start: usize, data: &[u8]) -> Option<()> {
        let end = start.checked_add(data.len()).filter(|&end| end <= MAX_HELLO_LEN)?;
        self.message.resize(end.max(self.message.len()), 0);
        self.message[start..end].copy_from_slice(data);
        self.ranges.push((start, end));
        self.ranges.sort_unstable();
        self.ranges.dedup_by(|next, previous| {
            let is_contiguous = next.0 <= previous.1;
            if is_contiguous {
                previous.1 = previous.1.max(next.1);
            }
            is_contiguous
        });
        (self.ranges.len() <= MAX_RANGE_COUNT).then_some(())
    }

    fn get_complete_message(&self) -> Option<&[u8]> {
        let &(0, prefix_len) = self.ranges.first()? else { return None };
        let prefix = &self.message[..prefix_len];
        let body_len = u32::from_be_bytes(*prefix.first_chunk()?) & 0x00ff_ffff;
        prefix.get(..HANDSHAKE_HEADER_LEN + body_len as usize)
    }
}

/// An Initial without its header protection (RFC 9001 section 5.4).
struct Initial {
    keys: Keys,
    number: u64,
    header: BytesMut,
    payload: BytesMut,
}

/// Returns the frames of the Initial that starts `datagram`.
pub(super) fn decrypt_initial(datagram: &[u8]) -> Option<BytesMut> {
    let Initial { keys, number, header, mut payload } = unprotect_header(datagram)?;
    keys.packet.remote.decrypt(number, &header, &mut payload).ok()?;
    Some(payload)
}

/// Returns whether the first frame of an Initial is CONNECTION_CLOSE. It authenticates nothing, so
/// it needs only the first bytes of the payload.
pub(super) fn starts_with_close(datagram: &[u8]) -> bool {
    const CONNECTION_CLOSE: u8 = 0x1c;
    unprotect_header(datagram).is_some_and(|Initial { keys, number, mut payload, .. }| {
        // AES-GCM is a stream cipher, so encrypting the ciphertext yields the plaintext.
        payload.resize(1 + keys.packet.remote.tag_len(), 0);
        keys.packet.remote.encrypt(number, &mut payload, 0);
        payload[0] == CONNECTION_CLOSE
    })
}

fn unprotect_header(datagram: &[u8]) -> Option<Initial> {
    let mut cursor = Cursor::new(BytesMut::from(datagram));
    let id_parser = FixedLengthConnectionIdParser::new(CONNECTION_ID_LEN);
    let header = ProtectedHeader::decode(&mut cursor, &id_parser, &[QUIC_VERSION], true);
    let Ok(ProtectedHeader::Initial(header)) = header else { return None };
    let keys = derive_initial_keys(&header.dst_cid);
    let number_offset = cursor.position() as usize;
    let packet_len = number_offset.checked_add(header.len.try_into().ok()?)?;
    let min_packet_len = number_offset + MAX_PACKET_NUMBER_LEN + keys.header.remote.sample_size();
    if !(min_packet_len..=datagram.len()).contains(&packet_len) {
        return None;
    }
    let mut packet = cursor.into_inner();
    packet.truncate(packet_len);
    keys.header.remote.decrypt(number_offset, &mut packet);
    let payload = packet.split_off(number_offset + usize::from(packet[0] & 0b11) + 1);
    let number = packet[number_offset..].iter().fold(0, |high, &byte| high << 8 | u64::from(byte));
    Some(Initial { keys, number, header: packet, payload })
}

pub(super) fn read_varint(input: &mut &[u8]) -> Option<usize> {
    VarInt::decode(input).ok()?.into_inner().try_into().ok()
}

/// Has rustls parse `message`, which it accepts only inside a TLS record.
fn parse_hello(message: &[u8]) -> Option<Hello> {
    let [high, low] = u16::try_from(message.len()).ok()?.to_be_bytes();
    let record = [&[22, 3, 1, high, low], message].concat();
    let accepted = crate::hello::parse_hello(&record).ok()??;
    let hello = accepted.client_hello();
    Some(Hello {
        group: crate::hello::PreferredGroup::from_hello(&hello),
        server_name: hello.server_name().map(str::to_owned),
        protocols: hello.alpn().into_iter().flatten().map(<[u8]>::to_vec).collect(),
    })
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use proptest::prelude::*;
    use rustls::{
        ClientConfig, RootCertStore,
        quic::{ClientConnection, Version},
    };

    use super::*;

    fn create_hello_message() -> Vec<u8> {
        let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
        let mut config = ClientConfig::builder_with_provider(provider)
            .with_safe_default_protocol_versions()
            .unwrap()
            .with_root_certificates(RootCertStore::empty())
            .with_no_client_auth();
        config.alpn_protocols = vec![b"game".to_vec()];
        let name = "Example.com".try_into().unwrap();
        let mut client = ClientConnection::new(config.into(), Version::V1, name, vec![]).unwrap();
        let mut message = Vec::new();
        client.write_hs(&mut message);
        message
    }

    fn encode_crypto_frame(offset: usize, data: &[u8]) -> Vec<u8> {
        let mut frame = vec![6];
        VarInt::from_u32(offset as u32).encode(&mut frame);
        VarInt::from_u32(data.len() as u32).encode(&mut frame);
        [&frame, data].concat()
    }

    #[test]
    fn oversized_hello_is_rejected() {
        let frame = encode_crypto_frame(MAX_HELLO_LEN, b"x");
        assert_eq!(HelloAssembler::default().add_frames(&frame), Err(InvalidHello));
    }

    proptest! {
        #[test]
        fn hello_completes_with_its_last_frame_in_any_order(
            order in Just((0..10).collect::<Vec<usize>>()).prop_shuffle(),
        ) {
            let message = create_hello_message();
            let mut assembler = HelloAssembler::default();
            let mut hello = None;
            for index in order {
                prop_assert_eq!(hello, None);
                let (start, end) = (message.len() * index / 10, message.len() * (index + 1) / 10);
                let frame = encode_crypto_frame(start, &message[start..end]);
                hello = assembler.add_frames(&[&frame[..], &[0, 1], &frame].concat()).unwrap();
            }
            let server_name = Some("example.com".to_owned());
            prop_assert_eq!(hello, Some(Hello { group: Default::default(), server_name, protocols: vec![b"game".to_vec()] }));
        }

        #[test]
        fn arbitrary_frames_do_not_panic(
            frames in prop::collection::vec(prop_oneof![Just(6), 0..8_u8, any::<u8>()], 0..64),
        ) {
            let _ = HelloAssembler::default().add_frames(&frames);
        }

        #[test]
        fn arbitrary_initial_fails_authentication(
            body in prop::collection::vec(prop_oneof![0..32_u8, any::<u8>()], 0..64),
        ) {
            let datagram = [&[0xc0, 0, 0, 0, 1, 0, 0, 0], &body[..]].concat();
            prop_assert!(decrypt_initial(&datagram).is_none());
            starts_with_close(&datagram);
        }
    }
}
