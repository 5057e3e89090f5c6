//! The three BPF programs of a [`Steering`](crate::Steering). They share one set of keys.
//!
//! ```text
//! public egress:   drop a TCP segment whose flow is in the set
//! TAP ingress:     mark the frame, and pass it to the public ingress
//! public ingress:  accept a marked frame, and one whose destination is not in the set
//!                  accept ICMP, and copy a "too big" or "unreachable" to the TAP device
//!                  accept TCP if its flow is not in the set and has an open connection here
//!                  pass anything else to the TAP device
//! ```
//!
//! [`shared`] has the programs for addresses that gateways share.

pub(crate) mod shared;

use std::{
    net::{IpAddr, SocketAddr},
    os::fd::BorrowedFd,
};

use crate::assembler::{
    Assembler,
    Condition::{Equal, Unequal},
    Label,
    Operation::{Add, And, Move, Multiply},
    RESULT, STACK, Size,
};

/// A key starts with a `struct bpf_sock_tuple`: the source and destination IPs, then their ports.
/// Its last word is the length of an IP.
pub(crate) const KEY_LEN: usize = 40;
const KEY_OFFSET: i16 = -(KEY_LEN as i16);
/// A byte of a header is copied here.
const SCRATCH_OFFSET: i16 = KEY_OFFSET - 8;

const CONTEXT: u8 = 6;
const TRANSPORT_OFFSET: u8 = 7;
const SAVED_VALUE: u8 = 8;

/// The mark of a frame from the TAP device. The public ingress clears it.
pub(crate) const INJECTION_MARK: i32 = 0x5370_6c63;
const ETHERNET_HEADER_LEN: i32 = 14;

// From linux/bpf.h.
const MAP_LOOKUP_ELEM: i32 = 1;
const CLONE_REDIRECT: i32 = 13;
const REDIRECT: i32 = 23;
const SKB_LOAD_BYTES: i32 = 26;
const SKB_CHANGE_TYPE: i32 = 32;
const SK_RELEASE: i32 = 86;
const SKC_LOOKUP_TCP: i32 = 99;
const BPF_F_INGRESS: i32 = 1;
const BPF_F_CURRENT_NETNS: i32 = -1;
const BPF_TCP_TIME_WAIT: i32 = 6;
const BPF_TCP_LISTEN: i32 = 10;
const TCX_NEXT: i32 = -1;
const TCX_DROP: i32 = 2;
/// In `struct __sk_buff`.
const MARK_OFFSET: i16 = 8;
const ETHER_TYPE_OFFSET: i16 = 16;
/// In `struct bpf_sock`.
const STATE_OFFSET: i16 = 72;

/// The Ethernet frames of one IP version.
struct Family {
    ether_type: u16,
    ip_len: i16,
    protocol_offset: i32,
    /// The destination IP follows the source IP.
    source_ip_offset: i32,
    icmp_protocol: i32,
    /// The ICMP type that reports a path's MTU.
    icmp_error_type: i32,
}

const FAMILIES: [Family; 2] = [
    Family {
        ether_type: 0x0800,
        ip_len: 4,
        protocol_offset: 23,
        source_ip_offset: 26,
        icmp_protocol: libc::IPPROTO_ICMP,
        icmp_error_type: 3,
    },
    Family {
        ether_type: 0x86dd,
        ip_len: 16,
        protocol_offset: 20,
        source_ip_offset: 22,
        icmp_protocol: libc::IPPROTO_ICMPV6,
        icmp_error_type: 2,
    },
];

pub(crate) fn list_octets(ip: IpAddr) -> Vec<u8> {
    match ip {
        IpAddr::V4(ip) => ip.octets().to_vec(),
        IpAddr::V6(ip) => ip.octets().to_vec(),
    }
}

/// Returns the key of the segments from `source` to `destination`.
pub(crate) fn encode_flow_key(source: SocketAddr, destination: SocketAddr) -> [u8; KEY_LEN] {
    let [source_ip, destination_ip] = [source.ip(), destination.ip()].map(list_octets);
    let ports = [source.port(), destination.port()].map(u16::to_be_bytes);
    let tuple = [&source_ip, &destination_ip, ports.as_flattened()].concat();
    let mut key = [0; KEY_LEN];
    key[..tuple.len()].copy_from_slice(&tuple);
    key[KEY_LEN - 4..].copy_from_slice(&(source_ip.len() as u32).to_ne_bytes());
    key
}

/// Returns the key of all packets to `ip`.
pub(crate) fn encode_address_key(ip: IpAddr) -> [u8; KEY_LEN] {
    let source_ip = if ip.is_ipv4() { IpAddr::from([0_u8; 4]) } else { IpAddr::from([0_u8; 16]) };
    encode_flow_key((source_ip, 0).into(), (ip, 0).into())
}

