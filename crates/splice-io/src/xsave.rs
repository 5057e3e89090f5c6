//! The layout in which this CPU saves its registers, in signal frames and for `ptrace`.

/// Returns the offset of the XSAVE state `component`, from 2 to 63, or 0 if the CPU lacks it.
/// Intel and AMD have different ones for AVX-512 and the protection keys.
pub fn get_xsave_offset(component: u32) -> u16 {
    #[cfg(target_arch = "x86_64")]
    if is_x86_feature_detected!("xsave") {
        return std::arch::x86_64::__cpuid_count(0xd, component).ebx as u16;
    }
    let _ = component;
    0
}
