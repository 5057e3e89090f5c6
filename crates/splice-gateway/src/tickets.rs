//! TLS session tickets that every gateway of a group can decrypt.

use std::{
    fmt,
    sync::Arc,
    time::{Duration, Instant},
};

use aws_lc_rs::{
    aead::{AES_256_GCM, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey},
    digest::{SHA256, digest},
};
use parking_lot::RwLock;
use rustls::server::ProducesTickets;
use serde::{Deserialize, Serialize};
use splice_api::{AgedTicketKey, TICKET_KEY_PERIOD, TicketKeys, path};
use splice_client::ControlClient;

const FETCH_INTERVAL: Duration = Duration::from_secs(10);
/// By then every gateway has fetched a new key.
const ACTIVATION_DELAY: Duration = FETCH_INTERVAL.saturating_mul(2);
/// A key encrypts for one period, and its last ticket is valid for another.
const KEY_LIFETIME: Duration = TICKET_KEY_PERIOD.saturating_mul(2);
/// An older key would expire well before its tickets. The margin covers a rotation.
const MAX_ENCRYPTION_AGE: Duration = TICKET_KEY_PERIOD.saturating_add(Duration::from_mins(1));
const KEY_NAME_LEN: usize = 8;

/// The keys, oldest first. A ticket is a key's name, a random nonce and the sealed session.
#[derive(Default)]
pub(crate) struct Ticketer(RwLock<Vec<TicketKey>>);

struct TicketKey {
    name: [u8; KEY_NAME_LEN],
    key: LessSafeKey,
    secret: [u8; 32],
    added_at: Instant,
    /// Otherwise the gateway drew it, because control had none to give.
    is_shared: bool,
}

/// A key of TLS session tickets.
#[derive(Serialize, Deserialize)]
pub(crate) struct TicketKeyState {
    secret: [u8; 32],
    age: Duration,
    is_shared: bool,
}

impl Ticketer {
    pub(crate) fn export_keys(&self) -> Vec<TicketKeyState> {
        let export_key = |&TicketKey { secret, added_at, is_shared, .. }: &TicketKey| {
            TicketKeyState { secret, age: added_at.elapsed(), is_shared }
        };
        self.0.read().iter().map(export_key).collect()
    }

    /// Adds keys that precede the current ones.
    pub(crate) fn import_keys(&self, states: &[TicketKeyState]) {
        let import_key =
            |it: &TicketKeyState| TicketKey::new(&it.secret, Instant::now() - it.age, it.is_shared);
        self.0.write().splice(..0, states.iter().map(import_key));
    }

    /// Follows the group's keys. It never returns.
    pub(crate) async fn fetch_keys_periodically(self: Arc<Self>, client: ControlClient) {
        loop {
            let exchange = client.post(path::GATEWAY_TICKET_KEYS).json(&self.list_shared_keys());
            let keys: TicketKeys = exchange.send().await.unwrap_or_default();
            self.add_earlier_keys(&keys.earlier_keys);
            self.update_keys(&keys.secrets, Instant::now());
            tokio::time::sleep(FETCH_INTERVAL).await;
        }
    }

    fn list_shared_keys(&self) -> Vec<AgedTicketKey> {
        let keys = self.export_keys().into_iter().filter(|key| key.is_shared);
        keys.map(|key| AgedTicketKey { secret: key.secret, age_s: key.age.as_secs() as u32 })
            .collect()
    }

    fn add_earlier_keys(&self, earlier_keys: &[AgedTicketKey]) {
        let known = self.export_keys();
        let new_keys =
            earlier_keys.iter().filter(|key| known.iter().all(|it| it.secret != key.secret));
        self.import_keys(&Vec::from_iter(new_keys.map(|&AgedTicketKey { secret, age_s }| {
            TicketKeyState { secret, age: Duration::from_secs(age_s.into()), is_shared: true }
        })));
    }

    pub(crate) fn update_keys(&self, secrets: &[[u8; 32]], now: Instant) {
        let mut keys = self.0.write();
        keys.retain(|key| now - key.added_at < KEY_LIFETIME);
        for new in secrets.iter().map(|secret| TicketKey::new(secret, now, true)) {
            if keys.iter().all(|key| key.name != new.name) {
                keys.push(new);
            }
        }
        if keys.is_empty() {
            keys.push(TicketKey::new(&rand::random(), now, false));
        }
    }

