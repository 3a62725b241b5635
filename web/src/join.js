import { PlaybackError } from "./errors.js";
import { splitPathways } from "./playlist.js";
import { explainDenial } from "./tokens.js";
import { drawBackoffMs, hedgeAttempts, waitForRetry } from "./wait.js";

/** @import { Condition, Context } from "./types.js" */

/**
 * @typedef {object} Placement
 * @property {string} url The URL of the join.
 * @property {string} token The token of the join.
 * @property {string} playlist The multivariant playlist, reduced to one edge.
 * @property {import("./playlist.js").Edge[]} edges In order of preference.
 * @property {Headers} headers
 * @property {Map<string, Promise<ArrayBuffer | undefined>>} files The files that follow the playlist in the response, by their path below an edge's baseURL.
 */

/** The timeout of a join doubles up to the maximum, so that a slow link succeeds. */
const MIN_TIMEOUT_MS = 3000;
const MAX_TIMEOUT_MS = 12_000;
/** An attempt asks up to this many nodes, which reaches beyond one region's. */
const MAX_HEDGED_NODE_COUNT = 4;

/**
 * @param {Context} context
 * @param {string} host
 * @param {string} token
 * @param {Record<string, string | false>} extraParameters
 */
export function buildJoinURL({ options }, host, token, extraParameters) {
  const url = new URL(`https://${host}/hls/${encodeURIComponent(token || "none")}/${encodeURIComponent(options.channel)}/index.m3u8`);
  const parameters = {
    max_bitrate: options.maxBitrate && `${options.maxBitrate}bps`,
    start: "edge",
    reload: "blocking",
    region: options.region,
    network: options.network,
    ...extraParameters,
  };
  Object.entries(parameters).forEach(([name, value]) => value && url.searchParams.set(name, value));
  return url;
}

/**
 * Divides a response into the parts that its header Spillway-Files lists as NAME=LENGTH, so that each
 * can be used as soon as it has arrived. A part that never arrives is undefined. The first is the playlist.
 * @param {Response} response
 */
function splitFiles(response) {
  const reader = /** @type {ReadableStream<Uint8Array<ArrayBuffer>>} */ (response.body).getReader();
  let unread = new Uint8Array();
  const readPart = async (/** @type {number} */ length) => {
    const part = new Uint8Array(length);
    for (let offset = 0; offset < length; ) {
      const value = unread.length > 0 ? unread : (await reader.read()).value;
      if (!value) {
        return undefined;
      }
      part.set(value.subarray(0, length - offset), offset);
      [unread, offset] = [value.subarray(length - offset), offset + value.length];
    }
    return part.buffer;
  };
  /** @type {Promise<ArrayBuffer | undefined>} */
  let previous = Promise.resolve(undefined);
  const parts = Array.from(new URLSearchParams(response.headers.get("Spillway-Files") ?? ""));
  return new Map(parts.map(([name, length]) => [name, (previous = previous.then(() => readPart(Number(length))).catch(() => undefined))]));
}

/**
 * Resolves once the playlist has arrived. After that, only timeoutMs ends the request.
 * @param {URL} url
 * @param {number} timeoutMs
 * @param {AbortSignal} signal
 */
async function fetchJoin(url, timeoutMs, signal) {
  const request = new AbortController();
  const abortRequest = () => request.abort();
  signal.throwIfAborted();
  signal.addEventListener("abort", abortRequest);
  setTimeout(abortRequest, timeoutMs);
  const response = await fetch(url, { signal: request.signal });
  const files = response.headers.has("Spillway-Files") ? splitFiles(response) : new Map();
  const text = files.size > 0 ? new TextDecoder().decode(await files.get("index.m3u8")) : await response.text();
  signal.removeEventListener("abort", abortRequest);
  return { response, text, files };
}

/**
 * Makes one attempt to join, and resolves with the first response of any status.
 * @param {Context} context
 * @param {{token: string, parameters: Record<string, string | false>, attempt: number, hedgeDelayMs: number}} request
 * @param {AbortSignal} signal
 */
export async function requestPlacement(context, { token, parameters, attempt, hedgeDelayMs }, signal) {
  const { steering } = context.options;
  const requests = steering.slice(0, MAX_HEDGED_NODE_COUNT).map((_, index) => (/** @type {AbortSignal} */ signal) => {
    const url = buildJoinURL(context, steering[(attempt + index) % steering.length], token, parameters);
    return fetchJoin(url, Math.min(MIN_TIMEOUT_MS * 2 ** attempt, MAX_TIMEOUT_MS), signal);
  });
  const { response, text, files } = await hedgeAttempts(requests, hedgeDelayMs, signal);
  return { response, text, placement: { url: response.url, token, headers: response.headers, files, ...splitPathways(text) } };
}

/**
 * Sets context.placement without opening a session on an edge. A viewer over WebTransport needs HLS
 * for a replay and between two streams, and could not join once its last token has expired.
 * @param {Context} context
 * @param {AbortSignal} signal
 */
export async function prefetchPlacement(context, signal) {
  const token = await context.tokens.getToken("hls");
  const { response, placement } = await requestPlacement(context, { token, parameters: { start: "edge" }, attempt: 0, hedgeDelayMs: MIN_TIMEOUT_MS }, signal);
  if (response.ok && placement.edges.length > 0) {
    context.placement ??= placement;
  }
}

/**
 * Asks the steering nodes in turn until one places the viewer. Rejects with a PlaybackError, or when signal is aborted.
 * @param {Context} context
 * @param {{needsFiles: boolean, failedPathwayIDs: string[], hedgeDelayMs: number, setCondition: (condition: Condition) => void}} request
 * @param {AbortSignal} signal
 * @returns {Promise<Placement>}
 */
export async function joinChannel(context, { needsFiles, failedPathwayIDs, hedgeDelayMs, setCondition }, signal) {
  const { steering, channel } = context.options;
  for (let [attempt, denialCount] = [0, 0]; ; attempt++) {
    let retrySeconds = 0;
    try {
      const token = await context.tokens.getToken("hls");
      // After a failed attempt, the cause may be the viewer's own network, or the excluded edges may be the only ones.
      const exclude = attempt === 0 && failedPathwayIDs.join(",");
      const parameters = { start: needsFiles ? "files" : "edge", audio: needsFiles && context.tracks.audio, exclude: !needsFiles && exclude };
      const { response, text, placement } = await requestPlacement(context, { token, parameters, attempt, hedgeDelayMs }, signal);
      denialCount = response.status === 403 ? denialCount : 0;
      if (response.ok && placement.edges.length > 0) {
        return placement;
      } else if (response.status === 400) {
        throw new PlaybackError("invalid_options", text.trim());
      } else if (response.status === 403) {
        const hasNewToken = (await context.tokens.refreshToken("hls")) !== token;
        if (!hasNewToken || denialCount++ > steering.length) {
          throw explainDenial(token, channel, { response, text });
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
    await waitForRetry(retrySeconds * 1000 + drawBackoffMs(attempt), signal);
  }
}
