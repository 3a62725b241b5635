package sandbox

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/google/renameio/v2"
	"go.yaml.in/yaml/v3"

	"github.com/bolero-sports/spillway/internal/operations"
	"github.com/bolero-sports/spillway/test/campaign/record"
)

const drainDeadline = 30 * time.Second

// beginOperatorStep follows docs/guides/operations.md.
func (n *Node) beginOperatorStep(kind record.FaultKind, random *rand.Rand) (undoFunc, error) {
	switch kind {
	case record.FaultRestart:
		n.restartCount++
		n.sandbox.expectSuccess("restart", n.Name)
		return undoNothing, nil
	case record.FaultDrain:
		return n.drainEdge(), nil
	case record.FaultDrainedRuleFlush:
		return n.drainEdge(), n.flushRules()
	case record.FaultRemoval:
		if random.IntN(2) == 0 {
			n.drainEdge()
		}
		return n.removeEdge()
	case record.FaultRefusedReload:
		return n.sandbox.reloadWrongFile(renameRegions, "restart", string(record.RoleEdge), string(record.RoleSteering))
	case record.FaultRevertedReload:
		return n.sandbox.reloadWrongFile(n.changePeerPorts, "have returned to their previous configuration", n.Name)
	default:
		return nil, fmt.Errorf("fault kind %q is no step of the operator", kind)
	}
}

// expectSuccess records a failure of the command, and lets the campaign continue.
func (s *Sandbox) expectSuccess(arguments ...string) {
	if err := s.runSpillway(arguments...); err != nil {
		s.recorder.AddFailure("%v", err)
	}
}

// remainingViewers matches the errors of a drain whose viewers have found no other edge.
var remainingViewers = regexp.MustCompile(`sessions cut off at the deadline|viewers remain|still redirects`)

// drainEdge accepts remaining viewers only if the region lacks room, which a surge that fits the whole deployment can cause.
func (n *Node) drainEdge() undoFunc {
	lackedRoom := make(chan bool, 1)
	inspection := time.AfterFunc(drainDeadline/2, func() { lackedRoom <- n.countRegionViewers() > (edgesPerRegion-1)*maxViewers })
	err := n.sandbox.runSpillway("drain", n.Name, "--deadline", drainDeadline.String())
	if isFull := !inspection.Stop() && <-lackedRoom; err != nil && (!isFull || !remainingViewers.MatchString(err.Error())) {
		n.sandbox.recorder.AddFailure("%v", err)
	}
	return func() error { return n.sandbox.runSpillway("drain", n.Name, "--cancel") }
}

// countRegionViewers omits the edges that do not answer.
func (n *Node) countRegionViewers() (count int) {
	// The command fails while an edge drains, and still prints the statuses.
	output, _ := exec.Command(n.sandbox.GetExecutable(), "status", "--json", n.Region, "--config", n.sandbox.GetConfigPath()).Output()
	var statuses []operations.NodeStatus
	_ = json.Unmarshal(output, &statuses)
	for _, status := range statuses {
		if status.DecodeDetails(); status.Edge != nil {
			count += status.Edge.ViewerCount
		}
	}
	return count
}

// editConfig rewrites the file with the changes that editRegion makes to each region.
func (s *Sandbox) editConfig(editRegion func(region map[string]any)) (restore undoFunc, err error) {
	original, err := os.ReadFile(s.GetConfigPath())
	if err != nil {
		return nil, err
	}
	var settings map[string]any
	if err := yaml.Unmarshal(original, &settings); err != nil {
		return nil, err
	}
	for _, region := range settings["regions"].([]any) {
		editRegion(region.(map[string]any))
	}
	text, err := yaml.Marshal(settings)
	if err != nil {
		return nil, err
	}
	return func() error { return renameio.WriteFile(s.GetConfigPath(), original, 0o600) }, renameio.WriteFile(s.GetConfigPath(), text, 0o600)
}

func renameRegions(region map[string]any) { region["name"] = fmt.Sprint("renamed-", region["name"]) }

func (n *Node) changePeerPorts(region map[string]any) {
	for _, peer := range slices.Concat(region["shields"].([]any), region["steering"].([]any), region["edges"].([]any)) {
		if entry := peer.(map[string]any); entry["name"] != n.Name {
			entry["address"] = strings.Replace(entry["address"].(string), ":"+nodePort, ":"+unusedPort, 1)
		}
	}
}

// reloadWrongFile expects `spillway reload` to fail with expectedMessage. The fault's end restores the file, and reloads only after another result.
func (s *Sandbox) reloadWrongFile(editRegion func(region map[string]any), expectedMessage string, selectors ...string) (undoFunc, error) {
	restore, err := s.editConfig(editRegion)
	if err != nil {
		return nil, err
	}
	if err = s.runSpillway(append([]string{"reload"}, selectors...)...); err != nil && strings.Contains(err.Error(), expectedMessage) {
		return restore, nil
	}
	s.recorder.AddFailure("the reload of a wrong file on %v returned %v, expected an error with %q", selectors, err, expectedMessage)
	return func() error { return runSteps(restore, func() error { return s.runSpillway("reload", "--force") }) }, nil
}

// removeEdge leaves the supervisor running, and returns the function that adds the edge again.
func (n *Node) removeEdge() (undoFunc, error) {
	restore, err := n.sandbox.editConfig(func(region map[string]any) {
		region["edges"] = slices.DeleteFunc(region["edges"].([]any), func(edge any) bool { return edge.(map[string]any)["name"] == n.Name })
	})
	if err != nil {
		return nil, err
	}
	reloadAfter := func(steps ...func() error) error {
		err := runSteps(steps...)
		if err == nil {
			n.sandbox.expectSuccess("reload")
		}
		return err
	}
	return func() error { return reloadAfter(restore, n.reloadSupervisor, n.waitUntilListening) }, reloadAfter(n.reloadSupervisor)
}

func (n *Node) reloadSupervisor() error {
	child := n.running.Load()
	if child == nil {
		return fmt.Errorf("%s is not running", n.Name)
	}
	return child.Signal(syscall.SIGHUP)
}

// waitUntilListening waits for a process that answers the operator and is not stopping, whether or not it is ready.
func (n *Node) waitUntilListening() (err error) {
	for deadline := time.Now().Add(readinessTimeout); time.Now().Before(deadline); time.Sleep(time.Second) {
		if err = n.sandbox.runSpillway("drain", n.Name, "--cancel"); err == nil {
			break
		}
	}
	return err
}
