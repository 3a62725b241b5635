package cases

import (
	"os"
	"strings"
	"testing"

	"github.com/bolero-sports/spillway/internal/testutil"
)

func TestReadmeListsEveryScript(t *testing.T) {
	_, knownIssues, _ := strings.Cut(string(testutil.RequireValue(os.ReadFile(repositoryRoot+"/README.md"))), "\n## Known issues\n")
	for name, path := range listScripts(t) {
		symptom, _ := readSymptom(t, path)
		if isListed := strings.Contains(knownIssues, "`"+name+"`"); isListed != (symptom != "") {
			t.Errorf("%s must be among the known issues of README.md if and only if it has a symptom file, but isListed is %t", name, isListed)
		}
	}
}
