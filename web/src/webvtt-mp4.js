// hls.js cannot read WebVTT in fMP4 (ISO/IEC 14496-30).

import { findBoxes } from "./boxes.js";

/** hls.js puts the initialization section before each segment. The cues have media timestamps. */
const HEADER = "WEBVTT\nX-TIMESTAMP-MAP=LOCAL:00:00:00.000,MPEGTS:0\n\n";
/** Flags of the optional fields of the boxes tfhd and trun. */
const [BASE_OFFSET, DESCRIPTION_INDEX, DEFAULT_DURATION, DEFAULT_SIZE] = [0x1, 0x2, 0x8, 0x10];
const [DATA_OFFSET, FIRST_FLAGS, SAMPLE_FIELDS] = [0x1, 0x4, [0x100, 0x200, 0x400, 0x800]];

/** @typedef {{timescale: number, defaultDuration: number}} TextFormat */

/**
 * Returns the 32-bit fields of a box.
 * @param {Uint8Array} box
 */
function readFields(box = new Uint8Array()) {
  const view = new DataView(box.buffer, box.byteOffset, box.length);
  return Array.from({ length: box.length / 4 }, (_, index) => view.getUint32(4 * index));
}

/**
 * Removes and returns the next of fields for each of masks that flags has, and returns undefined for the others.
 * @param {number[]} fields
 * @param {number} flags
 * @param {number[]} masks
 */
function takeFields(fields, flags, masks) {
  return masks.map((mask) => (flags & mask ? fields.shift() : undefined));
}

/** @param {number} seconds */
function formatTime(seconds) {
  const milliseconds = Math.round(seconds * 1000);
  return String(Math.floor(milliseconds / 3_600_000)).padStart(2, "0") + new Date(milliseconds % 3_600_000).toISOString().slice(13, 23);
}

/**
 * @param {Uint8Array} fragment The contents of a moof box.
 * @param {Uint8Array} samples The contents of its mdat box.
 * @param {TextFormat} format
 */
function formatCues(fragment, samples, { timescale, defaultDuration }) {
  const [[headerFlags, , ...header], [timeFlags, high = 0, low = 0]] = ["tfhd", "tfdt"].map((type) => readFields(findBoxes(fragment, "traf", type)[0]));
  const [usualDuration = defaultDuration, usualSize = 0] = takeFields(header, headerFlags, [BASE_OFFSET, BASE_OFFSET, DESCRIPTION_INDEX, DEFAULT_DURATION, DEFAULT_SIZE]).slice(-2);
  let [time, offset, text] = [timeFlags >>> 24 ? high * 2 ** 32 + low : high, 0, ""];
  for (const [flags, count, ...fields] of findBoxes(fragment, "traf", "trun").map((run) => readFields(run))) {
    takeFields(fields, flags, [DATA_OFFSET, FIRST_FLAGS]);
    for (let index = 0; index < Math.min(count, samples.length); index++) {
      const [duration = usualDuration, size = usualSize] = takeFields(fields, flags, SAMPLE_FIELDS);
      for (const cue of findBoxes(samples.subarray(offset, offset + size), "vttc")) {
        const [settings, payload] = ["sttg", "payl"].map((type) => new TextDecoder().decode(findBoxes(cue, type)[0]));
        text += `${formatTime(time / timescale)} --> ${formatTime((time + duration) / timescale)} ${settings}\n${payload}\n\n`;
      }
      [time, offset] = [time + duration, offset + size];
    }
  }
  return text;
}

/** WebVTTExtractor converts the files of subtitle tracks with WebVTT in fMP4 to plain WebVTT. */
export class WebVTTExtractor {
  /** @type {(TextFormat | undefined)[]} From the latest initialization section of each track. */
  #formats = [];

  /**
   * Returns a file of any other format unchanged.
   * @param {ArrayBuffer} file
   * @param {number} trackIndex
   */
  convertFile(file, trackIndex) {
    const data = new Uint8Array(file);
    const [[media], fragments, samples] = [findBoxes(data, "moov", "trak", "mdia"), findBoxes(data, "moof"), findBoxes(data, "mdat")];
    if (media) {
      const [header, defaults] = [readFields(findBoxes(media, "mdhd")[0]), readFields(findBoxes(data, "moov", "mvex", "trex")[0])];
      const timescale = header[header[0] >>> 24 ? 5 : 3];
      const isWebVTT = findBoxes(media, "minf", "stbl", "stsd").some((entries) => findBoxes(entries.subarray(8), "wvtt").length > 0);
      this.#formats[trackIndex] = isWebVTT && timescale > 0 ? { timescale, defaultDuration: defaults[3] ?? 0 } : undefined;
    }
    const format = this.#formats[trackIndex];
    if (!format || (!media && fragments.length === 0)) {
      return file;
    }
    // hls.js takes an empty file for an error.
    return new TextEncoder().encode(media ? HEADER : fragments.map((fragment, index) => formatCues(fragment, samples[index] ?? new Uint8Array(), format)).join("") + "\n").buffer;
  }
}
