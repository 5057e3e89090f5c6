// A WebSocket chat room that keeps its members and recent messages through moves.
//
// splice service create chat --listen ws://0.0.0.0:8080 -- splice sidecar -- node $PWD/chat.js

import { serve } from "splice-sdk";

const HISTORY_LENGTH = 20;
const SERVER_ID = 0;

let host = "";
let members = new Set<number>();
let history: string[] = [];

function formatLine(from: number, text: string): string {
  return JSON.stringify({ host, from, text });
}

await serve((context) => ({
  snapshot: () => Buffer.from(JSON.stringify({ members: [...members], history })),

  restore(snapshot) {
    const state = JSON.parse(snapshot.toString());
    members = new Set(state.members);
    history = state.history;
  },

  handleActivate(instance) {
    host = instance.host;
    context.broadcast(members, formatLine(SERVER_ID, "the room has moved"));
  },

  handleOpen(stream) {
    members.add(stream);
    for (const line of [formatLine(SERVER_ID, "welcome"), ...history]) context.send(stream, line);
  },

  handleMessage(stream, message) {
    if (typeof message !== "string") return;
    const line = formatLine(stream, message);
    history = [...history, line].slice(-HISTORY_LENGTH);
    context.broadcast(members, line);
  },

  handleClose(stream) {
    members.delete(stream);
  },
}));
