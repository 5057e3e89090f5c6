/**
 * Recognizes the variables that may start anew in each process, from their use in the source text. A
 * name only supports that evidence. A move logs their loss, and refuses for any other variable.
 * See journal/node-variable-budget.md.
 */

import {
  ASSIGNMENT_OPERATOR,
  buildNamePattern,
  escapeText,
  listMatches,
  listUsedNames,
  MUTATING_CALL,
  readExpression,
} from "./source-text.js";
import { getField, getValueKind, isObject, listFields } from "./value-kinds.js";

export type DisposableKind = "cache" | "metric" | "heartbeat";

const KIND_WORDS: [DisposableKind, RegExp][] = [
  ["cache", /\b(cache[sd]?|memoi[sz]ed|lru)\b/],
  ["metric", /\bmetrics?\b/],
];
const COMMENTS = /(?<=^|\s)\/\/.*|^\s*\/\*[\s\S]*?\*\//gm;
/** Imports and exports that keep their names. */
const MODULE_BINDINGS =
  /\b(?:import|export|exports =) \{(?:\s*[\w$]+\s*(?:,|(?=\})))*\s*\}|\{[\w$,\s]*\} = require\b/g;
const LOG_CALL = String.raw`(?:\b(?:console|log|logger)\.(?:log|error|table)|\.(?:trace|debug|info|warn))\(`;
const RESPONSE_CALL = String.raw`\b(?:res|response|reply)(?:\.\w+\([^()]*\))*\.(?:end|write|send|json)\(`;
const OUTPUT_CALL = String.raw`\b(?:send|emit|broadcast\w*)\(`;
const CLOSE_CALL = String.raw`\b(?:terminate|close|disconnect|destroy|end)\(`;
const CLOCK = String.raw`(?:(?:Date|performance)\.now\(\)|new Date\(\))`;
/** The start of a listener or branch for a Pong, up to one of its statements. */
const PONG_HANDLER = String.raw`(?:["'\x60](?:p[io]ng|heartbeat)["'\x60]\s*[,):]|\b(?:heartbeat|\w*[pP]ong)\s*(?:=|\(\w*\)\s*(?=\{)))(?:[^;{}\n]{0,60}|[^;{}\n]{0,60}\{[^{}]{0,160}|\s*)`;
const UNREPEATABLE = /random|uuid|nanoid|\bDate\b|performance|\+\+|--/i;
/** The text of strings, without the expressions of a template. */
const STRING_TEXT = /"[^"\n]*"|'[^'\n]*'|[`}][^`$(){};]*(?:`|\$\{)/g;
const KEYWORDS = /^(await|new|true|false|null|undefined|typeof|process)$/;
const NEW_ID =
  /random|uuid|nanoid|\+\+\w+\.|\.\w+\+\+|(?:id|count|number)\+\+|\+\+\w*(?:id|count|number)/i;
const MAX_INSPECTED_ENTRY_COUNT = 16;

type UseKind = DisposableKind | "memo" | "lazy" | undefined;

/** The findings for one source text. Each takes several passes over it, so they are kept. */
export class DisposableFinder {
  #code: string;
  #codeWithoutLogs: string;
  #kinds = new Map<string, UseKind>();

  constructor(source: string) {
    this.#code = source.replace(COMMENTS, "");
    this.#codeWithoutLogs = removeArguments(this.#code, LOG_CALL);
  }

