package inventory

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/jinhae-cloud/volease/internal/membership/placement"
)

const sampleList = "disk-1,p0/r0,p0/r1\n\"tenant, disk 2\",p1/r0\n"

func buildMap(t testing.TB, clusterID byte, podCount int) *placement.Map {
	t.Helper()
	var topology placement.Topology
	for index := range 5 * max(1, podCount) {
		topology.Acceptors = append(topology.Acceptors, placement.Acceptor{
			Name: fmt.Sprint("a", index), Location: fmt.Sprintf("p%d/r%d", index/5, index%5),
			Address: netip.MustParseAddrPort(fmt.Sprintf("127.0.1.%d:7400", index+1)),
		})
	}
	for index := range topology.Acceptors {
		if podCount == 0 {
			topology.Acceptors[index].Location = fmt.Sprint("r", index)
		}
	}
	m, _, err := placement.BuildMap(topology, placement.ClusterID{clusterID})
	if err != nil {
		t.Fatal(err)
	}
	return m
}

func newFile(t *testing.T) File {
	t.Helper()
	return File{Map: buildMap(t, 1, 2), Path: filepath.Join(t.TempDir(), "ids.csv")}
}

func readIDFile(t *testing.T, file File) string {
	t.Helper()
	content, err := os.ReadFile(file.Path)
	if err != nil {
		t.Fatal(err)
	}
	return string(content)
}

// importList returns the content of the ID file after a successful import.
func importList(t *testing.T, file File, list string, expected Counts) string {
	t.Helper()
	counts, err := file.ImportList(t.Context(), ImportOptions{List: newList(list)})
	if err != nil || counts != expected {
		t.Fatalf("the import of %q returned %+v, %v; expected %+v", list, counts, err, expected)
	}
	return readIDFile(t, file)
}

func TestIDsSurviveChangesOfMapReplicasAndList(t *testing.T) {
	file := newFile(t)
	first := importList(t, file, sampleList, Counts{New: 2})
	file.Map = buildMap(t, 1, 3)
	second := importList(t, file, "disk-3,p2/r0\ndisk-1,p2/r3,p1/r1\n", Counts{New: 1, Existing: 1})
	added, isKept := strings.CutPrefix(second, first)
	if !isKept || strings.Count(added, "\n") != 1 || !strings.HasSuffix(added, ",disk-3\n") {
		t.Errorf("the ID file changed from\n%sto\n%sexpected one more line, for disk-3", first, second)
	}
}

func TestListAsEditorsSaveItGivesEqualIDs(t *testing.T) {
	expected := importList(t, newFile(t), sampleList, Counts{New: 2})
	for _, list := range []string{
		"\ufeff" + strings.ReplaceAll(sampleList, "\n", "\r\n"),
		"Name,Replica 1,Replica 2\n" + sampleList + ",,\n",
		"# inventory\n\n disk-1 , p0/r0,\tp0/r1 \n  # note\n\"tenant, disk 2\",p1/r0,",
	} {
		if actual := importList(t, newFile(t), list, Counts{New: 2}); actual != expected {
			t.Errorf("the IDs of %q are\n%sexpected\n%s", list, actual, expected)
		}
	}
}

func TestUnicodeFormsOfANameShareOneID(t *testing.T) {
	file := newFile(t)
	importList(t, file, "caf\u00e9,p0/r0", Counts{New: 1})
	importList(t, file, "cafe\u0301,p0/r0", Counts{Existing: 1})
}

func TestListWithoutVolumesIsAnError(t *testing.T) {
	file := newFile(t)
	if _, err := file.ImportList(t.Context(), ImportOptions{List: newList("name,replica\n")}); err == nil || err.Error() != "list.csv lists no volume" {
		t.Errorf("error is %v, expected one about the empty list", err)
	}
}

func TestInvalidListChangesNothing(t *testing.T) {
	file := newFile(t)
	before := importList(t, file, sampleList, Counts{New: 2})
	for line, expected := range map[string]string{
		"disk-3,p0/r1":               `volume "disk-3" is also on line 1`,
		"disk-4;p0/r1":               "expected NAME,LOCATION",
		"disk-4,p7/r1":               "unknown home",
		"disk-4\x00,p0/r1":           `line contains the control character "\x00"`,
		"\ufeffdisk-1,p0/r1":         `line contains the control character "\ufeff"`,
		",p0/r1":                     "volume name has 0 bytes",
		"disk-\xff,p0/r1":            `volume name "disk-\xff" is not valid UTF-8`,
		"\"disk-4\ndisk-5\",p0/r1":   `volume name "disk-4\ndisk-5" contains a line break`,
		strings.Repeat("x", 100_000): "line exceeds the limit",
	} {
		_, err := file.ImportList(t.Context(), ImportOptions{List: newList("disk-3,p0/r0\n" + line)})
		if _, ok := errors.AsType[InputError](err); !ok || !strings.HasPrefix(err.Error(), "list.csv:2: "+expected) {
			t.Errorf("error is %v, expected list.csv:2: %s", err, expected)
		}
		if readIDFile(t, file) != before {
			t.Fatalf("the ID file changed despite %v", err)
		}
	}
}

