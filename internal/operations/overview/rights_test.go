package overview

import (
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/node"
	"github.com/bolero-sports/spillway/internal/node/pki"
	"github.com/bolero-sports/spillway/internal/operations"
	"github.com/bolero-sports/spillway/internal/steering"
	"github.com/bolero-sports/spillway/internal/steering/subjects"
)

func TestStatusListsTopSubjectsAndNodesWithoutRevocations(t *testing.T) {
	newNode := func(name string, role pki.Role, version uint32, top ...subjects.Count) Node {
		status := operations.NodeStatus{Status: node.Status{Name: name, Role: role, Revocations: node.RevocationStatus{Version: version, ChangeAge: time.Minute}}}
		if role == pki.RoleSteering {
			status.Steering = &steering.Status{TopSubjects: top}
		}
		return Node{NodeStatus: status}
	}
	var text strings.Builder
	err := Build(nil, []Node{
		newNode("origin-1", pki.RoleOrigin, 2), newNode("edge-1", pki.RoleEdge, 1),
		newNode("steering-1", pki.RoleSteering, 2, subjects.Count{Subject: "family", SessionCount: 3, Limit: 4}),
		newNode("steering-2", pki.RoleSteering, 2, subjects.Count{Subject: "a\x1b\n", SessionCount: 300}, subjects.Count{Subject: "family", SessionCount: 2}),
	}).WriteText(&text)
	for _, pattern := range []string{`LIMIT\n"a\\x1b\\n" +300 +none\nfamily +3 +4\n\n`, `have not reached edge-1\.`} {
		if err != nil || !regexp.MustCompile(pattern).MatchString(text.String()) {
			t.Errorf("expected %s, got the error %v and:\n%s", pattern, err, &text)
		}
	}
}
