/** Checks the values that a service passes or returns. */

import { inspect, types } from "node:util";
import * as workerThreads from "node:worker_threads";

/** Text, which is sent as UTF-8, or the bytes of a buffer or view. */
export type Payload = string | ArrayBufferLike | ArrayBufferView;

/** V8 stores a typed array up to this size without an `ArrayBuffer`, until one is requested. */
const MAX_INLINE_ARRAY_BYTES = 64;
const DEFAULT_POOL_BYTES = 8192;
const threads: object & { isMarkedAsUntransferable?(value: unknown): boolean } = workerThreads;

/** The memory behind the `Buffer` arguments of handlers. It holds the input of many clients. */
const inputBuffers = new WeakSet<ArrayBufferLike>();
/** Caches `isBufferPool`, because its probe takes microseconds. */
const poolResults = new WeakMap<ArrayBufferLike, boolean>();

/** Returns the bytes of `chunk` in memory that `normalizePayload` refuses to send as a whole. */
export function protectInput(chunk: Buffer): Buffer {
  // Small views are not checked, so a small chunk is copied to Node's pool.
  const data = chunk.length <= MAX_INLINE_ARRAY_BYTES ? Buffer.from(chunk) : chunk;
  inputBuffers.add(data.buffer);
  return data;
}

/** Returns `payload` as a string, or as a view whose `length` is its size in bytes. */
export function normalizePayload(payload: unknown): string | Uint8Array {
  if (typeof payload === "string") return payload;
  if (payload instanceof Uint8Array) {
    if (payload.length > MAX_INLINE_ARRAY_BYTES && payload.byteOffset === 0) {
      checkPrivateMemory(payload.buffer, payload.length);
    }
    return payload;
  }
  if (ArrayBuffer.isView(payload)) {
    // A typed array that is detached or out of bounds reports length 0, but its methods throw.
    if (payload.byteLength === 0 && types.isTypedArray(payload)) payload.at(0);
    return createView(payload.buffer, payload.byteOffset, payload.byteLength);
  }
  if (types.isAnyArrayBuffer(payload)) return createView(payload, 0, payload.byteLength);
  throw new TypeError(`payload ${describeValue(payload)} is not a string, buffer or view`);
}

/** Checks the limit of RFC 6455, section 5.5, for a Ping or Pong frame. */
export function normalizeControlPayload(payload: unknown): string | Uint8Array {
  const data = normalizePayload(payload);
  if (Buffer.byteLength(data) > 125) {
    throw new RangeError("The data size must not be greater than 125 bytes");
  }
  return data;
}

export function checkType(
  value: unknown,
  type: "boolean" | "function" | "number" | "string",
  name: string,
) {
  if (typeof value !== type)
    throw new TypeError(`${name} ${describeValue(value)} is not a ${type}`);
}

/** Accepts the codes that RFC 6455, section 7.4, and its registry allow in a Close frame. */
export function checkCloseCode(code: number): void {
  const isBetween = (low: number, high: number) => code >= low && code <= high;
  const isAllowed = isBetween(1000, 1003) || isBetween(1007, 1014) || isBetween(3000, 4999);
  if (!Number.isInteger(code) || !isAllowed) {
    throw new RangeError(
      `code ${describeValue(code)} is outside 1000 to 1003, 1007 to 1014 and 3000 to 4999`,
    );
  }
}

/** Rejects serialized state that UTF-8 would alter. */
export function checkWellFormed(state: unknown): void {
  if (typeof state === "string" && /\p{Surrogate}/u.test(state)) {
    throw new TypeError("the snapshot string has a lone surrogate, which UTF-8 cannot encode");
  }
}

export function describeValue(value: unknown): string {
  return inspect(value, { depth: -1, maxStringLength: 40 });
}

function createView(buffer: ArrayBufferLike, offset: number, length: number): Uint8Array {
  if (offset === 0) checkPrivateMemory(buffer, length);
  return new Uint8Array(buffer, offset, length);
}

/**
 * Checks the first `length` bytes of `buffer`. A pool starts with a valid `Buffer`, but other input
 * memory starts with a frame header, so any view from there has ignored a `byteOffset`.
 */
function checkPrivateMemory(buffer: ArrayBufferLike, length: number): void {
  const isWhole = length === buffer.byteLength;
  const isShared = inputBuffers.has(buffer)
    ? isWhole || !isBufferPool(buffer)
    : isWhole && isBufferPool(buffer);
  if (isShared) {
    throw new TypeError("payload is the shared memory behind a Buffer; pass the Buffer itself");
  }
}

/** Node marks each pool, however old, as untransferable. */
function isBufferPool(buffer: ArrayBufferLike): boolean {
  if (threads.isMarkedAsUntransferable) return threads.isMarkedAsUntransferable(buffer);
  if (buffer.byteLength !== Buffer.poolSize && buffer.byteLength !== DEFAULT_POOL_BYTES)
    return false;
  const isPool = poolResults.get(buffer) ?? probeUntransferable(buffer as ArrayBuffer);
  poolResults.set(buffer, isPool);
  return isPool;
}

/**
 * Node 20 skips a marked buffer in a transfer list. It rejects any other that is listed twice, before
 * it detaches anything.
 */
function probeUntransferable(buffer: ArrayBuffer): boolean {
  try {
    structuredClone(null, { transfer: [buffer, buffer] });
    return true;
  } catch {
    return false;
  }
}
