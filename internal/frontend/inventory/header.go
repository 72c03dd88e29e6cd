package inventory

import (
	"regexp"
	"slices"
	"strings"
	"unicode"
)

// The patterns match headings in lower case, without spaces and punctuation. The first of a list that matches some heading applies.
var (
	idPatterns       = []string{`^(volume|volease|lease)ids?$`, `^ids?$`}
	namePatterns     = []string{`^(volume|vol|disk)name$`, `^name$`, `^(volume|vol|disk)s?$`, `^(volume|vol|disk)id$`}
	locationPatterns = []string{`^((primary|secondary|standby)?(replica|location|rack)s?([0-9]*|[a-c]))+$`, `^replica`}
	volumePatterns   = []string{`^(volume|vol|disk|volease|lease)s?(id|uuid)?s?$`}
)

// header has the indexes of a list's known columns.
type header struct {
	fields []string
	// namesVolumeID is true if the heading of idColumns is more specific than "id".
	namesVolumeID                           bool
	idColumns, nameColumns, locationColumns []int
	// volumeColumns have a heading such as "volume" or "lease", under which an ID is that of the row's own volume.
	volumeColumns []int
	// columnCount omits the columns after the last heading.
	columnCount int
}

// parseHeader returns nil if no field is the heading of IDs or of names.
func parseHeader(fields []string) *header {
	headings := make([]string, len(fields))
	h := &header{fields: fields}
	for index, field := range fields {
		words := strings.FieldsFunc(field, func(r rune) bool { return !unicode.IsLetter(r) && !unicode.IsDigit(r) })
		if headings[index] = strings.ToLower(strings.Join(words, "")); field != "" {
			h.columnCount = index + 1
		}
	}
	h.idColumns = findColumns(headings, idPatterns)
	h.namesVolumeID = findColumns(headings, idPatterns[:1]) != nil
	h.nameColumns = findColumns(headings, namePatterns)
	h.locationColumns = findColumns(headings, locationPatterns)
	h.volumeColumns = findColumns(headings, volumePatterns)
	if h.idColumns == nil && h.nameColumns == nil {
		return nil
	}
	return h
}

func findColumns(headings, patterns []string) (columns []int) {
	for _, pattern := range patterns {
		expression := regexp.MustCompile(pattern)
		for index, heading := range headings {
			if expression.MatchString(heading) {
				columns = append(columns, index)
			}
		}
		if columns != nil {
			break
		}
	}
	return columns
}

// isLocationColumn lets the last heading also cover the columns after it.
func (h *header) isLocationColumn(index int) bool {
	return slices.Contains(h.locationColumns, min(index, h.columnCount-1))
}

// selectFields returns the name and the replica locations in a row.
func (h *header) selectFields(fields []string) (name string, locations []string) {
	for index, field := range fields {
		if slices.Contains(h.nameColumns, index) {
			name = field
		}
		if h.isLocationColumn(index) {
			locations = slices.AppendSeq(locations, strings.FieldsFuncSeq(field, isSeparator))
		}
	}
	return name, locations
}

func isSeparator(r rune) bool { return unicode.IsSpace(r) || strings.ContainsRune(delimiters, r) }
