//! One gateway worker. Client `c` belongs to service `c % service_count`, and service `s` is
//! channel `s % services_per_host` of host `s / services_per_host`.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use splice_io::Stream;

use crate::{
    event_loop::{EventLoop, Outputs},
    frame::{Decoder, append_frame},
    tls::DetachedSession,
};

const SCRATCH_LEN: usize = 32 * 1024;

/// The gateway's end of one service's frame stream.
#[derive(Default)]
pub struct Tunnel {
    /// Present if the link carries the service's own TLS records.
    pub session: Option<Box<DetachedSession>>,
    decoder: Decoder,
}

impl Tunnel {
    fn deliver_input(&mut self, data: &[u8], outputs: &mut Outputs) {
        let mut deliver_plaintext = |plaintext: &[u8]| {
            self.decoder.decode_frames(plaintext, |client_index, payload| {
                outputs.get_buffer(client_index).extend_from_slice(payload);
            });
        };
        match &mut self.session {
            Some(session) => session.decrypt_records(data, deliver_plaintext),
            None => deliver_plaintext(data),
        }
    }
}

#[derive(Default)]
pub struct Counters {
    pub frame_count: AtomicU64,
    pub link_write_count: AtomicU64,
}

#[derive(Default)]
pub struct Gateway {
    pub clients: Vec<Stream>,
    pub links: Vec<Stream>,
    pub tunnels: Vec<Tunnel>,
    /// `None` if each service has its own link.
    pub services_per_link: Option<usize>,
}

pub fn run_gateway(gateway: Gateway, counters: &Counters) {
    let Gateway { clients, links, mut tunnels, services_per_link } = gateway;
    let client_count = clients.len();
    let mut link_decoders: Vec<_> = links.iter().map(|_| Decoder::default()).collect();
    let mut event_loop = EventLoop::new(clients.into_iter().chain(links).collect());
    let mut tunnel_outputs = Outputs::new(tunnels.len());
    let mut scratch = vec![0; SCRATCH_LEN];
    loop {
        event_loop.read_streams(None, |index, data, outputs| {
            match (index.checked_sub(client_count), services_per_link) {
                (None, _) => {
                    append_frame(tunnel_outputs.get_buffer(index % tunnels.len()), index, data);
                    counters.frame_count.fetch_add(1, Relaxed);
                }
                (Some(link_index), None) => tunnels[link_index].deliver_input(data, outputs),
                (Some(link_index), Some(count)) => {
                    link_decoders[link_index].decode_frames(data, |channel_index, payload| {
                        tunnels[link_index * count + channel_index].deliver_input(payload, outputs);
                    });
                }
            }
        });
        tunnel_outputs.drain_buffers(|index, frames| {
            let link_index = index / services_per_link.unwrap_or(1);
            let output = event_loop.outputs.get_buffer(client_count + link_index);
            let mut send_data = |data: &[u8]| match services_per_link {
                Some(count) => append_frame(output, index % count, data),
                None => output.extend_from_slice(data),
            };
            match &mut tunnels[index].session {
                Some(session) => session.encrypt_records(frames, &mut scratch, send_data),
                None => send_data(frames),
            }
            frames.clear();
        });
        event_loop.write_streams(|index| {
            counters.link_write_count.fetch_add((index >= client_count).into(), Relaxed);
        });
    }
}
