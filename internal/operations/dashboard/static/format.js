/** @import { Figure } from "./types.js" */

const rateUnits = ["bit/s", "kbit/s", "Mbit/s", "Gbit/s", "Tbit/s"];

/**
 * Returns a formatter that shows an unknown figure as a dash.
 * @param {(value: number) => string} formatKnown
 */
const allowUnknown = (formatKnown) => (/** @type {Figure} */ value) => (value === null ? "–" : formatKnown(value));

/** @param {Intl.NumberFormatOptions} options */
const createNumberFormatter = (options) => allowUnknown(new Intl.NumberFormat("en", options).format);

export const formatCompact = createNumberFormatter({ notation: "compact", maximumSignificantDigits: 3 });
export const formatInteger = createNumberFormatter({ maximumFractionDigits: 0 });
export const formatPercentage = createNumberFormatter({ style: "percent", maximumFractionDigits: 0 });
export const formatSmallPercentage = createNumberFormatter({ style: "percent", maximumFractionDigits: 2 });
export const formatPerSecond = allowUnknown((value) => `${value < 10 ? Number(value.toFixed(1)) : formatInteger(value)}/s`);

export const formatMilliseconds = allowUnknown((milliseconds) => {
  if (milliseconds < 1000) return `${formatInteger(milliseconds)} ms`;
  return milliseconds < 120_000 ? `${Number((milliseconds / 1000).toFixed(1))} s` : `${formatInteger(milliseconds / 60_000)} min`;
});

export const formatRate = allowUnknown((bitsPerSecond) => {
  const exponent = Math.min(Math.floor(Math.log10(Math.max(bitsPerSecond, 1)) / 3), rateUnits.length - 1);
  return `${Number((bitsPerSecond / 1000 ** exponent).toPrecision(3))} ${rateUnits[exponent]}`;
});

/** @param {number} unixMilliseconds */
export const formatTime = (unixMilliseconds) => new Date(unixMilliseconds).toLocaleTimeString("en-GB");

/**
 * Marks a sum that omits some edges.
 * @param {{incomplete?: boolean, viewers: Figure}} sample
 * @param {string} text
 */
export const markLowerBound = (sample, text) => (sample.incomplete && sample.viewers !== null ? `≥ ${text}` : text);

/**
 * @param {{start_is_bound?: boolean}} figures
 * @param {Figure} milliseconds
 */
export const formatStartTime = ({ start_is_bound }, milliseconds) => (start_is_bound && milliseconds !== null ? "≥ " : "") + formatMilliseconds(milliseconds);

/**
 * Marks a figure that omits stock players.
 * @param {Figure} coverage
 */
export const formatCoverage = (coverage) => (coverage && coverage < 1 ? " in apps" : "");

/** @param {{stall_is_bound?: boolean, stall_ratio: Figure, stall_coverage: Figure}} figures */
export const formatStallRatio = ({ stall_is_bound, stall_ratio, stall_coverage }) =>
  (stall_is_bound ? "≈ " : "") + formatSmallPercentage(stall_ratio) + formatCoverage(stall_coverage);

/**
 * @param {{demand_is_bound?: boolean}} sample
 * @param {Figure} fraction
 */
export const formatDemand = ({ demand_is_bound }, fraction) => (demand_is_bound && fraction !== null ? "≥ " : "") + formatPercentage(fraction);
