import { PlaybackError } from "./errors.js";
import { joinChannel, requestPlacement } from "./join.js";
import { decodeText, Transfer } from "./loader.js";
import { BASE_URL_PATTERN, getFileName, listVariants, parseMediaPlaylist } from "./playlist.js";
import { explainDenial, needsExtension } from "./tokens.js";
import { deriveController, drawBackoffMs, hedgeAttempts, waitForRetry } from "./wait.js";

/** @import { Placement } from "./join.js" */
/** @import { Reply } from "./loader.js" */
/** @import { Edge } from "./playlist.js" */
/** @import { Condition, Context } from "./types.js" */

/** A segment request is answered from the edge's cache, so this much silence is unexpected. */
const SEGMENT_SILENCE_MS = 700;
/** A blocking playlist reload is silent for one target duration, plus this much variation. */
const PLAYLIST_SLACK_MS = 400;
/** A probe needs a new connection, so its timeout is twice connectMs, within this range. */
const MIN_PROBE_TIMEOUT_MS = 1000;
const MAX_PROBE_TIMEOUT_MS = 2400;
/** The backups are probed too after this fraction of that timeout. A working edge answers within half of it. */
const BACKUP_PROBE_FRACTION = 0.6;
/** The next server is asked too after connectMs without a response, within this range. */
const MIN_HEDGE_DELAY_MS = 200;
const MAX_HEDGE_DELAY_MS = 800;
/** The interval between checks for a new token, and the further delay after an attempt to extend the session with it. */
const TOKEN_CHECK_INTERVAL_MS = 1000;
const EXTENSION_DELAY_MS = 3000;

/**
 * EdgeRoute fetches HLS files from whichever edge serves the viewer. It is the player's only failover over HLS: it changes
 * edges and joins again within a request, so hls.js sees one slow request and keeps its buffer and position.
 */
export class EdgeRoute {
  /** @type {Condition | undefined} */
  condition;
  targetSeconds = 2;
  /** Another source has just failed, perhaps with its whole region. */
  isRetry = false;
  /** The duration of the first request to an edge, which includes its handshakes, or 0 before it. */
  #connectMs = 0;
  /** The duration of the first join, which is at least one round trip. It stands in for connectMs until an edge has answered. */
  #joinMs = Infinity;
  /** When an edge last sent anything, on the clock of performance.now. */
  #answerTime = 0;
  /** @type {Placement | undefined} */
  #placement;
  /** @type {Edge | undefined} */
  #edge;
  /** @type {Edge[]} The untried edges of the placement. */
  #backups = [];
  /** The backups were probed together with the silent edge, and none has answered. */
  #areBackupsSilent = false;
  /** @type {string[]} */
  #failedPathwayIDs = [];
  /** @type {Promise<void> | undefined} */
  #pendingSearch;
  /** The number of joins since an edge last delivered a file. */
  #fruitlessJoinCount = 0;
  #retrySeconds = 0;
  /** @type {Set<AbortController>} The requests to the current edge. */
  #requests = new Set();
  /** The playlist of the current rendition. */
  #playlistURL = "";
  #context;
  #handleHeaders;
  #signal;

