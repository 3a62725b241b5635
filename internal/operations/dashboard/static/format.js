const compactFormat = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 3 });
const integerFormat = new Intl.NumberFormat("en", { maximumFractionDigits: 0 });
const percentageFormat = new Intl.NumberFormat("en", { style: "percent", maximumFractionDigits: 1 });
const rateUnits = ["bit/s", "kbit/s", "Mbit/s", "Gbit/s", "Tbit/s"];

/** @param {number} value */
export const formatCompact = (value) => compactFormat.format(value);

/** @param {number} value */
export const formatInteger = (value) => integerFormat.format(value);

/** @param {number} fraction */
export const formatPercentage = (fraction) => percentageFormat.format(fraction);

/** @param {number | null} milliseconds */
export const formatMilliseconds = (milliseconds) => (milliseconds === null ? "–" : `${formatInteger(milliseconds)} ms`);

/** @param {number} bitsPerSecond */
export function formatRate(bitsPerSecond) {
  const exponent = Math.min(Math.floor(Math.log10(Math.max(bitsPerSecond, 1)) / 3), rateUnits.length - 1);
  return `${Number((bitsPerSecond / 1000 ** exponent).toPrecision(3))} ${rateUnits[exponent]}`;
}

/** @param {number} unixMilliseconds */
export const formatTime = (unixMilliseconds) => new Date(unixMilliseconds).toLocaleTimeString("en-GB");
