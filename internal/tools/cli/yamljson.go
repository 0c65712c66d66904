package cli

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"
	"unicode"

	"go.yaml.in/yaml/v3"
)

// yamlJSON is any value in YAML, kept as JSON. Numbers keep all their digits, and what looks like a date stays text.
type yamlJSON []byte

// MarshalJSON gives null for a value that was null, or absent.
func (j yamlJSON) MarshalJSON() ([]byte, error) {
	if j == nil {
		return []byte("null"), nil
	}
	return j, nil
}

// yamlNode gets at the node that is being decoded.
type yamlNode struct{ *yaml.Node }

func (n *yamlNode) UnmarshalYAML(node *yaml.Node) error {
	n.Node = node
	return nil
}

// UnmarshalYAML leaves lists and mappings to the decoder, which follows aliases within bounds, and refuses a repeated key.
func (j *yamlJSON) UnmarshalYAML(unmarshal func(any) error) error {
	var node yamlNode
	err := unmarshal(&node)
	if err != nil {
		return err
	}
	var value any = node.Value
	switch tag := node.ShortTag(); {
	case node.Kind == yaml.MappingNode:
		var members map[string]yamlJSON
		err = unmarshal(&members)
		value = inOrderOf(node.Node, members)
	case node.Kind == yaml.SequenceNode:
		value = new([]yamlJSON)
		err = unmarshal(value)
	case node.Style == 0 && json.Valid([]byte(node.Value)):
		value = json.RawMessage(node.Value)
	case tag == "!!bool":
		err = unmarshal(&value)
	case tag == "!!int" || tag == "!!float": // 010 may be ten, eight or a code
		err = fmt.Errorf("line %d: write %s as a plain number, or in quotes if it is text", node.Line, node.Value)
	}
	if err == nil {
		*j, err = json.Marshal(value)
	}
	return err
}

// inOrderOf writes an object with its members as a mapping has them, after any that were merged into that.
func inOrderOf(mapping *yaml.Node, members map[string]yamlJSON) json.RawMessage {
	places := map[string]int{}
	for i := 0; i < len(mapping.Content); i += 2 {
		places[mapping.Content[i].Value] = i + 1
	}
	var parts []string
	for _, key := range slices.SortedFunc(maps.Keys(members), func(a, b string) int { return cmp.Or(places[a]-places[b], cmp.Compare(a, b)) }) {
		member, _ := json.Marshal(map[string]yamlJSON{key: members[key]}) // it is JSON already
		parts = append(parts, string(member[1:len(member)-1]))
	}
	return json.RawMessage("{" + strings.Join(parts, ",") + "}")
}

// toYAML writes a value as it encodes in JSON, with its keys in the same order.
func toYAML(value any) (string, error) {
	text, err := json.Marshal(value)
	if err != nil {
		return "", err
	}
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.UseNumber()
	var out strings.Builder
	encoder := yaml.NewEncoder(&out)
	encoder.SetIndent(2)
	err = encoder.Encode(nextNode(decoder))
	return out.String(), err
}

// nextNode reads one value of JSON, which must be valid.
func nextNode(decoder *json.Decoder) *yaml.Node {
	token, _ := decoder.Token()
	switch token := token.(type) {
	case json.Delim:
		node := &yaml.Node{Kind: yaml.SequenceNode}
		if token == '{' {
			node.Kind = yaml.MappingNode
		}
		for decoder.More() {
			node.Content = append(node.Content, nextNode(decoder))
		}
		_, _ = decoder.Token() // the closing bracket
		return node
	case string:
		node := &yaml.Node{Kind: yaml.ScalarNode, Tag: "!!str", Value: token}
		// The encoder's other styles would lose these.
		isOdd := func(r rune) bool { return r != '\n' && !unicode.IsPrint(r) }
		if json.Valid([]byte(token)) || token == "<<" || strings.TrimLeft(token, " \n") != token || strings.ContainsFunc(token, isOdd) {
			node.Style = yaml.DoubleQuotedStyle
		}
		return node
	case nil:
		return &yaml.Node{Kind: yaml.ScalarNode, Value: "null"}
	}
	return &yaml.Node{Kind: yaml.ScalarNode, Value: fmt.Sprint(token)}
}
