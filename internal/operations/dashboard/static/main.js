import { createChart } from "./chart.js";
import { chartDefinitions } from "./definitions.js";
import { createElement, getElement, patchChildren } from "./dom.js";
import { formatInteger, formatMilliseconds, formatTime } from "./format.js";
import { createRegionsPanel, describeAlarm, formatLink } from "./regions.js";
import { createEdgesPanel, createEventsPanel, createGroupsPanel, createOriginPanel, createSubjectsPanel } from "./tables.js";

/** @import { Severity, View } from "./types.js" */

const retryDelayMilliseconds = 1000;
const requestTimeoutMilliseconds = 4000;
/** These stay while there is no current data, so that no link vanishes under the focus. */
let lastAlarms = /** @type {View["alarms"]} */ ([]);

/**
 * @param {Severity} severity
 * @param {string} headline
 * @param {View["alarms"]} alarms
 */
function showVerdict(severity, headline, alarms) {
  document.title = `${headline} – Spillway`;
  getElement("verdict").dataset.severity = severity;
  patchChildren(getElement("headline"), [new Text(headline)]);
  patchChildren(getElement("alarms"), alarms.map((alarm) => createElement("li", alarm.severity, ...describeAlarm(alarm))));
}

/** @param {View} view */
function createHeader({ region, edge, channels, roles, history }) {
  const links = [["#", "All regions"], [formatLink(region), region], [formatLink(region, edge), edge]].filter(([, name]) => name);
  const channelItems = channels.map(({ name, state, age }) =>
    createElement("li", state === "on air" ? "good" : state === "ended" ? "" : "critical", `${name}: ${state}, newest segment ${formatMilliseconds(age)} old`));
  const roleItems = roles.map(({ role, ready, total }) =>
    createElement("li", ready === total ? "good" : ready > total / 2 ? "warning" : "critical", `${role} ${formatInteger(ready)}/${formatInteger(total)}`));
  return [
    createElement("nav", "", ...links.map(([href, name]) => createElement("a", { href }, name))),
    createElement("ul", "badges", ...channelItems, ...roleItems),
    createElement("time", "note", `Updated ${formatTime(history[history.length - 1].time)}`),
  ];
}

/** @param {View} view */
function showView(view) {
  lastAlarms = view.alarms;
  showVerdict(view.severity, view.headline, view.alarms);
  patchChildren(getElement("header"), createHeader(view));
  patchChildren(getElement("main"), [
    createElement("div", "charts", ...chartDefinitions.map((definition) => createChart(definition, view.history))),
    createElement("div", "details",
      ...(view.edge ? [] : [createElement("div", "", createRegionsPanel(view.regions), createGroupsPanel(view))]),
      createElement("div", "", createEventsPanel(view), ...(view.region ? [] : [createEdgesPanel(view), createOriginPanel(view), ...(view.subjects ? [createSubjectsPanel(view)] : [])]))),
    ...(view.region ? [createEdgesPanel(view)] : []),
  ]);
}

/**
 * Shows each poll of the scope in the address's fragment, until signal is aborted. The server holds a request until it has a newer poll.
 * @param {AbortSignal} signal
 */
async function followScope(signal) {
  const query = new URLSearchParams(location.hash.slice(1));
  while (!signal.aborted) {
    try {
      const response = await fetch(`view.json?${query}`, { signal: AbortSignal.any([signal, AbortSignal.timeout(requestTimeoutMilliseconds)]) });
      if (response.status === 404) location.replace("#");
      if (!response.ok) throw new Error(await response.text());
      const view = /** @type {View} */ (await response.json());
      query.set("after", String(view.history[view.history.length - 1].time));
      showView(view);
      document.body.classList.remove("stale");
    } catch (error) {
      if (signal.aborted) return;
      showVerdict("critical", "No current data. The figures below are old.", [...lastAlarms, { severity: "critical", text: /** @type {Error} */ (error).message }]);
      document.body.classList.add("stale");
      await new Promise((resolve) => setTimeout(resolve, retryDelayMilliseconds));
    }
  }
}

let controller = new AbortController();
addEventListener("hashchange", () => {
  controller.abort();
  controller = new AbortController();
  scrollTo(0, 0);
  followScope(controller.signal);
});
followScope(controller.signal);
