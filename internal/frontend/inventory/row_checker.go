package inventory

import (
	"fmt"
	"slices"
	"strings"

	"github.com/jinhae-cloud/volease/internal/membership/placement"
)

// rowChecker refuses the rows of one list for which a new ID could be a second one, or could lack a replica's pod.
type rowChecker struct {
	m           *placement.Map
	suffixStart string
	// idRows has for each column a row with its ID there, and textRows one that got a new ID although it has text there.
	idRows, textRows map[int]entry
}

func newRowChecker(m *placement.Map) *rowChecker {
	return &rowChecker{m, placement.FormatSuffixStart(m.ClusterID), map[int]entry{}, map[int]entry{}}
}

func (c *rowChecker) checkRowWithID(listed entry) error {
	return c.recordRow(c.idRows, listed.idColumn, listed)
}

// checkRowWithoutID returns nil if listed may get a new ID.
func (c *rowChecker) checkRowWithoutID(listed entry) error {
	for column, field := range listed.fields {
		if c.resemblesID(field) && !listed.refersToOtherVolume(field) {
			return listed.newError(`%s resembles an ID, so the volume may have one; give it unchanged under the heading "volume_id"`, listed.describeField(column))
		}
		if h := listed.header; h == nil || field == "" || slices.Contains(h.nameColumns, column) || h.isLocationColumn(column) {
			continue
		}
		if listed.header.namesVolumeID && slices.Contains(listed.header.idColumns, column) {
			return listed.newError("%s is no ID; leave it empty for a new ID, or rename the column", listed.describeField(column))
		}
		if c.hasOtherLocation(field, listed.locations) {
			return listed.newError(`%s is a location; give the column a heading such as "replica2", or remove it`, listed.describeField(column))
		}
		if err := c.recordRow(c.textRows, column, listed); err != nil {
			return err
		}
	}
	return nil
}

// recordRow fails once a column has both an ID and other text, in either order.
func (c *rowChecker) recordRow(rows map[int]entry, column int, listed entry) error {
	if _, isRecorded := rows[column]; isRecorded {
		return nil
	}
	rows[column] = listed
	idRow, hasIDRow := c.idRows[column]
	if textRow, hasTextRow := c.textRows[column]; hasIDRow && hasTextRow {
		return textRow.newError("%s is no ID, but line %d has its ID in that column; leave it empty for a new ID", textRow.describeField(column), idRow.lineNumber)
	}
	return nil
}

// resemblesID finds an ID of which either end is intact, in any case.
func (c *rowChecker) resemblesID(field string) bool {
	if !strings.Contains(field, ".") {
		clusterPrefix := c.suffixStart[1:]
		return len(field) > len(clusterPrefix) && strings.EqualFold(field[:len(clusterPrefix)], clusterPrefix)
	}
	field = strings.ToLower(field)
	return strings.HasPrefix(field, placement.VolumeIDPrefix) || strings.Contains(field, c.suffixStart)
}

// hasOtherLocation reports whether field names a rack or a pod that locations lack. A map without pods has one home, and accepts any word.
func (c *rowChecker) hasOtherLocation(field string, locations []string) bool {
	if c.m.Pods[0].Name == "" {
		return false
	}
	for word := range strings.FieldsFuncSeq(field, func(r rune) bool { return isSeparator(r) || strings.ContainsRune(`()[]{}<>"':@=`, r) }) {
		found := c.findLocation(word)
		isListed := func(location string) bool { return found == location || found == placement.GetPod(location) }
		if found != "" && !slices.ContainsFunc(locations, isListed) {
			return true
		}
	}
	return false
}

// findLocation returns the longest location of the map with which word begins, or "". A word with a slash also matches
// in lower or upper case. One without, such as the priority "P1", does not.
func (c *rowChecker) findLocation(word string) string {
	if !strings.Contains(word, "/") && !c.m.HasLocation(word) {
		return ""
	}
	for ; word != ""; word = placement.GetPod(word) {
		for _, spelling := range []string{word, strings.ToLower(word), strings.ToUpper(word)} {
			if c.m.HasLocation(spelling) {
				return spelling
			}
		}
	}
	return ""
}

// refersToOtherVolume reports whether field is the valid ID of a volume with another name, in a list that has a column for the row's own ID.
func (e entry) refersToOtherVolume(field string) bool {
	_, err := placement.ParseVolumeID(field)
	return err == nil && e.header != nil && e.header.namesVolumeID && !hasIDOfName(field, e.name)
}

func (e entry) describeField(column int) string {
	if e.header == nil || column >= e.header.columnCount {
		return fmt.Sprintf("column %d has %.100q, which", column+1, e.fields[column])
	}
	return fmt.Sprintf("column %d (%.80q) has %.100q, which", column+1, e.header.fields[column], e.fields[column])
}
