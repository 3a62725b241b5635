package strictyaml

import (
	"errors"
	"fmt"
	"strings"
)

// KeyError reports a problem with one key of a document.
type KeyError struct {
	// Line is the 1-based line of the key, or 0 if the value did not come from a file.
	Line int
	// Key is a path such as "regions[0].edges[2].capacity".
	Key string
	// Reason describes the problem and names the rejected value.
	Reason string
}

func (e *KeyError) Error() string {
	message := e.Reason
	if e.Key != "" {
		message = e.Key + ": " + message
	}
	if e.Line > 0 {
		message = fmt.Sprintf("line %d: %s", e.Line, message)
	}
	return message
}

// Errorf returns a KeyError for key. Validate methods use it so that Decode can add the line.
func Errorf(key, format string, arguments ...any) error {
	return &KeyError{Key: key, Reason: fmt.Sprintf(format, arguments...)}
}

// Require returns nil if isValid, and otherwise the error "KEY: must be REQUIREMENT, got VALUE".
// Combine several checks with cmp.Or.
func Require(isValid bool, key, requirement string, value any) error {
	if isValid {
		return nil
	}
	if text, isString := value.(string); isString {
		return Errorf(key, "must be %s, got %q", requirement, text)
	}
	return Errorf(key, "must be %s, got %v", requirement, value)
}

// Prefix attributes err to parentKey, or to a key below it if err is a KeyError. It returns nil for nil.
func Prefix(parentKey string, err error) error {
	if err == nil {
		return nil
	}
	if keyError, ok := errors.AsType[*KeyError](err); ok {
		return &KeyError{Line: keyError.Line, Key: joinKeys(parentKey, keyError.Key), Reason: keyError.Reason}
	}
	return &KeyError{Key: parentKey, Reason: err.Error()}
}

// FormatIndex returns the key of element index of the list listKey.
func FormatIndex(listKey string, index int) string { return fmt.Sprintf("%s[%d]", listKey, index) }

func joinKeys(parentKey, childKey string) string {
	if parentKey == "" || childKey == "" || strings.HasPrefix(childKey, "[") {
		return parentKey + childKey
	}
	return parentKey + "." + childKey
}
