import { readRecord, updateRecord } from "./storage.js";

/** From this loss ratio, WebTransport is worth its cost to the edge. See journal/browser-player.md. */
const LOSSY_RATIO = 0.015;
/** A link that was lossy is assumed to stay so for this long. After that, a visit measures it again over HLS. */
const LOSSY_LIFETIME_MS = 7 * 24 * 3600 * 1000;
/** After WebTransport has failed, the player stays on HLS for this long. */
const HOLD_MS = 5 * 60_000;

/** TransportChoice decides whether live playback should use the viewer over WebTransport, and remembers that for later visits. */
export class TransportChoice {
  #transport;
  #holdEndTime = 0;

  /** @param {import("./types.js").Options} options */
  constructor({ transport }) {
    this.#transport = "WebTransport" in globalThis && "WebAssembly" in globalThis ? transport : "hls";
  }

  /** @param {number} [lossRatio] That of the current playback over HLS. */
  prefersViewer(lossRatio = 0) {
    const isAllowed = this.#transport !== "hls" && performance.now() >= this.#holdEndTime;
    return isAllowed && (this.#transport === "webtransport" || lossRatio >= LOSSY_RATIO || readRecord("lossyLink").expiryTime > Date.now());
  }

  /** @param {number} [lossRatio] That of the playback which the viewer has replaced. */
  recordSuccess(lossRatio = 0) {
    if (lossRatio >= LOSSY_RATIO) {
      updateRecord("lossyLink", { expiryTime: Date.now() + LOSSY_LIFETIME_MS });
    }
  }

  recordFailure() {
    this.#holdEndTime = performance.now() + HOLD_MS;
    updateRecord("lossyLink", { expiryTime: 0 });
  }
}
