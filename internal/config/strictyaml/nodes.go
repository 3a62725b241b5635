package strictyaml

import (
	"fmt"
	"iter"
	"strconv"
	"strings"

	"go.yaml.in/yaml/v3"
)

func resolveAlias(node *yaml.Node) *yaml.Node {
	if node.Kind == yaml.AliasNode {
		return node.Alias
	}
	return node
}

func isNull(node *yaml.Node) bool { return node.Kind == yaml.ScalarNode && node.Tag == "!!null" }

// requireKind accepts null as an empty collection, so that a section may contain only comments.
func requireKind(node *yaml.Node, kind yaml.Kind) error {
	if node.Kind == kind || isNull(node) {
		return nil
	}
	return fmt.Errorf("expected %s, got %s", describeNode(&yaml.Node{Kind: kind}), describeNode(node))
}

func describeNode(node *yaml.Node) string {
	switch {
	case node.Kind == yaml.MappingNode:
		return "a mapping"
	case node.Kind == yaml.SequenceNode:
		return "a list"
	case isNull(node):
		return "null"
	default:
		return strconv.Quote(node.Value)
	}
}

// iterateMapping yields the key and value nodes of a mapping.
func iterateMapping(node *yaml.Node) iter.Seq2[*yaml.Node, *yaml.Node] {
	return func(yield func(*yaml.Node, *yaml.Node) bool) {
		for index := 0; index+1 < len(node.Content); index += 2 {
			if !yield(node.Content[index], node.Content[index+1]) {
				return
			}
		}
	}
}

// findLine returns the line of key, or of its nearest ancestor that the document contains.
func findLine(root *yaml.Node, key string) int {
	node := root
	for _, component := range strings.FieldsFunc(key, func(r rune) bool { return r == '.' || r == '[' || r == ']' }) {
		child := findChild(resolveAlias(node), component)
		if child == nil {
			break
		}
		node = child
	}
	return node.Line
}

func findChild(node *yaml.Node, component string) *yaml.Node {
	if node.Kind == yaml.SequenceNode {
		if index, err := strconv.Atoi(component); err == nil && index >= 0 && index < len(node.Content) {
			return node.Content[index]
		}
		return nil
	}
	for keyNode, valueNode := range iterateMapping(node) {
		if strings.EqualFold(keyNode.Value, component) {
			return valueNode
		}
	}
	return nil
}
