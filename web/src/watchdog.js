/** The picture may stand still for this long without a known cause. It leaves 2 s of the promised 5 for another engine's start. */
const TIMEOUT_MS = 3000;
/** The timeout for a restart doubles with each start that has shown no picture, up to this many times, so that a slow start succeeds. */
const MAX_DOUBLING_COUNT = 3;

/** Watchdog is the one rule of progress for all engines. It sums the time in which the picture should move, does not, and no condition says why. */
export class Watchdog {
  /** The number of starts since the picture last moved. */
  startCount = 0;
  #stallMs = 0;
  #restartStallMs = TIMEOUT_MS;

  /** @param {{elapsedMs: number, isStalled: boolean, hasCondition: boolean}} sample */
  addSample({ elapsedMs, isStalled, hasCondition }) {
    if (!isStalled) {
      [this.startCount, this.#stallMs, this.#restartStallMs] = [0, 0, TIMEOUT_MS];
    } else if (!hasCondition) {
      // A suspended page has not had the time to play.
      this.#stallMs += Math.min(elapsedMs, TIMEOUT_MS / 3);
    }
  }

  recordStart() {
    this.startCount++;
    this.renewTimeout();
  }

  /** Gives a new engine its own time. */
  renewTimeout() {
    this.#restartStallMs = this.#stallMs + TIMEOUT_MS * 2 ** Math.min(this.startCount || 1, MAX_DOUBLING_COUNT);
  }

  /** Reports whether the viewer must be told of the stall. It stays true across restarts, until the picture moves. */
  isOverdue() {
    return this.#stallMs >= TIMEOUT_MS;
  }

  needsRestart() {
    return this.#stallMs >= this.#restartStallMs;
  }
}
