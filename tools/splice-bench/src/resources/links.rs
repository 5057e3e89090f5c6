//! Counts the packets between a proxy and its backends, from the kernel's counters per socket.

use std::{
    collections::HashMap,
    sync::Arc,
    thread,
    time::{Duration, Instant},
};

use anyhow::Result;
use parking_lot::Mutex;

use super::sockets::{Socket, SocketInspector};

/// How often a watching thread checks whether its counter still exists.
const WATCH_TIMEOUT: Duration = Duration::from_secs(1);

/// The latest packet count of each link, by socket cookie.
#[derive(Default)]
pub struct LinkCounter(Arc<Mutex<HashMap<u64, Link>>>);

struct Link {
    packet_count: u64,
    sampled_at: Instant,
    /// Between the last two samples.
    packets_per_s: f64,
}

impl LinkCounter {
    /// Takes the final count of each recorded link that closes in `namespace`, as one does in a move.
    pub fn watch_closes(&self, namespace: Option<&str>) -> Result<()> {
        let mut inspector = SocketInspector::open(namespace)?;
        inspector.subscribe_to_closes(WATCH_TIMEOUT)?;
        let (links, mut sockets) = (Arc::downgrade(&self.0), Vec::new());
        thread::spawn(move || {
            while let Some(links) = links.upgrade() {
                // After an overflow of the queue, a link keeps its last recorded count.
                let _ = inspector.receive_sockets(&mut sockets);
                for socket in sockets.drain(..) {
                    if let Some(link) = links.lock().get_mut(&socket.cookie) {
                        link.record_close(socket.packet_count);
                    }
                }
            }
        });
        Ok(())
    }

    pub fn record_link(&self, &Socket { cookie, packet_count, .. }: &Socket) {
        let (mut links, sampled_at) = (self.0.lock(), Instant::now());
        let mut link = Link { packet_count, sampled_at, packets_per_s: 0.0 };
        if let Some(previous) = links.get(&cookie) {
            // A close may be recorded before the last sample is.
            let Some(added_count) = packet_count.checked_sub(previous.packet_count) else { return };
            link.packets_per_s =
                added_count as f64 / (sampled_at - previous.sampled_at).as_secs_f64();
        }
        links.insert(cookie, link);
    }

    pub fn count_packets(&self) -> u64 {
        self.0.lock().values().map(|link| link.packet_count).sum()
    }
}

impl Link {
    /// The kernel clears the counters of a socket that its owner resets. The count is then
    /// extrapolated from the last sample.
    fn record_close(&mut self, final_count: u64) {
        let estimate = self.packets_per_s * self.sampled_at.elapsed().as_secs_f64();
        self.packet_count =
            if final_count > 0 { final_count } else { self.packet_count + estimate as u64 };
    }
}

#[cfg(test)]
mod tests {
    use std::{
        io::{Read, Write},
        net::{TcpListener, TcpStream},
    };

    use super::*;

    #[test]
    fn packets_between_the_last_sample_and_the_close_are_counted() {
        let counter = LinkCounter::default();
        counter.watch_closes(None).unwrap();
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let address = listener.local_addr().unwrap();
        let mut link = TcpStream::connect(address).unwrap();
        let (mut backend, _) = listener.accept().unwrap();
        let sockets = SocketInspector::open(None).unwrap().list_sockets().unwrap();
        counter.record_link(sockets.values().find(|it| it.remote_address == address).unwrap());
        assert_eq!(counter.count_packets(), 3, "a handshake has three packets");

        for _ in 0..100 {
            link.write_all(&[0]).and_then(|()| backend.read_exact(&mut [0])).unwrap();
            backend.write_all(&[0]).and_then(|()| link.read_exact(&mut [0])).unwrap();
        }
        drop((backend, link));

        let deadline = Instant::now() + Duration::from_secs(60);
        while counter.count_packets() == 3 && Instant::now() < deadline {
            thread::sleep(Duration::from_millis(5));
        }
        assert!((203..420).contains(&counter.count_packets()), "{}", counter.count_packets());
    }
}
