package strictyaml

import (
	"fmt"
	"strings"

	"go.yaml.in/yaml/v3"
)

const mergeTag = "!!merge"

// expandMergeKeys returns a mapping with the entries that its "<<" keys refer to. The mapping's own keys
// take precedence, and then those of earlier sources. Any other node is returned as it is.
func (d *decoder) expandMergeKeys(node *yaml.Node) (*yaml.Node, error) {
	if node.Kind != yaml.MappingNode {
		return node, nil
	}
	expanded := *node
	expanded.Content = nil
	var sources []*yaml.Node
	isPresent := make(map[string]bool)
	for keyNode, valueNode := range iterateMapping(node) {
		switch {
		case keyNode.Tag != mergeTag:
			expanded.Content, isPresent[strings.ToLower(keyNode.Value)] = append(expanded.Content, keyNode, valueNode), true
		case resolveAlias(valueNode).Kind == yaml.SequenceNode:
			sources = append(sources, resolveAlias(valueNode).Content...)
		default:
			sources = append(sources, valueNode)
		}
	}
	for _, source := range sources {
		merged, err := d.expandSource(resolveAlias(source))
		if err != nil {
			return nil, err
		}
		for keyNode, valueNode := range iterateMapping(merged) {
			if key := strings.ToLower(keyNode.Value); !isPresent[key] {
				expanded.Content, isPresent[key] = append(expanded.Content, keyNode, valueNode), true
			}
		}
	}
	return &expanded, nil
}

func (d *decoder) expandSource(source *yaml.Node) (*yaml.Node, error) {
	if source.Kind != yaml.MappingNode {
		return nil, fmt.Errorf("the merge key << needs a mapping or a list of mappings, got %s", describeNode(source))
	}
	d.depth++
	defer func() { d.depth-- }()
	if err := d.countValues(1 + len(source.Content)/2); err != nil {
		return nil, err
	}
	return d.expandMergeKeys(source)
}
