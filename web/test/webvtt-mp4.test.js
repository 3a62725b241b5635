import assert from "node:assert/strict";
import { Buffer } from "node:buffer";
import { test } from "node:test";
import { createLibraryEnvironment, readFile } from "./library.js";

/** Each of contents is a box, text, or a 32-bit number. */
function encodeBox(type, ...contents) {
  const encodeField = (field) => (typeof field === "number" ? Buffer.from(field.toString(16).padStart(8, "0"), "hex") : Buffer.from(field));
  const body = Buffer.concat([type, ...contents].map(encodeField));
  return Buffer.concat([encodeField(4 + body.length), body]);
}

test("hls.js gets WebVTT in fMP4 as plain WebVTT", async (t) => {
  const { startPlayer, waitForEngine, waitForResult } = createLibraryEnvironment(t);
  startPlayer();
  const { hls } = await waitForEngine();
  const description = encodeBox("minf", encodeBox("stbl", encodeBox("stsd", 0, 1, encodeBox("wvtt"))));
  const [silence, cue] = [encodeBox("vtte"), encodeBox("vttc", encodeBox("sttg", "line:1"), encodeBox("payl", "¡Gol!"))];
  const run = encodeBox("trun", 0x201, 2, 0, silence.length, cue.length);
  let text = "";
  for (const file of [
    encodeBox("moov", encodeBox("trak", encodeBox("mdia", encodeBox("mdhd", 0, 0, 0, 1000), description))),
    Buffer.concat([encodeBox("moof", encodeBox("traf", encodeBox("tfhd", 0xa, 1, 1, 750), encodeBox("tfdt", 1 << 24, 0, 3_600_000), run)), encodeBox("mdat", silence, cue)]),
  ]) {
    globalThis.fetch = async () => new Response(file);
    const request = { url: "https://e1/hls/first/subtitles-1/1.m4s", responseType: "arraybuffer", frag: { type: "subtitle", level: 0 } };
    text += new TextDecoder().decode(await waitForResult(readFile(hls, request)));
  }
  assert.equal(text, "WEBVTT\nX-TIMESTAMP-MAP=LOCAL:00:00:00.000,MPEGTS:1\n\n01:00:00.750 --> 01:00:01.500 line:1\n¡Gol!\n\n\n");
});
