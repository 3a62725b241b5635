import assert from "node:assert/strict";
import { test } from "node:test";
import { readLink, saveLink } from "../page/link.js";

const records = new Map();
globalThis.localStorage = { getItem: (name) => records.get(name) ?? null, setItem: (name, value) => records.set(name, value) };

function openLink(fragment) {
  globalThis.location = new URL(`https://s1/player/${fragment}`);
  globalThis.history = {
    state: null,
    replaceState(state, _, hash = globalThis.location.hash) {
      [this.state, globalThis.location.hash] = [state, hash];
    },
  };
  return readLink();
}

test("a denied token does not replace the stored one", () => {
  saveLink(openLink("#channel=final&token=valid"), { state: "playing", isLive: true });
  saveLink(openLink("#channel=final&token=val"), { state: "error", error: { code: "token_invalid" }, isLive: true });
  assert.equal(openLink("#channel=final").get("token"), "valid");
});

test("a reload continues a replay", () => {
  saveLink(openLink("#channel=final&token=valid"), { state: "playing", isLive: false, behindLiveSeconds: 90.2 });
  assert.equal(readLink().get("replay"), "90s");
});
