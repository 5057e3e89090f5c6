// A server on the `ws` package that knows nothing of Splice. It echoes each message with a count.
//
// splice sidecar --forward 127.0.0.1:0 -- node $PWD/unmodified-ws.js

import { WebSocketServer } from "ws";

const options = { host: "127.0.0.1", port: Number(process.env.PORT), perMessageDeflate: true };

new WebSocketServer(options).on("connection", (socket) => {
  let messageCount = 0;
  socket.on("message", (message) => socket.send(`${++messageCount} ${message}`));
  socket.on("error", console.error);
});
