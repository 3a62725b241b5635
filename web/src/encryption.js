import { PlaybackError } from "./errors.js";
import { hedgeAttempts } from "./wait.js";

/** @import Hls, { DRMSystemConfiguration, ErrorData, Fragment, HlsConfig } from "hls.js" */
/** @import { Options } from "./types.js" */

const CLEAR_KEY = "org.w3.clearkey";
/** An unanswered key request is repeated at this interval, and stays open, because its server may only be slow. */
const KEY_HEDGE_DELAY_MS = 5000;
/** Covers the watchdog's longest timeout. */
const MAX_KEY_REQUEST_COUNT = 5;

/** @type {DRMSystemConfiguration["generateRequest"]} hls.js has no initialization data for Clear Key, and would request no licence. */
const generateClearKeyRequest = (_type, _data, { decryptdata: { keyId } }) => {
  const encodedID = btoa(String.fromCharCode(...(keyId ?? []))).replaceAll("+", "-").replaceAll("/", "_").replaceAll("=", "");
  return { initDataType: "keyids", initData: new TextEncoder().encode(JSON.stringify({ kids: [encodedID] })).buffer };
};

/**
 * @param {Options} options
 * @returns {Partial<HlsConfig>}
 */
export function buildKeyConfig({ drm }) {
  const clearKey = drm?.drmSystems?.[CLEAR_KEY];
  const requestAccess = drm?.requestMediaKeySystemAccessFunc ?? ((keySystem, configurations) => navigator.requestMediaKeySystemAccess(keySystem, configurations));
  /** @type {Promise<MediaKeys> | undefined} All engines share it, because Chromium cannot replace that of an element with a source. */
  let mediaKeys;
  return {
    ...drm,
    requestMediaKeySystemAccessFunc: async (keySystem, configurations) => {
      const access = await requestAccess(keySystem, configurations);
      return { keySystem, getConfiguration: () => access.getConfiguration(), createMediaKeys: () => (mediaKeys = (mediaKeys ?? Promise.reject()).catch(() => access.createMediaKeys())) };
    },
    drmSystems: { ...drm?.drmSystems, [CLEAR_KEY]: clearKey && { generateRequest: generateClearKeyRequest, ...clearKey } },
    emeEnabled: true,
    // Chromium cannot add a key system after the clear lead of a stream has begun to play.
    requireKeySystemAccessOnStart: Boolean(drm),
  };
}

/**
 * Packagers declare Clear Key in fMP4 with the key format "identity", whose URI hls.js would take for the key itself.
 * It throws if the playlist needs a key system and options has none, which hls.js does not report.
 * @param {Options} options
 * @param {string} playlist A media playlist.
 */
export function prepareKeyTags(options, playlist) {
  const text = playlist.includes("#EXT-X-MAP:") ? playlist.replace(/^(#EXT-X-KEY:(?=.*METHOD=SAMPLE-AES).*KEYFORMAT=)"identity"/gm, `$1"${CLEAR_KEY}"`) : playlist;
  if (/KEYFORMAT="(?!identity)/.test(text) && !text.includes('KEYFORMAT="identity"') && Object.keys(options.drm?.drmSystems ?? {}).length === 0) {
    throw new PlaybackError("invalid_options", "the channel is encrypted, so options.drm.drmSystems must name a licence server");
  }
  return text;
}

/**
 * Requests the licence of the first audio fragment. In a live stream hls.js does so only once the video's licence has arrived, and has no option against that.
 * @param {Hls} hls
 * @param {Fragment | undefined} fragment
 */
export function requestFirstKey(hls, fragment) {
  // Without an ID in the playlist, the request needs the initialization section.
  if (fragment && Object.values(fragment.levelkeys ?? {}).some((key) => key?.isCommonEncryption && key.getDecryptData(fragment.sn)?.keyId)) {
    Reflect.get(hls, "streamController")?.keyLoader?.load(fragment).catch(() => {}); // hls.js reports the error as an event.
  }
}

/**
 * Gets an AES-128 key or a licence server's certificate, which come from the broadcaster and never from an edge.
 * @param {Options} options
 * @param {string} url
 * @param {AbortSignal} signal
 * @returns {Promise<import("./loader.js").Reply>}
 */
export async function fetchKey(options, url, signal) {
  const buildFailure = () => ({ status: 503, body: "" }); // hls.js retries this status.
  const requestKey = async (/** @type {AbortSignal} */ signal) => {
    const response = await (options.fetchKey ?? fetch)(url, { signal });
    return { status: response.status, body: await response.arrayBuffer() };
  };
  const attempts = Array.from({ length: MAX_KEY_REQUEST_COUNT }, () => (/** @type {AbortSignal} */ signal) => requestKey(signal).catch(buildFailure));
  return hedgeAttempts(attempts, KEY_HEDGE_DELAY_MS, signal).catch(buildFailure);
}

/**
 * Returns the error that ends playback, if another attempt to get the key cannot succeed.
 * @param {ErrorData} failure
 */
export function explainKeyFailure({ details, error, response }) {
  if (details === "keySystemNoAccess") {
    return new PlaybackError("unsupported", error.message);

  } else if ((details === "keyLoadError" || details === "keySystemLicenseRequestFailed") && (response?.code === 401 || response?.code === 403)) {
    return new PlaybackError("license_denied", error.message);
  }
  return undefined;
}
