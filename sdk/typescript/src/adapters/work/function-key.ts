/** Identifies a function across processes, by its source text. */

import { createHash } from "node:crypto";

/** The key of bound and built-in functions, whose text says nothing. */
export const NATIVE_KEY = 0;

/** By source text, so its size is bounded by the program's. */
const keys = new Map<string, number>();

export function getFunctionKey(callback: unknown): number {
  const text: string = Function.prototype.toString.call(callback);
  let key = keys.get(text);
  if (key === undefined) {
    key = text.endsWith("{ [native code] }") ? NATIVE_KEY : hashText(text);
    keys.set(text, key);
  }
  return key;
}

export function hashText(text: string): number {
  return createHash("sha256").update(text).digest().readUIntBE(0, 6);
}
