//! What a host must provide to capture an image, and to continue another host's.

use std::collections::BTreeSet;
use std::ffi::OsString;
use std::fs::File;
use std::io::{BufRead, BufReader};
use std::sync::LazyLock;

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};

use super::batch::Tracee;
use super::memory::mappings::read_vdso;
use super::refusals::RefusalList;
use super::sys::{descriptor, memory};
use crate::{Cause, Refusal};

/// The flags of `/proc/cpuinfo`, or their prefixes, for instructions that a program can use.
/// The other flags describe the kernel, mitigations and virtualization.
#[rustfmt::skip]
const INSTRUCTION_FLAG_PREFIXES: &[&str] = &[
    "3dnow", "abm", "adx", "aes", "amx_", "apx", "avx", "bmi", "cldemote", "clflushopt", "clwb",
    "clzero", "cmpccxadd", "cx16", "f16c", "fma", "fsgsbase", "gfni", "hle", "lahf_lm", "movbe",
    "movdir", "mwaitx", "ospke", "pclmulqdq", "pni", "popcnt", "rdpid", "rdpru", "rdrand", "rdseed",
    "rdtscp", "rtm", "serialize", "sha", "sse", "ssse3", "tbm", "vaes", "vpclmulqdq", "waitpkg",
    "xgetbv1", "xop", "xsave",
];

/// These add registers to the XSAVE area that glibc saves.
const REGISTER_FEATURES: [&str; 3] = ["avx", "avx512f", "apx"];

pub static CPU_FEATURES: LazyLock<BTreeSet<String>> = LazyLock::new(list_cpu_features);

/// What the program may have cached about its host.
#[derive(Serialize, Deserialize)]
pub struct HostIdentity {
    pub cpu_features: BTreeSet<String>,
    #[serde(with = "serde_bytes")]
    pub vdso: Vec<u8>,
    is_root_user: bool,
}

/// Ends the payload of an image's header. Release 0.5.0 sends none, and ignores it.
#[derive(Serialize, Deserialize)]
pub struct CpuLayout {
    /// Of each XSAVE state from 2 on, or 0. Signal frames on the program's stacks have them too.
    xsave_offsets: Vec<u16>,
    /// The program may have sized arrays for this many CPUs: the fewest of any of its hosts.
    pub cpu_count: u32,
}

impl CpuLayout {
    pub fn read(cpu_count: u32) -> Self {
        // `cpuid` is slow in a virtual machine.
        static OFFSETS: LazyLock<Vec<u16>> =
            LazyLock::new(|| (2..32).map(splice_io::get_xsave_offset).collect());
        Self { xsave_offsets: OFFSETS.clone(), cpu_count }
    }

    /// Returns the number of CPUs that the program may use on this host, unless the host refuses.
    pub fn check_host(self) -> Result<u32> {
        let own = Self::read(count_possible_cpus());
        let mut offsets = self.xsave_offsets.into_iter().zip(own.xsave_offsets);
        anyhow::ensure!(
            offsets.all(|(source, own)| source == own || source == 0 || own == 0),
            Cause::IncompatibleTarget(
                "saves the CPU's registers in another layout than the source".into()
            )
        );
        Ok(self.cpu_count.min(own.cpu_count))
    }
}

/// Returns `sysconf(_SC_NPROCESSORS_CONF)`, which exceeds the number of each CPU.
pub fn count_possible_cpus() -> u32 {
    let text = std::fs::read_to_string("/sys/devices/system/cpu/possible").unwrap_or_default();
    let last_number = text.trim().rsplit(['-', ',']).next().and_then(|it| it.parse::<u32>().ok());
    last_number.map_or(u32::MAX, |number| number + 1)
}

/// The target's reply to the first round, which lists the mapped files.
#[derive(Default, Serialize, Deserialize)]
pub struct HostDifferences {
    /// The files of which the target has another version.
    pub differing_paths: Vec<OsString>,
    /// The files that the target cannot open.
    pub missing_paths: Vec<OsString>,
}

impl HostIdentity {
    pub fn read(root: &Tracee, cpu_features: BTreeSet<String>, is_root_user: bool) -> Result<Self> {
        Ok(Self { cpu_features, vdso: read_vdso(root)?.1, is_root_user })
    }

