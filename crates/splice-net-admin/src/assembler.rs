//! Encodes BPF instructions (RFC 9669), so that the build needs no BPF compiler.

use std::os::fd::{AsRawFd, BorrowedFd};

/// Holds a helper's result. Registers 1 to 5 hold its arguments, and only 6 to 9 survive the call.
pub(crate) const RESULT: u8 = 0;
pub(crate) const STACK: u8 = 10;

#[derive(Clone, Copy)]
pub(crate) enum Operation {
    Add = 0x07,
    Multiply = 0x27,
    And = 0x57,
    Move = 0xb7,
}

#[derive(Clone, Copy)]
pub(crate) enum Condition {
    Equal = 0x15,
    Unequal = 0x55,
    /// Compares only the lower 32 bits.
    UnequalWord = 0x56,
}

#[derive(Clone, Copy)]
pub(crate) enum Size {
    Word = 0x00,
    Byte = 0x10,
    DoubleWord = 0x18,
}

/// The target of forward jumps.
#[derive(Default)]
#[must_use]
pub(crate) struct Label {
    jump_indexes: Vec<usize>,
}

#[derive(Default)]
pub(crate) struct Assembler {
    pub(crate) instructions: Vec<[u8; 8]>,
}

impl Assembler {
    pub(crate) fn apply_constant(&mut self, operation: Operation, register: u8, value: i32) {
        self.add_instruction(operation as u8, register, 0, 0, value);
    }

    pub(crate) fn copy_register(&mut self, destination: u8, source: u8) {
        self.add_instruction(0xbf, destination, source, 0, 0);
    }

    pub(crate) fn load_memory(&mut self, size: Size, destination: u8, base: u8, offset: i16) {
        self.add_instruction(0x61 | size as u8, destination, base, offset, 0);
    }

    pub(crate) fn store_register(&mut self, size: Size, base: u8, offset: i16, source: u8) {
        self.add_instruction(0x63 | size as u8, base, source, offset, 0);
    }

    pub(crate) fn load_stack_address(&mut self, register: u8, offset: i16) {
        self.copy_register(register, STACK);
        self.apply_constant(Operation::Add, register, offset.into());
    }

    pub(crate) fn load_map(&mut self, register: u8, map: BorrowedFd) {
        // Source 1 marks the immediate as a descriptor. The second instruction is its upper half.
        self.add_instruction(0x18, register, 1, 0, map.as_raw_fd());
        self.add_instruction(0, 0, 0, 0, 0);
    }

    pub(crate) fn call_helper(&mut self, helper_id: i32) {
        self.add_instruction(0x85, 0, 0, 0, helper_id);
    }

    /// Ends the program with the value of [`RESULT`].
    pub(crate) fn exit_program(&mut self) {
        self.add_instruction(0x95, 0, 0, 0, 0);
    }

    pub(crate) fn jump_if(
        &mut self,
        register: u8,
        condition: Condition,
        value: i32,
        to: &mut Label,
    ) {
        to.jump_indexes.push(self.instructions.len());
        self.add_instruction(condition as u8, register, 0, 0, value);
    }

    pub(crate) fn jump_always(&mut self, to: &mut Label) {
        to.jump_indexes.push(self.instructions.len());
        self.add_instruction(0x05, 0, 0, 0, 0);
    }

    /// Makes the next instruction the target of the jumps to `label`.
    pub(crate) fn bind_label(&mut self, label: Label) {
        for index in label.jump_indexes {
            let offset = (self.instructions.len() - index - 1) as i16;
            self.instructions[index][2..4].copy_from_slice(&offset.to_ne_bytes());
        }
    }

    fn add_instruction(&mut self, code: u8, destination: u8, source: u8, offset: i16, value: i32) {
        let (low, high) = if cfg!(target_endian = "little") {
            (destination, source)
        } else {
            (source, destination)
        };
        let mut instruction = [code, high << 4 | low, 0, 0, 0, 0, 0, 0];
        instruction[2..4].copy_from_slice(&offset.to_ne_bytes());
        instruction[4..].copy_from_slice(&value.to_ne_bytes());
        self.instructions.push(instruction);
    }
}
