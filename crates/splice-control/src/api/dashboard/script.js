// Fetches the overview periodically, from another control node if the first one fails.

import { getElement } from "./elements.js";
import { renderOverview } from "./sections.js";

const REFRESH_INTERVAL_MS = 2000;
const REQUEST_TIMEOUT_MS = 6000;
const SEARCH_DELAY_MS = 150;
const OWN_URL = new URL("overview", import.meta.url).href;

/** The first is the one that answered last. */
let overviewUrls = [OWN_URL];
/** Null behind `splice dashboard --serve`, which fails over by itself. */
let session = null;
let pageIndex = 0;
let searchTimer;

const getServiceName = () => new URLSearchParams(location.hash.slice(1)).get("service");

function buildQuery() {
  const [service, search] = [getServiceName(), getElement("filter").value];
  return String(new URLSearchParams(service ? { service } : { search, page: pageIndex }));
}

/** Marks every figure as stale, or with null as current. */
function showError(message) {
  getElement("error").textContent = message && `This page is out of date: ${message}`;
  getElement("error").hidden = !message;
  document.body.classList.toggle("outdated", Boolean(message));
}

function describeStatus(status) {
  const isUnknownLink = [403, 404].includes(status);
  return isUnknownLink
    ? "this link is no longer valid. Open the one that `splice dashboard` has printed last"
    : `the response with status ${status} is incomplete`;
}

async function fetchOverview(url, query) {
  const credential = url === OWN_URL ? "" : `&session=${session}`;
  const signal = AbortSignal.timeout(REQUEST_TIMEOUT_MS);
  const response = await fetch(`${url}?${query}${credential}`, { signal });
  const body = await response.json().catch(() => null);
  if (!response.ok || !body) throw new Error(body?.message ?? describeStatus(response.status));
  session = response.headers.get("splice-session") ?? session;
  const members = session ? body.status.members : [];
  const memberUrls = members.map(({ address }) => `https://${address}/dashboard/overview`);
  overviewUrls = [...new Set([url, OWN_URL, ...memberUrls])];
  return body;
}

async function refreshPage() {
  const [query, failures] = [buildQuery(), []];
  for (const url of overviewUrls) {
    try {
      const overview = await fetchOverview(url, query);
      if (query === buildQuery()) {
        renderOverview(overview, getServiceName());
        showError(null);
      }
      return;
    } catch (error) {
      failures.push(`${new URL(url).host}: ${error.message}`);
      showError(failures.join("; "));
    }
  }
}

function showPage(index) {
  pageIndex = index;
  refreshPage();
}

getElement("filter").addEventListener("input", () => {
  clearTimeout(searchTimer);
  searchTimer = setTimeout(showPage, SEARCH_DELAY_MS, 0);
});
for (const button of [getElement("previous-page"), getElement("next-page")]) {
  button.addEventListener("click", () => showPage(button.value));
}
// The browser would restore the position before the other view is rendered.
history.scrollRestoration = "manual";
document.addEventListener("click", () => history.replaceState({ scrollY }, ""));
addEventListener("hashchange", () => {
  const position = history.state?.scrollY ?? 0;
  refreshPage().then(() => scrollTo(0, position));
});
document.addEventListener("visibilitychange", () => document.hidden || refreshPage());
while (true) {
  if (!document.hidden) await refreshPage();
  await new Promise((resolve) => setTimeout(resolve, REFRESH_INTERVAL_MS));
}
