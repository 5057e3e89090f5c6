//! The oracle: each end of a connection sends bytes that follow from their offsets, and checks those
//! of the other end.

use std::io::ErrorKind;

use rand::RngExt;

use crate::network::{Internet, SocketIndex};

/// What both ends know of a connection.
#[derive(Debug, Clone, Copy)]
pub struct Script {
    pub port: u16,
    /// Of the program, and of the destination.
    pub lengths: [usize; 2],
    /// This end resets the connection once its output is acknowledged. The other must get all of it.
    pub resetting_end: Option<usize>,
    /// This end sends its FIN only after that of the other.
    pub answering_end: Option<usize>,
}

pub struct Peer {
    pub script: Script,
    /// 0 for the program, and 1 for the destination.
    end: usize,
    pub socket: SocketIndex,
    sent_bytes: usize,
    pub received_bytes: usize,
    /// A fault may have reset the connection. Even then no byte may be wrong, and no end early.
    pub is_excused: bool,
    pub is_done: bool,
}

impl Peer {
    pub fn new(script: Script, end: usize, socket: SocketIndex) -> Self {
        Self {
            script,
            end,
            socket,
            sent_bytes: 0,
            received_bytes: 0,
            is_excused: false,
            is_done: false,
        }
    }

    pub fn run_step(&mut self, internet: &mut Internet) {
        let Script { port, lengths, resetting_end, answering_end } = self.script;
        let count = internet.random.random_range(0..2000).min(lengths[self.end] - self.sent_bytes);
        let data =
            Vec::from_iter((self.sent_bytes..).take(count).map(|it| get_byte(port, self.end, it)));
        self.sent_bytes += internet.write(self.socket, &data).unwrap_or(0);
        let has_sent_all = self.sent_bytes == lengths[self.end];
        if has_sent_all && resetting_end != Some(self.end) {
            internet.sockets[self.socket].is_fin_sent = answering_end != Some(self.end);
        } else if has_sent_all && internet.sockets[self.socket].send_queue.is_empty() {
            return self.close(internet, false);
        }
        // Each end sometimes stops reading, which fills every queue.
        let mut buffer = vec![0; internet.random.random_range(0..4000_usize).saturating_sub(2000)];
        match internet.read(self.socket, &mut buffer).map_err(|error| error.kind()) {
            Ok(None) => {}
            Ok(Some(count @ 1..)) => {
                for (offset, &byte) in (self.received_bytes..).zip(&buffer[..count]) {
                    assert_eq!(
                        byte,
                        get_byte(port, 1 - self.end, offset),
                        "port {port}: wrong byte at {offset}"
                    );
                }
                self.received_bytes += count;
            }
            result @ (Ok(Some(0)) | Err(ErrorKind::BrokenPipe)) => {
                assert_eq!(
                    self.received_bytes,
                    lengths[1 - self.end],
                    "port {port}: the end is early"
                );
                assert_ne!(resetting_end, Some(1 - self.end), "port {port}: a reset became a FIN");
                assert!(
                    result.is_ok() || self.is_excused || has_sent_all,
                    "port {port}: needless reset"
                );
                if result.is_err() || (has_sent_all && resetting_end.is_none()) {
                    self.close(internet, true);
                }
            }
            Err(_) => {
                let is_expected = resetting_end == Some(1 - self.end)
                    && self.received_bytes == lengths[1 - self.end];
                // A connect moves to another gateway if its own stays silent. The program's end checks that.
                let is_abandoned = self.end == 1 && self.received_bytes == 0;
                assert!(
                    is_expected || is_abandoned || self.is_excused,
                    "end {} of {:?} is reset after {} bytes",
                    self.end,
                    self.script,
                    self.received_bytes
                );
                self.close(internet, false);
            }
        }
    }

    pub fn close(&mut self, internet: &mut Internet, is_clean: bool) {
        internet.close(self.socket, is_clean);
        self.is_done = true;
    }
}

fn get_byte(port: u16, end: usize, offset: usize) -> u8 {
    ((offset % 251) ^ (offset / 251) ^ (usize::from(port) * 2 + end)) as u8
}
