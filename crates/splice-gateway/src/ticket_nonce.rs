//! Shortens the nonce of TLS 1.3 session tickets.
//!
//! rustls always sends 32 bytes. RFC 8446 allows that, but the usual builds of wolfSSL fail the
//! connection above 8. The nonce is used twice: in the derivation of the ticket's key, and in the
//! NewSessionTicket message. These wrappers truncate it in both. See `journal/client-handshakes.md`.

use std::marker::PhantomData;

use hmac::{KeyInit, Mac};
use rustls::{
    ConnectionTrafficSecrets, ContentType, Error, HandshakeType, Tls13CipherSuite,
    crypto::{
        cipher::{
            AeadKey, Iv, MessageDecrypter, MessageEncrypter, OutboundOpaqueMessage,
            OutboundPlainMessage, Tls13AeadAlgorithm, UnsupportedOperationError,
        },
        hash::HashAlgorithm,
        hmac::{Hmac, Key, Tag},
        tls13::HkdfUsingHmac,
    },
};
use sha2::{Sha256, Sha384};

const NONCE_LEN: usize = 8;
const MESSAGE_HEADER_LEN: usize = 4;
/// In the body of a NewSessionTicket, the lifetime and the age mask precede the nonce's length.
const NONCE_LEN_OFFSET: usize = 8;

/// The HMAC of the key schedule. aws-lc's takes longer to copy its context than to hash a label.
struct ScheduleHmac<M>(PhantomData<M>);
struct ScheduleKey<M>(M);
struct RecordAlgorithm(&'static dyn Tls13AeadAlgorithm);
struct RecordEncrypter(Box<dyn MessageEncrypter>);

/// Makes `suite` issue short nonces. QUIC has no records, so it also calls [`truncate_nonces`].
/// Only a server may use the suite: a client must derive its key from the whole nonce.
pub(crate) fn wrap_suite(suite: &mut Tls13CipherSuite) {
    let hmac: &dyn Hmac = match suite.common.hash_provider.algorithm() {
        HashAlgorithm::SHA384 => &ScheduleHmac::<hmac::Hmac<Sha384>>(PhantomData),
        _ => &ScheduleHmac::<hmac::Hmac<Sha256>>(PhantomData),
    };
    suite.hkdf_provider = Box::leak(Box::new(HkdfUsingHmac(hmac)));
    suite.aead_alg = Box::leak(Box::new(RecordAlgorithm(suite.aead_alg)));
}

/// Returns `messages` with truncated nonces, if they are all NewSessionTicket messages.
pub(crate) fn truncate_nonces(mut messages: &[u8]) -> Option<Vec<u8>> {
    let mut output = Vec::new();
    while !messages.is_empty() {
        let &[message_type, high, middle, low] = messages.split_off(..MESSAGE_HEADER_LEN)? else {
            return None;
        };
        if HandshakeType::from(message_type) != HandshakeType::NewSessionTicket {
            return None;
        }
        let mut body = messages.split_off(..u32::from_be_bytes([0, high, middle, low]) as usize)?;
        let (prefix, &nonce_len) = (body.split_off(..NONCE_LEN_OFFSET)?, body.split_off_first()?);
        let nonce = body.split_off(..usize::from(nonce_len))?.get(..NONCE_LEN)?;
        let body = [prefix, &[NONCE_LEN as u8], nonce, body].concat();
        output.push(message_type);
        output.extend_from_slice(&(body.len() as u32).to_be_bytes()[1..]);
        output.extend(body);
    }
    Some(output)
}

impl<M: Mac + KeyInit + Clone + Send + Sync + 'static> Hmac for ScheduleHmac<M> {
    fn with_key(&self, key: &[u8]) -> Box<dyn Key> {
        Box::new(ScheduleKey(M::new_from_slice(key).expect("HMAC accepts a key of any length")))
    }

    fn hash_output_len(&self) -> usize {
        M::output_size()
    }
}

