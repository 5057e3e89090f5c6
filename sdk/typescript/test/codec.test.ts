// Properties of the frame parser, on random frames and on random bytes. A failure names its seed.

import assert from "node:assert/strict";
import { test } from "node:test";

import { FrameReader, FrameWriter } from "../src/codec.js";

const SEED_COUNT = 500;
const HEADER_BYTES = 13;

type Frame = [type: number, id: number, payload: string];
type Random = (limit: number) => number;

function createRandom(seed: number): Random {
  let state = seed;
  return (limit) => {
    state = (Math.imul(state, 1664525) + 1013904223) >>> 0;
    return Math.floor((state / 2 ** 32) * limit);
  };
}

function createBytes(random: Random, length: number): Buffer {
  return Buffer.from(Array.from({ length }, () => random(256)));
}

function encodeRandomFrames(random: Random): [Frame[], Buffer] {
  const chunks: Buffer[] = [];
  const writer = new FrameWriter((bytes) => chunks.push(bytes));
  const frames = Array.from({ length: random(20) }, (): Frame => {
    const payload = createBytes(random, random([1, 16, 300, 70_000][random(random(8) ? 3 : 4)]));
    const [type, id] = [random(256), random(2) * random(2 ** 21) * 2 ** 32 + random(2 ** 32)];
    writer.writeFrame(type, id, payload);
    return [type, id, payload.toString("hex")];
  });
  writer.flushFrames();
  return [frames, Buffer.concat(chunks)];
}

/** Splits `bytes` at random. Some frames block the reader, while further chunks arrive. */
function parseInChunks(random: Random, bytes: Buffer): Frame[] {
  const frames: [number, number, Buffer][] = [];
  const reader = new FrameReader({
    dispatchEvent(type, id, payload) {
      frames.push([type, id, payload]);
      return random(4) === 0 ? Promise.resolve() : undefined;
    },
  });
  for (let offset = 0; offset < bytes.length;) {
    const length = 1 + random([1, HEADER_BYTES * 2, 4096][random(3)]);
    reader.appendChunk(Buffer.from(bytes.subarray(offset, offset + length)));
    offset += length;
    if (random(4) > 0) reader.dispatchFrames();
  }
  while (reader.dispatchFrames());
  return frames.map(([type, id, payload]) => [type, id, payload.toString("hex")]);
}

function parseWithModel(bytes: Buffer): Frame[] {
  if (bytes.length < HEADER_BYTES) return [];
  const endIndex = HEADER_BYTES + bytes.readUInt32LE();
  if (endIndex > bytes.length) return [];
  const payload = bytes.toString("hex", HEADER_BYTES, endIndex);
  const frame: Frame = [bytes[4], Number(bytes.readBigUInt64LE(5)), payload];
  return [frame, ...parseWithModel(bytes.subarray(endIndex))];
}

test("the reader returns the written frames for any split of their bytes", () => {
  for (let seed = 0; seed < SEED_COUNT; seed++) {
    const random = createRandom(seed);
    const [frames, bytes] = encodeRandomFrames(random);
    assert.deepEqual(parseInChunks(random, bytes), frames, `seed ${seed}`);
  }
});

test("the reader returns only the complete frames of corrupt or truncated bytes", () => {
  for (let seed = 0; seed < SEED_COUNT; seed++) {
    const random = createRandom(seed);
    const [, validBytes] = encodeRandomFrames(random);
    const bytes = Buffer.concat([validBytes, createBytes(random, random(40))]);
    for (let count = random(8); count > 0; count--)
      bytes[random(Math.min(bytes.length, 400))] = random(256);
    const input = bytes.subarray(0, bytes.length - random(Math.min(bytes.length, 30)));
    assert.deepEqual(parseInChunks(random, input), parseWithModel(input), `seed ${seed}`);
  }
});
