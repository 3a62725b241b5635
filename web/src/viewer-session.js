/** @import { Context } from "./types.js" */
/** @import { ViewerEvent } from "./workers/messages.js" */

/** UDP is taken as blocked if no steering node has opened a session after this time. It allows for a lost handshake. */
const OPEN_TIMEOUT_MS = 2000;
/** No segment for this long after the start means that no edge accepts the viewer over WebTransport. */
const FIRST_SEGMENT_TIMEOUT_MS = 5000;
/** The number of segments that stay readable, as in the viewer's own window. */
const KEPT_SEGMENT_COUNT = 6;

/** Returns the time in milliseconds on a clock that the page and its workers share. */
export function getSharedTime() {
  return performance.timeOrigin + performance.now();
}

/**
 * ViewerSession runs the Go viewer as WebAssembly, and holds the segments that it has verified. It dispatches "change" after each event.
 *
 * Datagrams get their arrival times in a worker of their own. Decoding a segment blocks the
 * viewer's worker for up to 100 ms, which the edge would take for a queue on the link.
 */
export class ViewerSession extends EventTarget {
  /** @type {Extract<ViewerEvent, {kind: "segment"}>[]} */
  segments = [];
  /** @type {import("./types.js").Condition | undefined} */
  condition;
  /** @type {string | undefined} */
  edge;
  playlist = "";
  /** @type {Error | undefined} */
  error;
  /** @type {(notice: import("./types.js").Notice) => void} */
  reportNotice = () => {};
  #context;
  #signal;
  #viewerWorker = new Worker(new URL("./viewer-worker.js", import.meta.url), { type: "module" });
  #isLoaded = false;
  #isOpen = false;

  /**
   * Loads the viewer and opens the steering sessions, but does not join.
   * @param {Context} context
   * @param {AbortSignal} signal
   */
  constructor(context, signal) {
    super();
    this.#context = context;
    this.#signal = signal;
    const transportWorker = new Worker(new URL("./transport-worker.js", import.meta.url), { type: "module" });
    const { port1, port2 } = new MessageChannel();
    transportWorker.postMessage({ port: port1, hosts: context.options.steering.slice(0, 2) }, [port1]);
    this.#viewerWorker.postMessage({ kind: "load", port: port2, moduleURL: new URL("./viewer.wasm", import.meta.url).href }, [port2]);
    for (const worker of [transportWorker, this.#viewerWorker]) {
      worker.onmessage = ({ data }) => this.#handleEvent(data);
      worker.onerror = () => this.#handleEvent({ kind: "failed", message: "a worker of the viewer failed" });
    }
    signal.addEventListener("abort", () => {
      // The workers tell the edge that the viewer leaves, and then end themselves.
      this.#viewerWorker.postMessage({ kind: "stop" });
      this.dispatchEvent(new Event("change"));
    });
  }

  /**
   * Joins the channel, and resolves with the first segment. Rejects if this browser or network cannot use WebTransport.
   * @param {number} loadTimeoutMs The time that the WebAssembly module may still take to load.
   */
  async joinChannel(loadTimeoutMs) {
    const { tokens, options } = this.#context;
    const token = await tokens.getToken("udp");
    const failUnless = (/** @type {() => boolean} */ isDone, /** @type {string} */ message) => () => isDone() || this.#handleEvent({ kind: "failed", message });
    setTimeout(failUnless(() => this.#isLoaded, "the viewer's download is too slow"), loadTimeoutMs);
    await this.waitUntil(() => this.#isLoaded);
    const { steering, channel, region = "", network = "", maxBitrate = 0 } = options;
    this.#viewerWorker.postMessage({ kind: "start", config: { token, steering, channel, region, network, maxBitrate } });
    const sendToken = async () => this.#viewerWorker.postMessage({ kind: "token", token: await tokens.getToken("udp") });
    tokens.addEventListener("udp", sendToken, { signal: this.#signal });
    setTimeout(failUnless(() => this.#isOpen, "no steering node answers over WebTransport"), OPEN_TIMEOUT_MS);
    setTimeout(failUnless(() => this.segments.length > 0, "no edge delivers over WebTransport"), FIRST_SEGMENT_TIMEOUT_MS);
    await this.waitUntil(() => this.segments.length > 0 || this.condition === "refused");
    if (this.segments.length === 0) {
      throw new Error("the join over WebTransport was refused");
    }
  }

  /**
   * Rejects if the session fails or ends first.
   * @param {() => boolean} isDone
   */
  async waitUntil(isDone) {
    for (;;) {
      this.#signal.throwIfAborted();
      if (this.error) {
        throw this.error;
      }
      if (isDone()) {
        return;
      }
      await new Promise((resolve) => this.addEventListener("change", resolve, { once: true }));
    }
  }

  /**
   * Moves the playhead forward. The media that it has not reached then plays at normal speed.
   * @param {number} seconds
   */
  #applyJump(seconds) {
    const now = getSharedTime();
    /** @type {number | undefined} */
    let endTime;
    for (const segment of this.segments.slice(Math.max(0, this.segments.filter(({ playTime }) => playTime <= now).length - 1))) {
      const playedSeconds = Math.min(((now - segment.playTime) / 1000) * segment.speed, segment.durationSeconds - segment.startSeconds);
      [segment.playTime, segment.speed] = [endTime ?? now - (playedSeconds + seconds) * 1000, 1];
      endTime = segment.playTime + (segment.durationSeconds - segment.startSeconds) * 1000;
    }
  }

  /** @param {ViewerEvent} event */
  #handleEvent(event) {
    switch (event.kind) {
      case "loaded":
        this.#isLoaded = true;
        break;
      case "opened":
        this.#isOpen = true;
        break;
      case "segment":
        this.segments = [...this.segments, event].slice(-KEPT_SEGMENT_COUNT);
        [this.playlist, this.condition] = [event.playlist, undefined];
        break;
      case "ended":
        this.playlist = event.playlist;
        break;
      case "jump":
        this.#applyJump(event.seconds);
        this.reportNotice({ kind: "jump", seconds: event.seconds });
        break;
      case "skip":
        this.reportNotice(event);
        break;
      case "refusal":
        this.condition = "refused";
        this.reportNotice(event);
        break;
      case "condition":
        this.condition = event.condition;
        break;
      case "attached":
        if (this.edge) {
          this.reportNotice({ kind: "failover", reason: "the viewer has changed its edge" });
        }
        [this.edge, this.condition] = [event.edge, undefined];
        break;
      case "failed":
        this.error ??= new Error(event.message);
    }
    this.dispatchEvent(new Event("change"));
  }
}