pub(crate) fn build_egress_program(keys: BorrowedFd) -> Vec<[u8; 8]> {
    let (mut code, mut accept) = (Assembler::default(), Label::default());
    code.copy_register(CONTEXT, 1);
    for family in &FAMILIES {
        let mut next_family = Label::default();
        code.check_fence(family, keys, &mut next_family, &mut accept);
        code.exit_with(TCX_DROP);
        code.bind_label(next_family);
    }
    code.bind_label(accept);
    code.exit_with(TCX_NEXT);
    code.instructions
}

/// A frame that enters through the public interface passes its firewall rules and reverse-path filter.
pub(crate) fn build_injection_program(public_index: u32, mark: i32) -> Vec<[u8; 8]> {
    let mut code = Assembler::default();
    code.apply_constant(Move, 2, mark);
    code.store_register(Size::Word, 1, MARK_OFFSET, 2);
    code.redirect_frame(public_index, BPF_F_INGRESS);
    code.instructions
}

pub(crate) fn build_ingress_program(keys: BorrowedFd, tap_index: u32) -> Vec<[u8; 8]> {
    let mut code = Assembler::default();
    let [mut accept, mut steer] = std::array::from_fn(|_| Label::default());
    code.copy_register(CONTEXT, 1);
    code.accept_injected_frame(INJECTION_MARK, &mut accept);
    for family in &FAMILIES {
        let mut next_family = Label::default();
        code.load_destination(family, &mut next_family, &mut accept);
        code.find_key(keys);
        code.jump_if(RESULT, Equal, 0, &mut accept);
        code.load_protocol(family, &mut accept);
        code.copy_icmp_error(family, tap_index, &mut accept);
        code.jump_if(RESULT, Unequal, libc::IPPROTO_TCP, &mut steer);
        code.load_source_and_ports(family, &mut accept);
        code.find_key(keys);
        code.jump_if(RESULT, Unequal, 0, &mut steer);
        code.check_connection(family, &mut steer);
        code.jump_always(&mut accept);
        code.bind_label(next_family);
    }
    code.finish_ingress(accept, steer, tap_index)
}

impl Assembler {
    /// Register 1 must still be the context.
    fn accept_injected_frame(&mut self, mark: i32, accept: &mut Label) {
        let mut unmarked = Label::default();
        self.load_memory(Size::Word, RESULT, CONTEXT, MARK_OFFSET);
        self.jump_if(RESULT, Unequal, mark, &mut unmarked);
        self.apply_constant(Move, 2, 0);
        self.store_register(Size::Word, CONTEXT, MARK_OFFSET, 2);
        // Argument 2 is `PACKET_HOST`: the frame has the MAC address of another machine.
        self.call_helper(SKB_CHANGE_TYPE);
        self.jump_always(accept);
        self.bind_label(unmarked);
    }

    fn finish_ingress(mut self, accept: Label, steer: Label, tap_index: u32) -> Vec<[u8; 8]> {
        self.bind_label(accept);
        self.exit_with(TCX_NEXT);
        self.bind_label(steer);
        self.redirect_frame(tap_index, 0);
        self.instructions
    }

    /// Continues only for a TCP segment whose flow is in `keys`.
    fn check_fence(
        &mut self,
        family: &Family,
        keys: BorrowedFd,
        other: &mut Label,
        accept: &mut Label,
    ) {
        self.load_destination(family, other, accept);
        self.load_protocol(family, accept);
        self.jump_if(RESULT, Unequal, libc::IPPROTO_TCP, accept);
        self.load_source_and_ports(family, accept);
        self.find_key(keys);
        self.jump_if(RESULT, Equal, 0, accept);
    }

    /// Builds the key of [`encode_address_key`].
    fn load_destination(&mut self, family: &Family, other_family: &mut Label, error: &mut Label) {
        self.load_memory(Size::Word, RESULT, CONTEXT, ETHER_TYPE_OFFSET);
        self.jump_if(RESULT, Unequal, family.ether_type.to_be().into(), other_family);
        self.apply_constant(Move, RESULT, 0);
        for offset in (SCRATCH_OFFSET..0).step_by(8) {
            self.store_register(Size::DoubleWord, STACK, offset, RESULT);
        }
        self.apply_constant(Move, RESULT, family.ip_len.into());
        self.store_register(Size::Word, STACK, -4, RESULT);
        self.apply_constant(Move, 2, family.source_ip_offset + i32::from(family.ip_len));
        self.copy_to_stack(KEY_OFFSET + family.ip_len, family.ip_len, error);
    }

