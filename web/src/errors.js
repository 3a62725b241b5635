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
