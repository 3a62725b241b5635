package main

import (
	"os"
	"strings"
	"testing"

	"github.com/bolero-sports/spillway/internal/node/pki"
	"github.com/bolero-sports/spillway/internal/node/secrets"
	"github.com/bolero-sports/spillway/internal/testutil"
)

func TestExportedEdgeCertificateIsValidOnlyForTheSelectedEdges(t *testing.T) {
	w := newWorkspace(t)
	w.requireCommand("init")
	listValidNames := func(selectors ...string) (validNames []string) {
		destination := t.TempDir()
		w.requireCommand(append([]string{"secrets", "export", destination}, selectors...)...)
		for _, name := range []string{"edge-1", "edge-2", "edge-3", "unlisted"} {
			if _, err := secrets.Directory(destination).ReadNodeIdentity(pki.RoleEdge, name); err == nil {
				validNames = append(validNames, name)
			} else if !strings.Contains(err.Error(), "spillway secrets export") {
				t.Errorf("error %q does not name the remedy", err)
			}
		}
		return validNames
	}
	const anyName = "edge-1 edge-2 edge-3 unlisted"
	for selectors, expected := range map[string]string{
		"edge-2": "edge-2", "edge-1 steering edge-3": "edge-1 edge-3", "127.0.0.1": "edge-1 edge-2 edge-3", "Edge": anyName,
	} {
		if actual := strings.Join(listValidNames(strings.Fields(selectors)...), " "); actual != expected {
			t.Errorf("the export for %q is valid for %q, expected %q", selectors, actual, expected)
		}
	}
	testutil.RequireSuccess(t, os.Remove(w.getPath("secrets/authority.key")))
	if actual := strings.Join(listValidNames("edge-2"), " "); actual != anyName {
		t.Errorf("the export without authority.key is valid for %q, expected %q", actual, anyName)
	}
}
