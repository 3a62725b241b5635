// Package strictyaml decodes YAML into Go values. Every error names the line, the key and the value.
//
// Unknown and duplicate keys are errors, and keys match in any letter case. Fields use the `yaml` tag
// (with ",inline" for embedded structs) and may add `required:"true"`. A float64 with `fraction:"true"` also
// accepts a percentage. A time.Duration is parsed by units.ParseDuration, and an encoding.TextUnmarshaler
// receives the text of a scalar.
package strictyaml

import (
	"bytes"
	"encoding"
	"errors"
	"fmt"
	"io"
	"os"
	"reflect"
	"strings"
	"time"

	"go.yaml.in/yaml/v3"

	"github.com/bolero-sports/spillway/internal/config/units"
)

const (
	// MaxFileSize holds about 100,000 node entries.
	MaxFileSize = 16 * units.MiB
	// maxValueCount bounds the expansion of aliases.
	maxValueCount = 2_000_000
	// maxDepth ends an alias that contains itself.
	maxDepth = 32
	// extensionPrefix begins a top-level key that is ignored, and can hold anchors.
	extensionPrefix = "x-"
)

// Defaulter is a struct whose SetDefaults method runs before its keys are decoded.
type Defaulter interface{ SetDefaults() }

// Validator is a document whose Validate method runs after decoding. Only the top-level target is validated.
// Decode adds the line to an error from Errorf, Require or Prefix.
type Validator interface{ Validate() error }

// DecodeFile decodes the file at path into target, which must be a pointer.
func DecodeFile(path string, target any) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	data, err := io.ReadAll(io.LimitReader(file, int64(MaxFileSize)+1))
	if err != nil {
		return err
	}
	if err := Decode(data, target); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

// Decode decodes one YAML document into target, which must be a pointer.
func Decode(data []byte, target any) error {
	root, err := parseDocument(data)
	if err != nil {
		return err
	}
	if err := new(decoder).decodeValue(root, reflect.ValueOf(target).Elem()); err != nil {
		return err
	}
	validator, ok := target.(Validator)
	if !ok {
		return nil
	}
	err = validator.Validate()
	if keyError, ok := errors.AsType[*KeyError](err); ok {
		keyError.Line = findLine(root, keyError.Key)
	}
	return err
}

func parseDocument(data []byte) (*yaml.Node, error) {
	if len(data) > int(MaxFileSize) {
		return nil, fmt.Errorf("the document exceeds the limit of %v", MaxFileSize)
	}
	parser := yaml.NewDecoder(bytes.NewReader(data))
	var document, extraDocument yaml.Node
	if err := parser.Decode(&document); errors.Is(err, io.EOF) {
		return nil, errors.New("the document is empty")
	} else if err != nil {
		return nil, addSyntaxHint(err)
	}
	if err := parser.Decode(&extraDocument); err != nil && !errors.Is(err, io.EOF) {
		return nil, addSyntaxHint(err)
	} else if err == nil && !isNull(extraDocument.Content[0]) {
		return nil, &KeyError{Line: extraDocument.Line, Reason: "expected one YAML document, got a second"}
	}
	return document.Content[0], nil
}

// addSyntaxHint names the usual causes of a syntax error, which are invisible in an editor or come from pasting.
func addSyntaxHint(err error) error {
	return fmt.Errorf("%w (check for uneven indentation, tabs, non-breaking spaces and Markdown fences)", err)
}

type decoder struct {
	valueCount, depth int
}

// decodeValue returns a KeyError whose Key is relative to node.
func (d *decoder) decodeValue(node *yaml.Node, target reflect.Value) error {
	d.depth++
	merged, err := d.expandMergeKeys(resolveAlias(node))
	if err == nil {
		err = d.decodeByType(merged, target)
	}
	d.depth--
	if _, isLocated := errors.AsType[*KeyError](err); err == nil || isLocated {
		return err
	}
	return &KeyError{Line: node.Line, Reason: err.Error()}
}

func (d *decoder) countValues(count int) error {
	if d.valueCount += count; d.valueCount > maxValueCount || d.depth > maxDepth {
		return fmt.Errorf("the document exceeds the limit of %d values or %d levels", maxValueCount, maxDepth)
	}
	return nil
}

