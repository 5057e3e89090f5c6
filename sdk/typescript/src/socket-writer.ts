/** Writes to the sidecar's socket, and can finish that when the process exits. */

import { readSync, writeSync } from "node:fs";
import type { Socket } from "node:net";

/** How long `flushSynchronously` waits for a sidecar that reads nothing. */
const FLUSH_TIMEOUT_MS = 10_000;

interface InternalSocket extends Socket {
  _handle?: { fd: number; writeQueueSize: number } | null;
  writableBuffer: { chunk: Buffer }[];
}

export class SocketWriter {
  /** The chunks whose write has not finished, oldest first. */
  #chunks = new Set<Buffer>();

  constructor(private readonly socket: Socket) {}

  writeBytes(bytes: Buffer): void {
    this.#chunks.add(bytes);
    this.socket.write(bytes, () => this.#chunks.delete(bytes));
  }

  /** Writes what Node and libuv have queued. The event loop must not run afterwards. */
  flushSynchronously(): void {
    const { _handle: handle, writableBuffer } = this.socket as InternalSocket;
    if (!handle) return;
    const bytes = Buffer.concat([...this.#chunks]);
    let unsentCount = writableBuffer.reduce(
      (sum, it) => sum + it.chunk.length,
      handle.writeQueueSize,
    );
    let progressTime = performance.now();
    while (unsentCount > 0 && performance.now() < progressTime + FLUSH_TIMEOUT_MS) {
      try {
        unsentCount -= writeSync(handle.fd, bytes, bytes.length - unsentCount);
        progressTime = performance.now();
      } catch (error) {
        if ((error as NodeJS.ErrnoException).code !== "EAGAIN") return;
        sleepSynchronously(1);
      }
    }
  }

  /** Discards input until its end. Closing a TCP socket with unread input discards unsent output. */
  waitForEndSynchronously(): void {
    const { _handle: handle } = this.socket as InternalSocket;
    const [buffer, deadline] = [Buffer.alloc(64 << 10), performance.now() + FLUSH_TIMEOUT_MS];
    while (handle && performance.now() < deadline) {
      try {
        if (readSync(handle.fd, buffer) === 0) return;
      } catch (error) {
        if ((error as NodeJS.ErrnoException).code !== "EAGAIN") return;
        sleepSynchronously(1);
      }
    }
  }
}

export function sleepSynchronously(durationMs: number): void {
  Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, durationMs);
}
