//! The code that makes a `stat` call inside a restored program, and translates its result.

// It takes the registers of a system call, and preserves what that does. The table starts one page
// later with [generation, index mask, 2 unused words], and its slots of [device, inode, new device,
// new inode] follow. A device's own slot has inode 0, and an empty slot has device 0. If the
// generation changes, the call has run on another host than the lookup, and is repeated.
std::arch::global_asm!(
    ".pushsection .rodata",
    ".globl splice_image_stat_stub",
    ".hidden splice_image_stat_stub",
    "splice_image_stat_stub:",
    "0: push rbx; push rbp; push r12; push r13; push r14; push r15",
    "mov r12d, eax; lea r15, [rip + 0b + 4096]",
    "2: mov r13, [r15]; mov eax, r12d; syscall; test rax, rax; jnz 5f",
    "cmp r12d, {statx}; je 3f",
    "mov r14, rsi; cmp r12d, {newfstatat}; cmove r14, rdx",
    "mov rbx, [r14]; mov rbp, [r14+8]; call 6f; mov [r14], rbx; mov [r14+8], rbp; jmp 4f",
    // `st_dev` has 8 bits of the minor number, 12 of the major one, and the minor's other bits.
    "3: mov ecx, [r8+140]; movzx ebx, cl; shr ecx, 8; shl ecx, 20; or ebx, ecx",
    "mov ecx, [r8+136]; shl ecx, 8; or ebx, ecx; mov rbp, [r8+32]",
    "call 6f",
    "mov [r8+32], rbp; mov ecx, ebx; shr ecx, 8; and ecx, 0xfff; mov [r8+136], ecx",
    "mov ecx, ebx; shr ecx, 20; shl ecx, 8; mov cl, bl; mov [r8+140], ecx",
    "4: cmp r13, [r15]; jne 2b; xor eax, eax",
    "5: pop r15; pop r14; pop r13; pop r12; pop rbp; pop rbx; ret",
    // Translates the device in `rbx` and the inode in `rbp`.
    "6: mov r11, rbp; call 8f; jnz 7f; mov rbx, [rcx+16]; mov rbp, [rcx+24]; ret",
    "7: xor r11d, r11d; call 8f; jnz 22f; mov rbx, [rcx+16]",
    "22: ret",
    // Sets the zero flag and `rcx` if a slot has the device `rbx` and the inode `r11`.
    "8: lea rax, [rbx+r11]; mov rcx, {multiplier}; imul rax, rcx; shr rax, 32",
    "9: and rax, [r15+8]; mov rcx, rax; shl rcx, 5; lea rcx, [r15+rcx+32]",
    "cmp qword ptr [rcx], 1; jb 22b",
    "inc rax; cmp [rcx], rbx; jne 9b; cmp [rcx+8], r11; jne 9b; ret",
    ".org splice_image_stat_stub + 512",
    ".popsection",
    statx = const libc::SYS_statx,
    newfstatat = const libc::SYS_newfstatat,
    multiplier = const HASH_MULTIPLIER,
);

pub const HASH_MULTIPLIER: u64 = 0x1e37_79b9_7f4a_7c15;

// SAFETY: the assembly above defines 512 read-only bytes under this name.
unsafe extern "C" {
    #[link_name = "splice_image_stat_stub"]
    pub safe static STAT_STUB_CODE: [u8; 512];
}
