package inventory

import (
	"bufio"
	"slices"
	"strings"
	"testing"
	"testing/iotest"

	"golang.org/x/text/encoding/unicode"

	"github.com/jinhae-cloud/volease/internal/membership/placement"
)

func newList(text string) List { return List{"list.csv", strings.NewReader(text)} }

func encodeUTF16(t *testing.T, text string) string {
	t.Helper()
	encoded, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(text)
	requireNoError(t, err)
	return encoded
}

// listExports returns table, in which "^" is the delimiter, as different spreadsheets save it.
func listExports(t *testing.T, table string) (exports []string) {
	t.Helper()
	for _, delimiter := range delimiters {
		text := strings.ReplaceAll(table, "^", string(delimiter))
		withCRLF := strings.ReplaceAll(text, "\n", "\r\n")
		exports = append(exports, text, "\ufeff"+withCRLF, encodeUTF16(t, withCRLF), strings.ReplaceAll(text, "\n", "\r"), strings.TrimSuffix(text, "\n"))
	}
	return exports
}

func TestImportReadsSpreadsheetExports(t *testing.T) {
	expected := importList(t, newFile(t), sampleList, Counts{New: 2})
	for _, table := range []string{
		"disk-1^p0/r0^p0/r1\n\"tenant, disk 2\"^p1/r0^\n",
		"id^name^replica1^replica2\n1^disk-1^p0/r0^p0/r1\n2^\"tenant, disk 2\"^p1/r0^\n",
		"#^Name^Replica\n1^disk-1^p0/r0^p0/r1\n2^\"tenant, disk 2\"^p1/r0\n",
		"sep=^\nVolumes of eu1^^\n^^\nRack A^Rack B^Volume Name^Replica count^Notes\np0/r0^p0/r1^disk-1^2^\"two\nlines\"\np1/r0^^\"tenant, disk 2\"^1^\n",
		"\"name\"^\"Size, GB\"^\"replicas\"\n\"disk-1\"^\"1,5\"^\"p0/r0, p0/r1\"\nname^\"Size, GB\"^replicas\n\"tenant, disk 2\"^2^p1/r0\n",
	} {
		for _, list := range listExports(t, table) {
			if actual := importList(t, newFile(t), list, Counts{New: 2}); actual != expected {
				t.Errorf("the IDs of %q are\n%sexpected\n%s", list, actual, expected)
			}
		}
	}
}

// A map without pods accepts any word as a rack.
func TestImportWithoutPodsUsesHeaderOrRefuses(t *testing.T) {
	for list, expectedError := range map[string]string{
		"id,name,replica1,replica2\n1,db-1,r1,r2\n": "",
		"db-1,r17,r23\n":                 "",
		"1,db-1,r1,r2\n":                 `"db-1" does not resemble a rack`,
		"Bezeichnung,Ort\ndb-1,r1\n":     `"Ort" does not resemble a rack`,
		"name,size\ndb-1,100\n":          "without a location",
		"name,name,rack\ndb-1,host,r1\n": "columns 1 and 2",
	} {
		file := newFile(t)
		file.Map = buildMap(t, 1, 0)
		_, err := file.ImportList(t.Context(), ImportOptions{List: newList(list)})
		if expectedError != "" {
			requireInputError(t, err, expectedError)
		} else if ids, _ := file.ListIDs(t.Context()); err != nil || len(ids) != 1 || ids[0].Name() != "db-1" {
			t.Errorf("the import of %q gave %v and %v, expected one ID for db-1", list, ids, err)
		}
	}
}

func TestListsOfIDsAreReadAsSpreadsheetsSaveThem(t *testing.T) {
	file := newFile(t)
	first, second, parent := generateID(t, file, "a"), generateID(t, file, "b; c"), generateID(t, file, "parent")
	replacer := strings.NewReplacer("FIRST", first.String(), "SECOND", second.String(), "PARENT", parent.String())
	for _, table := range []string{
		"FIRST\nSECOND\n",
		"# list\n\n  FIRST  # one, two\nSECOND # 3.5\" disk\n",
		"FIRST^a\nSECOND^\"b; c\"\n",
		"\"FIRST\"^\"a\"\n\"SECOND\"^\"b; c\"\n",
		"ID^Notes\nFIRST^\"clone of\nPARENT\"\nSECOND^\n",
		"id^name^lease\n1^a^FIRST\n2^\"b; c\"^SECOND\n^^\n",
		"Export of eu1\nParent ID^Volume ID\nPARENT^FIRST\n^SECOND\n",
	} {
		for _, text := range listExports(t, replacer.Replace(table)) {
			var ids []placement.VolumeID
			err := List{"list.csv", iotest.OneByteReader(strings.NewReader(text))}.ReadIDs(t.Context(), func(id placement.VolumeID) error {
				ids = append(ids, id)
				return nil
			})
			if err != nil || !slices.Equal(ids, []placement.VolumeID{first, second}) {
				t.Errorf("ReadIDs of %q gave %v and %v", text, ids, err)
			}
			if selectors, err := newList(text).ReadSelectors(t.Context()); !slices.Equal(selectors, []string{first.String(), second.String()}) {
				t.Errorf("ReadSelectors of %q gave %v and %v", text, selectors, err)
			}
		}
	}
	for text, expectedError := range map[string]string{
		"":                       "list.csv lists no volume",
		"# none\nid,name\n":      "list.csv lists no volume",
		"disk 1\nFIRST\n":        "list.csv:1: invalid volume ID",
		"FIRST\nSECONDx,b\n":     "list.csv:2: invalid volume ID",
		"id,name\nFIRST,a\n,b\n": "list.csv:3: invalid volume ID",
		"id,parent\n,PARENT\n":   "list.csv:2: invalid volume ID",
		"a,PARENT,FIRST\n":       "columns 2 and 3 both contain IDs",
		"FIRST,\"a\nSECOND,b\n":  "list.csv:1: a quote is not closed",
		strings.Repeat("x", bufio.MaxScanTokenSize+1): "line exceeds the limit",
	} {
		requireInputError(t, newList(replacer.Replace(text)).ReadIDs(t.Context(), func(placement.VolumeID) error { return nil }), expectedError)
	}
}

func TestSelectorsAreNamesOrIDs(t *testing.T) {
	file := newFile(t)
	importList(t, file, sampleList, Counts{New: 2})
	expected, err := file.ListIDs(t.Context())
	requireNoError(t, err)
	for _, table := range []string{
		"disk-1\n\"tenant, disk 2\"\n",
		"disk-1^p0/r0\n" + expected[1].String() + "\n",
		"Volumes to delete^\nid^name\n1^disk-1\n2^\"tenant, disk 2\"\n",
	} {
		for _, text := range listExports(t, table) {
			selectors, err := newList(text).ReadSelectors(t.Context())
			requireNoError(t, err)
			if ids, err := file.ResolveSelectors(t.Context(), selectors); !slices.Equal(ids, expected) {
				t.Errorf("%q selects %v with the error %v, expected %v", text, ids, err, expected)
			}
		}
	}
	_, err = file.ResolveSelectors(t.Context(), []string{"disk-1", "disk-9"})
	requireInputError(t, err, `no volume with the name "disk-9"`)
}
