package inventory

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/jinhae-cloud/volease/internal/membership/placement"
)

// maxTitleRowCount limits the rows with content above a header.
const maxTitleRowCount = 10

// hashValuePattern matches the cells that are no comment although they start with "#": a number, or a spreadsheet's error such as "#REF!".
var hashValuePattern = regexp.MustCompile(`^#([0-9]+|N/A|[A-Z/0]+[!?])$`)

// List is a list of volumes: one ID per line, or a table as a spreadsheet saves it.
type List struct {
	// Name is used in errors only.
	Name   string
	Reader io.Reader
}

// ReadIDs calls visit for each ID as soon as its row is complete. A list without volumes is an error.
func (l List) ReadIDs(ctx context.Context, visit func(placement.VolumeID) error) error {
	return l.readEntries(ctx, requireID, func(listed entry) error {
		id, err := listed.parseID()
		if err != nil {
			return err
		}
		return visit(id)
	})
}

func (l List) readEntries(ctx context.Context, checkFirstRow func([]string) error, visit func(entry) error) error {
	return newListReader(l, checkFirstRow).requireEntries(ctx, visit)
}

// requireEntries is readEntries for which a list without volumes is an error.
func (r *listReader) requireEntries(ctx context.Context, visit func(entry) error) error {
	err := r.readEntries(ctx, visit)
	if err == nil && r.entryCount == 0 {
		return InputError{fmt.Errorf("%s lists no volume", r.fileName)}
	}
	return err
}

// entry is one volume of a list. It has idText, or else name and locations.
type entry struct {
	position
	idText    string
	idColumn  int
	name      string
	locations []string
	// fields is the whole row, or nil if only its leading ID was read.
	fields []string
	// header is nil if the list has none.
	header *header
}

func (e entry) parseID() (placement.VolumeID, error) {
	id, err := placement.ParseVolumeID(cmp.Or(e.idText, e.name))
	if err != nil {
		return id, e.newError("%w", err)
	}
	return id, nil
}

// resolveID is parseID for an ID that must be valid in m.
func (e entry) resolveID(m *placement.Map) (placement.VolumeID, error) {
	id, err := e.parseID()
	if err != nil {
		return id, err
	}
	if _, err := m.Resolve(id); err != nil {
		return id, e.newError("%w", err)
	}
	return id, nil
}

// requireID is the listReader.checkFirstRow of a list that must have IDs.
func requireID(fields []string) error {
	_, err := placement.ParseVolumeID(fields[0])
	return err
}

// listReader finds the layout of a list in its first rows.
type listReader struct {
	*rowScanner
	// checkFirstRow returns nil if a first row without an ID is a volume, whose name is in the first column.
	checkFirstRow func(fields []string) error
	// onOtherRow is called with each row that is no entry.
	onOtherRow func(text string)
	// isImport means that no volume or name may be dropped, and that no sender waits for the answer to a row.
	isImport bool
	// isInventory means that only the ID of a row counts.
	isInventory bool

	delimiter rune
	// header is nil if the list has none.
	header *header
	// idColumn is -1 before the first ID.
	idColumn   int
	entryCount int
	// titleErrors has the reasons for which the leading rows are no entries. They are a title if a header follows.
	titleErrors []error
}

func newListReader(list List, checkFirstRow func([]string) error) *listReader {
	return &listReader{rowScanner: newRowScanner(list), checkFirstRow: checkFirstRow, onOtherRow: func(string) {}, delimiter: ',', idColumn: -1}
}

func (r *listReader) readEntries(ctx context.Context, visit func(entry) error) error {
	for r.scanRow() && ctx.Err() == nil {
		parsed, isEntry, err := r.parseRow()
		if err != nil {
			return err
		}
		if !isEntry {
			r.onOtherRow(r.text)
			continue
		}
		if r.titleErrors != nil {
			break
		}
		r.entryCount++
		if err := visit(parsed); err != nil {
			return err
		}
	}
	return cmp.Or(cmp.Or(r.titleErrors...), r.getError(), context.Cause(ctx))
}

func (r *listReader) parseRow() (parsed entry, isEntry bool, err error) {
	if r.isHeaderBelowTitle() {
		r.header = nil
	}
	isFirstRow := r.header == nil && r.entryCount == 0
	if isFirstRow {
		r.delimiter = r.detectDelimiter()
	}
	idText, needsFields := r.findLeadingID()
	if idText != "" && !needsFields {
		r.idColumn = 0
		return entry{position: r.position, idText: idText}, true, nil
	}
	if r.isIgnored(isFirstRow) {
		if r.isImport && r.isAmbiguousComment() {
			return entry{}, false, r.newError(`the row has an ID or a name, and starts with "#"; quote its first field to import it, or add a space after "#" to skip it`)
		}
		return entry{}, false, nil
	}
	if err := r.completeRow(); err != nil {
		return entry{}, false, err
	}
	if isFirstRow {
		r.delimiter = r.detectDelimiter()
	}
	fields, err := r.parseFields(r.delimiter)
	if err != nil && idText != "" {
		fields, err = r.splitBeforeQuote(), nil // The text after a leading ID need not be valid CSV.
	}
	if err != nil || cmp.Or(fields...) == "" || r.header != nil && slices.Equal(fields, r.header.fields) {
		return entry{}, false, err
	}
	if isFirstRow && !slices.ContainsFunc(fields, hasID) {
		if cause := r.checkFirstRow(fields); cause != nil {
			return entry{}, false, r.addHeaderOrTitle(fields, cause)
		}
	}
	parsed, err = r.parseEntry(fields)
	return parsed, true, err
}

