/** @import { Context } from "./types.js" */

/** @typedef {{sn: number | string, start: number, tagList: string[][], programDateTime?: number | null}} TaggedFragment */
/** @typedef {{type: string, data: Uint8Array, pts: number, duration: number}} Sample */

/** Matches the encoder's tags, and not those that structure a playlist. */
const ENCODER_TAG_PATTERN = /^EXT-(?!X-SPILLWAY-|X-(INDEPENDENT-SEGMENTS|VERSION|TARGETDURATION|MEDIA-SEQUENCE|DISCONTINUITY(-SEQUENCE)?|PROGRAM-DATE-TIME|GAP|MAP|KEY)$)/;
const MAX_DATE_RANGE_COUNT = 256;
/** Covers a replay window in which every segment has tags. */
const MAX_PENDING_SEGMENT_COUNT = 16_384;
/** A new engine repeats fewer segments than this. A longer step backwards means that the origin's numbers have started again. */
const MAX_REPEATED_SEGMENT_COUNT = 6;

/** CueQueue dispatches the encoder's playlist tags and timed metadata once, when the picture reaches them or a jump passes them. All engines of a player share it. */
export class CueQueue {
  #dispatchEvent;
  /** @type {number | undefined} The origin's number of the last segment whose tags were dispatched. */
  #lastSequence;
  /** The highest number that a playlist of any engine has listed, and that of the current engine. */
  #listedSequence = -Infinity;
  #engineSequence = -Infinity;
  /** @type {Map<number, TaggedFragment>} The segments with tags that the picture has not reached, by the origin's number. */
  #pendingSegments = new Map();
  #historyRequestCount = 0;
  /** @type {TaggedFragment | undefined} The tags that follow the last segment of a stream, with the number of its end. */
  #finalTags;
  /** @type {Sample[]} The metadata of the buffered segments. */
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
   * @param {Sample[]} samples
   * @param {number} bufferStart
   */
  addSamples(samples, bufferStart) {
    const kept = this.#samples.filter(({ type, pts }) => pts >= Math.min(bufferStart, this.#lastTime) && !samples.some((sample) => sample.type === type && Math.abs(sample.pts - pts) < 0.001));
    this.#samples = [...kept, ...samples].sort((a, b) => a.pts - b.pts);
  }

