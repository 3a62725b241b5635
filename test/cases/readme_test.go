package cases

import (
	"os"
	"strings"
	"testing"

	"github.com/bolero-sports/spillway/internal/testutil"
)

func TestReadmeListsEveryScript(t *testing.T) {
	_, knownIssues, _ := strings.Cut(string(testutil.RequireValue(os.ReadFile(repositoryRoot+"/README.md"))), "\n## Known issues\n")
	for name := range listScripts(t) {
		if !strings.Contains(knownIssues, "`"+name+"`") {
			t.Errorf("the known issues of README.md lack %s", name)
		}
	}
}
