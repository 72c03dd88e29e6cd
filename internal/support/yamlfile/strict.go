package yamlfile

import (
	"encoding"
	"errors"
	"fmt"
	"maps"
	"math"
	"net/netip"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"time"

	"go.yaml.in/yaml/v3"
)

var (
	yamlUnmarshalerType = reflect.TypeFor[yaml.Unmarshaler]()
	textUnmarshalerType = reflect.TypeFor[encoding.TextUnmarshaler]()
	durationType        = reflect.TypeFor[time.Duration]()
	addressType         = reflect.TypeFor[netip.AddrPort]()
	nodeType            = reflect.TypeFor[yaml.Node]()
)

var leadingZeroPattern = regexp.MustCompile(`^[-+]?0[0-9_]+$`)

var errZeroValue = errors.New("value is 0 or empty; set a value, or omit the key if it has a default")

// typeChecker compares a document with the type that it is decoded into.
type typeChecker struct {
	// rejectsZero makes null, and a scalar that decodes to its type's zero value, an error.
	rejectsZero bool
}

// checkNode reports the first value under node that does not fit targetType. Package yaml
// alone truncates fractions, skips empty list items, ignores unknown keys in Node.Decode
// and omits the line from the errors of UnmarshalText.
func (c typeChecker) checkNode(node *yaml.Node, targetType reflect.Type, keyPath string) error {
	node = resolveAlias(node)
	for targetType.Kind() == reflect.Pointer {
		targetType = targetType.Elem()
	}
	kind, pointerType := targetType.Kind(), reflect.PointerTo(targetType)
	var err error
	switch {
	case isNull(node) && c.rejectsZero:
		err = errZeroValue
	case isNull(node) || targetType == nodeType || kind == reflect.Interface:
	case pointerType.Implements(yamlUnmarshalerType):
		err = node.Decode(reflect.New(targetType).Interface())
	case pointerType.Implements(textUnmarshalerType):
		err = c.checkScalar(node, targetType)
	case kind == reflect.Struct || kind == reflect.Map:
		err = c.checkMapping(node, targetType, keyPath)
	case kind == reflect.Slice || kind == reflect.Array:
		err = c.checkSequence(node, targetType, keyPath)
	default:
		err = c.checkScalar(node, targetType)
	}
	if err == nil {
		return nil
	}
	located := convertError(err)
	if located.Line == 0 {
		located.Line = node.Line
	}
	if located.KeyPath == "" {
		located.KeyPath = keyPath
	}
	return located
}

func (c typeChecker) checkScalar(node *yaml.Node, targetType reflect.Type) error {
	if node.Kind != yaml.ScalarNode {
		return newMismatchError(node, describeType(targetType))
	}
	target := reflect.New(targetType)
	err := node.Decode(target.Interface())
	if _, isTypeError := errors.AsType[*yaml.TypeError](err); isTypeError || err != nil && targetType == addressType {
		return newMismatchError(node, describeType(targetType))
	}
	isInteger := target.Elem().CanInt() || target.Elem().CanUint()
	if err == nil && (isInteger || target.Elem().CanFloat()) && leadingZeroPattern.MatchString(node.Value) {
		return fmt.Errorf("%.80q is ambiguous between octal and decimal; remove the leading zero", node.Value)
	}
	if err == nil && isInteger && node.ShortTag() == "!!float" {
		var number float64
		if node.Decode(&number) != nil || number != math.Trunc(number) || math.IsInf(number, 0) {
			return newMismatchError(node, describeType(targetType))
		}
	}
	if err == nil && c.rejectsZero && target.Elem().IsZero() {
		return errZeroValue
	}
	return err
}

func (c typeChecker) checkSequence(node *yaml.Node, targetType reflect.Type, keyPath string) error {
	if node.Kind != yaml.SequenceNode {
		return newMismatchError(node, "a list")
	}
	for i, item := range node.Content {
		if isNull(resolveAlias(item)) {
			return NodeErrorf(item, "list item %d is empty", i)
		}
		if err := c.checkNode(item, targetType.Elem(), fmt.Sprintf("%s[%d]", keyPath, i)); err != nil {
			return err
		}
	}
	return nil
}

func (c typeChecker) checkMapping(node *yaml.Node, targetType reflect.Type, keyPath string) error {
	if node.Kind != yaml.MappingNode {
		return newMismatchError(node, "a mapping of keys to values")
	}
	fieldTypes := map[string]reflect.Type{}
	otherKeysType := collectFieldTypes(targetType, fieldTypes)
	for i := 0; i < len(node.Content); i += 2 {
		key, value := node.Content[i], node.Content[i+1]
		valueType, isKnown := fieldTypes[key.Value]
		valuePath := strings.TrimPrefix(keyPath+"."+key.Value, ".")
		switch {
		case key.ShortTag() == "!!merge" && value.Kind == yaml.SequenceNode:
			valueType, valuePath = reflect.SliceOf(targetType), keyPath
		case key.ShortTag() == "!!merge":
			valueType, valuePath = targetType, keyPath
		case !isKnown && otherKeysType != nil:
			valueType = otherKeysType
		case !isKnown:
			knownKeys := strings.Join(slices.Sorted(maps.Keys(fieldTypes)), ", ")
			return NodeErrorf(key, "unknown key %.80q; the valid keys are %s", key.Value, knownKeys)
		}
		if err := c.checkNode(value, valueType, valuePath); err != nil {
			return err
		}
	}
	return nil
}

// collectFieldTypes adds the keys of targetType to fieldTypes. It returns the type of the
// values of all other keys, or nil if targetType has no other keys.
func collectFieldTypes(targetType reflect.Type, fieldTypes map[string]reflect.Type) (otherKeysType reflect.Type) {
	if targetType.Kind() == reflect.Pointer {
		targetType = targetType.Elem()
	}
	if targetType.Kind() == reflect.Map {
		return targetType.Elem()
	}
	for field := range targetType.Fields() {
		name, options, _ := strings.Cut(field.Tag.Get("yaml"), ",")
		switch {
		case name == "-" || (!field.IsExported() && !field.Anonymous):
		case strings.Contains(options, "inline"):
			if inlineType := collectFieldTypes(field.Type, fieldTypes); inlineType != nil {
				otherKeysType = inlineType
			}
		case name == "":
			fieldTypes[strings.ToLower(field.Name)] = field.Type
		default:
			fieldTypes[name] = field.Type
		}
	}
	return otherKeysType
}

func newMismatchError(node *yaml.Node, expected string) error {
	actual := fmt.Sprintf("%.80q", node.Value)
	switch node.Kind {
	case yaml.MappingNode:
		actual = "a mapping"
	case yaml.SequenceNode:
		actual = "a list"
	default:
		if node.Style&(yaml.SingleQuotedStyle|yaml.DoubleQuotedStyle) != 0 {
			actual = "the quoted string " + actual
		}
	}
	return fmt.Errorf("expected %s, found %s", expected, actual)
}

func describeType(targetType reflect.Type) string {
	zero := reflect.Zero(targetType)
	switch {
	case targetType == durationType:
		return "a duration with a unit, such as 10s or 300ms"
	case targetType == addressType:
		return `IP:PORT, such as 10.0.0.5:7400 or "[fd00::5]:7400"`
	case reflect.PointerTo(targetType).Implements(textUnmarshalerType):
		return "a string"
	case zero.CanInt():
		return "an integer"
	case zero.CanUint():
		return fmt.Sprintf("an unsigned %d-bit integer", targetType.Bits())
	case zero.CanFloat():
		return "a number"
	case targetType.Kind() == reflect.Bool:
		return "true or false"
	default:
		return "a string"
	}
}
