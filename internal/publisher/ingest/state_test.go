package ingest

import (
	"encoding/json"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/bolero-sports/spillway/internal/testutil"
)

func TestEncodersPlaylistReplacesLadderOfVersion1State(t *testing.T) {
	options, _ := newTestOptions(t)
	state := testutil.RequireValue(json.Marshal(channelState{Version: 1, Ladder: []variant{{Track: "low/index.m3u8", Bitrate: 1}}}))
	testutil.RequireSuccess(t, os.WriteFile(filepath.Join(options.StateDirectory, "final.json"), state, 0o600))
	openChannel := func() *channel {
		return newChannel("final", &options, newReporter(options.Logger, prometheus.NewRegistry()), &memoryBudget{freeLength: maxHeldMemory})
	}
	testutil.RequireSuccess(t, openChannel().addUpload(upload{"master.m3u8", []byte(twoVariants), time.Now()}))
	if paths := slices.Sorted(maps.Keys(openChannel().catalog.multivariants)); !slices.Equal(paths, []string{"master.m3u8"}) {
		t.Errorf("after a restart the multivariant playlists are %q, expected only the encoder's", paths)
	}
}
