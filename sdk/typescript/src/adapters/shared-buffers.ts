/** Finds memory that two different views share across the boundary of a part. */

import { types } from "node:util";

import { MoveRefusedError } from "../holds.js";

type Memory = ArrayBufferView | ArrayBuffer;

/** `group` identifies the part or the snapshot that carries `memory`. */
export type BufferUse = [memory: Memory, group: unknown];

export function isMemory(value: unknown): value is Memory {
  return ArrayBuffer.isView(value) || types.isArrayBuffer(value);
}

export function getBuffer(memory: Memory): ArrayBufferLike {
  return ArrayBuffer.isView(memory) ? memory.buffer : memory;
}

function getOffset(memory: Memory): number {
  return ArrayBuffer.isView(memory) ? memory.byteOffset : 0;
}

/** Throws if the copies of two of `uses`, which have one buffer, would no longer overlap. */
export function checkSeparateViews(uses: BufferUse[]): void {
  let overlapping: BufferUse[] = [];
  for (const [memory, group] of uses.sort(
    ([left], [right]) => getOffset(left) - getOffset(right),
  )) {
    overlapping = overlapping.filter(([it]) => getOffset(it) + it.byteLength > getOffset(memory));
    if (overlapping.some((other) => other[0] !== memory && other[1] !== group)) {
      throw new MoveRefusedError(
        "a part shares an ArrayBuffer with other state through two views; share one view instead",
      );
    }
    if (!overlapping.some(([it]) => it === memory)) overlapping.push([memory, group]);
  }
}