  findKind(name: string, values: Iterable<unknown>): DisposableKind | undefined {
    const [value] = values;
    const instanceKind = classifyInstance(value);
    if (instanceKind === "metric") return instanceKind;
    const namedKind = instanceKind ?? classifyName(name);
    const key = `${name} ${namedKind}`;
    if (!this.#kinds.has(key)) this.#kinds.set(key, this.#classifyUse(name, namedKind));
    const kind = this.#kinds.get(key);
    if (kind !== "memo" && kind !== "lazy") return kind;
    const entries = kind === "lazy" ? [value] : instanceKind ? [] : listFirstEntries(value);
    return entries.every((it) => this.#isConstant(it, namedKind === "cache")) ? "cache" : undefined;
  }

  /** Returns whether only logs and HTTP responses read the variable that `pattern` matches. */
  isOnlyReported(pattern: string): boolean {
    const code = removeArguments(this.#codeWithoutLogs, RESPONSE_CALL);
    return this.#isOnlyWritten(pattern, code.replace(MODULE_BINDINGS, ""));
  }

  /** A dictionary has any text as its keys, so a field counts only if the program names it. */
  listDisposableFields(): Map<string, DisposableKind> {
    const fields = new Map<string, DisposableKind>();
    for (const name of new Set(this.#code.match(/(?<=[\w$]\.)#?[\w$]+/g))) {
      const kind = classifyName(name);
      if (kind && this.#classifyData(name, buildFieldPattern(name), kind)) fields.set(name, kind);
    }
    const reset = String.raw`${PONG_HANDLER}\.(#?[\w$]+)\s*=\s*(?:true|false|0|${CLOCK})`;
    for (const [, name] of listMatches(this.#code, reset)) {
      if (this.#decidesOnlyClose(buildFieldPattern(name))) fields.set(name, "heartbeat");
    }
    // The time of a connection's start or latest input, as in its entry of a registry.
    const code = this.#codeWithoutLogs;
    const clockWrites = listMatches(
      code,
      String.raw`(?:\.([\w$]+) =|([\w$]+):) ${CLOCK}\s*[,;}\n]`,
    );
    const names = clockWrites.map(([, assigned, initialized]) => assigned ?? initialized);
    for (const name of new Set(names)) {
      const writeCount = names.filter((it) => it === name).length;
      const countUses = (suffix: string) =>
        listMatches(code, String.raw`\b${escapeText(name)}\b${suffix}`).length;
      const isInputTime = /^last/.test(name) && countUses("(?::| =(?!=))") === writeCount;
      if (isInputTime && this.#decidesOnlyClose(buildFieldPattern(name)))
        fields.set(name, "heartbeat");
      else if (/^connect/.test(name) && countUses("") === writeCount) fields.set(name, "metric");
    }
    return fields;
  }

  #classifyUse(name: string, namedKind?: DisposableKind): UseKind {
    const pattern = buildNamePattern(name);
    if (namedKind) return this.#classifyData(name, pattern, namedKind);
    if (!/^[\w$]+$/.test(name)) return;
    if (this.#isHeartbeat(name, pattern) && this.#decidesOnlyClose(pattern)) return "heartbeat";
    if (listMatches(this.#code, String.raw`\bexport\s+\w+\s+${pattern}`).length > 0) return;
    return this.#classifyData(name, pattern);
  }

  /** `namedKind` is what the name of the variable or of its class suggests. */
  #classifyData(name: string, pattern: string, namedKind?: DisposableKind): UseKind {
    if (this.#isOnlyWritten(pattern, this.#codeWithoutLogs)) return "metric";
    if (namedKind === "metric") return this.isOnlyReported(pattern) ? "metric" : undefined;
    if (this.#isMemo(name, pattern, namedKind === "cache")) return "memo";
    if (this.#isLazyConstant(pattern, namedKind === "cache")) return "lazy";
  }

  /** Returns whether a condition on the variable precedes a close, and no output has its value. */
  #decidesOnlyClose(pattern: string): boolean {
    const countUses = (code: string) => listMatches(code, pattern).length;
    const code = this.#codeWithoutLogs;
    const closing = String.raw`${pattern}(?!\s*=(?!=))[\s\S]{0,300}?${CLOSE_CALL}`;
    return (
      countUses(removeArguments(code, OUTPUT_CALL)) === countUses(code) &&
      (listMatches(code, closing).length > 0 || this.#isOnlyWritten(pattern, code))
    );
  }

  #isHeartbeat(name: string, pattern: string): boolean {
    const reset = String.raw`\s*=\s*(?:true|false|0|${CLOCK})|\.(?:set|add|delete)\(`;
    if (listMatches(this.#code, `${PONG_HANDLER}${pattern}(?:${reset})`).length > 0) return true;
    const values = this.#listAssignedValues(pattern);
    // A flag that any input sets, and without which a tick closes the connection.
    const closing = String.raw`\bif \(!${pattern}[^;]{0,60}\.(?:terminate|close|disconnect)\(`;
    const isFlag = /^true(,false)+(,true)+$|^true(,true)+(,false)+$/.test(values.join());
    if (isFlag && listMatches(this.#code, closing).length > 0) return true;
    // The time of the latest input, for an idle timeout.
    const isClock = (value: string) => new RegExp(`^${CLOCK}$`).test(value);
    return /^last/.test(name) && values.length > 1 && values.every(isClock);
  }

  /** Returns whether each use in `source` is a declaration, or a statement that writes. */
  #isOnlyWritten(pattern: string, source: string): boolean {
    // A counter may number the connections for the log.
    const code = source.replace(
      new RegExp(String.raw`\bconst ([\w$]+) = (?:\+\+${pattern}|${pattern}\+\+)(?=[;\n])`, "g"),
      (text, name) => (listMatches(source, buildNamePattern(name)).length === 1 ? "" : text),
    );
    const start = String.raw`(?:(?<!\$)\{|[;})]|\belse|(?<!\breturn)(?<=[\w"'\x60\]+-])[ \t]*\n)\s*`;
    const target = String.raw`${pattern}(?:\.[\w$]+|\[[^\]]*\])*`;
    const write = String.raw`(?=${pattern})(?:(?<=\b(?:let|const|var)\s+)|(?<=${start})(?=${target}\s*(?:${ASSIGNMENT_OPERATOR}))|(?<=${start}(?:\+\+|--)))`;
    const isMentioned = listMatches(this.#code, pattern).length > 1;
    return isMentioned && listMatches(code, write).length === listMatches(code, pattern).length;
  }

  /**
   * Returns whether the only write stores a result for its key, after a lookup has missed. With
   * `hasCacheName` there may be other uses, because a miss computes the entry again.
   */
  #isMemo(name: string, pattern: string, hasCacheName: boolean): boolean {
    const code = this.#codeWithoutLogs;
    const writes = listMatches(
      code,
      String.raw`${pattern}(?:\.set\(([^,\n]+),|\[([^\]\n]+)\]\s*(\?\?|\|\|)?=(?!=))\s*`,
    );
    const lookup = String.raw`${pattern}(?:\.(?:get|has|set|delete|clear)\(|\.keys\(\)\.next|\.size [<>=]|\[|\s*=\s*(?:new |\{\}|Object\.create))|(?<=\bin )${pattern}`;
    const storesResult = (write: RegExpExecArray) =>
      this.#storesResult(name, pattern, write, hasCacheName);
    if (hasCacheName) {
      const load = String.raw`${pattern}\.(?:fetch|memo|wrap|getOrSet)\(`;
      return writes.some(storesResult) || listMatches(code, load).length > 0;
    }
    return (
      writes.length === 1 &&
      listMatches(code, lookup).length >= listMatches(code, pattern).length &&
      storesResult(writes[0])
    );
  }

  /** Returns whether `write` stores a value that the target can compute from the key. */
  #storesResult(name: string, pattern: string, write: RegExpExecArray, hasCacheName: boolean) {
    const code = this.#codeWithoutLogs;
    const { 0: text, 1: mapKey, 2: objectKey, 3: guard, index } = write;
    const key = mapKey ?? objectKey;
    const prefix = code.slice(Math.max(0, index - 400), index);
    const read = String.raw`${pattern}(?:\.(?:get|has)\(${escapeText(key)}\)|\[${escapeText(key)}\])|\bin ${pattern}`;
    const readIndex = listMatches(prefix, read).at(0)?.index;
    const followsMiss =
      guard !== undefined ||
      (readIndex !== undefined && /\bif\b|\?\?/.test(prefix.slice(Math.max(0, readIndex - 24))));
    // Besides its declaration, it is read only just after the write.
    const laterReadCount = listMatches(code.slice(index + text.length, index + 400), read).length;
    const precedesReads = hasCacheName && listMatches(code, pattern).length === laterReadCount + 2;
    if (!followsMiss && !precedesReads) return false;
    const listExpressions = (expression: string) => [
      expression,
      ...listVariables(expression).flatMap((it) =>
        this.#listAssignedValues(buildNamePattern(it), prefix),
      ),
    ];
    const keyNames = listExpressions(key).flatMap(listVariables);
    // The value may be a variable, or a record with one.
    const value = readExpression(code, index + text.length).trim();
    const isLookup = (it: string) => new RegExp(`^(?:${read})$`).test(it);
    const localNames = listVariables(value).filter(
      (it) =>
        !keyNames.includes(it) && this.#listAssignedValues(buildNamePattern(it), prefix).length > 0,
    );
    const results = [value, ...localNames.flatMap((it) => listExpressions(it).slice(1))].filter(
      (it) => !isLookup(it),
    );
    const names = results.flatMap(listVariables);
    // What is awaited comes from outside the process, through a client of any name.
    const isLoaded = hasCacheName && followsMiss && results.some((it) => /\bawait\b/.test(it));
    const isDetermined = (it: string) =>
      it !== name &&
      (isLoaded || keyNames.includes(it) || localNames.includes(it) || this.#isProcessConstant(it));
    return (
      value !== key &&
      (isLoaded || names.some((it) => keyNames.includes(it))) &&
      names.every(isDetermined) &&
      ![...results, ...results.flatMap((it) => this.#listCalleeTexts(it))].some((it) =>
        NEW_ID.test(it),
      )
    );
  }

  /** Returns whether the only assignment is a call with constant arguments, at the first use. */
  #isLazyConstant(pattern: string, hasCacheName: boolean): boolean {
    const values = this.#listAssignedValues(pattern).filter((it) => !/^(null|undefined)$/.test(it));
    const guard = String.raw`${pattern}\s*(?:\?\?|\|\|)=|\bif \(!?${pattern}(?: [!=]==? (?:null|undefined))?\)`;
    // A cache may expire, and may hold a view of `state`.
    const isExpiry = (it: string) => new RegExp(`^(?:0$|${CLOCK})`).test(it);
    if (hasCacheName && values.length > 1 && values.every(isExpiry)) return true;
    const expiringGuard = String.raw`${guard}|\bif \(!?${pattern} (?:&&|\|\|)`;
    const guards = listMatches(this.#code, hasCacheName ? expiringGuard : guard);
    if (values.length !== 1 || guards.length === 0) return false;
    const [value] = values;
    const isConstant = listVariables(value).every(
      (it) => this.#isProcessConstant(it) || (hasCacheName && it === "state"),
    );
    return value.includes("(") && !UNREPEATABLE.test(value) && isConstant;
  }

  #listCalleeTexts(expression: string): string[] {
    return listMatches(expression, String.raw`([\w$]+)\(`).flatMap(([, callee]) =>
      listMatches(this.#code, String.raw`\b(?:function|const) ${buildNamePattern(callee)}`).map(
        ({ index }) => readExpression(this.#code, index),
      ),
    );
  }

  /** Returns whether `name` is a global, an import or a constant of the module, other than `state`. */
  #isProcessConstant(name: string): boolean {
    const declaration = `^(?:import [^;"']*|(?:export )?const [^=;]*)${buildNamePattern(name)}`;
    return (
      name !== "state" && (/^[A-Z]/.test(name) || listMatches(this.#code, declaration).length > 0)
    );
  }

  #listAssignedValues(pattern: string, code = this.#code): string[] {
    return listMatches(
      code,
      String.raw`(?:\+\+|--)${pattern}|${pattern}\s*(?:${ASSIGNMENT_OPERATOR})\s*`,
    ).map(({ 0: text, index }) =>
      /[\w$\s?|]=\s*$/.test(text) ? readExpression(code, index + text.length).trim() : "++",
    );
  }

  /** A room or game is created on a miss too, but the program then changes it. */
  #isConstant(value: unknown, allowsArray: boolean): boolean {
    if (!isObject(value) || ArrayBuffer.isView(value) || value instanceof Promise) return true;
    if (allowsArray && Array.isArray(value)) {
      const writes = listMatches(
        this.#code,
        String.raw`([\w$.]+|[)\]])\.(?:push|unshift|splice)\(`,
      );
      return writes.every(([, it]) => /^state\./.test(it) || this.#isProcessConstant(it));
    }
    if (getValueKind(value) !== "data" || Symbol.iterator in value) return false;
    const prototype = Object.getPrototypeOf(value);
    if (prototype !== Object.prototype && prototype !== null) return false;
    const names = listFields(value)
      .slice(0, 64)
      .map(([name]) => escapeText(name));
    const write = String.raw`\.(?:${names.join("|")})(?:\.[\w$]+|\[[^\]]*\])*(?:\s*(?:${ASSIGNMENT_OPERATOR})|${MUTATING_CALL})|(?:\+\+|--)[\w$.()]+\.(?:${names.join("|")})\b`;
    return names.length > 0 && !new RegExp(write).test(this.#code);
  }
}

/** Returns the variables that `expression` reads, without the functions that it calls. */
function listVariables(expression: string): string[] {
  const code = expression.replace(STRING_TEXT, " ").replace(/(?<![\w$.])[\w$]+\(/g, "(");
  return listUsedNames(code).filter((name) => !KEYWORDS.test(name));
}

function buildFieldPattern(name: string): string {
  return String.raw`(?<![\w$.])(?:[\w$]+\.)+${escapeText(name)}(?![\w$])`;
}

export function classifyName(name: string): DisposableKind | undefined {
  const words = name.replace(/(?<=[a-z])(?=[A-Z])|(?<=[A-Z])(?=[A-Z][a-z])|_/g, " ").toLowerCase();
  return KIND_WORDS.find(([, pattern]) => pattern.test(words))?.[0];
}

function classifyInstance(value: unknown): DisposableKind | undefined {
  if (!isObject(value) || getValueKind(value) !== "data") return;
  // The metrics and the registry of `prom-client`.
  if (getField(value, "aggregator") || getField(value, "_metrics")) return "metric";
  const ownClass = getField(Object.getPrototypeOf(value) ?? {}, "constructor");
  // A minified class keeps its tag.
  const className =
    getField(value, Symbol.toStringTag) ?? (typeof ownClass === "function" && ownClass.name);
  return typeof className === "string" ? classifyName(className) : undefined;
}

/** Returns `value` itself unless it is a `Map`, or an object that is used as one. */
function listFirstEntries(value: unknown): unknown[] {
  if (!isObject(value) || getValueKind(value) !== "data") return [value];
  const entries: unknown[] = [];
  for (const entry of value instanceof Map ? value.values() : Object.values(value)) {
    if (entries.push(entry) === MAX_INSPECTED_ENTRY_COUNT) break;
  }
  return entries;
}

function removeArguments(code: string, callPattern: string): string {
  let result = "";
  let endIndex = 0;
  for (const { 0: text, index } of listMatches(code, callPattern)) {
    if (index < endIndex) continue;
    result += code.slice(endIndex, index + text.length);
    endIndex = index + text.length + readExpression(code, index + text.length, "").length;
  }
  return result + code.slice(endIndex);
}
