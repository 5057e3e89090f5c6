import { createClient } from "graphql-ws";
import { WebSocket } from "ws";

import { address, recordSequence, recordValues, runStep, waitUntil } from "./script.js";

const client = createClient({
  url: `ws://${address}/graphql`,
  webSocketImpl: WebSocket,
  retryAttempts: 0,
  on: { closed: ({ code }) => recordValues("closed", code) },
});
const subscribe = (query, next) =>
  client.subscribe({ query }, { next, error: recordValues, complete() {} });

const lines = [];
subscribe("subscription { line }", ({ data }) => lines.push(data.line));
await waitUntil(() => lines.pop());
const count = await runStep((number) => subscribe(`mutation { say(number: ${number}) }`, () => {}));
await recordSequence("lines", lines, count);
process.exit();
