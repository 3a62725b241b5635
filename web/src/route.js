import { BASE_URL_PATTERN, joinChannel } from "./join.js";
import { deriveController, waitForRetry } from "./wait.js";

/** @import { Edge, Placement } from "./join.js" */
/** @import { Progress, Reply } from "./loader.js" */
/** @import { Condition, Context } from "./types.js" */

/** A segment request is answered from the edge's cache, so this much silence is unexpected. */
const SEGMENT_SILENCE_MS = 700;
/** A blocking playlist reload is silent for one target duration, plus this much variation. */
const PLAYLIST_SLACK_MS = 400;
/** A probe needs a new connection, so its timeout is twice connectMs, within this range. */
const MIN_PROBE_TIMEOUT_MS = 1000;
const MAX_PROBE_TIMEOUT_MS = 2400;
/** A probe that has had no response for this long is also sent to the backup edges. */
const BACKUP_PROBE_DELAY_MS = 400;
const SILENCE_CHECK_INTERVAL_MS = 100;
const LATE_RETRY_MS = 100;
/** The delay before a join, after all edges of the previous one were useless, doubles in this range. */
const MIN_REJOIN_DELAY_MS = 250;
const MAX_REJOIN_DELAY_MS = 4000;

/**
 * EdgeRoute fetches HLS files from whichever edge serves the viewer. It moves to the backup edge and joins again
 * within a request, so hls.js sees one slow request and keeps its buffer and position.
 */
export class EdgeRoute {
  /** @type {Condition | undefined} */
  condition;
  targetSeconds = 2;
  /** The duration of the first request to an edge, which includes its handshakes, or 0 before it. */
  connectMs = 0;
  /** @type {(headers: Headers, url: string) => void} Receives each edge response before its body. */
  handleHeaders = () => {};
  #context;
  #replaySeconds;
  #signal;
  /** @type {Edge[]} The current edge, and then the untried ones. */
  #edges = [];
  /** @type {string[]} */
  #failedPathwayIDs = [];
  /** @type {Promise<Placement> | undefined} */
  #pendingJoin;
  /** The number of joins since an edge last delivered a file. */
  #fruitlessJoinCount = 0;
  #retrySeconds = 0;
  #playlistURL = "";
  /** @type {Set<AbortController>} The requests to the current edge. */
  #requests = new Set();

  /**
   * @param {Context} context
   * @param {number} replaySeconds
   * @param {AbortSignal} signal
   */
  constructor(context, replaySeconds, signal) {
    this.#context = context;
    this.#replaySeconds = replaySeconds;
    this.#signal = signal;
  }

  getEdgeHost() {
    return this.#edges.length > 0 ? new URL(this.#edges[0].baseURL).host : undefined;
  }

