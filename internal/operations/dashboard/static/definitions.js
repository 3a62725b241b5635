import {
  formatCompact, formatDemand, formatInteger, formatMilliseconds, formatPercentage, formatPerSecond, formatRate, formatSmallPercentage,
  formatStallRatio, formatStartTime, markLowerBound,
} from "./format.js";

/** @import { Sample } from "./types.js" */
/** @import { ChartDefinition, Series } from "./chart.js" */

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
    color: `rendition-${index + 1}`,
    fill: /** @type {const} */ ("stack"),
    getValue: (/** @type {Sample} */ { renditions, bitrate }) =>
      bitrate !== null && computeSum(renditions) ? computeSum(renditions.slice(0, index + 1)) / computeSum(renditions) : null,
  })).reverse();
}

/**
 * Viewers that cannot get in have no start time yet, so their wait takes the headline.
 * @param {Sample} latest
 * @returns {[string, string]}
 */
function describeStartTime(latest) {
  const { waiting, wait_p99, start_p50, start_p99 } = latest;
  if (Math.round(waiting ?? 0) > 0) {
    return [wait_p99 === null ? "Waiting" : `≥ ${formatMilliseconds(wait_p99)}`, `about ${formatInteger(waiting)} viewers still wait`];
  }
  return [formatStartTime(latest, start_p99), `p99; median ${formatStartTime(latest, start_p50)}`];
}

/**
 * Names the limit on bits per second once the demand exceeds it, and otherwise that on viewers.
 * @param {Sample} sample
 */
function describeLimit(sample) {
  const { demand, capacity, max_viewers } = sample;
  return demand && capacity && demand > capacity ? `need ${formatDemand(sample, demand / capacity)} of capacity` : `of at most ${formatInteger(max_viewers)}`;
}

/** @type {ChartDefinition[]} */
export const chartDefinitions = [
  {
    id: "audience", title: "Audience", formatAxis: formatCompact, minAxisMaximum: 10,
    describe: (latest) => [formatInteger(latest.viewers), latest.incomplete ? "incomplete" : describeLimit(latest) + (latest.audience_is_estimate ? ", estimated" : "")],
    listSeries: () => [{ label: "", color: "blue", fill: "area", getValue: (sample) => sample.viewers }],
  },
  {
    id: "frozen", title: "Frozen viewers", formatAxis: formatCompact, minAxisMaximum: 10,
    describe: (latest) => [markLowerBound(latest, formatInteger(latest.frozen)), latest.viewers ? `${formatSmallPercentage((latest.frozen ?? 0) / latest.viewers)} of the audience` : ""],
    listSeries: () => [{ label: "", color: "red", fill: "area", getValue: (sample) => sample.frozen }],
  },
  {
    id: "stalls", title: "Time stalled", formatAxis: formatSmallPercentage, minAxisMaximum: 0.002,
    describe: (latest) => [formatStallRatio(latest), `skips ${formatPerSecond(latest.skips)}, jumps ${formatPerSecond(latest.jumps)}`],
    listSeries: () => [{ label: "", color: "red", fill: "area", getValue: (sample) => sample.stall_ratio }],
  },
  {
    id: "start", title: "Start time", formatAxis: formatMilliseconds, minAxisMaximum: 200, describe: describeStartTime,
    listSeries: () => [
      { label: "waiting", color: "red", getValue: (sample) => sample.wait_p99 },
      { label: "p99", color: "amber", getValue: (sample) => sample.start_p99 },
      { label: "median", color: "blue", getValue: (sample) => sample.start_p50 },
    ],
  },
  {
    id: "joins", title: "Joins", formatAxis: formatPerSecond, minAxisMaximum: 1,
    describe: (latest) => [markLowerBound(latest, formatPerSecond(latest.joins)), `moves ${formatPerSecond(latest.moves)}, refusals ${formatPerSecond(latest.refusals)}`],
    listSeries: () => [
      { label: "refusals", color: "red", getValue: (sample) => sample.refusals },
      { label: "moves", color: "amber", getValue: (sample) => sample.moves },
      { label: "joins", color: "green", fill: "area", getValue: (sample) => sample.joins },
    ],
  },
  {
    id: "bitrate", title: "Bitrate", formatAxis: formatPercentage, minAxisMaximum: 1, listSeries: listRenditionSeries,
    describe: (latest) => [formatRate(latest.bitrate), "mean; chart by rendition"],
  },
  {
    id: "lag", title: "Lag", formatAxis: formatMilliseconds, minAxisMaximum: 6000,
    describe: (latest) => [formatMilliseconds(latest.lag), "behind the newest segment"],
    listSeries: () => [{ label: "", color: "blue", getValue: (sample) => sample.lag }],
  },
  {
    id: "egress", title: "Egress", formatAxis: formatRate, minAxisMaximum: 1000,
    describe: (latest) => [markLowerBound(latest, formatRate(latest.egress)), `${formatPercentage(latest.repair_share)} is repair`],
    listSeries: () => [
      { label: "capacity", color: "gray", getValue: (sample) => sample.capacity },
      { label: "demand", color: "amber", getValue: (sample) => sample.demand },
      { label: "sent", color: "blue", fill: "area", getValue: (sample) => sample.egress },
    ],
  },
];
