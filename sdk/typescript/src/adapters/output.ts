/** Turns a framework's loop over the recipients of one message into one broadcast command. */

import type { Context } from "../context.js";
import type { SendWindow } from "./send-window.js";

export class Output {
  /** By stream, the windows that await a `Writable`. */
  readonly waitingWindows = new Map<number, SendWindow>();
  #streams: number[] = [];
  #prefix = "";
  #text = "";
  /** The windows whose request follows the text, so that it does not split a broadcast. */
  #fullWindows: SendWindow[] = [];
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
    this.#queueFlush();
  }

  requestWritable(window: SendWindow): void {
    this.waitingWindows.set(window.stream, window);
    this.#fullWindows.push(window);
    this.#queueFlush();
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

  #queueFlush(): void {
    if (this.#isFlushQueued) return;
    this.#isFlushQueued = true;
    queueMicrotask(() => {
      this.#isFlushQueued = false;
      if (this.context.state.phase === "stopped") return;
      this.flushText();
      for (const window of this.#fullWindows.splice(0)) {
        window.requestedBytes = window.unconfirmedBytes;
        this.context.requestWritable(window.stream);
      }
    });
  }
}
