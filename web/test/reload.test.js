import assert from "node:assert/strict";
import { test } from "node:test";
import Hls, { LevelDetails } from "hls.js";
import { createLibraryEnvironment } from "./library.js";

test("hls.js resumes blocking reloads after an unchanged playlist, unless its request was blocking", async (t) => {
  const { startPlayer, waitForEngine } = createLibraryEnvironment(t);
  startPlayer();
  const { hls } = await waitForEngine();
  for (const [deliveryDirectives, expected] of [[null, true], [{ msn: 101 }, false]]) {
    const [previous, next] = [0, 1].map(() => Object.assign(new LevelDetails(""), { canBlockReload: true, endSN: 100 }));
    hls.emit(Hls.Events.LEVEL_LOADING, "", { levelInfo: { details: previous }, deliveryDirectives });
    next.reloaded(previous);
    assert.equal(next.advanced, expected);
  }
});
