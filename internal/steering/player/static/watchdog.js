/** A segment request is answered from the edge's cache, so this much silence is unexpected. */
const SEGMENT_SILENCE_MS = 700;
/** A blocking playlist reload is silent for one target duration, plus this much variation. */
const PLAYLIST_SLACK_MS = 400;
const PROBE_TIMEOUT_MS = 1000;

/**
 * Watchdog tells a hung edge from a late stream. hls.js cannot: it has one timeout
 * for all playlist requests, and tries every rendition before another edge.
 */
export class Watchdog {
  isLoadingSegment = false;
  #progressTime = performance.now();
  #isProbing = false;

  /** Notes that the edge has sent something. */
  recordProgress() {
    this.#progressTime = performance.now();
  }

  /**
   * Requests playlistURL without blocking if the edge has been silent for too long.
   * @param {string} playlistURL
   * @param {number} targetSeconds
   * @returns {Promise<boolean>} True if the edge has failed.
   */
  async detectFailure(playlistURL, targetSeconds) {
    const limit = this.isLoadingSegment ? SEGMENT_SILENCE_MS : targetSeconds * 1000 + PLAYLIST_SLACK_MS;
    const progressTime = this.#progressTime;
    if (this.#isProbing || performance.now() - progressTime < limit) {
      return false;
    }
    this.#isProbing = true;
    const isHealthy = await fetch(playlistURL, { method: "HEAD", cache: "no-store", signal: AbortSignal.timeout(PROBE_TIMEOUT_MS) }).then(
      (response) => response.ok && !response.headers.has("Spillway-Move"),
      () => false,
    );
    this.#isProbing = false;
    if (this.#progressTime !== progressTime) {
      return false;
    }
    this.recordProgress();
    return !isHealthy;
  }
}