    fn encrypt_at(&self, session: &[u8], now: Instant) -> Option<Vec<u8>> {
        let keys = self.0.read();
        let mut shared = keys.iter().filter(|key| key.is_shared);
        let active = shared
            .clone()
            .rfind(|key| (ACTIVATION_DELAY..MAX_ENCRYPTION_AGE).contains(&(now - key.added_at)));
        let TicketKey { name, key, .. } = active.or(shared.next_back()).or(keys.last())?;
        let (nonce, mut sealed) = (rand::random::<[u8; NONCE_LEN]>(), session.to_vec());
        key.seal_in_place_append_tag(Nonce::from(&nonce), Aad::empty(), &mut sealed).ok()?;
        Some([&name[..], &nonce, &sealed].concat())
    }
}

impl TicketKey {
    fn new(secret: &[u8; 32], added_at: Instant, is_shared: bool) -> Self {
        let name = *digest(&SHA256, secret).as_ref().first_chunk().expect("a hash has 32 bytes");
        let key = UnboundKey::new(&AES_256_GCM, secret).expect("the secret has the key's length");
        Self { name, key: LessSafeKey::new(key), secret: *secret, added_at, is_shared }
    }
}

impl ProducesTickets for Ticketer {
    fn enabled(&self) -> bool {
        true
    }

    fn lifetime(&self) -> u32 {
        TICKET_KEY_PERIOD.as_secs() as u32
    }

    fn encrypt(&self, session: &[u8]) -> Option<Vec<u8>> {
        self.encrypt_at(session, Instant::now())
    }

    fn decrypt(&self, ticket: &[u8]) -> Option<Vec<u8>> {
        let (name, rest) = ticket.split_first_chunk()?;
        let (nonce, sealed) = rest.split_first_chunk::<NONCE_LEN>()?;
        let keys = self.0.read();
        let key = &keys.iter().find(|key| key.name == *name)?.key;
        Some(key.open_in_place(Nonce::from(nonce), Aad::empty(), &mut sealed.to_vec()).ok()?.into())
    }
}

impl fmt::Debug for Ticketer {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Ticketer({} keys)", self.0.read().len())
    }
}

#[test]
fn ticket_of_a_restarted_gateway_outlives_earlier_keys() {
    let (restarted, other, start) = (Ticketer::default(), Ticketer::default(), Instant::now());
    let restart = start + KEY_LIFETIME - FETCH_INTERVAL;
    restarted.update_keys(&[[1; 32]], start);
    restarted.update_keys(&[[2; 32], [3; 32]], restart);
    other.update_keys(&[[3; 32]], restart);
    assert!(other.decrypt(&restarted.encrypt_at(b"session", restart).unwrap()).is_some());
}

#[test]
fn ticket_opens_on_a_gateway_that_lags_a_rotation_until_its_key_expires() {
    let (first, second, start) = (Ticketer::default(), Ticketer::default(), Instant::now());
    first.update_keys(&[], start);
    let unshared_ticket = first.encrypt_at(b"session", start).unwrap();
    first.update_keys(&[[1; 32]], start);
    second.update_keys(&[[1; 32]], start);
    assert!(
        first.decrypt(&unshared_ticket).is_some() && second.decrypt(&unshared_ticket).is_none()
    );

    let rotation = start + TICKET_KEY_PERIOD;
    first.update_keys(&[[1; 32], [2; 32]], rotation);
    let mut ticket = first.encrypt_at(b"session", rotation).unwrap();
    assert_eq!(second.decrypt(&ticket).unwrap(), b"session");
    let later_ticket = first.encrypt_at(b"session", rotation + ACTIVATION_DELAY).unwrap();
    first.update_keys(&[[2; 32]], start + KEY_LIFETIME);
    assert!(first.decrypt(&ticket).is_none() && first.decrypt(&later_ticket).is_some());
    *ticket.last_mut().unwrap() ^= 1;
    assert_eq!(second.decrypt(&ticket), None);
}
