import { colors } from "./dom.js";
import { formatCompact, formatInteger, formatMilliseconds, formatPercentage, formatRate } from "./format.js";

/** @import { Sample } from "./types.js" */
/** @import { ChartDefinition, Series } from "./chart.js" */

const fillOpacity = 0.18;

/** @param {number[]} values */
const computeSum = (values) => values.reduce((total, value) => total + value, 0);

/**
 * Returns one stacked area per rendition that has had a viewer, the highest first so that lower ones cover it.
 * @param {Sample[]} history
 * @returns {Series[]}
 */
function listRenditionSeries(history) {
  const count = 1 + Math.max(...history.map((sample) => sample.renditions.findLastIndex((viewers) => viewers > 0)));
  return Array.from({ length: count }, (_, index) => ({
    label: String(index + 1),
    color: `hsl(${25 + (190 * index) / Math.max(count - 1, 1)} 62% 55%)`,
    fillOpacity: 1,
    getValue: (/** @type {Sample} */ { renditions }) =>
      computeSum(renditions) ? computeSum(renditions.slice(0, index + 1)) / computeSum(renditions) : null,
  })).reverse();
}

/**
 * @param {Sample} latest
 * @returns {[string, string]}
 */
function describeRenditions({ renditions }) {
  const index = renditions.indexOf(Math.max(...renditions));
  if (renditions[index] === 0) return ["–", ""];
  return [formatPercentage(renditions[index] / computeSum(renditions)), `on rendition ${index + 1} (1 is the lowest)`];
}

/** @type {ChartDefinition[]} */
export const chartDefinitions = [
  {
    title: "Audience",
    formatAxis: formatCompact,
    describe: (latest) => [formatInteger(latest.viewers), `viewers, of at most ${formatInteger(latest.max_viewers)}`],
    listSeries: () => [{ label: "", color: colors.blue, fillOpacity, getValue: (sample) => sample.viewers }],
  },
  {
    title: "Joins",
    formatAxis: formatCompact,
    describe: (latest) => [`${formatInteger(latest.joins)}/s`, `${formatInteger(latest.refusals)}/s told to retry`],
    listSeries: () => [
      { label: "retry-after", color: colors.red, getValue: (sample) => sample.refusals },
      { label: "joined", color: colors.green, fillOpacity, getValue: (sample) => sample.joins },
    ],
  },
  {
    title: "Join time",
    formatAxis: formatMilliseconds,
    describe: (latest) => [formatMilliseconds(latest.join_time_p99), `p99; median ${formatMilliseconds(latest.join_time_p50)}`],
    listSeries: () => [
      { label: "p99", color: colors.amber, getValue: (sample) => sample.join_time_p99 },
      { label: "median", color: colors.blue, getValue: (sample) => sample.join_time_p50 },
    ],
  },
  {
    title: "Egress",
    formatAxis: formatRate,
    describe: (latest) => [formatRate(latest.egress), `of ${formatRate(latest.capacity)}`],
    listSeries: () => [
      { label: "capacity", color: colors.text, getValue: (sample) => sample.capacity },
      { label: "demand", color: colors.amber, getValue: (sample) => sample.demand },
      { label: "sent", color: colors.blue, fillOpacity, getValue: (sample) => sample.egress },
    ],
  },
  { title: "Rendition mix", formatAxis: formatPercentage, describe: describeRenditions, listSeries: listRenditionSeries },
  {
    title: "Repair share",
    formatAxis: formatPercentage,
    describe: (latest) => [formatPercentage(latest.repair_share), "of egress is FEC or resent"],
    listSeries: () => [{ label: "", color: colors.amber, fillOpacity, getValue: (sample) => sample.repair_share }],
  },
  {
    title: "Origin fetches",
    formatAxis: formatCompact,
    describe: (latest) => [`${formatCompact(latest.origin_fetches)}/s`, `for ${formatCompact(latest.shield_requests)}/s from edges`],
    listSeries: () => [
      { label: "to shields", color: colors.gray, getValue: (sample) => sample.shield_requests },
      { label: "to origin", color: colors.green, fillOpacity, getValue: (sample) => sample.origin_fetches },
    ],
  },
];