impl<M: Mac + Clone + Send + Sync> Key for ScheduleKey<M> {
    /// In an expansion, `middle` has the six fields of `HkdfLabel` (RFC 8446 section 7.1).
    fn sign_concat(&self, first: &[u8], middle: &[&[u8]], last: &[u8]) -> Tag {
        let middle = match *middle {
            [output_len, label_len, prefix, label @ b"resumption", _, nonce]
                if nonce.len() > NONCE_LEN =>
            {
                &[output_len, label_len, prefix, label, &[NONCE_LEN as u8], &nonce[..NONCE_LEN]]
            }
            _ => middle,
        };
        let mut context = self.0.clone();
        [&[first], middle, &[last]].into_iter().flatten().for_each(|part| context.update(part));
        Tag::new(context.finalize().as_bytes())
    }

    fn tag_len(&self) -> usize {
        M::output_size()
    }
}

impl Tls13AeadAlgorithm for RecordAlgorithm {
    fn encrypter(&self, key: AeadKey, iv: Iv) -> Box<dyn MessageEncrypter> {
        Box::new(RecordEncrypter(self.0.encrypter(key, iv)))
    }

    fn decrypter(&self, key: AeadKey, iv: Iv) -> Box<dyn MessageDecrypter> {
        self.0.decrypter(key, iv)
    }

    fn key_len(&self) -> usize {
        self.0.key_len()
    }

    fn extract_keys(
        &self,
        key: AeadKey,
        iv: Iv,
    ) -> Result<ConnectionTrafficSecrets, UnsupportedOperationError> {
        self.0.extract_keys(key, iv)
    }
}

impl MessageEncrypter for RecordEncrypter {
    /// Tickets are the first record of the application key. A later record may begin inside a message.
    fn encrypt(
        &mut self,
        message: OutboundPlainMessage<'_>,
        sequence_number: u64,
    ) -> Result<OutboundOpaqueMessage, Error> {
        let may_be_ticket = sequence_number == 0 && message.typ == ContentType::Handshake;
        match may_be_ticket.then(|| truncate_nonces(&message.payload.to_vec())).flatten() {
            Some(tickets) => {
                let payload = tickets.as_slice().into();
                self.0.encrypt(OutboundPlainMessage { payload, ..message }, sequence_number)
            }
            None => self.0.encrypt(message, sequence_number),
        }
    }

    fn encrypted_payload_len(&self, payload_len: usize) -> usize {
        self.0.encrypted_payload_len(payload_len)
    }
}

#[test]
fn only_complete_tickets_are_rewritten() {
    let ticket = [&[4, 0, 0, 44][..], &[1; 8], &[32], &[2; 32], b"end"].concat();
    let expected = [&[4, 0, 0, 20][..], &[1; 8], &[8], &[2; 8], b"end"].concat();
    assert_eq!(truncate_nonces(&ticket.repeat(2)), Some(expected.repeat(2)));
    assert!((1..ticket.len()).all(|len| truncate_nonces(&ticket[..len]).is_none()));
    assert_eq!(truncate_nonces(&[&[8], &ticket[1..]].concat()), None);
}

#[test]
fn key_schedule_differs_from_the_providers_only_in_the_nonce() {
    use rustls::crypto::tls13::Hkdf;

    let expand_label = |hkdf: &dyn Hkdf, label: &[u8], context: &[u8]| {
        let (label_len, context_len) = ([6 + label.len() as u8], [context.len() as u8]);
        let info: [&[u8]; _] = [&[0, 32], &label_len, b"tls13 ", label, &context_len, context];
        hkdf.extract_from_secret(Some(b"salt"), b"secret").expand_block(&info).as_ref().to_vec()
    };
    let suites = crate::compact_keys::CIPHER_SUITES.iter();
    let pairs =
        suites.zip(&crate::certificates::PROVIDER.cipher_suites).filter_map(|(own, original)| {
            Some((own.tls13()?.hkdf_provider, original.tls13()?.hkdf_provider))
        });
    assert_eq!(pairs.clone().count(), 3);
    let context = Vec::from_iter(0..32);
    for (own, original) in pairs {
        for (label, context_len, expected_len) in
            [("resumption", 32, NONCE_LEN), ("resumption", 1, 1), ("res master", 32, 32)]
        {
            assert_eq!(
                expand_label(own, label.as_bytes(), &context[..context_len]),
                expand_label(original, label.as_bytes(), &context[..expected_len])
            );
        }
    }
}
