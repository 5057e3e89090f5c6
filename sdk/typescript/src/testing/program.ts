/** Runs an instance as a process of its own, and takes the sidecar's place on its socket. */

import { type ChildProcess, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtemp, rm } from "node:fs/promises";
import { createServer, type Socket } from "node:net";
import { tmpdir } from "node:os";
import { join } from "node:path";

import { FrameReader, FrameWriter } from "../codec.js";
import { SOCKET_VARIABLE, TEST_KIT_VARIABLE } from "../runtime.js";

const START_TIMEOUT_MS = 60_000;

type FrameHandler = (type: number, id: number, payload: Buffer) => undefined;

export class Program {
  #writer: FrameWriter;

  private constructor(
    private readonly child: ChildProcess,
    private readonly socket: Socket,
    handleFrame: FrameHandler,
  ) {
    this.#writer = new FrameWriter((bytes) => socket.write(bytes));
    const reader = new FrameReader({ dispatchEvent: handleFrame });
    socket.on("data", (chunk) => {
      reader.appendChunk(chunk);
      reader.dispatchFrames();
    });
    // An error is followed by the close, which `isClosed` reports.
    socket.on("error", () => {});
    // A test that fails before `stopService` must still end. The program exits with its socket.
    socket.unref();
    child.unref();
  }

  static async start([file, ...values]: string[], handleFrame: FrameHandler): Promise<Program> {
    const directory = await mkdtemp(join(tmpdir(), "splice-"));
    const path = join(directory, "socket");
    const server = createServer().listen(path);
    const env = { ...process.env, [SOCKET_VARIABLE]: path, [TEST_KIT_VARIABLE]: "1" };
    const child = spawn(file, values, { env, stdio: ["ignore", 2, 2] });
    try {
      const exit = once(child, "exit").then(([status]) => {
        throw new Error(`${file} exited with status ${status} before it served`);
      });
      const signal = AbortSignal.timeout(START_TIMEOUT_MS);
      const [socket] = await Promise.race([once(server, "connection", { signal }), exit]);
      return new Program(child, socket, handleFrame);
    } catch (error) {
      child.kill("SIGKILL");
      throw error;
    } finally {
      server.close();
      await rm(directory, { recursive: true, force: true });
    }
  }

  get isClosed(): boolean {
    return this.socket.destroyed;
  }

  dispatchEvent(type: number, id: number, payload: Buffer): undefined {
    this.#writer.writeFrame(type, id, payload);
  }

  killProcess(): void {
    this.child.kill("SIGKILL");
  }
}
