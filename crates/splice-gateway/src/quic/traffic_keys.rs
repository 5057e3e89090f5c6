//! The 1-RTT secrets of a connection, and the keys that follow from them (RFC 9001 sections 5.1 and
//! 6.1). rustls does not expose its own copy, and an export needs them.

use std::cell::RefCell;

use quinn_proto::crypto::{HeaderKey, KeyPair, PacketKey};
use rustls::{
    CipherSuite, KeyLog,
    crypto::{
        cipher::{AeadKey, Iv},
        tls13::OkmBlock,
    },
    quic::Suite,
};
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

use super::packet_key::ScanningPacketKey;
use crate::compact_keys::CIPHER_SUITES;

/// In the order of every pair in this file.
const SECRET_LABELS: [&str; 2] = ["SERVER_TRAFFIC_SECRET_0", "CLIENT_TRAFFIC_SECRET_0"];
/// quinn has the keys of the previous, the current and the next key phase.
const MAX_PHASE_COUNT: u8 = 3;
const MAX_KEY_LEN: usize = 32;

thread_local! {
    /// Set during [`capture_secrets`]. rustls passes its key log nothing that identifies the session.
    static CAPTURED_SECRETS: RefCell<Option<[Option<OkmBlock>; 2]>> = const { RefCell::new(None) };
}

/// Gives secrets to [`capture_secrets`], and ignores those of any other session.
#[derive(Debug)]
pub(crate) struct SecretCapture;

impl KeyLog for SecretCapture {
    fn log(&self, label: &str, _: &[u8], secret: &[u8]) {
        let index = SECRET_LABELS.iter().position(|&it| it == label);
        CAPTURED_SECRETS.with_borrow_mut(|secrets| {
            if let Some((secrets, index)) = secrets.as_mut().zip(index) {
                secrets[index] = Some(OkmBlock::new(secret));
            }
        });
    }
}

/// Runs a step of a handshake, and also returns the first 1-RTT secrets if that step derives them.
pub(super) fn capture_secrets<T>(run_step: impl FnOnce() -> T) -> (T, Option<[OkmBlock; 2]>) {
    CAPTURED_SECRETS.set(Some([None, None]));
    let result = run_step();
    let secrets = CAPTURED_SECRETS.take().and_then(|[server, client]| Some([server?, client?]));
    (result, secrets)
}

pub(super) struct TrafficKeys {
    suite: Suite,
    /// A key update does not change them.
    header_keys: [AeadKey; 2],
    /// Those of the oldest key phase whose keys quinn may have.
    secrets: [OkmBlock; 2],
    /// The key phases from that one on whose keys quinn has got.
    phase_count: u8,
}

#[derive(Serialize, Deserialize)]
pub(super) struct TrafficKeyState {
    suite: u16,
    header_keys: [[u8; MAX_KEY_LEN]; 2],
    secrets: [ByteBuf; 2],
    has_previous_phase: bool,
}

impl TrafficKeys {
    /// Starts from the `secrets` of the first key phase, whose keys rustls provides.
    pub(super) fn new(suite: CipherSuite, secrets: [OkmBlock; 2]) -> Option<Self> {
        let suite = find_suite(suite)?;
        let header_keys = secrets.each_ref().map(|it| derive_key(suite, it, b"quic hp"));
        Some(Self { suite, header_keys, secrets, phase_count: 1 })
    }

    /// Returns the keys of the phase after the latest one.
    pub(super) fn derive_next_keys(&mut self) -> KeyPair<Box<dyn PacketKey>> {
        if self.phase_count == MAX_PHASE_COUNT {
            self.secrets = self.derive_secrets(1);
        } else {
            self.phase_count += 1;
        }
        self.derive_packet_keys(self.phase_count - 1)
    }

