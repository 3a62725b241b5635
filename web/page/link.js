import { PlaybackError } from "../src/index.js";
import { readRecord, updateRecord } from "../src/storage.js";

const KEY_SYSTEMS = { widevine: "com.widevine.alpha", playready: "com.microsoft.playready", fairplay: "com.apple.fps", clearkey: "org.w3.clearkey" };
const TOKEN_PARAMETERS = { hls: "token", udp: "udp_token" };
const SECONDS_BY_UNIT = { h: 3600, m: 60, s: 1, ms: 0.001 };
const BITS_BY_PREFIX = { "": 1, k: 1e3, m: 1e6, g: 1e9 };
const TOKEN_TIMEOUT_MS = 10_000;

/** Returns the parameters of the link. Its tokens move from the address bar to the browser's storage, where a reload and a bookmark find them. */
export function readLink() {
  const parameters = new URLSearchParams(location.hash.slice(1));
  const recordName = `tokens.${parameters.get("channel")}`;
  // A link that has a token or a token_url never uses the tokens of an earlier link, which may be another account's.
  const tokens = parameters.has("token") ? {} : { ...(parameters.has("token_url") ? {} : readRecord(recordName)), ...history.state };
  for (const name of Object.values(TOKEN_PARAMETERS)) {
    tokens[name] = parameters.get(name) ?? tokens[name];
    parameters.delete(name);
  }
  if (!parameters.has("token_url")) {
    updateRecord(recordName, tokens);
  }
  history.replaceState(tokens, "", `#${parameters}`);
  Object.entries(tokens).forEach(([name, token]) => token && parameters.set(name, token));
  return parameters;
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
    const url = new URL(tokenURL, location.href);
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
