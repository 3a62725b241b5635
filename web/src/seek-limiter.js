/** Seeks that are less than this far apart form a series. */
const SERIES_GAP_MS = 15_000;
/** This many seeks of a series start at once. */
const IMMEDIATE_SEEK_COUNT = 3;
/** A later one waits until no other has followed for DEBOUNCE_MS, but at most until MAX_INTERVAL_MS after the last that has started. */
const DEBOUNCE_MS = 1500;
const MAX_INTERVAL_MS = 6000;

/**
 * SeekLimiter merges a series of seeks within a replay. Each seek discards the buffer, and an edge
 * sends a session little more than it plays, so that a long series would leave nothing to show.
 */
export class SeekLimiter {
  /** @type {number | undefined} The change of the distance to the live point that waits for its turn, in seconds. */
  deferredSeconds;
  #seriesLength = 0;
  #requestTime = -Infinity;
  #startTime = -Infinity;

  /** Records a request for a seek, and reports whether it may start now. */
  admitSeek() {
    const now = performance.now();
    [this.#seriesLength, this.#requestTime] = [now - this.#requestTime < SERIES_GAP_MS ? this.#seriesLength + 1 : 1, now];
    return this.#seriesLength <= IMMEDIATE_SEEK_COUNT || this.isDue();
  }

  isDue() {
    return performance.now() >= Math.min(this.#requestTime + DEBOUNCE_MS, this.#startTime + MAX_INTERVAL_MS);
  }

  /** Reports whether another seek is likely to discard what the engine buffers now. */
  expectsSeek() {
    return this.#seriesLength > 1 && performance.now() - this.#requestTime < MAX_INTERVAL_MS;
  }

  recordStart() {
    [this.deferredSeconds, this.#startTime] = [undefined, performance.now()];
  }
}