    /// Returns the keys of the previous phase, if there is one, the current and the next one.
    pub(super) fn list_packet_keys(&self) -> [Option<KeyPair<Box<dyn PacketKey>>>; 3] {
        [3, 2, 1].map(|age| Some(self.derive_packet_keys(self.phase_count.checked_sub(age)?)))
    }

    pub(super) fn create_header_keys(&self) -> KeyPair<Box<dyn HeaderKey>> {
        let [local, remote] = self.header_keys.each_ref().map(|key| -> Box<dyn HeaderKey> {
            Box::new(self.suite.quic.header_protection_key(copy_key(key).into()))
        });
        KeyPair { local, remote }
    }

    pub(super) fn export_state(&self) -> TrafficKeyState {
        let Self { suite, header_keys, secrets, phase_count } = self;
        TrafficKeyState {
            suite: suite.suite.common.suite.into(),
            header_keys: header_keys.each_ref().map(copy_key),
            secrets: secrets.each_ref().map(|secret| ByteBuf::from(secret.as_ref())),
            has_previous_phase: *phase_count == MAX_PHASE_COUNT,
        }
    }

    pub(super) fn import_state(state: TrafficKeyState) -> Option<Self> {
        let suite = find_suite(state.suite.into())?;
        let secret_len = suite.suite.common.hash_provider.output_len();
        state.secrets.iter().all(|secret| secret.len() == secret_len).then(|| Self {
            suite,
            header_keys: state.header_keys.map(AeadKey::from),
            secrets: state.secrets.each_ref().map(|secret| OkmBlock::new(secret)),
            phase_count: MAX_PHASE_COUNT - u8::from(!state.has_previous_phase),
        })
    }

    /// Returns the secrets `update_count` key updates after [`Self::secrets`].
    fn derive_secrets(&self, update_count: u8) -> [OkmBlock; 2] {
        let update_secret = |secret: OkmBlock, _| {
            let output = &mut [0; OkmBlock::MAX_LEN][..secret.as_ref().len()];
            expand_label(self.suite, &secret, b"quic ku", output);
            OkmBlock::new(output)
        };
        self.secrets.clone().map(|secret| (0..update_count).fold(secret, update_secret))
    }

    fn derive_packet_keys(&self, update_count: u8) -> KeyPair<Box<dyn PacketKey>> {
        let [local, remote] =
            self.derive_secrets(update_count).map(|secret| -> Box<dyn PacketKey> {
                let (key, mut iv) = (derive_key(self.suite, &secret, b"quic key"), [0; _]);
                expand_label(self.suite, &secret, b"quic iv", &mut iv);
                Box::new(ScanningPacketKey(self.suite.quic.packet_key(key, Iv::from(iv))))
            });
        KeyPair { local, remote }
    }
}

fn find_suite(name: CipherSuite) -> Option<Suite> {
    CIPHER_SUITES.iter().find(|it| it.suite() == name)?.tls13()?.quic_suite()
}

/// rustls offers no shorter `AeadKey` than [`MAX_KEY_LEN`]. The compact keys ignore the padding.
fn derive_key(suite: Suite, secret: &OkmBlock, label: &[u8]) -> AeadKey {
    let mut key = [0; MAX_KEY_LEN];
    expand_label(suite, secret, label, &mut key[..suite.quic.aead_key_len()]);
    key.into()
}

fn copy_key(key: &AeadKey) -> [u8; MAX_KEY_LEN] {
    key.as_ref().try_into().expect("each key is padded")
}

/// `HKDF-Expand-Label` with an empty context (RFC 8446 section 7.1).
fn expand_label(suite: Suite, secret: &OkmBlock, label: &[u8], output: &mut [u8]) {
    const PREFIX: &[u8] = b"tls13 ";
    let lengths = [0, output.len() as u8, (PREFIX.len() + label.len()) as u8];
    let expander = suite.suite.hkdf_provider.expander_for_okm(secret);
    let result = expander.expand_slice(&[&lengths, PREFIX, label, &[0]], output);
    result.expect("the output is at most one block");
}
