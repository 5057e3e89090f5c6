//! The BPF maps, and the two system calls that aya does not offer in the needed form. It loads only
//! ELF objects, and may attach by netlink, which leaves the program attached after a crash.
#![allow(unsafe_code)]

use std::{
    io, mem,
    os::fd::{AsFd, AsRawFd, BorrowedFd, FromRawFd, OwnedFd, RawFd},
};

use aya::maps::{HashMap, Map, MapData, XskMap};
use aya_obj::generated::{
    XDP_FLAGS_DRV_MODE, bpf_attach_type, bpf_attr, bpf_cmd, bpf_insn, bpf_map_type, bpf_prog_type,
};

use crate::frame::KEY_LEN;

/// Each costs 16 bytes in advance. Further flows stay on their UDP sockets.
const MAX_FLOW_COUNT: u32 = 1 << 18;
const BPF_F_NO_PREALLOC: u32 = 1;

/// Maps the key of each flow to the index of its worker.
pub(crate) type FlowMap = HashMap<MapData, [u8; KEY_LEN], u32>;

/// Returns an empty flow map, and a map of the AF_XDP sockets `descriptors` by their index.
pub(crate) fn create_maps(descriptors: &[RawFd]) -> anyhow::Result<(FlowMap, OwnedFd)> {
    let flows = FlowMap::create(MAX_FLOW_COUNT, BPF_F_NO_PREALLOC)?;
    let map_type = bpf_map_type::BPF_MAP_TYPE_XSKMAP as u32;
    let definition = aya_obj::Map::new_from_params(map_type, 4, 4, descriptors.len() as u32, 0);
    let data = MapData::create(definition, "splice_sockets", None)?;
    let map_descriptor = data.fd().as_fd().try_clone_to_owned()?;
    let mut sockets = XskMap::try_from(Map::XskMap(data))?;
    for (index, &descriptor) in descriptors.iter().enumerate() {
        sockets.set(index as u32, descriptor, 0)?;
    }
    Ok((flows, map_descriptor))
}

pub(crate) fn load_program(instructions: &[bpf_insn]) -> io::Result<OwnedFd> {
    // SAFETY: zero is valid for every field. `instructions` and the licence outlive the call.
    unsafe {
        let mut attributes: bpf_attr = mem::zeroed();
        let program = &mut attributes.__bindgen_anon_3;
        program.prog_type = bpf_prog_type::BPF_PROG_TYPE_XDP as u32;
        program.prog_name = b"splice_quic\0\0\0\0\0".map(|byte| byte as libc::c_char);
        program.insns = instructions.as_ptr() as u64;
        program.insn_cnt = instructions.len() as u32;
        program.license = c"Apache-2.0".as_ptr() as u64;
        create_object(bpf_cmd::BPF_PROG_LOAD, &mut attributes)
    }
}

/// Returns a BPF link, which detaches `program` when it is closed. It replaces no other program.
pub(crate) fn attach_program(program: BorrowedFd, interface_index: u32) -> io::Result<OwnedFd> {
    // SAFETY: zero is valid for every field, and this command takes no pointer.
    unsafe {
        let mut attributes: bpf_attr = mem::zeroed();
        let link = &mut attributes.link_create;
        link.__bindgen_anon_1.prog_fd = program.as_raw_fd() as u32;
        link.__bindgen_anon_2.target_ifindex = interface_index;
        link.attach_type = bpf_attach_type::BPF_XDP as u32;
        // Generic XDP would turn off receive offload for all traffic of the interface.
        link.flags = XDP_FLAGS_DRV_MODE;
        create_object(bpf_cmd::BPF_LINK_CREATE, &mut attributes)
    }
}

/// # Safety
///
/// `command` must return a new descriptor, and the pointers in `attributes` must be valid for it.
unsafe fn create_object(command: bpf_cmd, attributes: &mut bpf_attr) -> io::Result<OwnedFd> {
    let (pointer, size) = (&raw mut *attributes, size_of::<bpf_attr>());
    match unsafe { libc::syscall(libc::SYS_bpf, command as libc::c_int, pointer, size) } {
        ..0 => Err(io::Error::last_os_error()),
        descriptor => Ok(unsafe { OwnedFd::from_raw_fd(descriptor as RawFd) }),
    }
}