  /**
   * @param {Context} context
   * @param {{handleHeaders: (headers: Headers) => void, previous?: EdgeRoute}} options The route continues the session of previous.
   * @param {AbortSignal} signal
   */
  constructor(context, { handleHeaders, previous }, signal) {
    this.#context = context;
    this.#handleHeaders = handleHeaders;
    this.#signal = signal;
    if (previous) {
      [this.#placement, this.#edge, this.#backups, this.#connectMs] = [previous.#placement, previous.#edge, previous.#backups, previous.#connectMs];
    }
    this.#extendSession().catch(() => {}); // It rejects when signal is aborted.
  }

  getEdgeHost() {
    return this.#edge && new URL(this.#edge.baseURL).host;
  }

  /** Resolves with the latest placement once the route has an edge. Concurrent callers share one search. */
  async findEdge() {
    while (!this.#edge || !this.#placement) {
      await (this.#pendingSearch ??= this.#searchEdges().finally(() => (this.#pendingSearch = undefined)));
    }
    return { edge: this.#edge, placement: this.#placement };
  }

  /** Makes the next request join again. */
  discardTicket() {
    [this.#edge, this.#backups, this.#context.placement] = [undefined, [], undefined];
  }

  /**
   * Asks steering for the current session's multivariant playlist, which needs no second slot. It
   * resolves with undefined if steering fails, since the session works without it. It rejects if steering denies the application's latest token.
   * @param {Record<string, string>} parameters Further parameters of the join.
   * @param {boolean} [isRequired] Unless it is set, the denial of an expired token counts as a failure, because a session outlasts its token and that token's key.
   */
  async fetchPlacement(parameters, isRequired) {
    const [{ tokens, options }, { edge, placement: { token: sessionToken } }] = [this.#context, await this.findEdge()];
    const request = { parameters: { ...parameters, ticket: edge.baseURL.split("/")[4], edge: edge.pathwayID }, attempt: 0, hedgeDelayMs: this.#getHedgeDelayMs() };
    const sendJoin = (/** @type {string} */ token) => requestPlacement(this.#context, { ...request, token }, this.#signal);
    try {
      let result = await sendJoin((await tokens.getToken("hls")) || sessionToken);
      if (result.response.status === 403) {
        const token = await tokens.refreshToken("hls");
        result = token === result.placement.token ? result : await sendJoin(token);
      }
      if (result.response.status === 403) {
        throw explainDenial(result.placement.token, options.channel, result.text.trim());
      }
      return result.response.ok && result.placement.edges.length > 0 ? result.placement : undefined;
    } catch (error) {
      this.#signal.throwIfAborted();
      if (error instanceof PlaybackError && (isRequired || error.code !== "token_expired")) {
        throw error;
      }
      return undefined;
    }
  }

  /**
   * Gets the newest stream's renditions and tracks, and a ticket that lasts as long as the current token allows.
   * @param {boolean} [isRequired] As for fetchPlacement.
   */
  async reloadPlacement(isRequired) {
    const { edge } = await this.findEdge();
    const placement = await this.fetchPlacement({}, isRequired);
    if (placement && edge === this.#edge) {
      const [first, ...backups] = placement.edges;
      this.#context.placement = placement;
      // Requests in progress identify their edge by its object.
      [this.#placement, this.#edge, this.#backups] = [placement, first.pathwayID === edge.pathwayID ? Object.assign(edge, first) : first, backups];
    }
  }

  /** Runs for the route's lifetime, because a paused page, or one that waits for the encoder, receives no files. */
  async #extendSession() {
    for (;;) {
      await waitForRetry(TOKEN_CHECK_INTERVAL_MS, this.#signal);
      if (this.#edge && this.#placement && needsExtension(this.#placement.token, await this.#context.tokens.getToken("hls"))) {
        await this.reloadPlacement().catch(() => {}); // The next check causes another attempt.
        await waitForRetry(EXTENSION_DELAY_MS, this.#signal);
      }
    }
  }

  #getHedgeDelayMs() {
    return Math.min(Math.max(this.#connectMs || (this.isRetry ? 0 : this.#joinMs), MIN_HEDGE_DELAY_MS), MAX_HEDGE_DELAY_MS);
  }

  /** Takes the first backup that answers. The backups may have failed with the edge's region, so a join competes with them. */
  async #searchEdges() {
    const [backups, previous, startTime] = [this.#backups, this.#placement, performance.now()];
    const hedgeDelayMs = this.#getHedgeDelayMs();
    const probes = backups.map((edge, index) => async (/** @type {AbortSignal} */ signal) => {
      // This request opens no session.
      await this.#openConnection(new URL(edge.baseURL).origin, signal);
      return { .../** @type {Placement} */ (previous), edges: backups.slice(index) };
    });
    const join = async (/** @type {AbortSignal} */ signal) => {
      if (this.#fruitlessJoinCount++ > 0) {
        await waitForRetry(this.#retrySeconds * 1000 + drawBackoffMs(this.#fruitlessJoinCount - 1), signal);
      }
      // Steering takes the last ID for a failure report, and a backup may still answer.
      const failedPathwayIDs = [...backups.map(({ pathwayID }) => pathwayID), ...this.#failedPathwayIDs.splice(0)];
      const needsFiles = !previous && this.#context.isLive;
      return joinChannel(this.#context, { needsFiles, failedPathwayIDs, hedgeDelayMs, setCondition: (condition) => (this.condition = condition) }, signal)
        // A session outlasts its token.
        .catch((error) => (error.code === "token_expired" && this.#context.placement) || Promise.reject(error));
    };
    this.#context.placement = this.#placement = await hedgeAttempts([...probes, join], this.#areBackupsSilent ? 0 : hedgeDelayMs, this.#signal);
    this.#areBackupsSilent = false;
    [this.#edge, ...this.#backups] = this.#placement.edges;
    if (!previous && this.#placement.files.size > 0) {
      this.#joinMs = performance.now() - startTime;
      this.#handleHeaders(this.#placement.headers);
      this.#openConnection(listVariants(this.#placement.playlist)[0], this.#signal).catch(() => {});
    }
  }

  /**
   * @param {string} url
   * @param {AbortSignal} signal
   */
  async #openConnection(url, signal) {
    const startTime = performance.now();
    await fetch(url, { method: "HEAD", mode: "no-cors", credentials: "omit", cache: "no-store", signal });
    this.#connectMs ||= performance.now() - startTime;
  }

  /**
   * Lists the segments of the replay window.
   * @param {string} multivariant
   * @param {AbortSignal} signal
   */
  async fetchHistory(multivariant, signal) {
    const url = listVariants(multivariant)[0].replace(/\/live\.m3u8.*/, "/replay.m3u8");
    return parseMediaPlaylist(decodeText((await this.fetchFile(url, new Transfer(), signal)).body), url).fragments;
  }

  /**
   * Resolves with the headers of a file, or with undefined. It neither waits for an edge nor changes it.
   * @param {string} url The file's URL on any edge.
   * @param {AbortSignal} signal
   */
  async fetchHeaders(url, signal) {
    const [edge, request] = [this.#edge, deriveController(signal, MAX_PROBE_TIMEOUT_MS)];
    return edge && (await fetch(url.replace(BASE_URL_PATTERN, edge.baseURL), { method: "HEAD", cache: "no-store", signal: request.signal }).finally(() => request.abort())).headers;
  }

  /**
   * Resolves with a file, or with an error status that another edge would repeat.
   * @param {string} url The file's URL on any edge.
   * @param {Transfer} transfer
   * @param {AbortSignal} signal
   * @returns {Promise<Reply>}
   */
  async fetchFile(url, transfer, signal) {
    if (/\/\d+\/\w+\.m3u8/.test(url)) {
      this.#playlistURL = url.split("?")[0];
    }
    const body = await this.#placement?.files.get(getFileName(url));
    if (body) {
      Object.assign(transfer.loading, { first: transfer.loading.start, end: performance.now() });
      return { status: 200, body };
    }
    for (;;) {
      const { edge } = await this.findEdge();
      const [{ baseURL }, requestTime] = [edge, performance.now()];
      const reply = await this.#fetchFromEdge(edge, url, transfer, signal).catch(() => undefined);
      signal.throwIfAborted();
      if (!reply) {
        this.#leaveEdge(edge, "unreachable", "the edge does not answer");
      } else if (reply.status === 503 && !reply.headers.has("Spillway-Move")) {
        // A blocking reload has already waited, and a further delay would postpone the news of a backlog.
        await waitForRetry(Math.max(0, requestTime + drawBackoffMs(0) - performance.now()), signal);
      } else if (reply.status === 400 && url.includes("_HLS_msn")) {
        // This edge is further behind than a blocking reload may ask.
        url = url.replace(/_HLS_msn=\d+/, "");
      } else if (reply.status === 200 || reply.status === 404 || (reply.status === 429 && reply.headers.has("Spillway-Max-Rendition"))) {
        [this.condition, this.#fruitlessJoinCount] = [undefined, 0];
        if (reply.headers.has("Spillway-Move")) {
          this.#leaveEdge(edge, undefined, "the edge asked its viewers to move");
        }
        return reply;
      } else if (reply.status === 403 && edge === this.#edge) {
        // The ticket has expired on every edge, unless it was extended during the request.
        if (baseURL === edge.baseURL) {
          this.discardTicket();
        }
      } else {
        this.#retrySeconds = Number(reply.headers.get("Retry-After")) || 0;
        this.#leaveEdge(edge, reply.status === 429 ? "refused" : "unreachable", `the edge answered with status ${reply.status}`);
      }
    }
  }

  /**
   * @param {Edge} edge
   * @param {string} url
   * @param {Transfer} transfer
   * @param {AbortSignal} signal
   */
  async #fetchFromEdge(edge, url, transfer, signal) {
    const request = deriveController(signal);
    this.#requests.add(request);
    const silenceLimitMs = url.includes("_HLS_msn") ? this.targetSeconds * 1000 + PLAYLIST_SLACK_MS : SEGMENT_SILENCE_MS;
    this.#waitUntilHung(edge, silenceLimitMs, request.signal).catch(() => {}).then(() => request.abort());
    try {
      transfer.restart();
      const response = await fetch(url.replace(BASE_URL_PATTERN, edge.baseURL), { signal: request.signal, cache: "no-store" });
      transfer.recordHeaders(Number(response.headers.get("Content-Length")));
      this.#connectMs ||= transfer.loading.first - transfer.loading.start;
      this.#recordAnswer(response.headers);
      const chunks = [];
      const reader = response.body?.getReader();
      for (let chunk; (chunk = (await reader?.read())?.value); ) {
        chunks.push(chunk);
        this.#answerTime = performance.now();
        transfer.loaded += chunk.length;
      }
      transfer.loading.end = performance.now();
      return { status: response.status, headers: response.headers, body: await new Blob(chunks).arrayBuffer() };
    } finally {
      this.#requests.delete(request);
      request.abort();
    }
  }

  /** @param {Headers} headers */
  #recordAnswer(headers) {
    [this.#answerTime, this.#areBackupsSilent] = [performance.now(), false];
    this.#handleHeaders(headers);
  }

  /** Opens connections to the backups, so that a search need not wait for those of a silent region. */
  #probeBackups() {
    const { signal } = deriveController(this.#signal, MAX_PROBE_TIMEOUT_MS);
    this.#areBackupsSilent = true;
    Promise.any(this.#backups.map(({ baseURL }) => this.#openConnection(new URL(baseURL).origin, signal))).then(() => (this.#areBackupsSilent = false), () => {});
  }

  /**
   * Tells a hung edge from a late stream or a slow link: after each silenceLimitMs, if the edge is silent, it requests a playlist without blocking.
   * @param {Edge} edge
   * @param {number} silenceLimitMs
   * @param {AbortSignal} signal
   */
  async #waitUntilHung(edge, silenceLimitMs, signal) {
    for (let dueTime = performance.now() + silenceLimitMs; ; dueTime = performance.now() + silenceLimitMs) {
      // The bytes of another request show that the edge works, but do not restart the wait for this response.
      for (let delayMs; (delayMs = Math.max(dueTime, this.#answerTime + SEGMENT_SILENCE_MS) - performance.now()) > 0; ) {
        await waitForRetry(Math.ceil(delayMs), signal);
      }
      const silenceStartTime = this.#answerTime;
      const timeoutMs = Math.min(Math.max(2 * this.#connectMs || 3 * this.#joinMs, MIN_PROBE_TIMEOUT_MS), MAX_PROBE_TIMEOUT_MS);
      const probe = deriveController(signal, timeoutMs);
      const backupTimer = setTimeout(() => this.#probeBackups(), BACKUP_PROBE_FRACTION * timeoutMs);
      const url = this.#playlistURL.replace(BASE_URL_PATTERN, edge.baseURL);
      const response = await fetch(url, { method: "HEAD", cache: "no-store", signal: probe.signal }).catch(() => undefined);
      clearTimeout(backupTimer);
      // Status 403 is an answer too: the ticket has expired since the request began.
      if ((response?.ok || response?.status === 403) && !response.headers.has("Spillway-Move")) {
        this.#recordAnswer(response.headers);
      } else if (this.#answerTime <= silenceStartTime) {
        return;
      }
    }
  }

  /**
   * @param {Edge} edge Ignored unless it is the current edge.
   * @param {Condition | undefined} condition
   * @param {string} reason
   */
  #leaveEdge(edge, condition, reason) {
    if (edge !== this.#edge) {
      return;
    }
    [this.#edge, this.condition] = [undefined, condition];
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
