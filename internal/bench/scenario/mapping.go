package scenario

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"go.yaml.in/yaml/v3"
)

// document collects what reading one file finds wrong. Reading continues with
// zero values after an error, so that callers need no error check per key.
type document struct {
	firstError error
	mappings   []*mapping
}

// mapping is a YAML mapping whose keys are read one by one, in any letter case.
type mapping struct {
	document *document
	path     string
	line     int
	// values and readKeys are indexed by normalized key; keys is as written.
	keys     []string
	values   map[string]*yaml.Node
	readKeys map[string]bool
}

func (d *document) fail(line int, path string, err error) {
	if d.firstError == nil {
		d.firstError = formatError(line, path, err)
	}
}

func formatError(line int, path string, err error) error {
	if path == "" {
		return fmt.Errorf("line %d: %w", line, err)
	}
	return fmt.Errorf("line %d: %s: %w", line, path, err)
}

var errRequired = errors.New("required key is missing")

// getError returns the first error. An unknown key takes precedence over a
// missing one, because a misspelled key causes both.
func (d *document) getError() error {
	if d.firstError != nil && !errors.Is(d.firstError, errRequired) {
		return d.firstError
	}
	for _, m := range d.mappings {
		for _, key := range m.keys {
			if !m.readKeys[normalizeWord(key)] {
				validKeys := strings.Join(slices.Sorted(maps.Keys(m.readKeys)), ", ")
				return formatError(m.values[normalizeWord(key)].Line, m.getPath(key), fmt.Errorf("unknown key; valid here: %s", validKeys))
			}
		}
	}
	return d.firstError
}

func (d *document) openMapping(path string, node *yaml.Node) *mapping {
	m := &mapping{document: d, path: path, line: node.Line, values: map[string]*yaml.Node{}, readKeys: map[string]bool{}}
	d.mappings = append(d.mappings, m)
	if resolveAlias(node).Kind != yaml.MappingNode {
		d.fail(node.Line, path, fmt.Errorf("must be a mapping of keys to values, got %s", describeNode(node)))
		return m
	}
	var values map[string]yaml.Node
	if err := node.Decode(&values); err != nil {
		d.fail(node.Line, path, err)
	}
	m.keys = slices.Sorted(maps.Keys(values))
	for _, key := range m.keys {
		value := values[key]
		if m.values[normalizeWord(key)] != nil {
			d.fail(value.Line, m.getPath(key), errors.New("key is repeated"))
		}
		m.values[normalizeWord(key)] = resolveAlias(&value)
	}
	return m
}

func resolveAlias(node *yaml.Node) *yaml.Node {
	if node.Kind == yaml.AliasNode {
		return node.Alias
	}
	return node
}

func describeNode(node *yaml.Node) string {
	switch resolveAlias(node).Kind {
	case yaml.MappingNode:
		return "a mapping"
	case yaml.SequenceNode:
		return "a list"
	default:
		return fmt.Sprintf("%q", resolveAlias(node).Value)
	}
}

func normalizeWord(word string) string { return strings.ToLower(strings.TrimSpace(word)) }

func (m *mapping) getPath(key string) string {
	return strings.TrimPrefix(m.path+"."+key, ".")
}

// getNode returns the value of key, or nil if it is absent or null.
func (m *mapping) getNode(key string) *yaml.Node {
	key = normalizeWord(key)
	m.readKeys[key] = true
	if node := m.values[key]; node != nil && node.ShortTag() != "!!null" {
		return node
	}
	return nil
}

func (m *mapping) hasKey(key string) bool { return m.getNode(key) != nil }

// failKey records an error at the line of key.
func (m *mapping) failKey(key, format string, arguments ...any) {
	line := m.line
	if node := m.values[normalizeWord(key)]; node != nil {
		line = node.Line
	}
	m.document.fail(line, m.getPath(key), fmt.Errorf(format, arguments...))
}

func (m *mapping) requireKey(key string) {
	if !m.hasKey(key) {
		m.failKey(key, "%w", errRequired)
	}
}

// openMapping returns the mapping under key, which is empty if key is absent.
func (m *mapping) openMapping(key string) *mapping {
	node := m.getNode(key)
	if node == nil {
		node = &yaml.Node{Kind: yaml.MappingNode, Line: m.line}
	}
	return m.document.openMapping(m.getPath(key), node)
}

// maxListLength and maxMappingCount bound the work that aliases can multiply.
const (
	maxListLength   = 10_000
	maxMappingCount = 100_000
)

func (m *mapping) listItems(key string) []*yaml.Node {
	node := m.getNode(key)
	switch {
	case node == nil:
	case node.Kind != yaml.SequenceNode:
		m.failKey(key, "must be a list, got %s", describeNode(node))
	case len(node.Content) > maxListLength:
		m.failKey(key, "must have at most %d entries, got %d", maxListLength, len(node.Content))
	case len(m.document.mappings) > maxMappingCount:
		m.failKey(key, "the scenario has more than %d mappings", maxMappingCount)
	default:
		return node.Content
	}
	return nil
}

// openList returns the mappings in the optional list under key.
func (m *mapping) openList(key string) []*mapping {
	var entries []*mapping
	for index, node := range m.listItems(key) {
		entries = append(entries, m.document.openMapping(fmt.Sprintf("%s[%d]", m.getPath(key), index), node))
	}
	return entries
}

func (m *mapping) openRequiredList(key string) []*mapping {
	m.requireKey(key)
	entries := m.openList(key)
	if len(entries) == 0 {
		m.failKey(key, "must have at least one entry")
	}
	return entries
}

// parser converts the text of a scalar. Its error says what the value must be.
type parser[T any] func(text string) (T, error)

func parseNode[T any](d *document, path string, node *yaml.Node, parse parser[T]) T {
	var zero T
	if resolveAlias(node).Kind != yaml.ScalarNode {
		d.fail(node.Line, path, fmt.Errorf("must be a single value, got %s", describeNode(node)))
		return zero
	}
	value, err := parse(strings.TrimSpace(resolveAlias(node).Value))
	if err != nil {
		d.fail(node.Line, path, fmt.Errorf("invalid value %s: %w", describeNode(node), err))
		return zero
	}
	return value
}

func readOptional[T any](m *mapping, key string, fallback T, parse parser[T]) T {
	if node := m.getNode(key); node != nil {
		return parseNode(m.document, m.getPath(key), node, parse)
	}
	return fallback
}

func readRequired[T any](m *mapping, key string, parse parser[T]) T {
	m.requireKey(key)
	var zero T
	return readOptional(m, key, zero, parse)
}