    /// Sets `TRANSPORT_OFFSET`, and leaves the transport protocol in `RESULT`.
    fn load_protocol(&mut self, family: &Family, error: &mut Label) {
        if family.ip_len == 4 {
            self.apply_constant(Move, 2, ETHERNET_HEADER_LEN);
            self.load_frame_byte(error);
            self.apply_constant(And, RESULT, 0x0f);
            self.apply_constant(Multiply, RESULT, 4);
        } else {
            self.apply_constant(Move, RESULT, 40);
        }
        self.apply_constant(Add, RESULT, ETHERNET_HEADER_LEN);
        self.copy_register(TRANSPORT_OFFSET, RESULT);
        self.apply_constant(Move, 2, family.protocol_offset);
        self.load_frame_byte(error);
    }

    /// Completes the key of [`encode_flow_key`].
    fn load_source_and_ports(&mut self, family: &Family, error: &mut Label) {
        self.apply_constant(Move, 2, family.source_ip_offset);
        self.copy_to_stack(KEY_OFFSET, family.ip_len, error);
        self.copy_register(2, TRANSPORT_OFFSET);
        self.copy_to_stack(KEY_OFFSET + 2 * family.ip_len, 4, error);
    }

    /// Continues unless the protocol in `RESULT` is ICMP. An error may concern another machine's connection.
    fn copy_icmp_error(&mut self, family: &Family, tap_index: u32, accept: &mut Label) {
        let mut not_icmp = Label::default();
        self.jump_if(RESULT, Unequal, family.icmp_protocol, &mut not_icmp);
        self.copy_register(2, TRANSPORT_OFFSET);
        self.load_frame_byte(accept);
        self.jump_if(RESULT, Unequal, family.icmp_error_type, accept);
        self.copy_register(1, CONTEXT);
        self.apply_constant(Move, 2, tap_index as i32);
        self.apply_constant(Move, 3, 0);
        self.call_helper(CLONE_REDIRECT);
        self.jump_always(accept);
        self.bind_label(not_icmp);
    }

    /// Jumps to `absent` unless the key names an open or half-open connection of this machine.
    fn check_connection(&mut self, family: &Family, absent: &mut Label) {
        self.copy_register(1, CONTEXT);
        self.load_stack_address(2, KEY_OFFSET);
        self.apply_constant(Move, 3, (2 * family.ip_len + 4).into());
        self.apply_constant(Move, 4, BPF_F_CURRENT_NETNS);
        self.apply_constant(Move, 5, 0);
        self.call_helper(SKC_LOOKUP_TCP);
        self.jump_if(RESULT, Equal, 0, absent);
        self.load_memory(Size::Word, SAVED_VALUE, RESULT, STATE_OFFSET);
        self.copy_register(1, RESULT);
        self.call_helper(SK_RELEASE);
        self.jump_if(SAVED_VALUE, Equal, BPF_TCP_LISTEN, absent);
        // Otherwise a client that reuses its port would open a new connection here.
        self.jump_if(SAVED_VALUE, Equal, BPF_TCP_TIME_WAIT, absent);
    }

    /// Leaves the byte at the frame offset of register 2 in `RESULT`.
    fn load_frame_byte(&mut self, error: &mut Label) {
        self.copy_to_stack(SCRATCH_OFFSET, 1, error);
        self.load_memory(Size::Byte, RESULT, STACK, SCRATCH_OFFSET);
    }

    /// Copies from the frame offset of register 2.
    fn copy_to_stack(&mut self, stack_offset: i16, len: i16, error: &mut Label) {
        self.copy_register(1, CONTEXT);
        self.load_stack_address(3, stack_offset);
        self.apply_constant(Move, 4, len.into());
        self.call_helper(SKB_LOAD_BYTES);
        self.jump_if(RESULT, Unequal, 0, error);
    }

    /// Leaves zero in `RESULT` unless `keys` has the key.
    fn find_key(&mut self, keys: BorrowedFd) {
        self.load_map(1, keys);
        self.load_stack_address(2, KEY_OFFSET);
        self.call_helper(MAP_LOOKUP_ELEM);
    }

    fn redirect_frame(&mut self, interface_index: u32, flags: i32) {
        self.apply_constant(Move, 1, interface_index as i32);
        self.apply_constant(Move, 2, flags);
        self.call_helper(REDIRECT);
        self.exit_program();
    }

    fn exit_with(&mut self, verdict: i32) {
        self.apply_constant(Move, RESULT, verdict);
        self.exit_program();
    }
}
