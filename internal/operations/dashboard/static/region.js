import { colors, createElement, getElement, prepareCanvas } from "./dom.js";
import { formatCompact, formatInteger, formatPercentage, formatRate } from "./format.js";

/** @import { Edge, Region } from "./types.js" */

/** A bar of at least this width in pixels has room for its edge's name. */
const minLabeledBarWidth = 72;
const labelHeight = 14;

/** @param {Edge} edge */
export const isReachable = (edge) => edge.state !== "unreachable";

/** One bar per edge of a region, on one canvas, so that the page's element count does not grow with the edges. */
export class RegionChart {
  /** @type {Edge[]} */
  edges = [];
  name = createElement("strong", "");
  summary = createElement("span", "");
  canvas = createElement("canvas", "");
  element = createElement("div", "", createElement("div", "heading", this.name, this.summary), this.canvas);

  constructor() {
    this.canvas.addEventListener("pointermove", (event) => this.showTooltip(event));
    this.canvas.addEventListener("pointerleave", () => (getElement("tooltip").hidden = true));
  }

  /**
   * @param {Region} region
   * @param {number} axisMaximum the share of capacity at the top of the chart
   */
  update(region, axisMaximum) {
    this.edges = region.edges;
    const viewerCount = region.edges.filter(isReachable).reduce((total, edge) => total + edge.viewers, 0);
    this.name.textContent = region.name;
    this.summary.textContent = region.edges.length ? `${formatCompact(viewerCount)} viewers` : "no data from steering";

    const { context, width, height } = prepareCanvas(this.canvas);
    const pitch = width / region.edges.length;
    const hasLabels = pitch >= minLabeledBarWidth;
    const plotHeight = hasLabels ? height - labelHeight : height;
    const gap = Math.min(pitch / 4, 14);
    const getY = (/** @type {number} */ share) => plotHeight * (1 - Math.min(share / axisMaximum, 1));
    context.textAlign = "center";
    for (const [index, edge] of region.edges.entries()) {
      const x = index * pitch;
      for (const [color, from, to] of listBarParts(edge)) {
        context.fillStyle = color;
        context.fillRect(x + gap / 2, getY(to), pitch - gap, getY(from) - getY(to));
      }
      context.fillStyle = colors.green;
      if (isReachable(edge)) context.fillRect(x, getY(edge.bound), pitch, 1.5);
      context.fillStyle = colors.muted;
      if (hasLabels) context.fillText(edge.name, x + pitch / 2, height - 2, pitch);
    }
    context.fillStyle = colors.text;
    context.fillRect(0, Math.round(getY(1)), width, 1);
  }

  /** @param {PointerEvent} event */
  showTooltip(event) {
    const edge = this.edges[Math.floor((event.offsetX / this.canvas.clientWidth) * this.edges.length)];
    if (!edge) return;
    const tooltip = getElement("tooltip");
    tooltip.hidden = false;
    tooltip.textContent = [
      `${edge.name}: ${edge.state}`,
      `${formatInteger(edge.viewers)} of ${formatInteger(edge.max_viewers)} viewers`,
      `demand ${formatPercentage(edge.load)}, bound ${formatPercentage(edge.bound)}`,
      `sent ${formatPercentage(edge.egress)} of ${formatRate(edge.capacity)}`,
      `repair share ${formatPercentage(edge.repair_share)}`,
    ].join("\n");
    tooltip.style.left = `${Math.min(event.clientX + 12, innerWidth - tooltip.offsetWidth - 20)}px`;
    tooltip.style.top = `${event.clientY - tooltip.offsetHeight - 8}px`;
  }
}

/**
 * Returns [color, from, to] for each part of an edge's bar, in drawing order.
 * @param {Edge} edge
 * @returns {[string, number, number][]}
 */
function listBarParts(edge) {
  if (!isReachable(edge)) return [[colors.red, 0, 1]];
  const takesViewers = edge.state === "active" || edge.state === "silent";
  return [
    [colors.grid, 0, 1],
    [takesViewers ? colors["dark-blue"] : colors.gray, 0, takesViewers ? edge.load : 1],
    [colors.amber, 1, Math.max(edge.load, 1)],
    [colors.blue, 0, edge.egress],
  ];
}
