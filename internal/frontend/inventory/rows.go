package inventory

import (
	"bufio"
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"slices"
	"strings"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/jinhae-cloud/volease/internal/membership/placement"
)

const (
	maxRowSize = 64 << 10
	// delimiters is in the order of preference.
	delimiters = ",;\t|"
)

// InputError is a defect in a list or in the inventory file.
type InputError struct{ error }

// position is where a row begins.
type position struct {
	fileName   string
	lineNumber int
}

func (p position) newError(format string, arguments ...any) error {
	return InputError{fmt.Errorf("%s:%d: %w", p.fileName, p.lineNumber, fmt.Errorf(format, arguments...))}
}

// rowScanner reads the rows of a CSV file one line at a time, so that its caller can skip comments and choose the delimiter.
type rowScanner struct {
	lines     *bufio.Scanner
	lineCount int
	// text has the lines of the current row, unchanged.
	text string
	position
	fieldInput bufio.Reader
}

func newRowScanner(list List) *rowScanner {
	lines := bufio.NewScanner(transform.NewReader(list.Reader, unicode.BOMOverride(transform.Nop)))
	lines.Buffer(make([]byte, maxRowSize), maxRowSize)
	lines.Split(splitLine)
	return &rowScanner{lines: lines, position: position{fileName: list.Name}}
}

// splitLine is bufio.ScanLines for which a single carriage return also ends a line.
func splitLine(data []byte, isAtEOF bool) (advance int, line []byte, err error) {
	advance, line, err = bufio.ScanLines(data, isAtEOF)
	searched := line
	if advance == 0 {
		searched = bytes.TrimSuffix(data, []byte("\r"))
	}
	if index := bytes.IndexByte(searched, '\r'); index >= 0 {
		return index + 1, data[:index], nil
	}
	return advance, line, err
}

// scanRow advances to the first line of the next row, and reports whether there is one.
func (s *rowScanner) scanRow() bool {
	s.lineCount++
	s.lineNumber = s.lineCount
	hasLine := s.lines.Scan()
	s.text = s.lines.Text()
	return hasLine
}

func (s *rowScanner) getError() error {
	if errors.Is(s.lines.Err(), bufio.ErrTooLong) {
		return s.newError("line exceeds the limit of %d bytes", maxRowSize)
	}
	return s.lines.Err()
}

// completeRow adds the further lines of a quoted field to the row.
func (s *rowScanner) completeRow() error {
	for quoteCount := strings.Count(s.text, `"`); quoteCount%2 == 1; s.lineCount++ {
		if len(s.text) > maxRowSize || !s.lines.Scan() {
			return s.newError("a quote is not closed")
		}
		quoteCount += bytes.Count(s.lines.Bytes(), []byte(`"`))
		s.text += "\n" + s.lines.Text()
	}
	if index := strings.IndexFunc(s.text, func(r rune) bool { return r != '\n' && isControlCharacter(r) }); index >= 0 {
		return s.newError("line contains the control character %+.1q", s.text[index:])
	}
	return nil
}

// isControlCharacter includes the byte order mark that concatenating two files leaves in a name.
func isControlCharacter(r rune) bool { return r < ' ' && r != '\t' || r == '\ufeff' }

// detectDelimiter returns the delimiter after a leading ID, or else the one that divides the row into the most fields with content.
func (s *rowScanner) detectDelimiter() rune {
	if idText, rest := placement.CutVolumeID(s.text); idText != "" && strings.IndexAny(rest, delimiters) == 0 {
		return rune(rest[0])
	}
	best, bestCount := rune(delimiters[0]), 0
	for _, delimiter := range delimiters {
		fields, _ := s.parseFields(delimiter)
		if count := len(removeEmptyFields(fields)); len(fields) > 1 && count > bestCount {
			best, bestCount = delimiter, count
		}
	}
	return best
}

func removeEmptyFields(fields []string) []string {
	return slices.DeleteFunc(slices.Clone(fields), func(field string) bool { return field == "" })
}

// parseFields returns the fields of a complete row, without the whitespace around them.
func (s *rowScanner) parseFields(delimiter rune) ([]string, error) {
	fields := strings.Split(s.text, string(delimiter))
	if strings.Contains(s.text, `"`) {
		s.fieldInput.Reset(strings.NewReader(trimAroundQuotes(s.text, delimiter)))
		parser := csv.NewReader(&s.fieldInput)
		parser.Comma = delimiter
		var err error
		if fields, err = parser.Read(); err != nil {
			return nil, s.newError("field %d: %w", len(fields)+1, errors.Unwrap(err))
		}
	}
	for index, field := range fields {
		fields[index] = strings.TrimSpace(field)
	}
	return fields, nil
}

// trimAroundQuotes removes the whitespace between a quoted field and a delimiter, which encoding/csv rejects.
func trimAroundQuotes(row string, delimiter rune) string {
	segments := strings.Split(row, `"`)
	padding := strings.ReplaceAll(" \t", string(delimiter), "")
	// The segments with an even index are outside quotes. An empty one between two others is an escaped quote.
	for index := 0; index < len(segments); index += 2 {
		if trimmed := strings.Trim(segments[index], padding); trimmed != "" || index == 0 || index == len(segments)-1 {
			segments[index] = trimmed
		}
	}
	return strings.Join(segments, `"`)
}
