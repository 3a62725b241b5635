import { PlaybackError } from "./errors.js";

/** @import { Options, Protocol } from "./types.js" */

/** A token is replaced in the background once this share of the lifetime that it had on arrival has passed. */
const REFRESH_FRACTION = 0.75;
/** The shortest interval between background requests to the application. */
const MIN_REFRESH_INTERVAL_MS = 5000;
/** A request to the application counts as failed after this long. A later result is still used. */
const REQUEST_TIMEOUT_MS = 10_000;
/** A session lasts this long after exp, unless the token has session_exp. */
const DEFAULT_SESSION_SECONDS = 4 * 3600;
/** Covers several failed attempts to extend a session. */
const SESSION_MARGIN_SECONDS = 600;
/** Steering accepts a token for this long after exp. */
const CLOCK_LEEWAY_MS = 30_000;
/** setTimeout fires at once above this delay. */
const MAX_TIMER_DELAY_MS = 2 ** 31 - 1;

/**
 * Returns the unverified claims of token, or none if it is malformed.
 * @param {string} token
 * @returns {{exp?: number, session_exp?: number, channels?: string[]}}
 */
export function readClaims(token) {
  try {
    return JSON.parse(atob(token.split(".")[1].replaceAll("-", "+").replaceAll("_", "/"))) ?? {};
  } catch {
    return {};
  }
}

/** @param {string} token */
function getRemainingMs(token) {
  return (readClaims(token).exp ?? Infinity) * 1000 - Date.now();
}

/**
 * Names the reason for which steering denied token.
 * @param {string} token
 * @param {string} channel
 * @param {{response: Response, text: string}} answer
 */
export function explainDenial(token, channel, { response, text }) {
  const [code, message] = [response.headers.get("Spillway-Denial"), text.trim()];
  if (code === "revoked" || code === "address_denied" || code === "country_denied") {
    return new PlaybackError(code, message);
  }
  const { exp = Infinity, session_exp: sessionEndTime = Infinity, channels } = readClaims(token);
  if (Array.isArray(channels) && !channels.includes(channel) && !channels.includes("*")) {
    return new PlaybackError("channel_denied", message);
  }
  return new PlaybackError(Math.min(exp, sessionEndTime) * 1000 <= Date.now() ? "token_expired" : "token_invalid", message);
}

/**
 * Reports whether a session that was opened with sessionToken could end before the token after currentToken arrives.
 * @param {string} sessionToken
 * @param {string} currentToken
 */
export function needsExtension(sessionToken, currentToken) {
  const { exp = Infinity, session_exp: endTime = exp + DEFAULT_SESSION_SECONDS } = readClaims(sessionToken);
  return currentToken !== sessionToken && endTime < (readClaims(currentToken).exp ?? 0) + SESSION_MARGIN_SECONDS;
}

/** TokenCache keeps a valid token for each protocol, so that a failover never waits for the application. */
export class TokenCache extends EventTarget {
  #options;
  #signal;
  /** @type {Map<Protocol, string>} */
  #tokens = new Map();
  /** @type {Partial<Record<Protocol, Promise<string>>>} */
  #requests = {};
  /** @type {Map<Protocol, number>} */
  #timers = new Map();

  /**
   * @param {Options} options
   * @param {AbortSignal} signal Ends the background requests.
   */
  constructor(options, signal) {
    super();
    this.#options = options;
    this.#signal = signal;
    signal.addEventListener("abort", () => this.#timers.forEach(clearTimeout));
  }

  /**
   * Concurrent callers share the first request.
   * @param {Protocol} protocol
   */
  async getToken(protocol) {
    return this.#tokens.get(protocol) ?? (this.#requests[protocol] ??= this.refreshToken(protocol).finally(() => delete this.#requests[protocol]));
  }

  /** @param {Protocol} protocol */
  async #requestToken(protocol) {
    const token = (await this.#options.getToken(protocol))?.trim() ?? "";
    if (token !== this.#tokens.get(protocol)) {
      this.#tokens.set(protocol, token);
      this.dispatchEvent(new Event(protocol));
    }
    return token;
  }

  /**
   * Asks the application, and dispatches an event named protocol if the token has changed, or "unchanged" if the previous one remains and has not expired.
   * @param {Protocol} protocol
   * @returns {Promise<string>} The token, or "" if the application has none.
   */
  async refreshToken(protocol) {
    const previousToken = this.#tokens.get(protocol);
    let delayMs = MIN_REFRESH_INTERVAL_MS;
    try {
      const token = await new Promise((resolve, reject) => {
        const timer = setTimeout(() => reject(new Error(`getToken("${protocol}") did not settle within ${REQUEST_TIMEOUT_MS} ms`)), REQUEST_TIMEOUT_MS);
        this.#requestToken(protocol).then(resolve, reject).finally(() => clearTimeout(timer));
      });
      delayMs = Math.min(Math.max(REFRESH_FRACTION * getRemainingMs(token), delayMs), MAX_TIMER_DELAY_MS);
      return token;
    } finally {
      if (previousToken && previousToken === this.#tokens.get(protocol) && getRemainingMs(previousToken) > -CLOCK_LEEWAY_MS) {
        this.dispatchEvent(new Event("unchanged"));
      }
      clearTimeout(this.#timers.get(protocol));
      if (!this.#signal.aborted) {
        // A failed request schedules the next one, and the previous token stays in use.
        this.#timers.set(protocol, setTimeout(() => this.refreshToken(protocol).catch(() => {}), delayMs));
      }
    }
  }
}
