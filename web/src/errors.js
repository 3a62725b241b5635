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

/** TrackChangeError ends a source whose multivariant playlist is outdated. Its transport and its session still work. */
export class TrackChangeError extends Error {}

/** TokenChangeError ends a source whose token was denied, after the application has supplied another. */
export class TokenChangeError extends Error {}
