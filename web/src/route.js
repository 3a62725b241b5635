import { findFinalDenial, PlaybackError } from "./errors.js";
import { joinChannel, requestPlacement } from "./join.js";
import { decodeText, Transfer } from "./loader.js";
import { BASE_URL_PATTERN, getFileName, isRenditionPlaylist, listVariants, parseMediaPlaylist } from "./playlist.js";
import { MAX_PROBE_TIMEOUT_MS, RouteState } from "./route-state.js";
import { explainDenial, needsExtension } from "./tokens.js";
import { deriveController, drawBackoffMs, hedgeAttempts, waitForRetry } from "./wait.js";

/** @import { Placement } from "./join.js" */
/** @import { Reply } from "./loader.js" */
/** @import { Edge } from "./playlist.js" */
/** @import { Context } from "./types.js" */

/** A segment request is answered from the edge's cache, so this much silence is unexpected. */
const SEGMENT_SILENCE_MS = 700;
/** A blocking playlist reload is silent for one target duration, plus this much variation. */
const PLAYLIST_SLACK_MS = 400;
/** The backups are probed too after this fraction of a probe's timeout. A working edge answers within half of it. */
const BACKUP_PROBE_FRACTION = 0.6;
/** The interval between checks for a new token, and the further delay after an attempt to extend the session with it. */
const TOKEN_CHECK_INTERVAL_MS = 1000;
const EXTENSION_DELAY_MS = 3000;

/**
 * EdgeRoute fetches HLS files from whichever edge serves the viewer. It is the player's only failover over HLS: it changes
 * edges and joins again within a request, so hls.js sees one slow request and keeps its buffer and position. RouteState makes its decisions.
 */