// isHeaderBelowTitle reports whether the line is the header of an import, whose title, such as "Volumes", is also a heading.
func (r *listReader) isHeaderBelowTitle() bool {
	if !r.isImport || r.entryCount > 0 || r.header == nil || r.header.columnCount > 1 || strings.HasPrefix(r.text, "#") {
		return false
	}
	fields, _ := r.parseFields(r.detectDelimiter()) // parseRow reports the error.
	h := parseHeader(fields)
	return h != nil && h.columnCount > 1 && (h.locationColumns != nil || h.idColumns != nil) && !slices.ContainsFunc(fields, hasID)
}

// splitBeforeQuote returns the first field, and the further ones that end before the row's first quote.
func (r *listReader) splitBeforeQuote() []string {
	text, _, _ := strings.Cut(r.text, `"`)
	fields := strings.Split(text, string(r.delimiter))
	for index, field := range fields {
		fields[index] = strings.TrimSpace(field)
	}
	return fields[:max(1, len(fields)-1)]
}

// findLeadingID returns the ID that starts a row of one line, or "". needsFields is true if the row can have another name or a second ID.
func (r *listReader) findLeadingID() (idText string, needsFields bool) {
	if r.idColumn > 0 || r.idColumn < 0 && r.header != nil {
		return "", true
	}
	idText, rest := placement.CutVolumeID(r.text)
	switch {
	case strings.HasPrefix(strings.TrimSpace(rest), "#"):
		return idText, false
	case strings.Count(rest, `"`)%2 == 1:
		return "", true // A quoted field continues on the next line.
	}
	return idText, !r.isInventory && (r.header != nil && rest != "" || strings.Contains(rest, placement.VolumeIDPrefix))
}

// isIgnored reports whether the line is empty, a comment, or Excel's declaration of the delimiter.
func (r *listReader) isIgnored(isFirstRow bool) bool {
	line := strings.Trim(r.text, " \t\x00") // After a power loss, a file can end with zeros.
	if isFirstRow && strings.HasPrefix(line, "#"+string(r.delimiter)) {
		fields, _ := r.parseFields(r.delimiter)
		return parseHeader(fields) == nil // "#" is also the heading of row numbers.
	}
	return line == "" || line[0] == '#' && !r.beginsWithNameOfID() || isFirstRow && strings.TrimRight(line, delimiters) == "sep="
}

// isAmbiguousComment reports whether an ignored line can also be a volume's row whose first field, such as a ticket, starts with "#".
// If the rest of that field is an ID or its name, the row was commented out.
func (r *listReader) isAmbiguousComment() bool {
	fields, _ := r.parseFields(r.delimiter) // A comment need not be valid CSV.
	if len(fields) < 2 || strings.HasPrefix(fields[0], "# ") {
		return false
	}
	uncommented := strings.TrimLeft(fields[0], "#")
	switch {
	case hasID(uncommented) || slices.ContainsFunc(fields, func(field string) bool { return hasIDOfName(field, uncommented) }):
		return false
	case r.idColumn != 0 && slices.ContainsFunc(fields, hasID):
		return true
	case r.header == nil:
		return r.checkFirstRow(fields) == nil
	}
	name, locations := r.header.selectFields(fields)
	if hashValuePattern.MatchString(fields[0]) {
		return name != "" && (name != fields[0] || len(locations) > 0)
	}
	return name != "" && r.checkFirstRow(append([]string{name}, locations...)) == nil
}

// beginsWithNameOfID reports whether the first field is the name in another field's ID. A spreadsheet does not quote a leading "#".
func (r *listReader) beginsWithNameOfID() bool {
	fields, _ := r.parseFields(r.delimiter) // A comment need not be valid CSV.
	return slices.ContainsFunc(fields, func(field string) bool { return hasIDOfName(field, fields[0]) })
}

func hasIDOfName(field, name string) bool {
	idText, _ := placement.CutVolumeID(field)
	return idText != "" && bytes.Equal(normalizeName(placement.AppendVolumeName(nil, idText)), normalizeName([]byte(name)))
}

func hasID(field string) bool {
	idText, _ := placement.CutVolumeID(field)
	return idText != ""
}

