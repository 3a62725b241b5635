import { PlaybackError } from "./errors.js";
import { explainDenial } from "./tokens.js";
import { deriveController, waitForRetry } from "./wait.js";

/** @import { Condition, Context } from "./types.js" */

/**
 * @typedef {object} Edge
 * @property {string} baseURL The edge's origin and the ticket.
 * @property {string} pathwayID
 */

/**
 * @typedef {object} Placement
 * @property {string} url The URL of the join.
 * @property {string} playlist The multivariant playlist, reduced to the first edge.
 * @property {Edge[]} edges
 */

/** The timeout of a join doubles up to the maximum, so that a slow link succeeds. */
const MIN_TIMEOUT_MS = 3000;
const MAX_TIMEOUT_MS = 12_000;
/** An attempt adds the next node after each such delay without a response, up to a number that reaches beyond one region's. */
const HEDGE_DELAY_MS = 800;
const MAX_HEDGED_NODE_COUNT = 4;
/** It replaces HEDGE_DELAY_MS after several edges have failed, because their region's steering nodes may have failed too. */
const FAILOVER_HEDGE_DELAY_MS = 200;
/** The random delay before another attempt is below a limit that doubles in this range. */
const MIN_BACKOFF_MS = 250;
const MAX_BACKOFF_MS = 4000;
/** Matches the part of a URL that differs between edges. */
export const BASE_URL_PATTERN = /https:\/\/[^/]+\/hls\/[^/]+\//;

/**
 * @param {Context} context
 * @param {string} host
 * @param {string} token
 * @param {number} replaySeconds
 */
export function buildJoinURL({ options }, host, token, replaySeconds) {
  const url = new URL(`https://${host}/hls/${encodeURIComponent(token)}/${encodeURIComponent(options.channel)}/index.m3u8`);
  const parameters = {
    replay: replaySeconds > 0 && `${Math.round(replaySeconds * 1000)}ms`,
    max_bitrate: options.maxBitrate && `${options.maxBitrate}bps`,
    start: "edge",
    reload: "blocking",
    region: options.region,
    network: options.network,
  };
  Object.entries(parameters).forEach(([name, value]) => value && url.searchParams.set(name, value));
  return url;
}

/**
 * Lists the edges of a multivariant playlist, and removes all but the first, so that hls.js never chooses one.
 * @param {string} text
 */
function splitPlaylist(text) {
  /** @type {Edge[]} */
  const edges = [];
  const items = text.split(/^(?=#)/m).filter((item) => !item.startsWith("#EXT-X-CONTENT-STEERING"));
  for (const item of items.filter((item) => item.startsWith("#EXT-X-STREAM-INF"))) {
    const baseURL = BASE_URL_PATTERN.exec(item)?.[0];
    if (baseURL && !edges.some((edge) => edge.baseURL === baseURL)) {
      edges.push({ baseURL, pathwayID: /PATHWAY-ID="(.*?)"/.exec(item)?.[1] ?? "" });
    }
  }
  return { edges, playlist: items.filter((item) => !edges.slice(1).some((edge) => item.includes(edge.baseURL))).join("") };
}

/**
 * Requests urls at intervals of hedgeDelayMs, and settles with the first response or failure.
 * @param {URL[]} urls
 * @param {number} hedgeDelayMs
 * @param {number} timeoutMs
 * @param {AbortSignal} signal
 */
async function fetchFirstText(urls, hedgeDelayMs, timeoutMs, signal) {
  const request = deriveController(signal);
  const timer = setTimeout(() => request.abort(), timeoutMs + (urls.length - 1) * hedgeDelayMs);
  try {
    const response = await Promise.race(
      urls.map(async (url, index) => {
        if (index > 0) {
          await waitForRetry(index * hedgeDelayMs, request.signal);
        }
        return fetch(url, { signal: request.signal });
      }),
    );
    return { response, text: await response.text() };
  } finally {
    clearTimeout(timer);
    request.abort();
  }
}

/**
 * Asks the steering nodes in turn until one places the viewer. Rejects with a PlaybackError, or when signal is aborted.
 * @param {Context} context
 * @param {{replaySeconds: number, failedPathwayIDs: string[], setCondition: (condition: Condition) => void}} request
 * @param {AbortSignal} signal
 * @returns {Promise<Placement>}
 */
export async function joinChannel(context, { replaySeconds, failedPathwayIDs, setCondition }, signal) {
  const { steering, channel } = context.options;
  const hedgeDelayMs = failedPathwayIDs.length > 1 ? FAILOVER_HEDGE_DELAY_MS : HEDGE_DELAY_MS;
  for (let attempt = 0; ; attempt++) {
    let retrySeconds = 0;
    try {
      const token = await context.tokens.getToken("hls");
      const urls = steering
        .slice(0, MAX_HEDGED_NODE_COUNT)
        .map((_, index) => buildJoinURL(context, steering[(attempt + index) % steering.length], token || "none", replaySeconds));
      // After a failed attempt, the cause may be the viewer's own network, or the excluded edges may be the only ones.
      if (attempt === 0 && failedPathwayIDs.length > 0) {
        urls.forEach((url) => url.searchParams.set("exclude", failedPathwayIDs.join(",")));
      }
      const { response, text } = await fetchFirstText(urls, hedgeDelayMs, Math.min(MIN_TIMEOUT_MS * 2 ** attempt, MAX_TIMEOUT_MS), signal);
      const placement = { url: response.url, ...splitPlaylist(text) };
      if (response.ok && placement.edges.length > 0) {
        return placement;
      } else if (response.status === 400) {
        throw new PlaybackError("invalid_options", text.trim());
      } else if (response.status === 403) {
        const hasNewToken = (await context.tokens.refreshToken("hls")) !== token;
        if (!hasNewToken || attempt > steering.length) {
          throw explainDenial(token, channel, text.trim());
        }
      } else {
        retrySeconds = Number(response.headers.get("Retry-After")) || 0;
        setCondition(response.status === 404 ? "not_started" : "refused");
        context.reportNotice({ kind: "refusal", seconds: retrySeconds });
      }
    } catch (error) {
      if (error instanceof PlaybackError || signal.aborted) {
        throw error;
      }
      setCondition("unreachable");
    }
    await waitForRetry(retrySeconds * 1000 + Math.random() * Math.min(MIN_BACKOFF_MS * 2 ** attempt, MAX_BACKOFF_MS), signal);
  }
}
