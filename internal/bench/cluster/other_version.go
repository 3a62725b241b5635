package cluster

import (
	"errors"
	"maps"
	"os"
	"reflect"

	"go.yaml.in/yaml/v3"

	"github.com/bolero-sports/spillway/internal/config"
	"github.com/bolero-sports/spillway/internal/system/tcptuning"
)

// AllowLargeBursts is tcptuning.AllowLargeBursts in the calling thread's network namespace. It does nothing with
// Options.HasDefaultTCP, or for an earlier version, which may not limit its bursts.
func (c *Cluster) AllowLargeBursts() (restore func() error, err error) {
	if c.options.HasDefaultTCP || c.options.MayBeEarlierVersion {
		return func() error { return nil }, nil
	}
	return tcptuning.AllowLargeBursts()
}

// writeConfig leaves out the defaults for an earlier version, which would refuse the keys that it does not know.
func (c *Cluster) writeConfig(path string, deployment *config.Config) error {
	if !c.options.MayBeEarlierVersion {
		return config.Write(path, deployment)
	}
	document, documentErr := convertToDocument(deployment)
	defaults, defaultsErr := convertToDocument(config.NewDefault())
	removeDefaults(document, defaults)
	text, err := yaml.Marshal(document)
	return errors.Join(documentErr, defaultsErr, err, os.WriteFile(path, text, 0o644))
}

func convertToDocument(deployment *config.Config) (document map[string]any, err error) {
	text, err := yaml.Marshal(deployment)
	if err != nil {
		return nil, err
	}
	err = yaml.Unmarshal(text, &document)
	return document, err
}

func removeDefaults(document, defaults map[string]any) {
	maps.DeleteFunc(document, func(key string, value any) bool { return reflect.DeepEqual(value, defaults[key]) })
	for key, value := range document {
		section, _ := value.(map[string]any)
		sectionDefaults, _ := defaults[key].(map[string]any)
		removeDefaults(section, sectionDefaults)
	}
}
