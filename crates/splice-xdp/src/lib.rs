//! Carries established QUIC flows between a network interface and worker threads over AF_XDP.
//!
//! The XDP program redirects only the [`Flow`]s that a worker has added. Every other packet takes
//! the kernel's usual path, so a flow can return to its UDP socket at any time.
//! See `journal/quic-xdp.md`.

mod bpf;
mod device;
mod frame;
mod next_hop;
mod program;
mod queue;

use std::{
    ffi::CString,
    io,
    os::fd::{AsFd, OwnedFd, RawFd},
    sync::Arc,
};

use anyhow::{Context, Result, anyhow, ensure};
use aya::maps::IterableMap;
use bpf::FlowMap;
pub use frame::{CONNECTION_ID_LEN, Datagram, Flow, MacAddresses};
pub use next_hop::NextHopResolver;
use parking_lot::Mutex;
use queue::{Receiver, Sender};

/// Keeps the XDP program attached. The kernel also detaches it when the process dies.
pub struct Attachment {
    _link: OwnedFd,
}

/// One worker's access to the interface.
pub struct Port {
    /// Packets since the caller last reset the count.
    pub received_count: u64,
    pub sent_count: u64,
    worker_index: u32,
    flows: Arc<Mutex<FlowMap>>,
    /// One for each queue, since the kernel redirects a packet only to a socket of its own queue.
    receivers: Vec<Receiver>,
    /// Shared only if there are more workers than queues.
    sender: Arc<Mutex<Sender>>,
    has_unsent_packets: bool,
    resolver: NextHopResolver,
}

/// Attaches the program to the interface `name`, and returns one [`Port`] for each worker.
///
/// The error holds an [`io::Error`] only if the device was not reconfigured, so that a retry is harmless.
pub fn attach_interface(name: &str, worker_count: usize) -> Result<(Attachment, Vec<Port>)> {
    let interface_index = s2n_quic_xdp::syscall::if_nametoindex(&CString::new(name)?)
        .context("cannot find the interface")?;
    ensure!(
        device::read_driver_name(name) != "bonding",
        "a bond receives no frames itself; only its ports do"
    );
    let queues =
        queue::open_queues(device::count_queues(name), interface_index, worker_count as u32)
            .context("cannot bind an AF_XDP socket")?;
    let (senders, mut receivers): (Vec<_>, Vec<_>) = queues.into_iter().unzip();
    let descriptors: Vec<_> = receivers.iter().flatten().map(Receiver::get_descriptor).collect();
    let (flows, sockets) = bpf::create_maps(&descriptors).context("cannot create a BPF map")?;
    let instructions = program::build_program(
        flows.map().fd().as_fd(),
        sockets.as_fd(),
        interface_index,
        worker_count,
    );
    let program = bpf::load_program(&instructions).context("cannot load the XDP program")?;
    let flows = Arc::new(Mutex::new(flows));
    let senders: Vec<_> = senders.into_iter().flatten().map(Mutex::new).map(Arc::new).collect();
    let create_port = |worker_index: usize| {
        io::Result::Ok(Port {
            received_count: 0,
            sent_count: 0,
            worker_index: worker_index as u32,
            flows: flows.clone(),
            receivers: receivers.iter_mut().map(|queue| queue.remove(0)).collect(),
            sender: senders[worker_index % senders.len()].clone(),
            has_unsent_packets: false,
            resolver: NextHopResolver::new(interface_index)?,
        })
    };
    let ports = (0..worker_count).map(create_port).collect::<io::Result<_>>()?;
    // Some drivers reset their queues for this step, so it is the last one that can fail.
    let link = bpf::attach_program(program.as_fd(), interface_index)
        .map_err(|error| anyhow!("cannot attach the XDP program: {error}"))?;
    Ok((Attachment { _link: link }, ports))
}

impl Port {
    /// Returns the sockets that become readable when this worker has packets.
    pub fn list_descriptors(&self) -> impl Iterator<Item = RawFd> {
        self.receivers.iter().map(Receiver::get_descriptor)
    }

    /// Redirects the packets of `flow` to this worker. If the kernel's table is full, they continue
    /// to reach the UDP socket.
    pub fn add_flow(&self, flow: &Flow) {
        let _ = self.flows.lock().insert(flow.to_key(), self.worker_index, 0);
    }

    /// Reverts [`Self::add_flow`].
    pub fn remove_flow(&self, flow: &Flow) {
        let _ = self.flows.lock().remove(&flow.to_key());
    }

    pub fn get_queue_count(&self) -> usize {
        self.receivers.len()
    }

    /// Passes one batch of the queue `queue_index` to `handle_datagram`. Returns whether more
    /// datagrams may be queued.
    pub fn receive_batch(
        &mut self,
        queue_index: usize,
        mut handle_datagram: impl FnMut(Datagram, &mut NextHopResolver),
    ) -> bool {
        self.receivers[queue_index].receive_frames(|frame| {
            self.received_count += 1;
            if let Some(datagram) = frame::decode_frame(frame) {
                handle_datagram(datagram, &mut self.resolver);
            }
        })
    }

    /// Queues a reply of `flow` for [`Self::flush_packets`]. Returns `false` if it does not fit.
    pub fn queue_packet(
        &mut self,
        flow: &Flow,
        mac_addresses: MacAddresses,
        ecn_bits: u8,
        packet: &[u8],
    ) -> bool {
        let Flow { client_address, public_address, .. } = *flow;
        let datagram = Datagram { client_address, public_address, mac_addresses, ecn_bits, packet };
        self.has_unsent_packets = true;
        let is_queued =
            self.sender.lock().queue_frame(|buffer| frame::encode_reply(&datagram, buffer));
        self.sent_count += u64::from(is_queued);
        is_queued
    }

    /// Passes the queued packets to the driver.
    pub fn flush_packets(&mut self) {
        if self.has_unsent_packets {
            self.has_unsent_packets = self.sender.lock().flush_frames();
        }
    }

    /// Returns whether [`Self::flush_packets`] must be called again. No event reports when a busy
    /// driver has space.
    pub fn has_unsent_packets(&self) -> bool {
        self.has_unsent_packets
    }
}
