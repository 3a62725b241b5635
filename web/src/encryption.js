import { PlaybackError } from "./errors.js";

/** @import { ErrorData } from "hls.js" */
/** @import { Options } from "./types.js" */

/**
 * Gets an AES-128 key or a licence server's certificate, which come from the broadcaster and never from an edge.
 * @param {Options} options
 * @param {string} url
 * @param {AbortSignal} signal
 * @returns {Promise<import("./loader.js").Reply>}
 */
export async function fetchKey(options, url, signal) {
  try {
    const response = await (options.fetchKey ?? fetch)(url, { signal });
    return { status: response.status, body: await response.arrayBuffer() };
  } catch {
    return { status: 503, body: "" }; // hls.js retries this status.
  }
}

/**
 * Returns the error that ends playback, if another attempt to get the key cannot succeed.
 * @param {ErrorData} failure
 */
export function explainKeyFailure({ details, error, response }) {
  if (details === "keySystemNoAccess") {
    return new PlaybackError("unsupported", error.message);
  } else if (details === "keySystemNoConfiguredLicense") {
    return new PlaybackError("invalid_options", "the channel is encrypted, and options.drm.drmSystems has none of its key systems");
  } else if ((details === "keyLoadError" || details === "keySystemLicenseRequestFailed") && (response?.code === 401 || response?.code === 403)) {
    return new PlaybackError("license_denied", error.message);
  }
  return undefined;
}