  /**
   * Keeps the tags of a playlist, whose segments can leave it before the picture reaches them.
   * @param {TaggedFragment[]} fragments
   * @param {(index: number) => number | undefined} getSequence
   * @param {() => Promise<TaggedFragment[]> | undefined} [fetchHistory] Lists the segments between the previous playlist and this one, by the origin's numbers.
   */
  addFragments(fragments, getSequence, fetchHistory) {
    const [previous, first, last] = [this.#listedSequence, ...[0, fragments.length - 1].map((index) => Number(getSequence(Number(fragments[index]?.sn))))];
    if (!(last > this.#engineSequence)) {
      return;
    }
    fragments.forEach((fragment) => this.#addSegment(Number(getSequence(Number(fragment.sn))), fragment));
    [this.#listedSequence, this.#engineSequence] = [Math.max(previous, last), last];
    const history = this.#lastSequence !== undefined && first > previous + 1 ? fetchHistory?.() : undefined;
    if (history) {
      this.#historyRequestCount++;
      history.catch(() => []).then((listed) => {
        for (const { sn, tagList, programDateTime } of listed.filter(({ sn }) => previous < Number(sn) && Number(sn) < first)) {
          this.#addSegment(Number(sn), { sn, tagList, programDateTime, start: fragments[0].start });
        }
        this.#historyRequestCount--;
      });
    }
  }

  /**
   * @param {number} sequence
   * @param {TaggedFragment} fragment
   */
  #addSegment(sequence, fragment) {
    if (sequence > (this.#lastSequence ?? -1) && fragment.tagList.some(([name]) => ENCODER_TAG_PATTERN.test(name))) {
      this.#pendingSegments.set(sequence, fragment);
    }
    if (this.#pendingSegments.size > MAX_PENDING_SEGMENT_COUNT) {
      this.#pendingSegments.delete(Number(this.#pendingSegments.keys().next().value));
    }
  }

  /**
   * Keeps the tags that no segment has carried, until the picture reaches the last segment.
   * @param {number} sequence
   * @param {string} lines
   */
  addFinalTags(sequence, lines) {
    const tagList = Array.from(lines.matchAll(/#(.+)/g), ([, line]) => line.split(":"));
    this.#finalTags = { sn: sequence, tagList, programDateTime: null, start: this.#lastTime };
  }

  /**
   * Continues on the timeline of a new engine.
   * @param {number} time The position of the previous picture on that timeline.
   */
  changeTimeline(time) {
    [this.#samples, this.#lastTime, this.#engineSequence] = [[], time, -Infinity];
    this.#pendingSegments.forEach(({ sn, tagList, programDateTime }, sequence) => this.#pendingSegments.set(sequence, { sn, tagList, programDateTime, start: Math.max(0, time) }));
  }

  /**
   * Continues at time without the events in between, after the viewer's own seek.
   * @param {number} time
   */
  seekTo(time) {
    [this.#lastSequence, this.#lastTime, this.#dateRanges, this.#listedSequence, this.#engineSequence] = [undefined, time, [], -Infinity, -Infinity];
    this.#pendingSegments.clear();
    this.#finalTags = undefined;
  }

  /**
   * @param {number} time
   * @param {number} playingIndex
   * @param {TaggedFragment[]} fragments
   * @param {(index: number) => number | undefined} getSequence
   */
  advanceTo(time, playingIndex, fragments, getSequence) {
    const sequence = Number(getSequence(playingIndex));
    if (sequence < Number(this.#lastSequence) - MAX_REPEATED_SEGMENT_COUNT) {
      this.seekTo(time);
    }
    this.addFragments(fragments, getSequence);
    const lastSequence = this.#lastSequence ?? sequence - 1;
    if (sequence > lastSequence && this.#historyRequestCount === 0) {
      this.#lastSequence = sequence;
      for (const [dueSequence, fragment] of [...this.#pendingSegments].filter(([pending]) => pending <= sequence).sort(([a], [b]) => a - b)) {
        this.#pendingSegments.delete(dueSequence);
        if (dueSequence > lastSequence) {
          this.#dispatchTags(dueSequence, fragment);
        }
      }
    }
    if (this.#finalTags && this.#historyRequestCount === 0 && (playingIndex === fragments.at(-1)?.sn || sequence > Number(this.#finalTags.sn))) {
      this.#dispatchTags(Number(this.#finalTags.sn), { ...this.#finalTags, start: time });
      this.#finalTags = undefined;
    }
    for (const { type, data, pts, duration } of this.#samples.filter(({ pts }) => this.#lastTime < pts && pts <= time)) {
      this.#dispatchEvent("metadata", { scheme: type, data, time: pts, durationSeconds: duration });
    }
    this.#lastTime = Math.max(this.#lastTime, time);
  }

  /**
   * @param {number} sequence
   * @param {TaggedFragment} fragment
   */
  #dispatchTags(sequence, { start, tagList, programDateTime }) {
    for (const tag of tagList.filter(([name]) => ENCODER_TAG_PATTERN.test(name))) {
      const line = `#${tag.join(":")}`;
      if (this.#dateRanges.includes(line)) {
        continue;
      }
      if (tag[0] === "EXT-X-DATERANGE") {
        this.#dateRanges = [...this.#dateRanges, line].slice(-MAX_DATE_RANGE_COUNT);
      }
      this.#dispatchEvent("cue", { tag: line, sequence, time: start, programTime: new Date(programDateTime ?? NaN) });
    }
  }
}
