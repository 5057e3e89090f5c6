/** Encodes and decodes frames: payload length (u32), type (u8), id (u64), payload. */

import { describeValue, protectInput } from "./values.js";

const HEADER_BYTES = 13;
const MAX_PAYLOAD_BYTES = 256 << 20;
const OUTPUT_BLOCK_BYTES = 64 << 10;
const TWO_TO_32 = 2 ** 32;

interface EventHandler {
  dispatchEvent(type: number, id: number, payload: Buffer): Promise<unknown> | undefined;
}

export function parseJson<T>(payload: Buffer): T {
  return JSON.parse(payload.toString());
}

/** Returns a copy whose `buffer` holds exactly its bytes. */
export function copyUnpooled(bytes: Buffer): Buffer {
  const copy = Buffer.alloc(bytes.length);
  copy.set(bytes);
  return copy;
}

export function readUint64(buffer: Buffer, offset: number): number {
  return buffer.readUInt32LE(offset) + buffer.readUInt32LE(offset + 4) * TWO_TO_32;
}

export function encodeUint64s(values: readonly number[]): Buffer {
  const buffer = Buffer.allocUnsafe(8 * values.length);
  values.forEach((value, index) => {
    writeUint64(buffer, 8 * index, value);
  });
  return buffer;
}

/** Splits a byte stream into frames. */
export class FrameReader {
  #chunks: Buffer[] = [];
  /** Until the first frame in `#chunks` is complete. */
  #missingBytes = 0;

  constructor(private readonly handler: EventHandler) {}

  appendChunk(chunk: Buffer): void {
    this.#chunks.push(chunk);
    this.#missingBytes -= chunk.length;
  }

  /** Dispatches the complete frames until one returns a promise, and returns that promise. */
  dispatchFrames(): Promise<unknown> | undefined {
    if (this.#missingBytes > 0 || this.#chunks.length === 0) return;
    const data = protectInput(
      this.#chunks.length === 1 ? this.#chunks[0] : Buffer.concat(this.#chunks),
    );
    const { buffer, byteOffset } = data;
    let offset = 0;
    let step: Promise<unknown> | undefined;
    while (!step && offset + HEADER_BYTES <= data.length) {
      const start = offset + HEADER_BYTES;
      const end = start + data.readUInt32LE(offset);
      this.#missingBytes = end - data.length;
      if (this.#missingBytes > 0) break;
      const payload = Buffer.from(buffer, byteOffset + start, end - start);
      step = this.handler.dispatchEvent(data[offset + 4], readUint64(data, offset + 5), payload);
      offset = end;
    }
    this.#chunks = offset < data.length ? [data.subarray(offset)] : [];
    return step;
  }
}

/** Collects the frames of one turn of the event loop into one write. */
export class FrameWriter {
  #block = Buffer.alloc(0);
  #length = 0;

  constructor(private readonly writeBytes: (bytes: Buffer) => void) {}

  /** Appends a frame whose payload is `prefix`, if given, and then `payload`. */
  writeFrame(
    type: number,
    id: number,
    payload: string | Uint8Array = "",
    prefix?: Uint8Array,
  ): void {
    const prefixBytes = prefix?.length ?? 0;
    const payloadBytes =
      prefixBytes + (typeof payload === "string" ? Buffer.byteLength(payload) : payload.length);
    if (payloadBytes > MAX_PAYLOAD_BYTES) {
      throw new RangeError(`payload length ${payloadBytes} exceeds ${MAX_PAYLOAD_BYTES}`);
    }
    this.#reserveBytes(HEADER_BYTES + payloadBytes);
    const block = this.#block;
    const start = this.#length + HEADER_BYTES;
    block.writeUInt32LE(payloadBytes, this.#length);
    block[this.#length + 4] = type;
    writeUint64(block, this.#length + 5, id);
    if (prefix) block.set(prefix, start);
    if (typeof payload === "string") block.write(payload, start + prefixBytes);
    else block.set(payload, start + prefixBytes);
    this.#length = start + payloadBytes;
  }

  writeEncodedFrames(frames: Buffer): void {
    this.flushFrames();
    this.writeBytes(frames);
  }

  #reserveBytes(byteCount: number): void {
    if (this.#length + byteCount > this.#block.length) {
      this.flushFrames();
      this.#block = Buffer.alloc(Math.max(byteCount, OUTPUT_BLOCK_BYTES));
    }
    if (this.#length === 0) queueMicrotask(() => this.flushFrames());
  }

  flushFrames(): void {
    if (this.#length === 0) return;
    this.writeBytes(this.#block.subarray(0, this.#length));
    this.#block = this.#block.subarray(this.#length);
    this.#length = 0;
  }
}

function writeUint64(buffer: Buffer, offset: number, value: number): void {
  if (!Number.isSafeInteger(value) || value < 0) {
    throw new RangeError(`value ${describeValue(value)} is not a non-negative safe integer`);
  }
  buffer.writeUInt32LE(value >>> 0, offset);
  buffer.writeUInt32LE(Math.floor(value / TWO_TO_32), offset + 4);
}
