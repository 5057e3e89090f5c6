/**
 * Recognizes the variables that may start anew in each process, from their names and their use in
 * the source text. A move logs their loss, and refuses for any other. See journal/node-variables.md.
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
  ["cache", /\b(cache[sd]?|memoi[sz]ed|lru|scratch)\b/],
  ["metric", /\bmetrics?\b/],
];
const COMMENTS = /(?<=^|\s)\/\/.*|^\s*\/\*[\s\S]*?\*\//gm;
const LOG_CALL = String.raw`(?:\b(?:console|log|logger)\.(?:log|error|table)|\.(?:trace|debug|info|warn))\(`;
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

/** The findings for one source text. Each takes several passes over it, so they are kept. */
export class DisposableFinder {
  #code: string;
  #codeWithoutLogs: string;
  #kinds = new Map<string, DisposableKind | "memo" | "lazy" | undefined>();

  constructor(source: string) {
    this.#code = source.replace(COMMENTS, "");
    this.#codeWithoutLogs = removeLogCalls(this.#code);
  }

  findKind(name: string, values: Iterable<unknown>): DisposableKind | undefined {
    if (!this.#kinds.has(name)) this.#kinds.set(name, this.#classifyUse(name));
    const kind = this.#kinds.get(name);
    const [value] = values;
    if (kind !== "memo" && kind !== "lazy") return kind ?? classifyInstance(value);
    const entries = kind === "memo" ? listFirstEntries(value) : [value];
    return entries.every((it) => this.#isConstant(it)) ? "cache" : classifyInstance(value);
  }

  /** A dictionary has any text as its keys, so a field counts only if the program names it. */
  listDisposableFields(): Map<string, DisposableKind> {
    const fields = new Map<string, DisposableKind>();
    for (const name of new Set(this.#code.match(/(?<=[\w$]\.)#?[\w$]+/g))) {
      const kind = classifyName(name);
      if (kind) fields.set(name, kind);
    }
    const reset = String.raw`${PONG_HANDLER}\.(#?[\w$]+)\s*=\s*(?:true|false|0|${CLOCK})`;
    for (const [, name] of listMatches(this.#code, reset)) fields.set(name, "heartbeat");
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
      if (/^last/.test(name) && countUses("(?::| =(?!=))") === writeCount)
        fields.set(name, "heartbeat");
      else if (/^connect/.test(name) && countUses("") === writeCount) fields.set(name, "metric");
    }
    return fields;
  }

  #classifyUse(name: string): DisposableKind | "memo" | "lazy" | undefined {
    const kind = classifyName(name);
    if (kind || !/^[\w$]+$/.test(name)) return kind;
    const pattern = buildNamePattern(name);
    if (this.#isHeartbeat(name, pattern)) return "heartbeat";
    if (listMatches(this.#code, String.raw`\bexport\s+\w+\s+${pattern}`).length > 0) return;
    if (this.#isOnlyLogged(pattern)) return "metric";
    if (this.#isFilledOnMiss(name, pattern)) return "memo";
    if (this.#isLazyConstant(pattern)) return "lazy";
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

  /** Returns whether each use outside of log calls is a declaration, or a statement that writes. */
  #isOnlyLogged(pattern: string): boolean {
    // A counter may number the connections for the log.
    const code = this.#codeWithoutLogs.replace(
      new RegExp(String.raw`\bconst ([\w$]+) = (?:\+\+${pattern}|${pattern}\+\+)(?=[;\n])`, "g"),
      (text, name) =>
        listMatches(this.#codeWithoutLogs, buildNamePattern(name)).length === 1 ? "" : text,
    );
    const start = String.raw`(?:(?<!\$)\{|[;})]|\belse|(?<!\breturn)(?<=[\w"'\x60\]+-])[ \t]*\n)\s*`;
    const target = String.raw`${pattern}(?:\.[\w$]+|\[[^\]]*\])*`;
    const write = String.raw`(?=${pattern})(?:(?<=\b(?:let|const|var)\s+)|(?<=${start})(?=${target}\s*(?:${ASSIGNMENT_OPERATOR}))|(?<=${start}(?:\+\+|--)))`;
    const isMentioned = listMatches(this.#code, pattern).length > 1;
    return isMentioned && listMatches(code, write).length === listMatches(code, pattern).length;
  }

  /** Returns whether the only write stores a result for its key, after a lookup has missed. */
  #isFilledOnMiss(name: string, pattern: string): boolean {
    const code = this.#codeWithoutLogs;
    const writes = listMatches(
      code,
      String.raw`${pattern}(?:\.set\(([^,\n]+),|\[([^\]\n]+)\]\s*(\?\?|\|\|)?=(?!=))\s*`,
    );
    const lookup = String.raw`${pattern}(?:\.(?:get|has|set|delete|clear)\(|\.keys\(\)\.next|\.size [<>=]|\[|\s*=\s*(?:new |\{\}|Object\.create))|(?<=\bin )${pattern}`;
    if (writes.length !== 1 || listMatches(code, lookup).length < listMatches(code, pattern).length)
      return false;
    const [{ 0: text, 1: mapKey, 2: objectKey, 3: guard, index }] = writes;
    const key = mapKey ?? objectKey;
    const prefix = code.slice(Math.max(0, index - 400), index);
    const read = String.raw`${pattern}(?:\.(?:get|has)\(${escapeText(key)}\)|\[${escapeText(key)}\])|\bin ${pattern}`;
    const readIndex = listMatches(prefix, read).at(0)?.index;
    if (
      !guard &&
      (readIndex === undefined || !/\bif\b|\?\?/.test(prefix.slice(Math.max(0, readIndex - 24))))
    )
      return false;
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
    const isDetermined = (it: string) =>
      it !== name &&
      (keyNames.includes(it) || localNames.includes(it) || this.#isProcessConstant(it));
    return (
      value !== key &&
      names.some((it) => keyNames.includes(it)) &&
      names.every(isDetermined) &&
      ![...results, ...results.flatMap((it) => this.#listCalleeTexts(it))].some((it) =>
        NEW_ID.test(it),
      )
    );
  }

  /** Returns whether the only assignment is a call with constant arguments, at the first use. */
  #isLazyConstant(pattern: string): boolean {
    const values = this.#listAssignedValues(pattern).filter((it) => !/^(null|undefined)$/.test(it));
    const guard = String.raw`${pattern}\s*(?:\?\?|\|\|)=|\bif \(!?${pattern}(?: [!=]==? (?:null|undefined))?\)`;
    if (values.length !== 1 || listMatches(this.#code, guard).length === 0) return false;
    const [value] = values;
    const isConstant = listVariables(value).every((it) => this.#isProcessConstant(it));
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
  #isConstant(value: unknown): boolean {
    if (!isObject(value) || ArrayBuffer.isView(value) || value instanceof Promise) return true;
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

function removeLogCalls(code: string): string {
  let result = "";
  let endIndex = 0;
  for (const { 0: text, index } of listMatches(code, LOG_CALL)) {
    if (index < endIndex) continue;
    result += code.slice(endIndex, index + text.length);
    endIndex = index + text.length + readExpression(code, index + text.length, "").length;
  }
  return result + code.slice(endIndex);
}
