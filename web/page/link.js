import { PlaybackError } from "../src/index.js";
import { readRecord, updateRecord } from "../src/storage.js";

const KEY_SYSTEMS = { widevine: "com.widevine.alpha", playready: "com.microsoft.playready", fairplay: "com.apple.fps", clearkey: "org.w3.clearkey" };
const TOKEN_PARAMETERS = { hls: "token", udp: "udp_token" };
const SECONDS_BY_UNIT = { h: 3600, m: 60, s: 1, ms: 0.001 };
const BITS_BY_PREFIX = { "": 1, k: 1e3, m: 1e6, g: 1e9 };
const TOKEN_TIMEOUT_MS = 10_000;

const savedLinks = new WeakSet();

/** Returns the parameters of the link. Its tokens move from the address bar to the history entry, where a reload finds them. */
export function readLink() {
  const parameters = new URLSearchParams(location.hash.slice(1));
  const recordName = `tokens.${parameters.get("channel")}`;
  const { replay, ...entryTokens } = history.state ?? {};
  // A link that has a token or a token_url never uses the tokens of an earlier link, which may be another account's.
  const tokens = parameters.has("token") ? {} : { ...(parameters.has("token_url") ? {} : readRecord(recordName)), ...entryTokens };
  for (const name of Object.values(TOKEN_PARAMETERS)) {
    tokens[name] = parameters.get(name) ?? tokens[name];
    parameters.delete(name);
  }
  history.replaceState(tokens, "", `#${parameters}`);
  Object.entries({ ...tokens, replay }).forEach(([name, value]) => value && parameters.set(name, String(value)));
  return parameters;
}

/**
 * Stores the link's tokens for bookmarks once steering has accepted them, and the position for a reload.
 * @param {URLSearchParams} link
 * @param {import("../src/index.js").Status} status
 */
export function saveLink(link, { state, error, edge, isLive, behindLiveSeconds, lateSeconds = 0 }) {
  if (!savedLinks.has(link) && !link.has("token_url") && (edge || ["playing", "not_started", "ended", "refused"].includes(state))) {
    savedLinks.add(link);
    updateRecord(`tokens.${link.get("channel")}`, Object.fromEntries(Object.values(TOKEN_PARAMETERS).map((name) => [name, link.get(name) ?? undefined])));
  }
  const replay = isLive ? "live" : behindLiveSeconds && `${Math.max(1, Math.round(behindLiveSeconds - lateSeconds))}s`;
  if (error?.code === "token_invalid" && history.state) {
    // A bookmark that is opened in this tab would get the entry's tokens.
    history.replaceState(null, "");
  } else if (!error && replay && replay !== history.state?.replay) {
    history.replaceState({ ...history.state, replay }, "");
  }
}

/**
 * Returns the seconds of "live" or of a duration such as "1m30s", or NaN.
 * @param {string} text
 */
export function parseReplay(text) {
  let seconds = 0;
  const rest = text.toLowerCase().replaceAll(" ", "").replace(/([\d.]+)(ms|h|m|s)/g, (_, count, /** @type {keyof typeof SECONDS_BY_UNIT} */ unit) => {
    seconds += Number(count) * SECONDS_BY_UNIT[unit];
    return "";
  });
  return ["", "live", "0"].includes(rest) ? seconds : NaN;
}

/**
 * Returns the bit/s of a rate such as "2.5 Mbps", 0 for no text, or NaN.
 * @param {string} text
 */
export function parseBitrate(text) {
  const [, count, prefix] = /^([\d.]+) *([kmg]?)(bps|bit\/s)$/.exec(text.trim().toLowerCase()) ?? [];
  return text === "" ? 0 : Math.round(Number(count) * BITS_BY_PREFIX[/** @type {keyof typeof BITS_BY_PREFIX} */ (prefix)]);
}

/**
 * Returns the player's options for an encrypted channel.
 * @param {URLSearchParams} link
 * @returns {Pick<import("../src/index.js").Options, "drm" | "fetchKey">}
 */
export function readKeyOptions(link) {
  const sendsCookies = link.has("key_cookies");
  const systems = Object.entries(KEY_SYSTEMS)
    .filter(([name]) => link.has(`${name}_url`))
    .map(([name, system]) => [system, { licenseUrl: link.get(`${name}_url`), serverCertificateUrl: link.get(`${name}_certificate_url`) ?? undefined }]);
  return {
    drm: systems.length > 0 ? { drmSystems: Object.fromEntries(systems), licenseXhrSetup: (request) => void (request.withCredentials = sendsCookies) } : undefined,
    fetchKey: (url, init) => fetch(url, { ...init, credentials: sendsCookies ? "include" : "same-origin" }),
  };
}

/**
 * The page can reach only HTTPS servers, so another attempt with any other URL would fail too.
 * @param {string} text
 */
function parseTokenURL(text) {
  try {
    const url = new URL(text, location.href);
    if (url.protocol === "https:") {
      return url;
    }
  } catch {
    // The error below describes it.
  }
  throw new PlaybackError("invalid_options", `token_url must be an https:// URL, got ${text}`);
}

/**
 * Returns the player's getToken. It gives the link's token first, and after that asks token_url, if the link has one.
 * @param {URLSearchParams} link
 * @returns {import("../src/index.js").Options["getToken"]}
 */
export function createTokenSource(link) {
  const usedProtocols = new Set();
  return async (protocol) => {
    const [token, tokenURL] = [link.get(TOKEN_PARAMETERS[protocol]), link.get("token_url")];
    const isFirstCall = !usedProtocols.has(protocol);
    usedProtocols.add(protocol);
    if (!tokenURL || (token && isFirstCall)) {
      return token ?? undefined;
    }
    const url = parseTokenURL(tokenURL);
    url.searchParams.set("protocol", protocol);
    url.searchParams.set("channel", link.get("channel") ?? "");
    const response = await fetch(url, { credentials: "include", cache: "no-store", signal: AbortSignal.timeout?.(TOKEN_TIMEOUT_MS) });
    if (response.status === 401 || response.status === 403) {
      throw new PlaybackError("sign_in_required", `token_url answered with status ${response.status}`);
    } else if (response.status >= 500 || response.status === 429) {
      throw new Error(`token_url answered with status ${response.status}`);
    }
    return response.ok ? response.text() : (token ?? undefined);
  };
}
