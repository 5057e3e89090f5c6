//! The XDP program. It is assembled here, so that the build needs no BPF compiler.
//!
//! ```text
//! for family in [IPv4, IPv6]:
//!     if the interface itself received the frame, as unfragmented UDP with a QUIC short header:
//!         if worker = flows[connection ID, IPs, ports]:
//!             return redirect(sockets[queue * worker_count + worker])
//! return XDP_PASS
//! ```

use std::os::fd::{AsRawFd, BorrowedFd};

use aya_obj::generated::{
    BPF_ALU64, BPF_CALL, BPF_DW, BPF_PSEUDO_MAP_FD, bpf_func_id as Helper, bpf_insn,
};
use libc::{
    BPF_ADD, BPF_AND, BPF_B, BPF_IMM, BPF_JEQ, BPF_JMP, BPF_LD, BPF_LDX, BPF_MEM, BPF_MUL, BPF_ST,
    BPF_W, BPF_X,
};

use crate::frame::{CONNECTION_ID_LEN, KEY_LEN};

// From RFC 9669 and linux/bpf.h.
const BPF_JNE: u32 = 0x50;
const BPF_EXIT: u32 = 0x90;
const BPF_MOV: u32 = 0xb0;
const XDP_PASS: i32 = 2;
/// Of `ingress_ifindex` and `rx_queue_index` in `struct xdp_md`.
const INTERFACE_INDEX_OFFSET: i16 = 12;
const QUEUE_INDEX_OFFSET: i16 = 16;

/// Register 0 holds a helper's result, and 1 to 4 its arguments.
const CONTEXT_REGISTER: u8 = 6;
const STACK_REGISTER: u8 = 10;
const KEY_STACK_OFFSET: i16 = -(KEY_LEN as i16);
const HEADERS_STACK_OFFSET: i16 = KEY_STACK_OFFSET - 64;

/// The offsets in an Ethernet frame of one IP version.
struct Layout {
    /// The offset, mask and expected value of each header byte that must match.
    conditions: &'static [(i16, u8, u8)],
    /// The source IP, which the destination IP and the two ports follow.
    source_ip_offset: i16,
    payload_offset: i16,
}

const LAYOUTS: [Layout; 2] = [
    Layout {
        conditions: &[
            (12, 0xff, 0x08), // EtherType IPv4
            (13, 0xff, 0x00),
            (14, 0xff, 0x45), // No options
            (20, 0x3f, 0),    // Not a fragment
            (21, 0xff, 0),
            (23, 0xff, libc::IPPROTO_UDP as u8),
            (42, 0x80, 0), // Short header
        ],
        source_ip_offset: 26,
        payload_offset: 42,
    },
    Layout {
        conditions: &[
            (12, 0xff, 0x86), // EtherType IPv6
            (13, 0xff, 0xdd),
            (20, 0xff, libc::IPPROTO_UDP as u8),
            (62, 0x80, 0), // Short header
        ],
        source_ip_offset: 22,
        payload_offset: 62,
    },
];

#[derive(Default)]
struct Assembler {
    instructions: Vec<bpf_insn>,
    /// The jumps whose target is the end of the current block.
    jump_indexes: Vec<usize>,
}

pub(crate) fn build_program(
    flows: BorrowedFd,
    sockets: BorrowedFd,
    interface_index: u32,
    worker_count: usize,
) -> Vec<bpf_insn> {
    let mut assembler = Assembler::default();
    assembler.copy_register(CONTEXT_REGISTER, 1);
    for layout in &LAYOUTS {
        assembler.check_interface(interface_index);
        assembler.clear_stack();
        assembler.check_headers(layout);
        assembler.find_worker(layout, flows);
        assembler.redirect_frame(sockets, worker_count);
        assembler.end_block();
    }
    assembler.load_constant(0, XDP_PASS);
    assembler.add_instruction(BPF_JMP | BPF_EXIT, 0, 0, 0, 0);
    assembler.instructions
}

