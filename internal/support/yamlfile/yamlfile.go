// Package yamlfile is the strict reader for every YAML file that users edit.
//
// A byte order mark, CRLF line endings, blank lines and comments do not change the
// result. Unknown keys, duplicate keys, empty list items, fractions in integer fields and
// a second document are errors. Every error about the content is an [*Error] that names
// the file, the line and the cause. Input is bounded by [MaxFileSize], [MaxDepth],
// [MaxKeyCount] and [MaxNodeCount].
//
// The caller validates the decoded values, reports failures with [FieldErrorf] and passes
// them to [Document.LocateError], which adds the file and the line.
package yamlfile

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"reflect"

	"go.yaml.in/yaml/v3"
)

// Input limits.
const (
	MaxFileSize  = 4 << 20 // bytes
	MaxDepth     = 32      // nested lists and mappings
	MaxKeyCount  = 1024    // keys in one mapping
	MaxNodeCount = 1 << 20 // keys and values, with aliases expanded
)

// Document is a parsed file whose values have not necessarily been decoded.
type Document struct {
	FileName string
	// Root is the top-level value. A caller may edit the tree before Decode.
	Root *yaml.Node
}

// Load reads the file at path and decodes it into the pointer target.
func Load(path string, target any) (*Document, error) {
	data, err := ReadFile(path)
	if err != nil {
		return nil, err
	}
	return Unmarshal(path, data, target)
}

// ReadFile returns the content of the file at path, which is at most MaxFileSize bytes.
func ReadFile(path string) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	data, err := io.ReadAll(io.LimitReader(file, MaxFileSize+1))
	if err != nil {
		return nil, err
	}
	return data, checkSize(path, data)
}

// Unmarshal decodes data into the pointer target. fileName is used in errors only.
func Unmarshal(fileName string, data []byte, target any) (*Document, error) {
	document, err := Parse(fileName, data)
	if err != nil {
		return nil, err
	}
	return document, document.Decode(target)
}

// Parse checks the syntax and the limits of data. fileName is used in errors only.
func Parse(fileName string, data []byte) (*Document, error) {
	if err := checkSize(fileName, data); err != nil {
		return nil, err
	}
	document := &Document{FileName: fileName}
	decoder := yaml.NewDecoder(bytes.NewReader(data))
	for {
		var node yaml.Node
		err := decoder.Decode(&node)
		if errors.Is(err, io.EOF) {
			break
		}
		if err != nil {
			return nil, document.LocateError(explainSyntaxError(err, data))
		}
		root := node.Content[0]
		if isNull(root) {
			continue
		}
		if document.Root != nil {
			return nil, document.LocateError(NodeErrorf(root, "unexpected second YAML document"))
		}
		document.Root = root
	}
	if document.Root == nil {
		return nil, &Error{FileName: fileName, Err: errors.New("file is empty")}
	}
	remainingNodeCount := MaxNodeCount
	if err := checkLimits(document.Root, 0, &remainingNodeCount); err != nil {
		return nil, document.LocateError(err)
	}
	return document, nil
}

// Decode decodes the document into the pointer target. Fields without a key in the
// document keep their values.
func (d *Document) Decode(target any) error {
	return d.LocateError(DecodeNode(d.Root, target))
}

// RejectZeroValues returns an error for the first value that is null, 0 or an empty string. It is
// for a target whose zero fields mean that the key was omitted.
func (d *Document) RejectZeroValues(target any) error {
	return d.LocateError(typeChecker{rejectsZero: true}.checkNode(d.Root, reflect.TypeOf(target), ""))
}

// DecodeNode is the strict form of node.Decode, for use in UnmarshalYAML methods. node
// must belong to a Document.
func DecodeNode(node *yaml.Node, target any) error {
	if err := (typeChecker{}).checkNode(node, reflect.TypeOf(target), ""); err != nil {
		return err
	}
	return node.Decode(target)
}

// Marshal encodes value with two-space indentation.
func Marshal(value any) ([]byte, error) {
	var buffer bytes.Buffer
	encoder := yaml.NewEncoder(&buffer)
	encoder.SetIndent(2)
	if err := errors.Join(encoder.Encode(value), encoder.Close()); err != nil {
		return nil, err
	}
	return buffer.Bytes(), nil
}

// CheckSchema returns an error for the key "schema" unless actual equals supported.
func CheckSchema(actual, supported int) error {
	switch actual {
	case supported:
		return nil
	case 0:
		return FieldErrorf("schema", "key is missing; add \"schema: %d\"", supported)
	default:
		return FieldErrorf("schema", "version %d is not supported; this build reads version %d", actual, supported)
	}
}

func checkSize(fileName string, data []byte) error {
	if len(data) > MaxFileSize {
		return &Error{FileName: fileName, Err: fmt.Errorf("file exceeds the limit of %d bytes", MaxFileSize)}
	}
	return nil
}

func checkLimits(node *yaml.Node, depth int, remainingNodeCount *int) error {
	*remainingNodeCount--
	switch {
	case *remainingNodeCount < 0:
		return NodeErrorf(node, "document exceeds the limit of %d values", MaxNodeCount)
	case depth > MaxDepth:
		return NodeErrorf(node, "nesting exceeds the limit of %d levels", MaxDepth)
	case node.Kind == yaml.MappingNode && len(node.Content) > 2*MaxKeyCount:
		return NodeErrorf(node, "mapping exceeds the limit of %d keys", MaxKeyCount)
	case node.Kind == yaml.AliasNode:
		return checkLimits(node.Alias, depth+1, remainingNodeCount)
	}
	for _, child := range node.Content {
		if err := checkLimits(child, depth+1, remainingNodeCount); err != nil {
			return err
		}
	}
	return nil
}

func isNull(node *yaml.Node) bool {
	return node.Kind == yaml.ScalarNode && node.ShortTag() == "!!null"
}

func resolveAlias(node *yaml.Node) *yaml.Node {
	if node.Kind == yaml.AliasNode {
		return node.Alias
	}
	return node
}
