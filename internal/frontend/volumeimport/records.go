package volumeimport

import (
	"bufio"
	"context"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"strings"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// InputError is a defect in the list or in the ID file.
type InputError struct{ error }

// record is one line of a CSV file, without the whitespace around its fields.
type record struct {
	fileName   string
	lineNumber int
	fields     []string
}

func (r record) newError(format string, arguments ...any) error {
	return InputError{fmt.Errorf("%s:%d: %w", r.fileName, r.lineNumber, fmt.Errorf(format, arguments...))}
}

// readRecords calls visit for each line that is neither empty nor a comment. It parses each line
// separately, so that an unclosed quote cannot merge volumes or exceed the scanner's size limit.
func readRecords(ctx context.Context, fileName string, input io.Reader, visit func(record) error) error {
	scanner := bufio.NewScanner(transform.NewReader(input, unicode.BOMOverride(transform.Nop)))
	lineReader := bufio.NewReader(nil)
	current := record{fileName: fileName}
	for scanner.Scan() && ctx.Err() == nil {
		current.lineNumber++
		line := strings.TrimSpace(scanner.Text())
		if strings.Contains(line, "\r") {
			return current.newError("line contains a carriage return; expected LF or CRLF line endings")
		}
		if index := strings.IndexFunc(line, isControlCharacter); index >= 0 {
			return current.newError("line contains the control character %+.1q", line[index:])
		}
		if strings.Trim(line, ", \t") == "" || line[0] == '#' {
			continue
		}
		lineReader.Reset(strings.NewReader(movePaddingIntoQuotes(line)))
		var err error
		current.fields, err = parseFields(lineReader)
		if err != nil {
			return current.newError("%w", err)
		}
		if err := visit(current); err != nil {
			return err
		}
	}
	if errors.Is(scanner.Err(), bufio.ErrTooLong) {
		current.lineNumber++
		return current.newError("line exceeds the limit of %d bytes", bufio.MaxScanTokenSize)
	}
	return errors.Join(scanner.Err(), context.Cause(ctx))
}

// isControlCharacter includes the byte order mark that concatenating two files leaves in a name.
func isControlCharacter(r rune) bool { return r < ' ' && r != '\t' || r == '\ufeff' }

// movePaddingIntoQuotes moves whitespace between a closing quote and a comma, which encoding/csv rejects,
// into the field, where parseFields trims it. The column numbers of errors remain valid.
func movePaddingIntoQuotes(line string) string {
	segments := strings.Split(line, `"`)
	// The segments with an even index are outside quotes.
	for index := 2; index < len(segments); index += 2 {
		if padding, _, hasComma := strings.Cut(segments[index], ","); hasComma && strings.TrimSpace(padding) == "" {
			segments[index-1] += padding
			segments[index] = segments[index][len(padding):]
		}
	}
	return strings.Join(segments, `"`)
}

func parseFields(line *bufio.Reader) ([]string, error) {
	parser := csv.NewReader(line)
	parser.TrimLeadingSpace = true
	fields, err := parser.Read()
	if parseErr, ok := errors.AsType[*csv.ParseError](err); ok {
		return nil, fmt.Errorf("column %d: %w", parseErr.Column, parseErr.Err)
	}
	for index, field := range fields {
		fields[index] = strings.TrimSpace(field)
	}
	return fields, err
}