impl Assembler {
    /// A stacked device, such as a bond or Hyper-V's netvsc, runs its program on its lower devices.
    /// The kernel drops a frame that is redirected from there to a socket of the upper one.
    fn check_interface(&mut self, interface_index: u32) {
        let load_word = BPF_LDX | BPF_MEM | BPF_W;
        self.add_instruction(load_word, 0, CONTEXT_REGISTER, INTERFACE_INDEX_OFFSET, 0);
        self.leave_block_if(BPF_JNE, interface_index as i32);
    }

    /// Pads the key. Without `CAP_PERFMON`, the verifier also refuses an uninitialized buffer.
    fn clear_stack(&mut self) {
        for offset in (HEADERS_STACK_OFFSET..0).step_by(8) {
            self.add_instruction(BPF_ST | BPF_MEM | BPF_DW, STACK_REGISTER, 0, offset, 0);
        }
    }

    fn check_headers(&mut self, layout: &Layout) {
        self.copy_to_stack(0, HEADERS_STACK_OFFSET, layout.payload_offset + 1);
        for &(offset, mask, expected) in layout.conditions {
            let stack_offset = HEADERS_STACK_OFFSET + offset;
            self.add_instruction(BPF_LDX | BPF_MEM | BPF_B, 0, STACK_REGISTER, stack_offset, 0);
            self.add_instruction(BPF_ALU64 | BPF_AND, 0, 0, 0, mask.into());
            self.leave_block_if(BPF_JNE, expected.into());
        }
    }

    /// Leaves a pointer to the worker's index in register 0.
    fn find_worker(&mut self, layout: &Layout, flows: BorrowedFd) {
        // UDP's length and checksum lie between the ports and the payload.
        let addresses_len = layout.payload_offset - 4 - layout.source_ip_offset;
        let id_len = CONNECTION_ID_LEN as i16;
        self.copy_to_stack(layout.payload_offset + 1, KEY_STACK_OFFSET, id_len);
        self.copy_to_stack(layout.source_ip_offset, KEY_STACK_OFFSET + id_len, addresses_len);
        self.load_map(1, flows);
        self.load_stack_address(2, KEY_STACK_OFFSET);
        self.call_helper(Helper::BPF_FUNC_map_lookup_elem);
        self.leave_block_if(BPF_JEQ, 0);
    }

    fn redirect_frame(&mut self, sockets: BorrowedFd, worker_count: usize) {
        let load_word = BPF_LDX | BPF_MEM | BPF_W;
        self.add_instruction(load_word, 0, 0, 0, 0);
        self.add_instruction(load_word, 2, CONTEXT_REGISTER, QUEUE_INDEX_OFFSET, 0);
        self.add_instruction(BPF_ALU64 | BPF_MUL, 2, 0, 0, worker_count as i32);
        self.add_instruction(BPF_ALU64 | BPF_ADD | BPF_X, 2, 0, 0, 0);
        self.load_map(1, sockets);
        // The result if the socket is closed.
        self.load_constant(3, XDP_PASS);
        self.call_helper(Helper::BPF_FUNC_redirect_map);
        self.add_instruction(BPF_JMP | BPF_EXIT, 0, 0, 0, 0);
    }

    /// Leaves the block if the frame is too short.
    fn copy_to_stack(&mut self, frame_offset: i16, stack_offset: i16, len: i16) {
        self.copy_register(1, CONTEXT_REGISTER);
        self.load_constant(2, frame_offset.into());
        self.load_stack_address(3, stack_offset);
        self.load_constant(4, len.into());
        self.call_helper(Helper::BPF_FUNC_xdp_load_bytes);
        self.leave_block_if(BPF_JNE, 0);
    }

    /// Jumps to the end of the block if `comparison` holds for register 0 and `value`.
    fn leave_block_if(&mut self, comparison: u32, value: i32) {
        self.jump_indexes.push(self.instructions.len());
        self.add_instruction(BPF_JMP | comparison, 0, 0, 0, value);
    }

    fn end_block(&mut self) {
        let end_index = self.instructions.len();
        for index in self.jump_indexes.drain(..) {
            self.instructions[index].off = (end_index - index - 1) as i16;
        }
    }

    fn load_map(&mut self, register: u8, map: BorrowedFd) {
        let (opcode, source) = (BPF_LD | BPF_IMM | BPF_DW, BPF_PSEUDO_MAP_FD as u8);
        self.add_instruction(opcode, register, source, 0, map.as_raw_fd());
        // The upper half of the 64-bit immediate.
        self.add_instruction(0, 0, 0, 0, 0);
    }

