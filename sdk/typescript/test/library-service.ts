// The service of tests/test_libraries.py, and the counterpart of tests/library_service.py.

import { setTimeout as sleep } from "node:timers/promises";

import { serve } from "splice-sdk";

await serve((context) => {
  let state = { count: 0, tickCount: 0, tickStream: 0, expression: "", restored: "" };
  const closeReasons: unknown[] = [];
  let lastRequest: unknown;
  const incrementCount = () => void state.count++;

  function evaluateExpression(expression: string, stream = 0, data?: Buffer) {
    const scope = {
      context,
      state,
      stream,
      data,
      incrementCount,
      sleep,
      closeReasons,
      lastRequest,
    };
    return new Function(...Object.keys(scope), `return ${expression}`)(...Object.values(scope));
  }

  return {
    handleActivate: () =>
      setInterval(() => {
        if (state.tickStream) context.send(state.tickStream, String(state.tickCount++));
      }, 1),
    handleOpen(_, info) {
      lastRequest = info.request;
    },
    handleMessage: (stream, message) =>
      evaluateExpression(
        String(message),
        stream,
        typeof message === "string" ? undefined : message,
      ),
    handleClose: (_, reason) => closeReasons.push(reason),
    snapshot: () =>
      state.expression ? evaluateExpression(state.expression) : JSON.stringify(state),
    async restore(snapshot) {
      await sleep(5);
      if (snapshot.toString().startsWith("{")) state = JSON.parse(snapshot.toString());
      else state.restored = Buffer.from(snapshot.buffer).toString("hex");
    },
  };
});
process.exit(0);
