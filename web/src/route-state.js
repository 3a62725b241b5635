// The decisions of the player's routing over HLS. Nothing here fetches, waits or reads a clock.

/** @import { Placement } from "./join.js" */
/** @import { Edge } from "./playlist.js" */
/** @import { Condition, Notice } from "./types.js" */

/**
 * What follows the outcome of a request: "deliver" it, or repeat it at once ("retry"), after a backoff ("wait") or without blocking ("unblock").
 * @typedef {{action: "deliver" | "retry" | "wait" | "unblock", notice?: Notice, abortsRequests?: boolean, discardsTicket?: boolean}} Decision
 */

/** A probe needs a new connection, so its timeout is twice the time for one, within this range. */
const MIN_PROBE_TIMEOUT_MS = 1000;
export const MAX_PROBE_TIMEOUT_MS = 2400;
/** The next server is asked too after the time for a connection without a response, within this range. */
const MIN_HEDGE_DELAY_MS = 200;
const MAX_HEDGE_DELAY_MS = 800;
/** A request on a new connection takes at most this many round trips, unless it needs a retransmission. */
const CONNECT_ROUND_TRIP_COUNT = 4;

/** RouteState is either attached to an edge of its placement, or searches for one. */
export class RouteState {
  /** @type {Edge | undefined} Undefined during a search. */
  edge;
  /** @type {Placement | undefined} */
  placement;
  /** @type {Edge[]} The untried edges of the placement. */
  backups = [];
  /** @type {Condition | undefined} Why the route has no edge. */
  condition;
  /** The backups were probed together with the silent edge, and none has answered. */
  areBackupsSilent = false;
  /** Another source has just failed, perhaps with its whole region. */
  isRetry = false;
  /** The duration of the first join, which is at least one round trip. It stands in for the time for a connection until an edge has answered. */
  joinMs = Infinity;
  /** The duration of the first request to an edge, which includes its handshakes, or 0 before it. */
  #firstResponseMs = 0;
  /** The wait for the latest response that did not block. */
  #roundTripMs = Infinity;
  /** @type {string[]} */
  #failedPathwayIDs = [];
  /** The number of joins since an edge last delivered a file. */
  #fruitlessJoinCount = 0;
  #retrySeconds = 0;

  /** @param {RouteState} [previous] The state continues its session. */
  constructor(previous) {
    if (previous) {
      [this.placement, this.edge, this.backups] = [previous.placement, previous.edge, previous.backups];
      [this.#firstResponseMs, this.#roundTripMs] = [previous.#firstResponseMs, previous.#roundTripMs];
    }
  }

  /** @param {number} durationMs The time until the header of an edge's response that did not block. */
  recordResponse(durationMs) {
    this.#firstResponseMs ||= durationMs;
    this.#roundTripMs = Math.max(1, durationMs);
  }

  #estimateConnectMs() {
    return Math.min(this.#firstResponseMs, CONNECT_ROUND_TRIP_COUNT * this.#roundTripMs);
  }

  getHedgeDelayMs() {
    return Math.min(Math.max(this.#estimateConnectMs() || (this.isRetry ? 0 : this.joinMs), MIN_HEDGE_DELAY_MS), MAX_HEDGE_DELAY_MS);
  }

  getProbeTimeoutMs() {
    return Math.min(Math.max(2 * this.#estimateConnectMs() || 3 * this.joinMs, MIN_PROBE_TIMEOUT_MS), MAX_PROBE_TIMEOUT_MS);
  }

  /** Counts a join. It returns the number of fruitless ones before it, the delay that an edge has asked for, and the edges to exclude. */
  beginJoin() {
    // Steering takes the last ID for a failure report, and a backup may still answer.
    const failedPathwayIDs = [...this.backups.map(({ pathwayID }) => pathwayID), ...this.#failedPathwayIDs.splice(0)];
    return { fruitlessCount: this.#fruitlessJoinCount++, retrySeconds: this.#retrySeconds, failedPathwayIDs };
  }

  /** @param {Placement} placement The result of a search. */
  attachPlacement(placement) {
    [this.placement, this.areBackupsSilent] = [placement, false];
    [this.edge, ...this.backups] = placement.edges;
  }

  /** @param {Placement} placement A newer placement of the current session. */
  renewPlacement(placement) {
    const [first, ...backups] = placement.edges;
    // Requests in progress identify their edge by its object.
    [this.placement, this.edge, this.backups] = [placement, first.pathwayID === this.edge?.pathwayID ? Object.assign(this.edge, first) : first, backups];
  }

  discardTicket() {
    [this.edge, this.backups] = [undefined, []];
  }

  /**
   * @param {{edge: Edge, baseURL: string, isBlocking: boolean}} request baseURL is that of edge when the request began.
   * @param {{status: number, headers: Headers} | undefined} reply Undefined if the edge has not answered.
   * @returns {Decision}
   */
  handleReply({ edge, baseURL, isBlocking }, reply) {
    if (!reply) {
      return { action: "retry", ...this.#leaveEdge(edge, "unreachable", "the edge does not answer") };
    }
    const [{ status, headers }, mustMove] = [reply, reply.headers.has("Spillway-Move")];
    if (status === 503 && !mustMove) {
      return { action: "wait" };
    } else if (status === 400 && isBlocking) {
      // This edge is further behind than a blocking reload may ask.
      return { action: "unblock" };
    } else if (status === 200 || status === 404 || (status === 429 && headers.has("Spillway-Max-Rendition"))) {
      [this.condition, this.#fruitlessJoinCount] = [undefined, 0];
      return { action: "deliver", ...(mustMove ? this.#leaveEdge(edge, undefined, "the edge asked its viewers to move") : {}) };
    } else if (status === 403 && edge === this.edge) {
      // The ticket has expired on every edge, unless it was extended during the request.
      return { action: "retry", discardsTicket: baseURL === edge.baseURL };
    }
    this.#retrySeconds = Number(headers.get("Retry-After")) || 0;
    return { action: "retry", ...this.#leaveEdge(edge, status === 429 ? "refused" : "unreachable", `the edge answered with status ${status}`) };
  }

  /**
   * @param {Edge} edge Ignored unless it is the current edge.
   * @param {Condition | undefined} condition
   * @param {string} reason
   * @returns {Omit<Decision, "action">}
   */
  #leaveEdge(edge, condition, reason) {
    if (edge !== this.edge) {
      return {};
    }
    [this.edge, this.condition] = [undefined, condition];
    if (condition === "refused") {
      return { notice: { kind: "refusal", seconds: this.#retrySeconds }, abortsRequests: true };
    }
    this.#retrySeconds = 0;
    this.#failedPathwayIDs.push(edge.pathwayID);
    // An edge that asks its viewers to move still completes their requests.
    return { notice: { kind: "failover", reason }, abortsRequests: Boolean(condition) };
  }
}
