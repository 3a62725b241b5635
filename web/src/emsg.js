// hls.js reports only the emsg boxes (ISO/IEC 23009-1) that carry ID3.

import { findBoxes } from "./boxes.js";

const ID3_SCHEME_PATTERN = /\/emsg[-/]ID3/i;
const UNKNOWN_DURATION = 0xffffffff;

/**
 * An event message. seconds counts from the segment's start if isRelative, and otherwise is a media timestamp.
 * @typedef {{type: string, data: Uint8Array, duration: number, seconds: number, isRelative: boolean}} EventMessage
 */

/**
 * Returns copies of a segment's event messages, except those with ID3 and malformed ones.
 * @param {ArrayBuffer} segment
 */
export function listEventMessages(segment) {
  return findBoxes(new Uint8Array(segment), "emsg").flatMap((body) => parseEventMessage(body.slice()) ?? []).filter(({ type }) => !ID3_SCHEME_PATTERN.test(type));
}

/**
 * Version 0 has two strings and then 16 bytes of numbers. Version 1 has 20 bytes of numbers and then the strings.
 * @param {Uint8Array} body
 * @returns {EventMessage | undefined}
 */
function parseEventMessage(body) {
  const [view, isRelative] = [new DataView(body.buffer), body[0] === 0];
  const schemeOffset = isRelative ? 4 : 24;
  const schemeEnd = body.indexOf(0, schemeOffset);
  const stringsEnd = body.indexOf(0, schemeEnd + 1) + 1;
  const [numberOffset, dataOffset] = isRelative ? [stringsEnd, stringsEnd + 16] : [4, stringsEnd];
  if (body[0] > 1 || schemeEnd < 0 || stringsEnd === 0 || dataOffset > body.length) {
    return undefined;
  }
  const [timescale, ...numbers] = [0, 4, 8, 12].map((offset) => view.getUint32(numberOffset + offset));
  const [time, duration] = isRelative ? numbers : [numbers[0] * 2 ** 32 + numbers[1], numbers[2]];
  const type = new TextDecoder().decode(body.subarray(schemeOffset, schemeEnd));
  return timescale > 0 ? { type, data: body.subarray(dataOffset), duration: duration === UNKNOWN_DURATION ? Infinity : duration / timescale, seconds: time / timescale, isRelative } : undefined;
}
