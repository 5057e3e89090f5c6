/** The streams and connections that the service has closed. Their queued or crossing input is discarded. */

/** No input crosses a close after this long. An id that had already ended gets no close event. */
const RETENTION_MS = 60_000;

export class ClosedInput {
  /** Whether the service has closed all of its clients. */
  isFinished = false;
  /** By id, oldest first. */
  #closeTimes = new Map<number, number>();
  /** The connection of each QUIC stream. */
  #connections = new Map<number, number>();
  /** Returns whether events of `id` are queued. The scheduler replaces it. */
  hasQueue = (_id: number) => false;

  addStream(stream: number, connection: number): void {
    this.#connections.set(stream, connection);
  }

  closeInput(id: number): void {
    const now = performance.now();
    for (const [oldId, time] of this.#closeTimes) {
      if (time > now - RETENTION_MS) break;
      this.#closeTimes.delete(oldId);
      if (this.hasQueue(oldId)) this.#closeTimes.set(oldId, now);
    }
    if (!this.#closeTimes.has(id)) this.#closeTimes.set(id, now);
  }

  isClosed(id: number): boolean {
    if (this.isFinished || this.#closeTimes.size === 0) return this.isFinished;
    return this.#closeTimes.has(id) || this.#closeTimes.has(this.#connections.get(id) ?? id);
  }

  /** Call it for the last event of `id`. */
  forgetId(id: number): void {
    this.#closeTimes.delete(id);
    this.#connections.delete(id);
  }
}
