import { colors, createElement, prepareCanvas } from "./dom.js";
import { formatTime } from "./format.js";

/** @import { Sample } from "./types.js" */

/**
 * @typedef {object} Series
 * @property {string} label
 * @property {string} color
 * @property {(sample: Sample) => number | null} getValue null leaves a gap
 * @property {number} [fillOpacity] opacity of the area below the line
 */

/**
 * @typedef {object} ChartDefinition
 * @property {string} title
 * @property {(history: Sample[]) => Series[]} listSeries in drawing order
 * @property {(value: number) => string} formatAxis
 * @property {(latest: Sample) => [string, string]} describe the headline and its note
 */

const minTimeSpanMilliseconds = 30_000;
const margin = { top: 6, bottom: 15 };

/**
 * Returns the smallest of 1, 2, 3, 4, 6 or 8 times a power of ten that is at least value.
 * @param {number} value
 */
function roundAxisMaximum(value) {
  const magnitude = 10 ** Math.floor(Math.log10(value || 1));
  return magnitude * ([1, 2, 3, 4, 6, 8].find((step) => step * magnitude >= value) ?? 10);
}

/** A panel with a headline and a time series chart. */
export class Chart {
  /** @param {ChartDefinition} definition */
  constructor(definition) {
    this.definition = definition;
    this.legend = createElement("ul", "legend");
    this.headline = createElement("p", "value");
    this.canvas = createElement("canvas", "");
    const heading = createElement("div", "heading", createElement("h2", "", definition.title), this.legend);
    this.element = createElement("section", "panel", heading, this.headline, this.canvas);
  }

  /** @param {Sample[]} history */
  update(history) {
    const [value, note] = this.definition.describe(history[history.length - 1]);
    this.headline.replaceChildren(value, createElement("small", "", note));
    const seriesList = this.definition.listSeries(history);
    this.legend.replaceChildren(...seriesList.filter((series) => series.label).map(createLegendItem));

    const maxValue = roundAxisMaximum(Math.max(0, ...seriesList.flatMap((series) => history.map((sample) => series.getValue(sample) ?? 0))));
    const endTime = history[history.length - 1].time;
    const startTime = Math.min(history[0].time, endTime - minTimeSpanMilliseconds);
    const { context, width, height } = prepareCanvas(this.canvas);
    const labels = [0, maxValue / 2, maxValue].map((tick) => ({ tick, text: tick ? this.definition.formatAxis(tick) : "0" }));
    const left = 6 + Math.max(...labels.map(({ text }) => context.measureText(text).width));
    const getX = (/** @type {number} */ time) => left + ((width - left) * (time - startTime)) / (endTime - startTime);
    const getY = (/** @type {number} */ level) => margin.top + (height - margin.top - margin.bottom) * (1 - level / maxValue);

    context.textAlign = "right";
    for (const { tick, text } of labels) {
      context.fillStyle = colors.grid;
      context.fillRect(left, Math.round(getY(tick)), width - left, 1);
      context.fillStyle = colors.muted;
      context.fillText(text, left - 6, getY(tick) + 3);
    }
    context.fillText(formatTime(endTime), width, height - 2);
    context.textAlign = "left";
    context.fillText(formatTime(startTime), left, height - 2);

    for (const series of seriesList) {
      for (const run of splitAtGaps(history, series)) {
        drawLine(context, series, run.map(([time, level]) => [getX(time), getY(level)]), getY(0));
      }
    }
  }
}

/** @param {Series} series */
function createLegendItem(series) {
  const item = createElement("li", "", series.label);
  item.style.setProperty("--swatch", series.color);
  return item;
}

/**
 * Returns the runs of consecutive [time, value] points that have a value.
 * @param {Sample[]} history
 * @param {Series} series
 */
function splitAtGaps(history, series) {
  /** @type {number[][][]} */
  const runs = [[]];
  for (const sample of history) {
    const value = series.getValue(sample);
    if (value === null) runs.push([]);
    else runs[runs.length - 1].push([sample.time, value]);
  }
  return runs.filter((run) => run.length > 0);
}

/**
 * @param {CanvasRenderingContext2D} context
 * @param {Series} series
 * @param {number[][]} points
 * @param {number} baselineY
 */
function drawLine(context, series, points, baselineY) {
  context.strokeStyle = context.fillStyle = series.color;
  context.lineWidth = 1.5;
  context.lineJoin = context.lineCap = "round";
  context.beginPath();
  context.moveTo(points[0][0] - 0.5, points[0][1]); // The offset makes a single point visible.
  for (const [x, y] of points) context.lineTo(x, y);
  if (series.fillOpacity !== 1) context.stroke();
  if (!series.fillOpacity) return;
  context.lineTo(points[points.length - 1][0], baselineY);
  context.lineTo(points[0][0], baselineY);
  context.globalAlpha = series.fillOpacity;
  context.fill();
  context.globalAlpha = 1;
}
