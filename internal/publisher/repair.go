package publisher

import (
	"bytes"
	"encoding/json"
	"errors"
	"slices"
	"unicode/utf8"

	"github.com/bolero-sports/spillway/internal/protocol/upload"
)

const textOmission = "text that is not UTF-8"

// repairEntry returns the error of entry.Validate, unless only the time zone or the encoding of text is at fault and it has corrected them.
func repairEntry(entry *upload.Entry) error {
	entry.ProgramTime = entry.ProgramTime.UTC()
	// The origin validates what it decodes, and JSON replaces each invalid byte with the three bytes of U+FFFD.
	decoded, err := recodeEntry(entry, string(utf8.RuneError))
	if err == nil && entry.Validate() == nil && decoded.Validate() == nil {
		return nil
	}
	if err == nil {
		decoded, err = recodeEntry(decoded, "?")
	}
	if err != nil {
		return errors.Join(err, entry.Validate())
	}
	if err := decoded.Validate(); err != nil {
		return err
	}
	if len(decoded.Omissions) < upload.MaxOmissionCount && !slices.Contains(decoded.Omissions, textOmission) {
		decoded.Omissions = append(decoded.Omissions, textOmission)
	}
	*entry = *decoded
	return entry.Validate()
}

// recodeEntry passes entry through JSON, with replacement in place of each U+FFFD that it holds.
func recodeEntry(entry *upload.Entry, replacement string) (*upload.Entry, error) {
	document, err := json.Marshal(entry)
	if err != nil {
		return nil, err
	}
	decoded := &upload.Entry{}
	return decoded, json.Unmarshal(bytes.ReplaceAll(document, []byte(string(utf8.RuneError)), []byte(replacement)), decoded)
}
