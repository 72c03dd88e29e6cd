package yamlfile

import (
	"errors"
	"fmt"
	"regexp"
	"strconv"
	"strings"

	"go.yaml.in/yaml/v3"
)

// Error is a defect in a file's content.
type Error struct {
	FileName string // empty until Document.LocateError has set it
	Line     int    // starts at 1; 0 if unknown
	KeyPath  string // such as "acceptors[3].name"; empty if unknown
	Err      error
}

// Error returns "FILE:LINE: KEYPATH: CAUSE", without the parts that are unknown.
func (e *Error) Error() string {
	var prefix string
	switch {
	case e.FileName != "" && e.Line > 0:
		prefix = fmt.Sprintf("%s:%d: ", e.FileName, e.Line)
	case e.FileName != "":
		prefix = e.FileName + ": "
	}
	if e.KeyPath != "" {
		quoted := strconv.Quote(e.KeyPath) // a key from the file may contain control characters
		prefix += quoted[1:len(quoted)-1] + ": "
	}
	return prefix + e.Err.Error()
}

// Unwrap returns the cause.
func (e *Error) Unwrap() error { return e.Err }

// FieldErrorf returns an error about the value at keyPath, such as "acceptors[3].name".
func FieldErrorf(keyPath, format string, arguments ...any) error {
	return &Error{KeyPath: keyPath, Err: fmt.Errorf(format, arguments...)}
}

// NodeErrorf returns an error about the value node.
func NodeErrorf(node *yaml.Node, format string, arguments ...any) error {
	return &Error{Line: node.Line, Err: fmt.Errorf(format, arguments...)}
}

// libraryMessagePattern matches the first message of a syntax or type error of package yaml.
var libraryMessagePattern = regexp.MustCompile(`^yaml: (?:unmarshal errors:\s+)?(?:line (\d+): )?(.*)`)

// LocateError returns err as an *Error with the document's file name and, where err
// identifies a value, its line. It returns nil if err is nil.
func (d *Document) LocateError(err error) error {
	if err == nil {
		return nil
	}
	located := convertError(err)
	located.FileName = d.FileName
	if located.Line == 0 && located.KeyPath != "" {
		located.Line = d.FindLine(located.KeyPath)
	}
	return located
}

func convertError(err error) *Error {
	if known, ok := errors.AsType[*Error](err); ok {
		converted := *known
		return &converted
	}
	if match := libraryMessagePattern.FindStringSubmatch(err.Error()); match != nil {
		line, _ := strconv.Atoi(match[1]) // an absent line number yields 0
		return &Error{Line: line, Err: errors.New(match[2])}
	}
	return &Error{Err: err}
}

// explainSyntaxError adds the cause of err if it is a character that is hard to see. It does
// not quote the line, which may contain a secret.
func explainSyntaxError(err error, data []byte) error {
	converted := convertError(err)
	if converted.Line == 0 && strings.Contains(err.Error(), "token") {
		converted.Line = 1 // package yaml omits the number of the first line
	}
	lineNumber := 0
	for line := range strings.Lines(string(data)) {
		// The parser notices some causes one line before or after them.
		if lineNumber++; converted.Line == 0 || lineNumber < converted.Line-1 || lineNumber > converted.Line+1 {
			continue
		}
		switch {
		case strings.HasPrefix(strings.TrimLeft(line, " "), "\t"):
			return &Error{Line: lineNumber, Err: fmt.Errorf("%w; this line is indented with a tab, but YAML needs spaces", converted.Err)}
		case strings.ContainsRune(line, '\u00a0'):
			return &Error{Line: lineNumber, Err: fmt.Errorf("%w; this line contains a no-break space (U+00A0)", converted.Err)}
		}
	}
	return converted
}

// FindLine returns the line of the value at keyPath or, if that value is absent, of its
// nearest ancestor.
func (d *Document) FindLine(keyPath string) int {
	node, line := d.Root, d.Root.Line
	isSeparator := func(r rune) bool { return r == '.' || r == '[' || r == ']' }
	for _, segment := range strings.FieldsFunc(keyPath, isSeparator) {
		child, childLine := findChild(resolveAlias(node), segment)
		if child == nil {
			break
		}
		node, line = child, childLine
	}
	return line
}

func findChild(node *yaml.Node, segment string) (child *yaml.Node, line int) {
	if node.Kind == yaml.SequenceNode {
		index, err := strconv.Atoi(segment)
		if err != nil || index < 0 || index >= len(node.Content) {
			return nil, 0
		}
		return node.Content[index], node.Content[index].Line
	}
	for i := 0; i < len(node.Content); i += 2 {
		if node.Content[i].Value == segment {
			return node.Content[i+1], node.Content[i].Line
		}
	}
	return nil, 0
}
