// graphql-ws with a subscription. It keeps each session in closures, so moves are refused.

import { EventEmitter, on } from "node:events";
import { createServer } from "node:http";

import { buildSchema } from "graphql";
import { useServer } from "graphql-ws/use/ws";
import { serveWebSockets } from "splice-sdk/ws";
import { WebSocketServer } from "ws";

const schema = buildSchema(`
  type Query { hello: String }
  type Mutation { say(number: Int): Boolean }
  type Subscription { line: Int }
`);
const lines = new EventEmitter();
const roots = {
  mutation: { say: ({ number }) => lines.emit("line", number) },
  subscription: {
    async *line() {
      const events = on(lines, "line");
      yield { line: -1 };
      for await (const [line] of events) yield { line };
    },
  },
};
const server = createServer();
const sockets = new WebSocketServer({ server, path: "/graphql" });
useServer({ schema, roots }, sockets);

if (process.env.PORT) server.listen(process.env.PORT, "127.0.0.1");
else {
  await serveWebSockets(sockets, { allowsRollouts: true });
  process.exit();
}
