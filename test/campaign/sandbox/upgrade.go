package sandbox

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"reflect"
	"time"

	"go.yaml.in/yaml/v3"

	"github.com/bolero-sports/spillway/internal/config"
	"github.com/bolero-sports/spillway/test/campaign/record"
)

// spoolFillTime is how long the publishers are cut off from the origin before they stop, so that their spools hold segments.
const spoolFillTime = 3 * time.Second

// GetExecutable returns the path of the installed executable, which Upgrade replaces.
func (s *Sandbox) GetExecutable() string { return s.options.Executable + "-installed" }

func (s *Sandbox) installExecutable(path string) error {
	return runProgram("ln", "--symbolic", "--force", path, s.GetExecutable())
}

// writeConfig writes deployment as the installed version prints it, with that version's own settings and defaults.
func (s *Sandbox) writeConfig(deployment *config.Config) error {
	settings, settingsErr := convertToMap(deployment)
	defaults, defaultsErr := convertToMap(config.NewDefault())
	removeDefaults(settings, defaults)
	text, err := yaml.Marshal(settings)
	if err := errors.Join(settingsErr, defaultsErr, err, os.WriteFile(s.GetConfigPath(), text, 0o600)); err != nil {
		return err
	}
	if text, err = exec.Command(s.GetExecutable(), "config", "--config", s.GetConfigPath()).CombinedOutput(); err != nil {
		return fmt.Errorf("print the configuration: %w: %s", err, text)
	}
	return os.WriteFile(s.GetConfigPath(), text, 0o600)
}

func convertToMap(deployment *config.Config) (settings map[string]any, err error) {
	text, err := yaml.Marshal(deployment)
	if err == nil {
		err = yaml.Unmarshal(text, &settings)
	}
	return settings, err
}

func removeDefaults(settings, defaults map[string]any) {
	for key, value := range settings {
		if reflect.DeepEqual(value, defaults[key]) {
			delete(settings, key)
		} else if section, isSection := value.(map[string]any); isSection {
			defaultSection, _ := defaults[key].(map[string]any)
			removeDefaults(section, defaultSection)
		}
	}
}

// Upgrade replaces Options.PreviousExecutable by the upgrade steps of CHANGELOG.md, and returns the time at which the previous publishers had stopped.
func (s *Sandbox) Upgrade() (stopTime time.Duration, err error) {
	steps := []func() error{func() error { return s.installExecutable(s.options.Executable) }}
	for _, role := range []record.Role{record.RoleOrigin, record.RoleShield, record.RoleEdge, record.RoleSteering} {
		for _, node := range s.ListNodes(role) {
			steps = append(steps, node.restart, func() error { return s.waitUntilReady() })
		}
	}
	if err := runSteps(append(steps, s.newStep((*Node).stopWithBacklog, record.RolePublisher))...); err != nil {
		return 0, err
	}
	stopTime = s.recorder.GetTime()
	return stopTime, runSteps(s.newStep((*Node).start, record.RolePublisher))
}

func (n *Node) restart() error {
	n.terminate()
	return n.start()
}

// stopWithBacklog stops a publisher that has segments in its spool.
func (n *Node) stopWithBacklog() error {
	reconnect, err := n.dropBothWays(n.selectDownstream(), "")
	if err != nil {
		return err
	}
	time.Sleep(spoolFillTime)
	n.terminate()
	return runSteps(n.resetConnections, reconnect)
}
