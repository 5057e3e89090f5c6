//! The code that adds an offset to `CLOCK_MONOTONIC_RAW` inside a restored program.

// It is a `clock_gettime`. The address of the vDSO's function and the offset follow it. If the
// offset changes, the clock may be another host's, and is read again.
std::arch::global_asm!(
    ".pushsection .rodata",
    ".globl splice_image_raw_clock_stub",
    ".hidden splice_image_raw_clock_stub",
    "splice_image_raw_clock_stub:",
    "0: cmp edi, {raw}; je 2f; jmp [rip + 0b + 128]",
    "2: push rbx; push rbp; push rax; mov rbp, rsi",
    "3: mov rbx, [rip + 0b + 136]; mov edi, {raw}; mov rsi, rbp; call [rip + 0b + 128]",
    "test eax, eax; jnz 4f; cmp rbx, [rip + 0b + 136]; jne 3b",
    "mov ecx, 1000000000; mov rax, [rbp]; imul rax, rcx; add rax, [rbp+8]; add rax, rbx",
    "xor edx, edx; div rcx; mov [rbp], rax; mov [rbp+8], rdx; xor eax, eax",
    "4: pop rcx; pop rbp; pop rbx; ret",
    ".org splice_image_raw_clock_stub + 128",
    ".popsection",
    raw = const libc::CLOCK_MONOTONIC_RAW,
);

// SAFETY: the assembly above defines 128 read-only bytes under this name.
unsafe extern "C" {
    #[link_name = "splice_image_raw_clock_stub"]
    pub safe static RAW_CLOCK_STUB_CODE: [u8; 128];
}