    /// `self` is the program's first host, and `required_features` are those of the source.
    pub fn check_target(&self, target: &Self, required_features: &BTreeSet<String>) -> Result<()> {
        let refusals = RefusalList::default();
        let refuse = |text: String| refusals.add(Cause::IncompatibleTarget(text).into());
        let missing = required_features.difference(&target.cpu_features).map(String::as_str);
        let missing = Vec::from_iter(missing).join(", ");
        if !missing.is_empty() {
            refuse(format!("lacks the CPU features {missing}"));
        }
        if let Some(feature) =
            list_excluded_features(&self.cpu_features).intersection(&target.cpu_features).next()
        {
            refuse(format!(
                "has the registers of {feature}, for which the dynamic linker has reserved no space \
                 on the program's first CPU; start the service with --env LD_BIND_NOW=1"
            ));
        }
        if self.is_root_user != target.is_root_user {
            let negation = if target.is_root_user { "runs" } else { "does not run" };
            refuse(format!("{negation} services as root, unlike the source"));
        }
        refusals.check()
    }
}

/// Returns the features that no host of a program may have, if it started on `origin`.
pub fn list_excluded_features(origin: &BTreeSet<String>) -> BTreeSet<String> {
    // Each sidecar has the service's environment too.
    let is_bound_now = std::env::var_os("LD_BIND_NOW").is_some_and(|value| !value.is_empty());
    list_larger_states(origin).filter(|_| !is_bound_now).map(String::from).collect()
}

/// Returns the features whose registers overflow an XSAVE area that was sized on `origin`.
///
/// glibc saves all registers on the stack when it binds a function, and caches the size. XSAVEC skips
/// the registers that the program has never used, and XSAVE writes them too.
fn list_larger_states(origin: &BTreeSet<String>) -> impl Iterator<Item = &'static str> {
    REGISTER_FEATURES.into_iter().filter(|it| !origin.contains(*it) && !origin.contains("xsavec"))
}

fn list_cpu_features() -> BTreeSet<String> {
    // The kernel formats the file one CPU at a time, so this stops after the first.
    let mut lines =
        File::open("/proc/cpuinfo").into_iter().flat_map(|file| BufReader::new(file).lines());
    let line = lines
        .find_map(|line| line.ok().filter(|line| line.starts_with("flags")))
        .unwrap_or_default();
    let is_instruction =
        |flag: &&str| INSTRUCTION_FLAG_PREFIXES.iter().any(|prefix| flag.starts_with(prefix));
    line.split_ascii_whitespace().filter(is_instruction).map(str::to_owned).collect()
}

/// Fails unless this host's architecture and kernel can capture and restore images.
pub fn check_host_support() -> Result<(), Refusal> {
    probe_kernel().map_err(|error| Cause::UnsupportedHost(format!("{error:#}")).into())
}

fn probe_kernel() -> Result<()> {
    anyhow::ensure!(is_x86_feature_detected!("xsave"), "the CPU lacks XSAVE");
    let userfaultfd = memory::create_userfaultfd().context("userfaultfd is unavailable")?;
    memory::enable_write_tracking(&userfaultfd).context("write tracking needs Linux 6.7")?;
    let pagemap = File::open("/proc/self/pagemap").context("/proc/self/pagemap is unavailable")?;
    memory::scan_private_pages(&pagemap, (0, 4096), false, false, &mut [Default::default()])
        .context("PAGEMAP_SCAN needs Linux 6.7")?;
    let own = (std::process::id() as i32, std::os::fd::AsRawFd::as_raw_fd(&pagemap));
    descriptor::is_same_description(own, own).context("kcmp is unavailable")?;
    for path in ["/proc/self/timers", "/proc/thread-self/children"] {
        std::fs::metadata(path)
            .with_context(|| format!("{path} needs CONFIG_CHECKPOINT_RESTORE"))?;
    }
    let scope = std::fs::read_to_string("/proc/sys/kernel/yama/ptrace_scope").unwrap_or_default();
    anyhow::ensure!(scope.trim() != "3", "kernel.yama.ptrace_scope forbids ptrace");
    Ok(())
}

#[test]
fn only_an_origin_without_xsavec_cannot_gain_registers() {
    for (origin, expected) in [("xsave avx", &["avx512f", "apx"][..]), ("xsave xsavec avx", &[])] {
        let origin = origin.split(' ').map(String::from).collect();
        assert_eq!(Vec::from_iter(list_larger_states(&origin)), expected);
    }
}