// addHeaderOrTitle handles a leading row that is no entry because of cause.
func (r *listReader) addHeaderOrTitle(fields []string, cause error) error {
	if r.header = parseHeader(fields); r.header != nil {
		r.titleErrors = nil
		if columns := r.header.nameColumns; len(columns) > 1 {
			return r.newError("columns %d and %d both have the heading of the volumes' names; rename one", columns[0]+1, columns[1]+1)
		}
		return nil
	}
	r.titleErrors = append(r.titleErrors, r.newError("%w", cause))
	// A single word is rather a wrong ID, whose sender may be waiting for an answer.
	if len(r.titleErrors) > maxTitleRowCount || !r.isImport && !strings.ContainsFunc(strings.TrimSpace(r.text), isSeparator) {
		return r.titleErrors[0]
	}
	return nil
}

func (r *listReader) parseEntry(fields []string) (entry, error) {
	parsed := entry{position: r.position, fields: fields, header: r.header}
	switch columns := r.findIDColumns(fields); {
	case len(columns) > 1:
		return parsed, r.newError(`columns %d and %d both contain IDs; give the volumes' own the heading "volume_id"`, columns[0]+1, columns[1]+1)
	case len(columns) == 1:
		r.idColumn, parsed.idColumn = columns[0], columns[0]
		idText, _ := placement.CutVolumeID(fields[r.idColumn])
		parsed.idText = cmp.Or(idText, fields[r.idColumn])
		if idText != "" && !r.isInventory {
			return parsed, r.checkSingleVolume(parsed)
		}
	case r.header != nil:
		parsed.name, parsed.locations = r.header.selectFields(fields)
	default:
		parsed.name, parsed.locations = fields[0], removeEmptyFields(fields[1:])
	}
	return parsed, nil
}

// checkSingleVolume refuses a row that identifies another volume besides that of its ID.
func (r *listReader) checkSingleVolume(listed entry) error {
	idName := string(placement.AppendVolumeName(nil, listed.idText))
	rest := strings.TrimLeftFunc(strings.ReplaceAll(listed.fields[listed.idColumn], listed.idText, ""), isSeparator)
	if hasID(rest) && (!hasID(idName) || !strings.HasPrefix(rest, idName)) {
		return r.newError("column %d contains two IDs; give each volume its own row", listed.idColumn+1)
	}
	if r.header == nil {
		return nil
	}
	// Only an import needs the name beside an ID that has the heading of IDs: the inventory finds an ID by the name in it.
	hasIDHeading := slices.Contains(r.header.idColumns, listed.idColumn)
	if hasIDHeading && !r.isImport || !hasIDHeading && slices.Contains(r.header.volumeColumns, listed.idColumn) {
		return nil
	}
	name, _ := r.header.selectFields(listed.fields)
	isEmpty := func(column int) bool { return column >= len(listed.fields) || listed.fields[column] == "" }
	if name == "" && !hasIDHeading && slices.ContainsFunc(slices.Concat(r.header.volumeColumns, r.header.nameColumns), isEmpty) {
		return r.newError(`the volume's own cell is empty; if column %d has its ID, give that column the heading "volume_id"`, listed.idColumn+1)
	}
	if name == "" || name == listed.fields[listed.idColumn] || hasIDOfName(listed.idText, name) || name == strconv.Quote(idName) {
		return nil
	}
	if _, err := listed.parseID(); err != nil {
		return err
	}
	advice := fmt.Sprintf(`if that is the row's own ID, give column %d the heading "lease"; otherwise the row needs an empty cell under "volume_id"`, listed.idColumn+1)
	if hasIDHeading {
		advice = fmt.Sprintf("correct the name, or change the heading of column %d if it does not contain the volumes' names", r.header.nameColumns[0]+1)
	}
	return r.newError("the row has the name %.80q, but its ID has the name %.80q; %s", name, idName, advice)
}

// findIDColumns returns the columns that may contain the ID of a row. The heading "id" alone is no evidence, because it often has row numbers.
func (r *listReader) findIDColumns(fields []string) (columns []int) {
	for index, field := range fields {
		isHeaded := r.header != nil && slices.Contains(r.header.idColumns, index)
		switch {
		case isHeaded && (strings.HasPrefix(field, placement.VolumeIDPrefix) || index == r.idColumn && field != ""):
			return []int{index}
		case isHeaded && field == "":
			// An ID in another column can be that of another volume.
			name, _ := r.header.selectFields(fields)
			if other := slices.IndexFunc(fields, func(field string) bool { return hasIDOfName(field, name) }); other >= 0 {
				return []int{other}
			}
			return nil
		case hasID(field):
			columns = append(columns, index)
		}
	}
	if len(columns) < 2 {
		return columns
	}
	// A volume's name can begin with the ID of another volume.
	columns = slices.DeleteFunc(columns, func(column int) bool {
		return slices.ContainsFunc(fields, func(field string) bool { return hasIDOfName(field, fields[column]) })
	})
	return slices.CompactFunc(columns, func(a, b int) bool { return fields[a] == fields[b] })
}