export class EdgeRoute {
  targetSeconds = 2;
  /** @type {RouteState} */
  state;
  /** When an edge last sent anything, on the clock of performance.now. */
  #answerTime = 0;
  /** @type {Promise<void> | undefined} */
  #pendingSearch;
  /** @type {Set<AbortController>} The requests to the current edge. */
  #requests = new Set();
  /** The live playlist of the current rendition, which an edge answers without the origin. */
  #probeURL = "";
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
    this.state = new RouteState(previous?.state);
    this.#extendSession().catch(() => {}); // It rejects when signal is aborted.
  }

  getEdgeHost() {
    return this.state.edge && new URL(this.state.edge.baseURL).host;
  }

  /** Resolves with the latest placement once the route has an edge. Concurrent callers share one search. */
  async findEdge() {
    while (!this.state.edge || !this.state.placement) {
      await (this.#pendingSearch ??= this.#searchEdges().finally(() => (this.#pendingSearch = undefined)));
    }
    return { edge: this.state.edge, placement: this.state.placement };
  }

  /** Makes the next request join again. */
  discardTicket() {
    this.state.discardTicket();
    this.#context.placement = undefined;
  }

  /**
   * Asks steering for the current session's multivariant playlist, which needs no second slot. It
   * resolves with undefined if steering fails, since the session works without it. It rejects if steering denies the application's latest token.
   * @param {Record<string, string>} parameters Further parameters of the join.
   * @param {boolean} [isRequired] Unless it is set, the denial of an expired token counts as a failure, because a session outlasts its token and that token's key.
   */
  async fetchPlacement(parameters, isRequired) {
    const [{ tokens, options }, { edge, placement: { token: sessionToken } }] = [this.#context, await this.findEdge()];
    const request = { parameters: { ...parameters, ticket: edge.baseURL.split("/")[4], edge: edge.pathwayID }, attempt: 0, hedgeDelayMs: this.state.getHedgeDelayMs() };
    const sendJoin = (/** @type {string} */ token) => requestPlacement(this.#context, { ...request, token }, this.#signal);
    try {
      let result = await sendJoin((await tokens.getToken("hls")) || sessionToken);
      if (result.response.status === 403) {
        const token = await tokens.refreshToken("hls");
        result = token === result.placement.token ? result : await sendJoin(token);
      }
      if (result.response.status === 403) {
        throw explainDenial(result.placement.token, options.channel, result);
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
    if (placement && edge === this.state.edge) {
      this.#context.placement = placement;
      this.state.renewPlacement(placement);
    }
  }

  /** Runs for the route's lifetime, because a paused page, or one that waits for the encoder, receives no files. */
  async #extendSession() {
    for (;;) {
      await waitForRetry(TOKEN_CHECK_INTERVAL_MS, this.#signal);
      if (this.state.edge && this.state.placement && needsExtension(this.state.placement.token, await this.#context.tokens.getToken("hls"))) {
        await this.reloadPlacement().catch(() => {}); // The next check causes another attempt.
        await waitForRetry(EXTENSION_DELAY_MS, this.#signal);
      }
    }
  }

  /** Takes the first backup that answers. The backups may have failed with the edge's region, so a join competes with them. */
  async #searchEdges() {
    const [backups, previous, startTime] = [this.state.backups, this.state.placement, performance.now()];
    const hedgeDelayMs = this.state.getHedgeDelayMs();
    const probes = backups.map((edge, index) => async (/** @type {AbortSignal} */ signal) => {
      // This request opens no session.
      await this.#openConnection(new URL(edge.baseURL).origin, signal);
      return { .../** @type {Placement} */ (previous), edges: backups.slice(index) };
    });
    const join = async (/** @type {AbortSignal} */ signal) => {
      const { fruitlessCount, retrySeconds, failedPathwayIDs } = this.state.beginJoin();
      if (fruitlessCount > 0) {
        await waitForRetry(retrySeconds * 1000 + drawBackoffMs(fruitlessCount), signal);
      }
      const needsFiles = !previous && this.#context.isLive;
      return joinChannel(this.#context, { needsFiles, failedPathwayIDs, hedgeDelayMs, setCondition: (condition) => (this.state.condition = condition) }, signal)
        // A session outlasts its token.
        .catch((error) => (error.code === "token_expired" && this.#context.placement) || Promise.reject(error));
    };
    this.#context.placement = await hedgeAttempts([...probes, join], this.state.areBackupsSilent ? 0 : hedgeDelayMs, this.#signal);
    const { placement } = this.#context;
    this.state.attachPlacement(placement);
    if (!previous && placement.files.size > 0) {
      this.state.joinMs = performance.now() - startTime;
      this.#handleHeaders(placement.headers);
      this.#openConnection(listVariants(placement.playlist)[0], this.#signal).catch(() => {});
    }
  }

  /**
   * @param {string} url
   * @param {AbortSignal} signal
   */
  async #openConnection(url, signal) {
    const startTime = performance.now();
    await fetch(url, { method: "HEAD", mode: "no-cors", credentials: "omit", cache: "no-store", signal });
    this.state.recordResponse(performance.now() - startTime);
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
    const [edge, request] = [this.state.edge, deriveController(signal, MAX_PROBE_TIMEOUT_MS)];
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
    if (isRenditionPlaylist(url)) {
      this.#probeURL = new URL("live.m3u8", url).href;
    }
    const body = await this.state.placement?.files.get(getFileName(url));
    if (body) {
      Object.assign(transfer.loading, { first: transfer.loading.start, end: performance.now() });
      return { status: 200, body };
    }
    for (;;) {
      const { edge } = await this.findEdge();
      const [{ baseURL }, requestTime] = [edge, performance.now()];
      const reply = await this.#fetchFromEdge(edge, url, transfer, signal).catch(() => undefined);
      signal.throwIfAborted();
      const denial = reply?.status === 403 && findFinalDenial(reply.headers.get("Spillway-Denial"), decodeText(reply.body).trim());
      if (denial) {
        this.discardTicket();
        throw denial;
      }
      const { action, notice, abortsRequests, discardsTicket } = this.state.handleReply({ edge, baseURL, isBlocking: url.includes("_HLS_msn") }, reply);
      if (notice) {
        this.#context.reportNotice(notice);
      }
      if (abortsRequests) {
        this.#requests.forEach((request) => request.abort());
      }
      if (discardsTicket) {
        this.discardTicket();
      } else if (reply && action === "deliver") {
        return reply;
      } else if (action === "wait") {
        // A blocking reload has already waited, and a further delay would postpone the news of a backlog.
        await waitForRetry(Math.max(0, requestTime + drawBackoffMs(0) - performance.now()), signal);
      } else if (action === "unblock") {
        url = url.replace(/_HLS_msn=\d+/, "");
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
      if (!url.includes("_HLS_msn")) {
        this.state.recordResponse(transfer.loading.first - transfer.loading.start);
      }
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
    [this.#answerTime, this.state.areBackupsSilent] = [performance.now(), false];
    this.#handleHeaders(headers);
  }

  /** Opens connections to the backups, so that a search need not wait for those of a silent region. */
  #probeBackups() {
    const { signal } = deriveController(this.#signal, MAX_PROBE_TIMEOUT_MS);
    this.state.areBackupsSilent = true;
    Promise.any(this.state.backups.map(({ baseURL }) => this.#openConnection(new URL(baseURL).origin, signal))).then(() => (this.state.areBackupsSilent = false), () => {});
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
      const timeoutMs = this.state.getProbeTimeoutMs();
      const probe = deriveController(signal, timeoutMs);
      const backupTimer = setTimeout(() => this.#probeBackups(), BACKUP_PROBE_FRACTION * timeoutMs);
      const url = this.#probeURL.replace(BASE_URL_PATTERN, edge.baseURL);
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
}
