import { Chart } from "./chart.js";
import { chartDefinitions } from "./definitions.js";
import { createElement, getElement } from "./dom.js";
import { formatInteger, formatPercentage, formatTime } from "./format.js";
import { isReachable, RegionChart } from "./region.js";

/** @import { Region, Replica, Snapshot } from "./types.js" */

const refreshIntervalMilliseconds = 1000;
const fullestEdgeCount = 3;
/** Above this number of regions, each region's chart is short. */
const maxTallRegionCount = 5;
/** The edge charts reach at least a little above the cap, and clip demand at twice the cap. */
const edgeAxisRange = { min: 1.15, max: 2 };

const charts = chartDefinitions.map((definition) => new Chart(definition));
/** @type {RegionChart[]} */
let regionCharts = [];
/** @type {Snapshot | undefined} */
let snapshot;

/** @param {...(Node | string)} cells */
const createRow = (...cells) => createElement("tr", "", ...cells.map((cell) => createElement("td", "", cell)));

/** @param {string} state */
function getSeverity(state) {
  if (state === "leader" || state === "follower") return "good";
  return state === "unreachable" ? "bad" : "warning";
}

/** @param {Snapshot} current */
function drawNodes({ roles, problems, replicas }) {
  const roleItems = roles.map(({ role, ready, total }) => {
    const severity = ready === total ? "good" : ready > total / 2 ? "warning" : "bad";
    return createElement("li", severity, `${role} ${formatInteger(ready)}/${formatInteger(total)}`);
  });
  getElement("roles").replaceChildren(...roleItems);
  const problemItems = problems?.map(({ name, state }) => createElement("li", getSeverity(state), `${name}: ${state}`));
  getElement("problems").replaceChildren(...(problemItems ?? [createElement("li", "good", "none")]));
  getElement("replicas").replaceChildren(...replicas.map(createReplicaRow));
}

/** @param {Replica} replica */
function createReplicaRow({ name, state, term, applied_index, missing_files }) {
  const numbers = [term, applied_index, missing_files].map((value) => (state === "unreachable" ? "–" : formatInteger(value)));
  return createRow(name, createElement("span", getSeverity(state), state), ...numbers);
}

/** @param {Region[]} regions */
function drawEdges(regions) {
  if (regionCharts.length !== regions.length) {
    regionCharts = regions.map(() => new RegionChart());
    getElement("regions").replaceChildren(...regionCharts.map((chart) => chart.element));
    getElement("regions").classList.toggle("compact", regions.length > maxTallRegionCount);
  }
  const edges = regions.flatMap((region) => region.edges).filter(isReachable);
  edges.sort((first, second) => second.load - first.load);
  const axisMaximum = Math.min(Math.max(edgeAxisRange.min, 1.1 * (edges[0]?.load ?? 0)), edgeAxisRange.max);
  for (const [index, region] of regions.entries()) regionCharts[index].update(region, axisMaximum);
  const rows = edges
    .slice(0, fullestEdgeCount)
    .map((edge) => createRow(edge.name, formatInteger(edge.viewers), ...[edge.load, edge.bound, edge.egress].map(formatPercentage)));
  getElement("fullest-edges").replaceChildren(...rows);
}

function drawSnapshot() {
  if (!snapshot) return;
  drawNodes(snapshot);
  drawEdges(snapshot.regions);
  for (const chart of charts) chart.update(snapshot.history);
}

/**
 * @param {boolean} isLive
 * @param {string} text
 */
function showConnection(isLive, text) {
  getElement("connection").className = isLive ? "good" : "bad";
  getElement("connection").textContent = text;
  document.querySelector("main")?.classList.toggle("stale", !isLive);
}

async function refreshSnapshot() {
  setTimeout(refreshSnapshot, refreshIntervalMilliseconds);
  if (document.hidden) return;
  const previousTime = snapshot?.history.at(-1)?.time;
  try {
    const response = await fetch("snapshot.json", { signal: AbortSignal.timeout(5 * refreshIntervalMilliseconds) });
    if (!response.ok) throw new Error(await response.text());
    snapshot = /** @type {Snapshot} */ (await response.json());
  } catch (error) {
    showConnection(false, `No current data: ${/** @type {Error} */ (error).message}`);
    return;
  }
  const time = snapshot.history[snapshot.history.length - 1].time;
  if (time !== previousTime) drawSnapshot();
  showConnection(true, `Live, ${formatTime(time)}`);
}

getElement("charts").append(...charts.map((chart) => chart.element));
addEventListener("resize", drawSnapshot);
refreshSnapshot();