func TestInvalidIDFileIsKept(t *testing.T) {
	file := newFile(t)
	valid := importList(t, file, sampleList, Counts{New: 2})
	other := newFile(t)
	other.Map = buildMap(t, 2, 2)
	for expected, content := range map[string]string{
		"invalid volume ID": sampleList,
		"already has an ID": valid + valid,
		"another cluster":   importList(t, other, sampleList, Counts{New: 2}),
	} {
		if err := os.WriteFile(file.Path, []byte(content), 0o600); err != nil {
			t.Fatal(err)
		}
		_, err := file.ImportList(t.Context(), ImportOptions{List: newList(sampleList)})
		if err == nil || !strings.Contains(err.Error(), expected) || readIDFile(t, file) != content {
			t.Errorf("error is %v, expected %q and an unchanged file", err, expected)
		}
	}
}

func TestUnfinishedImportPublishesNothingAndExcludesOthers(t *testing.T) {
	file := newFile(t)
	before := importList(t, file, sampleList, Counts{New: 2})
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var list strings.Builder
	for index := range progressStep + 1000 {
		fmt.Fprintf(&list, "volume-%d,p0/r0\n", index)
	}
	var progress Counts
	_, err := file.ImportList(ctx, ImportOptions{List: newList(list.String()), OnProgress: func(counts Counts) {
		progress = counts
		requireLocked(t, file)
		if readIDFile(t, file) != before {
			t.Error("the ID file changed before the end of the list")
		}
		cancel()
	}})
	if !errors.Is(err, context.Canceled) || progress.New != progressStep {
		t.Errorf("ImportList returned %v after the progress %+v, expected context.Canceled after %d volumes", err, progress, progressStep)
	}
	importList(t, file, sampleList+"volume-0,p0/r0", Counts{New: 1, Existing: 2})
}

func TestOutputFileSharesIDsWithInventory(t *testing.T) {
	file, output := newFile(t), newFile(t)
	unlisted, created, earlier := createVolume(t, file, "unlisted"), createVolume(t, file, "disk-1"), createVolume(t, output, "tenant, disk 2")
	counts, err := file.ImportList(t.Context(), ImportOptions{List: newList(sampleList), OutputPath: output.Path})
	if expected := (Counts{New: 1, Existing: 1}); err != nil || counts != expected {
		t.Fatalf("ImportList = %+v, %v; expected %+v", counts, err, expected)
	}
	requireIDs(t, file, unlisted, created, earlier)
	requireIDs(t, output, earlier, created)
}

func TestListedIDsAreKeptUnlessTheirNamesHaveOthers(t *testing.T) {
	file := newFile(t)
	id := generateID(t, file, "disk-1")
	importList(t, file, id.String(), Counts{New: 1})
	importList(t, file, "name,id,rack\ndisk-1,"+id.String()+",p1/r0\ndisk-2,,p0/r0\n", Counts{New: 1, Existing: 1})
	_, err := file.ImportList(t.Context(), ImportOptions{List: newList(generateID(t, file, "disk-1").String())})
	requireInputError(t, err, `list.csv:1: volume "disk-1" has another ID`)
	requireIDs(t, file, id, createVolume(t, file, "disk-2"))
}

// Release 4ef5e91 wrote content for list.
func TestIDFileOfThirdReleaseIsAnInventory(t *testing.T) {
	const list, content = "\"a;b;c\",p0/r2\n" + sampleList, `vl1.a_3bb_3bc.aeaaaaaaab4t3g3zgkcv65ucx2v4dbsd,a;b;c
vl1.disk-1.aeaaaaaaaaa6ikn2op5a3mapbpxh34ka,disk-1
vl1.tenant_2c_20disk_202.aeaaaaaaaeebwrfikup7dvo5bgslrbo2,"tenant, disk 2"
`
	stored, repeated := newFile(t), newFile(t)
	requireNoError(t, os.WriteFile(stored.Path, []byte(content), 0o600))
	if actual := importList(t, stored, list, Counts{Existing: 3}); actual != content {
		t.Errorf("the file has changed to %q", actual)
	}
	importList(t, repeated, list, Counts{New: 3})
	ids, err := repeated.ListIDs(t.Context())
	requireNoError(t, err)
	added := createVolume(t, stored, "added")
	requireIDs(t, stored, append(ids, added)...)
	if actual := readIDFile(t, stored); actual != content+added.String()+",added\n" {
		t.Errorf("the file has changed to %q", actual)
	}
}
