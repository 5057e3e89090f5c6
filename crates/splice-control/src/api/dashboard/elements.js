// Builds the page's elements. All values enter it as text nodes, never as markup.

export const getElement = (id) => document.getElementById(id);
export const formatCount = (count) => (count == null ? null : Math.round(count).toLocaleString());
export const formatStall = (stallMs) => `${Number(stallMs.toPrecision(3)).toLocaleString()} ms`;

/** Omits the date if it is today's. */
export function formatTime(timeMs) {
  const time = new Date(timeMs);
  const isToday = time.toDateString() === new Date().toDateString();
  return isToday ? time.toLocaleTimeString() : time.toLocaleString();
}

export function createElement(tag, ...children) {
  const element = document.createElement(tag);
  element.append(...children.map((child) => child ?? "–"));
  return element;
}

/** `className` is good, warning, bad or stale. */
export function createState(className, text) {
  return Object.assign(createElement("span", text), { className });
}

export function createServiceLink(service) {
  const href = `#${new URLSearchParams({ service })}`;
  return Object.assign(createElement("a", service), { href });
}

/** Renders `rows`. `columns` maps each heading to a function from a row to its cell. */
export function renderTable(id, rows, columns, emptyContent = "None") {
  const createRow = (tag, cells) =>
    createElement("tr", ...cells.map((cell) => createElement(tag, cell)));
  const body = rows.map((row) => createRow("td", Object.values(columns).map((get) => get(row))));
  const table = createElement("table", createRow("th", Object.keys(columns)), ...body);
  const content = rows.length ? table : createElement("p", emptyContent);
  // An unchanged table stays, and with it the user's text selection.
  if (!content.isEqualNode(getElement(id).firstChild)) getElement(id).replaceChildren(content);
}

export function renderFigures(figures) {
  getElement("summary").replaceChildren(
    ...Object.entries(figures).map(([name, value]) =>
      createElement("div", createElement("dt", name), createElement("dd", value)),
    ),
  );
}
