import { createElement, createPlot } from "./dom.js";
import { formatCompact } from "./format.js";

/** @import { Alarm, Bar, Region } from "./types.js" */

/** Above this number of regions, each region's chart is small. */
const maxLargeRegionCount = 6;
/** The fullness at the top of a chart. */
const axisMaximum = 1.25;
const barLabels = { blue: "in service", amber: "full", red: "viewers frozen", gray: "no new viewers", purple: "no report" };

/**
 * @param {string} region
 * @param {string} [edge]
 */
export const formatLink = (region, edge) => `#${new URLSearchParams(edge ? { region, edge } : { region })}`;

/**
 * Returns the text of an alarm or event, and a link to its region or edge.
 * @param {Alarm} alarm
 */
export const describeAlarm = ({ text, region, edge }) =>
  region ? [text, " ", createElement("a", { href: formatLink(region, edge) }, `Show ${edge ?? region}`)] : [text];

/** @param {Bar} bar */
function classifyBar({ state, fullness, frozen }) {
  if (fullness === null) return "purple";
  if ((frozen ?? 0) >= 0.1) return "red";
  if (state !== "active") return "gray";
  return fullness >= 1 ? "amber" : "blue";
}

/**
 * Draws one bar per edge, in one path per color, so that the page's element count does not grow with the edges.
 * @param {Region} region
 */
function createRegion({ name, latest, bars }) {
  const pitch = 1000 / bars.length;
  const getY = (/** @type {number} */ fullness) => Math.round(1000 * (1 - Math.min(fullness / axisMaximum, 1)));
  /** @type {Record<string, string>} */
  const paths = Object.fromEntries(["grid", ...Object.keys(barLabels)].map((color) => [color, ""]));
  for (const [index, bar] of bars.entries()) {
    const color = classifyBar(bar);
    const drawBar = (/** @type {number} */ fullness) => `M${((index + 0.1) * pitch).toFixed(1)} 1000V${getY(fullness)}h${(0.8 * pitch).toFixed(1)}V1000Z`;
    paths.grid += drawBar(1);
    paths[color] += drawBar(color === "blue" || color === "amber" ? (bar.fullness ?? 0) : 1);
  }
  const summary = latest.viewers === null ? "unknown" : formatCompact(latest.viewers);
  return createElement("a", { class: "region", href: formatLink(name) },
    createElement("div", "heading", createElement("strong", "", name), createElement("span", "note", summary)),
    createPlot(`Fullness of the edges in ${name}`, Object.entries(paths).map(([color, data]) => [`stack ${color}`, data])));
}

/** @param {Region[]} regions */
export function createRegionsPanel(regions) {
  const legend = Object.entries(barLabels).map(([color, label]) => createElement("li", color, label));
  return createElement("section", { id: "regions", class: "panel" },
    createElement("div", "heading", createElement("h2", "", "Viewers by region, and fullness of each edge"), createElement("ul", "legend", ...legend)),
    createElement("div", regions.length > maxLargeRegionCount ? "regions compact" : "regions", ...regions.map(createRegion)));
}
