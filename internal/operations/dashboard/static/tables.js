import { createElement } from "./dom.js";
import {
  formatCoverage, formatDemand, formatInteger, formatMilliseconds, formatPercentage, formatPerSecond, formatRate, formatStallRatio, formatStartTime,
  formatTime, markLowerBound,
} from "./format.js";
import { describeAlarm, formatLink } from "./regions.js";

/** @import { Child } from "./dom.js" */
/** @import { Figures, View } from "./types.js" */

/**
 * @template Row
 * @typedef {[title: string, getCell: (row: Row) => Child]} Column
 */

const playerNames = new Map([["native", "app"], ["hls", "HLS"]]);

/** @type {Column<Figures>[]} */
const playbackColumns = [
  ["Frozen", (row) => markLowerBound(row, formatInteger(row.frozen))],
  ["Stalled", (row) => formatStallRatio(row)],
  ["Joins", (row) => formatPerSecond(row.joins)],
  ["Start p99", (row) => formatStartTime(row, row.start_p99)],
  ["Refusals", (row) => formatPerSecond(row.refusals)],
  ["Bitrate", (row) => formatRate(row.bitrate)],
  ["Lag", (row) => formatMilliseconds(row.lag)],
];

/**
 * Returns a panel with a table. On a narrow screen, each row becomes a block of cells with their own labels.
 * @template Row
 * @param {string} id
 * @param {string} title
 * @param {Column<Row>[]} columns
 * @param {Row[]} rows
 * @param {...Child} footer
 */
function createTablePanel(id, title, columns, rows, ...footer) {
  const createRow = (/** @type {Row} */ row) =>
    createElement("tr", "", ...columns.map(([label, getCell]) => createElement("td", { "data-label": label }, getCell(row))));
  const head = createElement("thead", "", createElement("tr", "", ...columns.map(([label]) => createElement("th", "", label))));
  const table = createElement("table", "", head, createElement("tbody", "", ...rows.map(createRow)));
  return createElement("section", { id, class: "panel" }, createElement("h2", "", title), table, ...footer);
}

/** @param {string} state */
function createState(state) {
  const isGood = ["leader", "follower", "active"].includes(state);
  return createElement("span", isGood ? "good" : ["unreachable", "down"].includes(state) ? "critical" : "warning", state);
}

/** @param {View} view */
export function createGroupsPanel({ groups, history, region, totals }) {
  const totalsText = `In the last ${formatMilliseconds(1000 * totals.seconds)}: ${formatInteger(totals.joins)} joins, ` +
    `start time ${formatStartTime(totals, totals.start_p50)} median and ${formatStartTime(totals, totals.start_p99)} p99${formatCoverage(totals.start_coverage)}, ` +
    `${formatStallRatio(totals)} stalled, ${formatInteger(totals.refusals)} refusals.`;
  return createTablePanel("groups", "Viewers by channel and player", [
    ["Channel, player", (group) => `${group.channel === "*" ? "others" : group.channel}, ${playerNames.get(group.player) ?? group.player}`],
    ["Viewers", (group) => (group.audience_is_estimate ? "≈ " : "") + formatInteger(group.viewers)],
    ...playbackColumns,
  ], groups.map((group) => ({ ...group, incomplete: history.at(-1)?.incomplete })), createElement("p", "note", region ? "" : totalsText));
}

/** @param {View} view */
export function createEdgesPanel({ edges, region, edge: edgeName }) {
  return createTablePanel("edges", edgeName ? "Edge" : region ? "Edges, fullest first" : "Fullest edges", [
    ["Edge", (edge) => createElement("a", { href: formatLink(edge.region, edge.name) }, edge.name)],
    ["State", (edge) => createState(edge.state)],
    ["Full", (edge) => formatDemand(edge, edge.fullness)],
    ["Sessions", (edge) => (edge.viewers === null ? "–" : `${formatInteger(edge.sessions)} of ${formatInteger(edge.max_viewers)}`)],
    ["Demand", (edge) => formatDemand(edge, edge.capacity ? (edge.demand ?? 0) / edge.capacity : null)],
    ["Bound", (edge) => formatPercentage(edge.bound)],
    ...playbackColumns.slice(0, region ? playbackColumns.length : 2),
  ], edges);
}

/** @param {View} view */
export function createOriginPanel({ replicas, origin_fetches, shield_requests }) {
  const formatIfReachable = (/** @type {string} */ state, /** @type {number} */ value) => formatInteger(state === "unreachable" ? null : value);
  return createTablePanel("origin", "Origin replicas", [
    ["Replica", (replica) => replica.name],
    ["State", (replica) => createState(replica.state)],
    ["Term", (replica) => formatIfReachable(replica.state, replica.term)],
    ["Log index", (replica) => formatIfReachable(replica.state, replica.applied_index)],
    ["Missing segments", (replica) => formatIfReachable(replica.state, replica.missing_files)],
  ], replicas, createElement("p", "note", `Shields fetch ${formatPerSecond(origin_fetches)} from the origin, for ${formatPerSecond(shield_requests)} that they are asked for.`));
}

/** @param {View} view */
export function createSubjectsPanel({ subjects = [] }) {
  return createTablePanel("subjects", "Subjects with the most sessions", [
    ["Subject", (row) => row.subject],
    ["Sessions", (row) => formatInteger(row.session_count)],
    ["Limit", (row) => (row.limit ? formatInteger(row.limit) : "none")],
  ], subjects, createElement("p", "note", "spillway revoke SUBJECT ends all of a subject's sessions."));
}

/** @param {View} view */
export function createEventsPanel({ events }) {
  const items = events.map((event) => createElement("li", event.severity, createElement("time", "note", formatTime(event.time)), " ", ...describeAlarm(event)));
  const list = createElement("ul", { tabindex: "0", "aria-label": "Recent events" }, ...(items.length ? items : [createElement("li", "note", "None yet.")]));
  return createElement("section", { id: "events", class: "panel" }, createElement("h2", "", "Recent events"), list);
}
