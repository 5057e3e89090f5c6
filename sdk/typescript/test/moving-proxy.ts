/** Connects real clients to a service in the test kit, which moves it after every event. */

import { once } from "node:events";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { buffer } from "node:stream/consumers";
import type { TestContext } from "node:test";

import type { ServiceTester, TestClient } from "splice-sdk/testing";
import { WebSocketServer } from "ws";

export class MovingProxy {
  url = "";
  #lastStep: Promise<unknown> = Promise.resolve();
  #forwarders = new Map<TestClient, () => void>();

  constructor(readonly tester: ServiceTester) {}

  async startServer(test: TestContext): Promise<this> {
    const server = createServer(async (request, response) => {
      const body = await buffer(request);
      await this.runStep(async () => {
        const client = await this.tester.sendRequest(request.method ?? "", request.url ?? "", body);
        this.#forwarders.set(client, () => {
          if (client.isClosed)
            response.writeHead(client.status ?? 502).end(client.messages.join(""));
        });
      });
    });
    const sockets = new WebSocketServer({ server }).on("connection", (socket, request) => {
      let client: TestClient;
      this.runStep(async () => {
        client = await this.tester.connectWebSocket(request.url);
        this.#forwarders.set(client, () => {
          for (const message of client.takeMessages()) socket.send(message);
          if (client.isClosed) socket.close();
        });
      });
      socket.on("message", (data: Buffer, isBinary) => {
        this.runStep(() => this.tester.sendMessage(client, isBinary ? data : `${data}`));
      });
      socket.on("close", () => this.runStep(() => this.tester.closeStream(client)));
    });
    await once(server.listen(0, "127.0.0.1"), "listening");
    this.url = `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
    test.after(() => {
      for (const socket of sockets.clients) socket.terminate();
      server.close().closeAllConnections();
    });
    return this;
  }

  /** Runs `step` after all earlier ones, and then passes the service's output on. */
  runStep(step: () => Promise<unknown>): Promise<unknown> {
    this.#lastStep = this.#lastStep.then(step).then(() => {
      for (const [client, forwardOutput] of this.#forwarders) {
        forwardOutput();
        if (client.isClosed) this.#forwarders.delete(client);
      }
    });
    return this.#lastStep;
  }
}
