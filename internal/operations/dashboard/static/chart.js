import { createElement, createPlot } from "./dom.js";
import { formatTime } from "./format.js";

/** @import { Figure, Sample } from "./types.js" */

/**
 * @typedef {object} Series
 * @property {string} label
 * @property {string} color a class of style.css
 * @property {(sample: Sample) => Figure} getValue null leaves a gap
 * @property {"area" | "stack"} [fill]
 */

/**
 * @typedef {object} ChartDefinition
 * @property {string} id
 * @property {string} title
 * @property {(history: Sample[]) => Series[]} listSeries in drawing order
 * @property {(value: number) => string} formatAxis
 * @property {number} minAxisMaximum keeps a harmless value from filling the chart
 * @property {(latest: Sample) => [value: string, note: string]} describe
 */

const minTimeSpanMilliseconds = 30_000;
const sampleIntervalMilliseconds = 1000;

/**
 * Returns the smallest of 1, 1.5, 2, 3, 4, 6 or 8 times a power of ten that is at least value.
 * @param {number} value
 */
function roundAxisMaximum(value) {
  const magnitude = 10 ** Math.floor(Math.log10(value));
  return magnitude * ([1, 1.5, 2, 3, 4, 6, 8].find((step) => step * magnitude >= value) ?? 10);
}

/**
 * Returns a panel with the latest value and a time series chart. Periods with incomplete figures are shaded.
 * @param {ChartDefinition} definition
 * @param {Sample[]} history
 */
export function createChart(definition, history) {
  const latest = history[history.length - 1];
  const seriesList = definition.listSeries(history);
  const values = seriesList.flatMap((series) => history.map((sample) => series.getValue(sample) ?? 0));
  const axisMaximum = roundAxisMaximum(Math.max(definition.minAxisMaximum, ...values));
  const startTime = Math.min(history[0].time, latest.time - minTimeSpanMilliseconds);
  const getX = (/** @type {number} */ time) => ((1000 * (time - startTime)) / (latest.time - startTime)).toFixed(1);
  const getY = (/** @type {number} */ value) => Math.round(1000 * (1 - value / axisMaximum));

  const shading = history.filter((sample) => sample.incomplete).map(({ time }) => `M${getX(time - sampleIntervalMilliseconds)} 0H${getX(time)}V1000H${getX(time - sampleIntervalMilliseconds)}Z`);
  /** @type {[string, string][]} */
  const paths = [["incomplete", shading.join("")], ["line grid", "M0 0H1000M0 500H1000M0 1000H1000"]];
  for (const series of seriesList) {
    const runs = splitAtGaps(history, series).map((run) => run.map(([time, value]) => `${getX(time)} ${getY(value)}`));
    if (series.fill) paths.push([`${series.fill} ${series.color}`, runs.map((run) => `M${run[0].split(" ")[0]} 1000L${run.join("L")}V1000Z`).join("")]);
    if (series.fill !== "stack") paths.push([`line ${series.color}`, runs.map((run) => `M${run[0]}L${run.join("L")}`).join("")]);
  }

  const [value, note] = definition.describe(latest);
  const legend = seriesList.filter((series) => series.label).map((series) => createElement("li", series.color, series.label));
  return createElement("section", { id: definition.id, class: "panel chart" },
    createElement("div", "heading", createElement("h2", "", definition.title), createElement("ul", "legend", ...legend)),
    createElement("p", "", createElement("strong", "value", value), " ", createElement("span", "note", note)),
    createElement("div", "plot", createPlot(`${definition.title} over time`, paths), createElement("span", "axis", definition.formatAxis(axisMaximum))),
    createElement("div", "heading axis", createElement("span", "", formatTime(startTime)), createElement("span", "", formatTime(latest.time))));
}

/**
 * Returns the runs of [time, value] points between unknown values and missed polls.
 * @param {Sample[]} history
 * @param {Series} series
 */
function splitAtGaps(history, series) {
  /** @type {number[][][]} */
  const runs = [[]];
  for (const [index, sample] of history.entries()) {
    const value = series.getValue(sample);
    if (value === null || (index > 0 && sample.time - history[index - 1].time > 3 * sampleIntervalMilliseconds)) runs.push([]);
    if (value !== null) runs[runs.length - 1].push([sample.time, value]);
  }
  return runs.filter((run) => run.length > 0);
}
