/** The backpressure of one WebSocket. The window takes the place of a kernel's socket buffer. */

import type { Output } from "./output.js";

const WINDOW_BYTES = 256 << 10;
const REQUEST_BYTES = 64 << 10;

export type WindowRecord = [stream: number, unconfirmedBytes: number, requestedBytes: number];

export class SendWindow {
  /** The output that may still be in the sidecar's backlog. */
  unconfirmedBytes = 0;
  /** How much of that the next `Writable` confirms. */
  requestedBytes = 0;
  /** The output so far that has left the backlog. */
  #confirmedBytes = 0;
  /** Each runs once the window reaches its offset. */
  #callbacks: [endOffset: number, callback: (error?: Error) => void][] = [];

  constructor(
    private readonly output: Output,
    readonly stream: number,
  ) {}

  /** The output beyond the window. */
  get bufferedBytes(): number {
    return Math.max(0, this.unconfirmedBytes - WINDOW_BYTES);
  }

  recordOutput(byteCount: number): void {
    this.unconfirmedBytes += byteCount;
    if (this.unconfirmedBytes < REQUEST_BYTES || this.output.waitingWindows.has(this.stream))
      return;
    this.output.requestWritable(this);
  }

  /** Calls `callback` once all output so far is within the window. */
  waitForSpace(callback: (error?: Error) => void): void {
    this.#callbacks.push([this.#confirmedBytes + this.unconfirmedBytes, callback]);
  }

  handleWritable(): void {
    this.output.waitingWindows.delete(this.stream);
    this.unconfirmedBytes -= this.requestedBytes;
    this.#confirmedBytes += this.requestedBytes;
    this.requestedBytes = 0;
    this.recordOutput(0);
    const index = this.#callbacks.findIndex(([end]) => end > this.#confirmedBytes + WINDOW_BYTES);
    for (const [, callback] of this.#callbacks.splice(0, index < 0 ? Infinity : index)) callback();
  }

  closeWindow(): void {
    this.output.waitingWindows.delete(this.stream);
    for (const [, callback] of this.#callbacks.splice(0)) {
      callback(new Error("The socket was closed while data was being sent"));
    }
  }

  snapshotWindow(): WindowRecord {
    return [this.stream, this.unconfirmedBytes, this.requestedBytes];
  }

  restoreWindow(record: WindowRecord): void {
    [, this.unconfirmedBytes, this.requestedBytes] = record;
    this.output.waitingWindows.set(this.stream, this);
  }
}