  /** Gets new edges from steering. Concurrent callers share one join. */
  joinChannel() {
    return (this.#pendingJoin ??= this.#requestPlacement().finally(() => (this.#pendingJoin = undefined)));
  }

  async #requestPlacement() {
    if (this.#fruitlessJoinCount > 0) {
      const backoffMs = Math.min(MIN_REJOIN_DELAY_MS * 2 ** this.#fruitlessJoinCount, MAX_REJOIN_DELAY_MS);
      await waitForRetry(this.#retrySeconds * 1000 + Math.random() * backoffMs, this.#signal);
    }
    this.#fruitlessJoinCount++;
    const request = {
      replaySeconds: this.#replaySeconds,
      failedPathwayIDs: this.#failedPathwayIDs.splice(0),
      setCondition: (/** @type {Condition} */ condition) => (this.condition = condition),
    };
    const placement = await joinChannel(this.#context, request, this.#signal);
    this.#edges = [...placement.edges];
    return placement;
  }

  /**
   * Resolves with a file, or with an error status that another edge would repeat.
   * @param {string} url The file's URL on any edge.
   * @param {Progress} progress
   * @param {AbortSignal} signal
   * @returns {Promise<Reply>}
   */
  async fetchFile(url, progress, signal) {
    for (;;) {
      if (this.#edges.length === 0) {
        await this.joinChannel();
      }
      const edge = this.#edges[0];
      const reply = edge && (await this.#fetchFromEdge(edge, url, progress, signal).catch(() => undefined));
      signal.throwIfAborted();
      if (!reply) {
        this.#leaveEdge(edge, "unreachable", "the edge does not answer");
      } else if (reply.status === 503) {
        await waitForRetry(LATE_RETRY_MS, signal);
      } else if (reply.status === 400 && url.includes("_HLS_msn")) {
        // This edge is further behind than a blocking reload may ask.
        url = url.split("?")[0];
      } else if (reply.status === 200 || reply.status === 404 || (reply.status === 429 && reply.headers?.has("Spillway-Max-Rendition"))) {
        this.condition = undefined;
        this.#fruitlessJoinCount = 0;
        if (reply.headers?.has("Spillway-Move") && edge === this.#edges[0]) {
          this.#leaveEdge(edge, undefined, "the edge asked its viewers to move");
        }
        return reply;
      } else {
        this.#retrySeconds = Number(reply.headers?.get("Retry-After")) || 0;
        this.#leaveEdge(edge, reply.status === 429 ? "refused" : "unreachable", `the edge answered with status ${reply.status}`);
      }
    }
  }

  /**
   * @param {Edge} edge
   * @param {string} url
   * @param {Progress} progress
   * @param {AbortSignal} signal
   * @returns {Promise<Reply>}
   */
  async #fetchFromEdge(edge, url, progress, signal) {
    const request = deriveController(signal);
    const isPlaylist = url.includes(".m3u8");
    if (isPlaylist) {
      this.#playlistURL = url.split("?")[0];
    }
    this.#requests.add(request);
    const silenceLimitMs = url.includes("_HLS_msn") ? this.targetSeconds * 1000 + PLAYLIST_SLACK_MS : SEGMENT_SILENCE_MS;
    const recordProgress = this.#abortWhenHung(edge, request, silenceLimitMs);
    try {
      progress.recordStart();
      const startTime = performance.now();
      const response = await fetch(url.replace(BASE_URL_PATTERN, edge.baseURL), { signal: request.signal, cache: "no-store" });
      this.connectMs ||= performance.now() - startTime;
      recordProgress();
      this.handleHeaders(response.headers, url);
      progress.recordHeaders(Number(response.headers.get("Content-Length")));
      const chunks = [];
      const reader = response.body?.getReader();
      for (let chunk; (chunk = (await reader?.read())?.value); ) {
        chunks.push(chunk);
        recordProgress();
        progress.recordBytes(chunk.length);
      }
      return { status: response.status, headers: response.headers, body: await new Blob(chunks).arrayBuffer() };
    } finally {
      this.#requests.delete(request);
      request.abort();
    }
  }

  /**
   * Tells a hung edge from a late stream or a slow link: after silenceLimitMs it requests a playlist
   * without blocking, and aborts request if that fails too.
   * @param {Edge} edge
   * @param {AbortController} request
   * @param {number} silenceLimitMs
   * @returns {() => void} A function that records that request has received something.
   */
  #abortWhenHung(edge, request, silenceLimitMs) {
    let progressTime = performance.now();
    let isProbing = false;
    const timer = setInterval(async () => {
      const silenceStartTime = progressTime;
      if (isProbing || performance.now() - silenceStartTime < silenceLimitMs) {
        return;
      }
      isProbing = true;
      const probe = deriveController(request.signal);
      setTimeout(() => probe.abort(), Math.min(Math.max(2 * this.connectMs || Infinity, MIN_PROBE_TIMEOUT_MS), MAX_PROBE_TIMEOUT_MS));
      const backupProbes = this.#findSilentBackups(probe.signal);
      const probeURL = this.#playlistURL.replace(BASE_URL_PATTERN, edge.baseURL);
      const response = await fetch(probeURL, { method: "HEAD", cache: "no-store", signal: probe.signal }).catch(() => undefined);
      const hasTimedOut = probe.signal.aborted && !request.signal.aborted;
      probe.abort();
      const silentBackups = await backupProbes;
      if (progressTime === silenceStartTime && (!response?.ok || response.headers.has("Spillway-Move"))) {
        if (hasTimedOut && edge === this.#edges[0]) {
          // They have failed with the edge's region, and each would cost another timeout.
          this.#edges = this.#edges.filter((candidate) => !silentBackups.includes(candidate));
          this.#failedPathwayIDs.push(...silentBackups.map(({ pathwayID }) => pathwayID));
        }
        request.abort();
      }
      [progressTime, isProbing] = [performance.now(), false];
    }, SILENCE_CHECK_INTERVAL_MS);
    request.signal.addEventListener("abort", () => clearInterval(timer));
    return () => (progressTime = performance.now());
  }

  /**
   * Resolves with the backup edges that have not answered when signal is aborted. The requests open no session.
   * @param {AbortSignal} signal
   */
  async #findSilentBackups(signal) {
    const backups = this.#edges.slice(1);
    const results = await Promise.allSettled(
      backups.map(async ({ baseURL }) => {
        await waitForRetry(BACKUP_PROBE_DELAY_MS, signal);
        await fetch(new URL(baseURL).origin, { method: "HEAD", mode: "no-cors", credentials: "omit", cache: "no-store", signal });
      }),
    );
    return backups.filter((_, index) => results[index].status === "rejected");
  }

  /**
   * @param {Edge | undefined} edge Ignored unless it is the current edge.
   * @param {Condition | undefined} condition
   * @param {string} reason
   */
  #leaveEdge(edge, condition, reason) {
    if (!edge || edge !== this.#edges[0]) {
      return;
    }
    this.#edges.shift();
    this.condition = condition;
    if (condition === "refused") {
      this.#context.reportNotice({ kind: "refusal", seconds: this.#retrySeconds });
    } else {
      this.#retrySeconds = 0;
      this.#failedPathwayIDs.push(edge.pathwayID);
      this.#context.reportNotice({ kind: "failover", reason });
    }
    // An edge that asks its viewers to move still completes their requests.
    if (condition) {
      this.#requests.forEach((request) => request.abort());
    }
  }
}
