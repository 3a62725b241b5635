import assert from "node:assert/strict";
import { test } from "node:test";
import { describeTracks } from "../page/text.js";

test("a menu names the language of a track that has no name of its own", () => {
  const tracks = [["audio_3", "es"], ["audio_4", "en"], ["stream_5", "en"], ["Stadium sound", "en"], ["audio_7", "und"], ["audio_8", "not a tag"], ["de", "de"]];
  assert.deepEqual(
    describeTracks(tracks.map(([name, language]) => ({ name, language })), "Audio"),
    ["Español", "English", "English 2", "Stadium sound", "Audio", "Audio 2", "Deutsch"],
  );
});
