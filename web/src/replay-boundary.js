import { parseMediaPlaylist, truncatePlaylist } from "./playlist.js";

/**
 * ReplayBoundary ends the playlists of a replay where the renditions or tracks can change. hls.js reads
 * the multivariant playlist once, so it plays up to there, and the player continues with another source.
 */
export class ReplayBoundary {
  /** The highest discontinuity number that the engine may play so far. */
  #lastDiscontinuity;
  #isFinal;
  /** @type {{seconds: number, time: number, isGrowing: boolean} | undefined} The media after the boundary at time, on the clock of performance.now. */
  #remainder;

  /**
   * @param {number} discontinuity The discontinuity number at the start position.
   * @param {boolean} isFinal The tracks suit only that number, or an engine has failed, perhaps because it had loaded media from after it.
   */
  constructor(discontinuity, isFinal) {
    this.#lastDiscontinuity = discontinuity;
    this.#isFinal = isFinal;
  }

  /**
   * Reports whether a delta update can lead to a clipped playlist. The discontinuity numbers of its segments are not known.
   * @param {string} delta
   * @param {boolean} hasTrackChange As for addPlaylist.
   */
  needsWholePlaylist(delta, hasTrackChange) {
    return this.#isFinal || hasTrackChange || delta.includes("#EXT-X-DISCONTINUITY\n");
  }

  /**
   * @param {string} text The playlist of a rendition.
   * @param {boolean} hasTrackChange The newest segment has other tracks than the replay.
   */
  addPlaylist(text, hasTrackChange) {
    this.#isFinal ||= hasTrackChange;
    const fragments = this.#isFinal || !text.includes("#EXT-X-DISCONTINUITY\n") ? [] : parseMediaPlaylist(text, "").fragments;
    for (const [index, { cc: discontinuity }] of fragments.entries()) {
      // A stream begins with a discontinuity, after the gap that stands for the previous stream's end.
      if (discontinuity > this.#lastDiscontinuity && fragments[index - 1]?.gap) {
        this.#isFinal = true;
        return;
      }
      this.#lastDiscontinuity = Math.max(this.#lastDiscontinuity, discontinuity);
    }
    // hls.js never reloads an ended playlist, and does not play an audio track whose playlist has a later discontinuity.
    this.#isFinal ||= text.includes("#EXT-X-ENDLIST");
  }

  /**
   * @param {string} text The playlist of a rendition or track.
   * @param {boolean} shouldUpdateRemainder getRemainingSeconds is to count up to the end of text.
   */
  clipPlaylist(text, shouldUpdateRemainder) {
    const clipped = this.#isFinal ? truncatePlaylist(text, this.#lastDiscontinuity + 1) : text;
    if (shouldUpdateRemainder && clipped !== text) {
      const { edge, live } = parseMediaPlaylist(text, "");
      this.#remainder = { seconds: edge - parseMediaPlaylist(clipped, "").edge, time: performance.now(), isGrowing: live };
    }
    return clipped;
  }

  /** Estimates the distance from the boundary to the live point, or returns undefined if no playlist was clipped. */
  getRemainingSeconds() {
    const remainder = this.#remainder;
    return remainder && remainder.seconds + (remainder.isGrowing ? (performance.now() - remainder.time) / 1000 : 0);
  }
}
