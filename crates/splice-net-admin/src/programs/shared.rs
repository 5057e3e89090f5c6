//! The BPF programs for addresses that gateways share.
//!
//! ```text
//! in an evacuation: pass a TCP segment whose flow is fenced to the shared TAP device
//! always:           accept a marked frame, and one whose destination is not shared
//!                   accept ICMP, and copy a "too big" or "unreachable" to the TAP device
//!                   accept anything but TCP, and TCP that has an open connection here
//!                   accept a SYN, unless the set has `DIVERSION_KEY`
//!                   pass anything else to the TAP device
//! ```

use ipnet::IpNet;

use super::*;
use crate::assembler::Condition::UnequalWord;

/// The mark of a frame from the shared TAP device.
pub(crate) const SHARED_INJECTION_MARK: i32 = INJECTION_MARK + 1;
/// The only key of the shared set.
pub(crate) const DIVERSION_KEY: [u8; 4] = [0; 4];

const TCP_FLAGS_OFFSET: i32 = 13;
const SYN: i32 = 0x02;
const ACK: i32 = 0x10;

/// It must run before the evacuation's ingress program, which clears that one's mark.
pub(crate) fn build_fence_program(
    networks: &[IpNet],
    keys: BorrowedFd,
    shared_tap_index: u32,
) -> Vec<[u8; 8]> {
    let mut code = Assembler::default();
    let [mut accept, mut steer] = std::array::from_fn(|_| Label::default());
    code.copy_register(CONTEXT, 1);
    code.load_memory(Size::Word, RESULT, CONTEXT, MARK_OFFSET);
    code.jump_if(RESULT, Equal, INJECTION_MARK, &mut accept);
    code.jump_if(RESULT, Equal, SHARED_INJECTION_MARK, &mut accept);
    for family in iter_families(networks) {
        let mut next_family = Label::default();
        code.check_fence(family, keys, &mut next_family, &mut accept);
        code.check_networks(family, networks, &mut accept);
        code.jump_always(&mut steer);
        code.bind_label(next_family);
    }
    code.finish_ingress(accept, steer, shared_tap_index)
}

/// `networks` must not be empty.
pub(crate) fn build_shared_program(
    networks: &[IpNet],
    keys: BorrowedFd,
    tap_index: u32,
) -> Vec<[u8; 8]> {
    let mut code = Assembler::default();
    let [mut accept, mut steer] = std::array::from_fn(|_| Label::default());
    code.copy_register(CONTEXT, 1);
    code.accept_injected_frame(SHARED_INJECTION_MARK, &mut accept);
    for family in iter_families(networks) {
        let [mut next_family, mut absent] = std::array::from_fn(|_| Label::default());
        code.load_destination(family, &mut next_family, &mut accept);
        code.check_networks(family, networks, &mut accept);
        code.load_protocol(family, &mut accept);
        code.copy_icmp_error(family, tap_index, &mut accept);
        code.jump_if(RESULT, Unequal, libc::IPPROTO_TCP, &mut accept);
        code.load_source_and_ports(family, &mut accept);
        code.check_connection(family, &mut absent);
        code.jump_always(&mut accept);
        code.bind_label(absent);
        code.copy_register(2, TRANSPORT_OFFSET);
        code.apply_constant(Add, 2, TCP_FLAGS_OFFSET);
        code.load_frame_byte(&mut accept);
        code.apply_constant(And, RESULT, SYN | ACK);
        code.jump_if(RESULT, Unequal, SYN, &mut steer);
        code.apply_constant(Move, RESULT, i32::from_ne_bytes(DIVERSION_KEY));
        code.store_register(Size::Word, STACK, KEY_OFFSET, RESULT);
        code.find_key(keys);
        code.jump_if(RESULT, Unequal, 0, &mut steer);
        code.jump_always(&mut accept);
        code.bind_label(next_family);
    }
    code.finish_ingress(accept, steer, tap_index)
}

/// Like [`build_injection_program`], only for the frames to `networks`, which must not be empty.
pub(crate) fn build_network_injection_program(
    networks: &[IpNet],
    interface_index: u32,
) -> Vec<[u8; 8]> {
    let mut code = Assembler::default();
    let [mut accept, mut inject] = std::array::from_fn(|_| Label::default());
    code.copy_register(CONTEXT, 1);
    for family in iter_families(networks) {
        let mut next_family = Label::default();
        code.load_destination(family, &mut next_family, &mut accept);
        code.check_networks(family, networks, &mut accept);
        code.jump_always(&mut inject);
        code.bind_label(next_family);
    }
    code.bind_label(accept);
    code.exit_with(TCX_NEXT);
    code.bind_label(inject);
    code.copy_register(1, CONTEXT);
    [code.instructions, build_injection_program(interface_index, INJECTION_MARK)].concat()
}

/// The verifier rejects unreachable code, so a family without a network gets none.
fn iter_families(networks: &[IpNet]) -> impl Iterator<Item = &'static Family> {
    FAMILIES.iter().filter(|family| networks.iter().any(|network| family.has_network(network)))
}

impl Family {
    fn has_network(&self, network: &IpNet) -> bool {
        i16::from(network.max_prefix_len()) == 8 * self.ip_len
    }
}

impl Assembler {
    /// Jumps to `outside` unless the key's destination is in one of `networks`.
    fn check_networks(&mut self, family: &Family, networks: &[IpNet], outside: &mut Label) {
        let mut inside = Label::default();
        for network in networks.iter().filter(|network| family.has_network(network)) {
            let mut next_network = Label::default();
            let [prefix, mask] = [network.network(), network.netmask()].map(list_octets);
            let words = prefix.as_chunks().0.iter().zip(mask.as_chunks().0);
            for (offset, (&prefix, &mask)) in (KEY_OFFSET + family.ip_len..).step_by(4).zip(words) {
                self.load_memory(Size::Word, RESULT, STACK, offset);
                self.apply_constant(And, RESULT, i32::from_ne_bytes(mask));
                self.jump_if(RESULT, UnequalWord, i32::from_ne_bytes(prefix), &mut next_network);
            }
            self.jump_always(&mut inside);
            self.bind_label(next_network);
        }
        self.jump_always(outside);
        self.bind_label(inside);
    }
}
