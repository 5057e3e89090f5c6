//! Continues a program under a kernel with another vDSO.
//!
//! The program has the addresses of the old functions, so the target puts a copy of the old vDSO
//! there, whose entries jump to the new one. See `journal/image-patched-hosts.md`.

use anyhow::{Context, Result, bail};
use object::read::elf::ElfFile64;
use object::{Endianness, Object, ObjectSymbol, SymbolKind};

use crate::Cause;

/// `movabs rax, ADDRESS` and `jmp rax`. No function of the vDSO reads `rax`.
const JUMP_BYTES: u64 = 12;
/// With zeros in place of the kernel's data, the old code of these makes a system call, or needs none.
const OPTIONAL_FUNCTIONS: [&str; 2] = ["getrandom", "sgx_enter_enclave"];

pub struct VdsoRedirection {
    old_content: Vec<u8>,
    /// The offsets of each function in the old and the new vDSO.
    entries: Vec<(u64, u64)>,
}

impl VdsoRedirection {
    /// Returns `None` if the two are equal.
    pub fn plan(old_content: &[u8], new_content: &[u8]) -> Result<Option<Self>> {
        (old_content != new_content).then(|| Self::plan_all(old_content, new_content)).transpose()
    }

    pub fn plan_all(old_content: &[u8], new_content: &[u8]) -> Result<Self> {
        let (old_functions, new_functions) =
            (list_functions(old_content)?, list_functions(new_content)?);
        let mut entries = Vec::new();
        for &(name, offset) in &old_functions {
            let jump = offset + 1..offset + JUMP_BYTES;
            let has_space = jump.end <= old_content.len() as u64
                && !old_functions.iter().any(|(_, other)| jump.contains(other));
            match new_functions.iter().find(|(new_name, _)| *new_name == name) {
                Some(&(_, new_offset)) if has_space => entries.push((offset, new_offset)),
                _ if OPTIONAL_FUNCTIONS.contains(&name.trim_start_matches("__vdso_")) => {}
                _ => bail!(Cause::IncompatibleTarget(format!(
                    "has another vDSO, to which {name} cannot be redirected"
                ))),
            }
        }
        Ok(Self { old_content: old_content.into(), entries })
    }

    /// Returns the old vDSO with jumps to the new one, which is at `new_address`.
    pub fn build_content(&self, new_address: u64) -> Vec<u8> {
        let mut content = self.old_content.clone();
        for &(old_offset, new_offset) in &self.entries {
            write_jump(&mut content, old_offset, new_address + new_offset);
        }
        content
    }

    /// Makes the function `name` in `content` jump to `address`. Returns its offset in the new vDSO.
    pub fn redirect_function(&self, content: &mut [u8], name: &str, address: u64) -> Result<u64> {
        let functions = list_functions(&self.old_content)?;
        let entry = self.entries.iter().find(|entry| functions.contains(&(name, entry.0)));
        let &(old_offset, new_offset) = entry.with_context(|| format!("the vDSO lacks {name}"))?;
        write_jump(content, old_offset, address);
        Ok(new_offset)
    }
}

fn write_jump(content: &mut [u8], offset: u64, address: u64) {
    let jump = [&[0x48, 0xb8][..], &address.to_le_bytes(), &[0xff, 0xe0]].concat();
    content[offset as usize..][..jump.len()].copy_from_slice(&jump);
}

/// The vDSO is linked at address 0, so the address of a symbol is its offset.
fn list_functions(content: &[u8]) -> Result<Vec<(&str, u64)>> {
    let file = ElfFile64::<Endianness>::parse(content)?;
    let symbols = file.dynamic_symbols().filter(|symbol| symbol.kind() == SymbolKind::Text);
    symbols.map(|symbol| Ok((symbol.name()?, symbol.address()))).collect()
}