    fn load_stack_address(&mut self, register: u8, offset: i16) {
        self.copy_register(register, STACK_REGISTER);
        self.add_instruction(BPF_ALU64 | BPF_ADD, register, 0, 0, offset.into());
    }

    fn load_constant(&mut self, register: u8, value: i32) {
        self.add_instruction(BPF_ALU64 | BPF_MOV, register, 0, 0, value);
    }

    fn copy_register(&mut self, destination: u8, source: u8) {
        self.add_instruction(BPF_ALU64 | BPF_MOV | BPF_X, destination, source, 0, 0);
    }

    fn call_helper(&mut self, helper: Helper) {
        self.add_instruction(BPF_JMP | BPF_CALL, 0, 0, 0, helper as i32);
    }

    fn add_instruction(&mut self, code: u32, destination: u8, source: u8, offset: i16, value: i32) {
        self.instructions.push(bpf_insn {
            code: code as u8,
            _bitfield_align_1: [],
            _bitfield_1: bpf_insn::new_bitfield_1(destination, source),
            off: offset,
            imm: value,
        });
    }
}

#[cfg(test)]
mod tests {
    use std::{
        net::{Ipv4Addr, UdpSocket},
        os::fd::AsFd,
        process::Command,
        time::Duration,
    };

    use s2n_quic_core::inet::ethernet::MacAddress;

    use super::*;
    use crate::{Flow, attach_interface, bpf, device};

    fn run_ip(arguments: &str) {
        assert!(Command::new("ip").args(arguments.split(' ')).status().unwrap().success());
    }

    /// Runs the program of one device on another, as the bonding driver does.
    #[test]
    #[allow(unsafe_code)]
    fn frame_of_a_lower_device_reaches_the_udp_socket() {
        // SAFETY: the call takes no pointer, and changes only this thread's network namespace.
        if unsafe { libc::unshare(libc::CLONE_NEWNET) } != 0 {
            return assert!(std::env::var("CI").is_err(), "this test needs root");
        }
        run_ip("link add name upper index 10 up type veth");
        run_ip("link add name lower index 20 address 02:00:00:00:00:01 type veth peer name peer");
        run_ip("address add 192.0.2.1/24 dev lower");
        run_ip("link set lower up");
        run_ip("link set peer up");
        assert_eq!(device::read_driver_name("upper"), "veth");
        let (_attachment, ports) = attach_interface("upper", 1).unwrap();
        let (mut flows, sockets) =
            bpf::create_maps(&Vec::from_iter(ports[0].list_descriptors())).unwrap();
        let server = UdpSocket::bind((Ipv4Addr::new(192, 0, 2, 1), 443)).unwrap();
        let flow = Flow {
            client_address: ([192, 0, 2, 2], 1000).into(),
            public_address: server.local_addr().unwrap(),
            connection_id: [0; _],
        };
        flows.insert(flow.to_key(), 0, 0).unwrap();
        let flow_map = aya::maps::IterableMap::map(&flows).fd().as_fd();
        let program = bpf::load_program(&build_program(flow_map, sockets.as_fd(), 10, 1)).unwrap();
        let _link = bpf::attach_program(program.as_fd(), 20).unwrap();

        let (_peer_attachment, mut peer_ports) = attach_interface("peer", 1).unwrap();
        let reverse_flow = Flow {
            client_address: flow.public_address,
            public_address: flow.client_address,
            ..flow
        };
        let [local, remote] = [2, 1].map(|last_byte| MacAddress::new([2, 0, 0, 0, 0, last_byte]));
        let mac_addresses = crate::MacAddresses { local, remote };
        server.set_read_timeout(Some(Duration::from_millis(100))).unwrap();
        // The devices drop frames until the kernel has noticed their carrier.
        assert!((0..100).any(|_| {
            assert!(peer_ports[0].queue_packet(&reverse_flow, mac_addresses, 0, &[0; 40]));
            peer_ports[0].flush_packets();
            server.recv(&mut [0; 64]).is_ok()
        }));
    }
}
