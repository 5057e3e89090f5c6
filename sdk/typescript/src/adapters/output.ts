/** Turns a framework's loop over the recipients of one message into one broadcast command. */

import type { Context } from "../context.js";

export class Output {
  #streams: number[] = [];
  #prefix = "";
  #text = "";
  #isFlushQueued = false;

  constructor(private readonly context: Context) {}

  /** Sends `prefix + text`. They are separate so that equal texts compare by reference. */
  sendText(stream: number, text: string, prefix = ""): void {
    if (text !== this.#text || prefix !== this.#prefix) {
      this.flushText();
      this.#text = text;
      this.#prefix = prefix;
    }
    this.#streams.push(stream);
    if (this.#isFlushQueued) return;
    this.#isFlushQueued = true;
    queueMicrotask(() => {
      this.#isFlushQueued = false;
      this.flushText();
    });
  }

  /** Returns the context, for a command that must follow all earlier text. */
  flushText(): Context {
    const streams = this.#streams;
    if (streams.length === 0) return this.context;
    this.#streams = [];
    if (streams.length === 1) this.context.send(streams[0], this.#prefix + this.#text);
    else this.context.broadcast(streams, this.#prefix + this.#text);
    return this.context;
  }
}