func (d *decoder) decodeByType(node *yaml.Node, target reflect.Value) error {
	if err := d.countValues(1); err != nil {
		return err
	}
	switch typed := target.Addr().Interface().(type) {
	case yaml.Unmarshaler:
		return typed.UnmarshalYAML(node)
	case encoding.TextUnmarshaler:
		return decodeText(node, func(text string) error { return typed.UnmarshalText([]byte(text)) })
	case *time.Duration:
		return decodeText(node, func(text string) (err error) {
			*typed, err = units.ParseDuration(text)
			return err
		})
	}
	switch target.Kind() {
	case reflect.Pointer:
		target.Set(reflect.New(target.Type().Elem()))
		return d.decodeValue(node, target.Elem())
	case reflect.Struct:
		return d.decodeStruct(node, target)
	case reflect.Slice:
		return d.decodeSlice(node, target)
	case reflect.Map:
		return d.decodeMap(node, target)
	default:
		return decodeText(node, func(text string) error { return setScalar(target, text) })
	}
}

func (d *decoder) decodeStruct(node *yaml.Node, target reflect.Value) error {
	if err := requireKind(node, yaml.MappingNode); err != nil {
		return err
	}
	if defaulter, ok := target.Addr().Interface().(Defaulter); ok {
		defaulter.SetDefaults()
	}
	fields := listFields(target.Type())
	isDecoded := make([]bool, len(fields))
	for keyNode, valueNode := range iterateMapping(node) {
		index := findField(fields, keyNode.Value)
		if d.depth == 1 && strings.HasPrefix(keyNode.Value, extensionPrefix) {
			continue
		}
		if index < 0 {
			reason := fmt.Sprintf("unknown key with value %s; the known keys are %s",
				describeNode(valueNode), joinFieldKeys(fields))
			return &KeyError{Line: keyNode.Line, Key: keyNode.Value, Reason: reason}
		}
		if isDecoded[index] {
			return newDuplicateKeyError(keyNode, valueNode)
		}
		isDecoded[index] = true
		value := target.FieldByIndex(fields[index].indexPath)
		if fields[index].isFraction && strings.HasSuffix(strings.TrimSpace(resolveAlias(valueNode).Value), "%") {
			value = value.Addr().Convert(reflect.TypeFor[*units.Percentage]()).Elem()
		}
		if err := d.decodeValue(valueNode, value); err != nil {
			return Prefix(fields[index].key, err)
		}
	}
	for index, field := range fields {
		if field.isRequired && !isDecoded[index] {
			return &KeyError{Line: node.Line, Key: field.key, Reason: "required key is missing"}
		}
	}
	return nil
}

func (d *decoder) decodeSlice(node *yaml.Node, target reflect.Value) error {
	if err := requireKind(node, yaml.SequenceNode); err != nil {
		return err
	}
	target.SetZero()
	target.Grow(len(node.Content))
	target.SetLen(len(node.Content))
	for index, element := range node.Content {
		if err := d.decodeValue(element, target.Index(index)); err != nil {
			return Prefix(FormatIndex("", index), err)
		}
	}
	return nil
}

func (d *decoder) decodeMap(node *yaml.Node, target reflect.Value) error {
	if err := requireKind(node, yaml.MappingNode); err != nil {
		return err
	}
	if target.SetZero(); !isNull(node) {
		target.Set(reflect.MakeMap(target.Type()))
	}
	for keyNode, valueNode := range iterateMapping(node) {
		key, value := reflect.New(target.Type().Key()).Elem(), reflect.New(target.Type().Elem()).Elem()
		if err := d.decodeValue(keyNode, key); err != nil {
			return Prefix(keyNode.Value, err)
		}
		if target.MapIndex(key).IsValid() {
			return newDuplicateKeyError(keyNode, valueNode)
		}
		if err := d.decodeValue(valueNode, value); err != nil {
			return Prefix(keyNode.Value, err)
		}
		target.SetMapIndex(key, value)
	}
	return nil
}

func newDuplicateKeyError(keyNode, valueNode *yaml.Node) error {
	return &KeyError{Line: keyNode.Line, Key: keyNode.Value, Reason: "duplicate key with value " + describeNode(valueNode)}
}

func decodeText(node *yaml.Node, parse func(text string) error) error {
	if node.Kind != yaml.ScalarNode || isNull(node) {
		return fmt.Errorf("expected a single value, got %s", describeNode(node))
	}
	return parse(strings.TrimSpace(node.Value))
}
