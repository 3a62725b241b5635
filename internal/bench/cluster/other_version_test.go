package cluster

import (
	"os"
	"reflect"
	"strings"
	"testing"

	"github.com/bolero-sports/spillway/internal/config"
	"github.com/bolero-sports/spillway/internal/testutil"
)

func TestEarlierVersionGetsOnlyTheChangedSettings(t *testing.T) {
	c := createCluster(t, Options{MayBeEarlierVersion: true, Settings: []string{"edge.workers=3"}})
	if text := string(testutil.RequireValue(os.ReadFile(c.GetConfigPath()))); strings.Contains(text, "session_log") || !strings.Contains(text, "workers: 3") {
		t.Errorf("expected edge.workers and no default such as edge.session_log in:\n%s", text)
	}
	if loaded := testutil.RequireValue(config.Load(c.GetConfigPath())); !reflect.DeepEqual(loaded.Edge, c.Config.Edge) || !reflect.DeepEqual(loaded.Regions, c.Config.Regions) {
		t.Errorf("the file has %+v, expected %+v", loaded, c.Config)
	}
}
