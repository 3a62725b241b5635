/** PlaybackError ends playback: another attempt with the same options cannot succeed. */
export class PlaybackError extends Error {
  /**
   * @param {import("./types.js").ErrorCode} code
   * @param {string} message
   */
  constructor(code, message) {
    super(message);
    this.name = "PlaybackError";
    this.code = code;
  }
}

/**
 * Returns the error for the code of a server's denial, if no other token of the same subject could play instead.
 * @param {string | null | undefined} code
 * @param {string} message
 */
export function findFinalDenial(code, message) {
  return code === "revoked" || code === "session_limit" ? new PlaybackError(code, message) : undefined;
}

/** TrackChangeError ends a source whose multivariant playlist is outdated. Its transport and its session still work. */
export class TrackChangeError extends Error {}

/** TokenChangeError ends a source whose token was denied, after the application has supplied another. */
export class TokenChangeError extends Error {}
