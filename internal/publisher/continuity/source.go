package continuity

import (
	"encoding/json"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/bolero-sports/spillway/internal/media/remux"
)

var errOpaque = errors.New("AES-128 hides the media and its timestamps")

// source is one of the encoder's files, from which filler can be made. It is immutable.
// It is parsed at its first use, so that a track without a hole or a restart does not pay for that.
type source struct {
	sourceFields
	getTemplate func() (*remux.Template, error)
}

type sourceFields struct {
	// Position is the start of the file on its session's timeline.
	Position time.Duration `json:"position"`
	Keys     string        `json:"keys,omitempty"`
	InitKeys string        `json:"init_keys,omitempty"`
	Layout   uint32        `json:"layout,omitempty"`
}

// storedSource is the JSON of a source. Either Template or Error is set.
type storedSource struct {
	sourceFields
	Template *remux.Template `json:"template,omitempty"`
	Error    string          `json:"error,omitempty"`
}

// newSource takes a file of owner, whose entry begins at position and near the timestamp expectedStart.
func newSource(owner *part, original file, position, expectedStart time.Duration) *source {
	container, initSection, audioDelays := owner.container, owner.initSection, owner.shift.AudioDelays
	return &source{
		sourceFields{position + original.StartOffset, original.Keys, owner.description.InitKeys, owner.description.Layout},
		sync.OnceValues(func() (template *remux.Template, err error) {
			defer recoverError(&err)
			if original.isOpaque() {
				return nil, errOpaque
			}
			if template, err = remux.ParseTemplate(container, initSection, original.body, expectedStart); err == nil {
				template.AudioDelays = audioDelays
			}
			return template, err
		}),
	}
}

func (s *source) MarshalJSON() ([]byte, error) {
	template, err := s.getTemplate()
	if err != nil {
		return json.Marshal(storedSource{s.sourceFields, nil, err.Error()})
	}
	return json.Marshal(storedSource{s.sourceFields, template, ""})
}

func (s *source) UnmarshalJSON(data []byte) error {
	var stored storedSource
	err := json.Unmarshal(data, &stored)
	*s = source{stored.sourceFields, func() (*remux.Template, error) {
		if stored.Template == nil {
			return nil, errors.New(stored.Error)
		}
		return stored.Template, nil
	}}
	return err
}

// recoverError turns a panic into an error, so that a defect which one encoder's media exposes loses no segment.
func recoverError(err *error) {
	if value := recover(); value != nil {
		*err = fmt.Errorf("internal error: %v", value)
	}
}
