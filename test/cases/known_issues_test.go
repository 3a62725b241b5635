package cases

import (
	"os"
	"strings"
	"testing"

	"github.com/bolero-sports/spillway/internal/testutil"
)

func TestPageOfKnownIssuesListsEveryScript(t *testing.T) {
	knownIssues := string(testutil.RequireValue(os.ReadFile(repositoryRoot + "/docs/known-issues.md")))
	for name, path := range listScripts(t) {
		symptom, _ := readSymptom(t, path)
		if isListed := strings.Contains(knownIssues, "`"+name+"`"); isListed != (symptom != "") {
			t.Errorf("%s must be in docs/known-issues.md if and only if it has a symptom file, but isListed is %t", name, isListed)
		}
	}
}
