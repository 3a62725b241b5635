/** @import { Fragment, MetadataSample } from "hls.js" */
/** @import { Context } from "./types.js" */

/** hls.js gives the tags that structure a playlist short names, so those with the full prefix are the encoder's. */
const ENCODER_TAG_PATTERN = /^EXT-(?!X-SPILLWAY-|X-INDEPENDENT-SEGMENTS)/;
const MAX_DATE_RANGE_COUNT = 256;

/** CueQueue dispatches the encoder's playlist tags and timed metadata when the picture reaches them, or a jump passes them. */
export class CueQueue {
  #dispatchEvent;
  /** @type {number | undefined} The media sequence number of the last segment whose tags were dispatched. */
  #lastIndex;
  /** @type {MetadataSample[]} The metadata of the buffered segments. */
  #samples = [];
  #lastTime = -Infinity;
  /** @type {string[]} The latest date ranges that were dispatched. A playlist repeats one once its segment has left. */
  #dateRanges = [];

  /** @param {Context["dispatchEvent"]} dispatchEvent */
  constructor(dispatchEvent) {
    this.#dispatchEvent = dispatchEvent;
  }

  /**
   * A segment that is loaded again repeats its samples.
   * @param {MetadataSample[]} samples
   * @param {number} bufferStart
   */
  addSamples(samples, bufferStart) {
    const kept = this.#samples.filter(({ pts }) => pts >= Math.min(bufferStart, this.#lastTime) && !samples.some((sample) => sample.pts === pts));
    this.#samples = [...kept, ...samples].sort((a, b) => a.pts - b.pts);
  }

  /**
   * Continues at time without the events in between, after the viewer's own seek.
   * @param {number} time
   */
  seekTo(time) {
    [this.#lastIndex, this.#lastTime, this.#dateRanges] = [undefined, time, []];
  }

  /**
   * @param {number} time
   * @param {number} playingIndex
   * @param {Pick<Fragment, "sn" | "start" | "tagList" | "programDateTime">[]} fragments
   * @param {(index: number) => number | undefined} getSequence
   */
  advanceTo(time, playingIndex, fragments, getSequence) {
    const lastIndex = this.#lastIndex ?? playingIndex - 1;
    for (const { sn, start, tagList, programDateTime } of playingIndex > lastIndex ? fragments : []) {
      for (const tag of Number(sn) > lastIndex && Number(sn) <= playingIndex ? tagList.filter(([name]) => ENCODER_TAG_PATTERN.test(name)) : []) {
        const line = `#${tag.join(":")}`;
        if (this.#dateRanges.includes(line)) {
          continue;
        }
        if (tag[0] === "EXT-X-DATERANGE") {
          this.#dateRanges = [...this.#dateRanges, line].slice(-MAX_DATE_RANGE_COUNT);
        }
        this.#dispatchEvent("cue", { tag: line, sequence: getSequence(Number(sn)), time: start, programTime: new Date(programDateTime ?? NaN) });
      }
    }
    for (const { type, data, pts, duration } of this.#samples.filter(({ pts }) => this.#lastTime < pts && pts <= time)) {
      this.#dispatchEvent("metadata", { scheme: type, data, time: pts, durationSeconds: duration });
    }
    [this.#lastIndex, this.#lastTime] = [Math.max(lastIndex, playingIndex), Math.max(this.#lastTime, time)];
  }
}
