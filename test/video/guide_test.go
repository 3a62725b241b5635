package video_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/bolero-sports/spillway/internal/testutil/browsertest"
)

// countJoinsScript runs the guide's code with a stub of both players, raises 10 fatal errors, runs the timers and counts the loads.
const countJoinsScript = `(() => {
	let loadCount = 0, handleError;
	const timers = [];
	class Player {
		static Events = {};
		configure() {}
		attachMedia() {}
		attach() { return {then: (join) => join()}; }
		on(_, listener) { handleError = listener; }
		addEventListener = this.on;
		load() { loadCount++; return new Promise(() => {}); }
		loadSource = this.load;
	}
	new Function("Hls", "shaka", "video", "url", "setTimeout", "clearTimeout", %q)(
		Player, {Player, util: {Error: {Severity: {CRITICAL: 2}}}}, new EventTarget(), "", (callback) => timers.push(callback), (id) => delete timers[id - 1]);
	for (let index = 0; index < 10; index++) handleError({detail: {severity: 2}}, {fatal: true});
	timers.forEach((callback) => callback());
	return loadCount;
})()`

func TestGuideCodeJoinsOnceAfterManyErrors(t *testing.T) {
	page := browsertest.OpenPage(t, "about:blank")
	for _, player := range listStockPlayers() {
		if !strings.HasSuffix(player.name, "configured") {
			continue
		}
		if count := browsertest.Evaluate[int](page, fmt.Sprintf(countJoinsScript, player.script)); count != 2 {
			t.Errorf("%s joined %d times, expected once at its start and once after the errors", player.name, count)
		}
	}
}
