package config

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"reflect"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode"

	"go.yaml.in/yaml/v3"
)

var commentPattern = regexp.MustCompile(`(^|[ \t])#.*`)

// decodeDocument rejects unknown and repeated keys, ambiguous numbers, and a second document.
func decodeDocument(content []byte, target any) error {
	if len(content) > MaxFileSize {
		return fmt.Errorf("file exceeds the limit of %d bytes", MaxFileSize)
	}
	decoder := yaml.NewDecoder(bytes.NewReader(content))
	var document yaml.Node
	err := decoder.Decode(&document)
	if errors.Is(err, io.EOF) {
		return errors.New("file is empty")
	}
	if err == nil {
		err = make(visitedNodes).normalizeNode(&document, reflect.TypeOf(target).Elem(), "")
	}
	if err == nil {
		err = document.Decode(target)
	}
	if err != nil {
		return explainWhitespace(content, err)
	}
	var extra any
	if err := decoder.Decode(&extra); extra != nil || (err != nil && !errors.Is(err, io.EOF)) {
		return errors.New("file contains more than one YAML document")
	}
	return nil
}

// visitedNodes bounds the work for aliases, which can repeat a node or contain themselves.
type visitedNodes map[typedNode]bool

type typedNode struct {
	node      *yaml.Node
	valueType reflect.Type
}

// normalizeNode checks the value of key, which will be decoded into valueType, and rewrites its integers in decimal.
// The decoder would read 016 as 14 and 1.024 as 1, and refuse "16".
func (visited visitedNodes) normalizeNode(node *yaml.Node, valueType reflect.Type, key string) error {
	if visited[typedNode{node, valueType}] {
		return nil
	}
	visited[typedNode{node, valueType}] = true
	children := node.Content
	switch {
	case node.Kind == yaml.ScalarNode:
		if err := normalizeScalar(node, valueType); err != nil {
			return fmt.Errorf("line %d: %s is %+q: %w", node.Line, cmp.Or(key, "the document"), node.Value, err)
		}
	case node.Kind == yaml.MappingNode:
		return visited.normalizeMapping(node, valueType)
	case node.Kind == yaml.AliasNode:
		children = []*yaml.Node{node.Alias}
	case node.Kind == yaml.SequenceNode && valueType.Kind() == reflect.Slice:
		valueType = valueType.Elem()
	}
	for _, child := range children {
		if err := visited.normalizeNode(child, valueType, key); err != nil {
			return err
		}
	}
	return nil
}

func (visited visitedNodes) normalizeMapping(node *yaml.Node, valueType reflect.Type) error {
	if valueType.Kind() != reflect.Struct {
		return nil // The decoder reports this.
	}
	fieldTypes := getFieldTypes(valueType)
	for pair := range slices.Chunk(node.Content, 2) {
		key, fieldType := pair[0], fieldTypes[pair[0].Value]
		if key.ShortTag() == "!!merge" {
			fieldType = valueType
		}
		if fieldType == nil {
			knownKeys := strings.Join(slices.Sorted(maps.Keys(fieldTypes)), ", ")
			return fmt.Errorf("line %d: field %s not found: expected one of %s", key.Line, key.Value, knownKeys)
		}
		if err := visited.normalizeNode(pair[1], fieldType, key.Value); err != nil {
			return err
		}
	}
	return nil
}

// getFieldTypes returns the types of the fields of structType by their YAML keys.
func getFieldTypes(structType reflect.Type) map[string]reflect.Type {
	fieldTypes := make(map[string]reflect.Type)
	for _, field := range reflect.VisibleFields(structType) {
		if key, _, _ := strings.Cut(field.Tag.Get("yaml"), ","); key != "" && key != "-" {
			fieldTypes[key] = field.Type
		}
	}
	return fieldTypes
}

func normalizeScalar(node *yaml.Node, valueType reflect.Type) error {
	if trimmed := strings.TrimFunc(node.Value, isInvisible); trimmed != node.Value && valueType.Kind() == reflect.String {
		return errors.New("remove the invisible character at its start or end")
	}
	value := reflect.Zero(valueType)
	if !value.CanInt() && !value.CanUint() || valueType == reflect.TypeFor[ByteSize]() || node.ShortTag() == "!!null" {
		return nil
	}
	decimal, err := NormalizeInteger(node.Value)
	if err == nil {
		node.Tag, node.Style, node.Value = "!!int", 0, decimal
	}
	return err
}

// NormalizeInteger returns the integer in text without a prefix, separators or leading zeros.
// It fails if leading zeros make the value depend on whether they mean octal.
func NormalizeInteger(text string) (string, error) {
	decimal, decimalErr := strconv.ParseInt(strings.ReplaceAll(text, "_", ""), 10, 64)
	prefixed, prefixedErr := strconv.ParseInt(text, 0, 64)
	switch {
	case decimalErr == nil && prefixedErr == nil && decimal != prefixed:
		return "", fmt.Errorf("the leading zero is ambiguous: write %d, or %d if it means octal", decimal, prefixed)
	case decimalErr == nil:
		return strconv.FormatInt(decimal, 10), nil
	case prefixedErr == nil:
		return strconv.FormatInt(prefixed, 10), nil
	}
	return "", errors.New("expected a whole number without a decimal point, thousands separator or unit, such as 1024")
}

// isInvisible reports whether character looks like a space or like nothing, but is no white space to YAML.
func isInvisible(character rune) bool {
	return character != ' ' && unicode.In(character, unicode.Zs, unicode.Cf)
}

// explainWhitespace adds the first character that an editor would show as an ordinary space to a failure of decoding.
func explainWhitespace(content []byte, failure error) error {
	for index, line := range strings.Split(strings.TrimPrefix(string(content), "\ufeff"), "\n") {
		line = strings.TrimRight(commentPattern.ReplaceAllString(line, ""), "\r")
		if indentation := line[:len(line)-len(strings.TrimLeft(line, " \t"))]; strings.Contains(indentation, "\t") {
			return fmt.Errorf("%w; line %d is indented with a tab: use spaces", failure, index+1)
		}
		for _, character := range line {
			if isInvisible(character) {
				return fmt.Errorf("%w; line %d has %U, a no-break space or another invisible character: use ordinary spaces",
					failure, index+1, character)
			}
		}
	}
	return failure
}
