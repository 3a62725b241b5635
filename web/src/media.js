import { PlaybackError } from "./errors.js";

/** @import Hls, { HlsConfig } from "hls.js" */

/** The longest replay window of a default deployment. */
const DEFAULT_RETENTION_SECONDS = 7200;
const BACK_BUFFER_SECONDS = 10;

/** Returns hls.js, or undefined if the bundle lacks it or the browser has no Media Source Extensions. */
export async function loadLibrary() {
  const library = await import("hls.js").then(
    (module) => module.default,
    () => undefined,
  );
  return library?.isSupported() ? library : undefined;
}

/**
 * Plays url in video until signal is aborted.
 * @param {typeof Hls} library
 * @param {{video: HTMLVideoElement, url: string, config: Partial<HlsConfig>, handleFailure: (error: Error) => void}} source
 * @param {AbortSignal} signal
 */
export function attachLibrary(library, { video, url, config, handleFailure }, signal) {
  const hls = new library({ backBufferLength: BACK_BUFFER_SECONDS, liveSyncOnStallIncrease: 0, ...config });
  signal.addEventListener("abort", () => hls.destroy());
  hls.on(library.Events.ERROR, (_, { details, fatal, error, reason }) => {
    const isUnsupported = details === "manifestIncompatibleCodecsError" || details === "bufferAddCodecError";
    if (fatal) {
      // Deferred, so that hls.js finishes its own handling first.
      queueMicrotask(() => signal.aborted || handleFailure(isUnsupported ? new PlaybackError("unsupported", reason ?? error.message) : error));
    }
  });
  hls.attachMedia(video);
  hls.loadSource(url);
  return hls;
}

/**
 * Returns the seconds of media that video can play from position without a download.
 * @param {HTMLVideoElement} video
 * @param {number} position
 */
export function getBufferedSeconds({ buffered }, position) {
  for (let index = 0; index < buffered.length; index++) {
    if (buffered.start(index) <= position && position < buffered.end(index)) {
      return buffered.end(index) - position;
    }
  }
  return 0;
}

/**
 * Estimates the replay window from the newest sequence number, since a channel's numbers start at 1.
 * @param {number} sequence
 * @param {number} targetSeconds
 */
export function estimateReplayWindow(sequence, targetSeconds) {
  return Math.min(sequence * targetSeconds, DEFAULT_RETENTION_SECONDS);
}
