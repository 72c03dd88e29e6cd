package volumeimport

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/jinhae-cloud/volease/internal/membership/placement"
)

const sampleList = "disk-1,p0/r0,p0/r1\n\"tenant, disk 2\",p1/r0\n"

func buildMap(t *testing.T, clusterID byte, podCount int) *placement.Map {
	t.Helper()
	var topology placement.Topology
	for index := range 5 * podCount {
		topology.Acceptors = append(topology.Acceptors, placement.Acceptor{
			Name: fmt.Sprint("a", index), Location: fmt.Sprintf("p%d/r%d", index/5, index%5),
			Address: netip.MustParseAddrPort(fmt.Sprintf("127.0.1.%d:7400", index+1)),
		})
	}
	m, _, err := placement.BuildMap(topology, placement.ClusterID{clusterID})
	if err != nil {
		t.Fatal(err)
	}
	return m
}

func newOptions(t *testing.T) Options {
	t.Helper()
	return Options{Map: buildMap(t, 1, 2), ListName: "list.csv", IDFile: filepath.Join(t.TempDir(), "ids.csv")}
}

func readIDFile(t *testing.T, options Options) string {
	t.Helper()
	content, err := os.ReadFile(options.IDFile)
	if err != nil {
		t.Fatal(err)
	}
	return string(content)
}

// importList returns the content of the ID file after a successful import.
func importList(t *testing.T, options Options, list string, expected Counts) string {
	t.Helper()
	options.List = strings.NewReader(list)
	counts, err := Run(t.Context(), options)
	if err != nil || counts != expected {
		t.Fatalf("Run = %+v, %v; expected %+v", counts, err, expected)
	}
	return readIDFile(t, options)
}

func TestIDsSurviveChangesOfMapReplicasAndList(t *testing.T) {
	options := newOptions(t)
	first := importList(t, options, sampleList, Counts{New: 2})
	options.Map = buildMap(t, 1, 3)
	second := importList(t, options, "disk-3,p2/r0\ndisk-1,p2/r3,p1/r1\n", Counts{New: 1, Existing: 1})
	added, isKept := strings.CutPrefix(second, first)
	if !isKept || strings.Count(added, "\n") != 1 || !strings.HasSuffix(added, ",disk-3\n") {
		t.Errorf("the ID file changed from\n%sto\n%sexpected one more line, for disk-3", first, second)
	}
}

func TestListAsEditorsSaveItGivesEqualIDs(t *testing.T) {
	expected := importList(t, newOptions(t), sampleList, Counts{New: 2})
	for _, list := range []string{
		"\ufeff" + strings.ReplaceAll(sampleList, "\n", "\r\n"),
		"Name,Replica 1,Replica 2\n" + sampleList + ",,\n",
		"# inventory\n\n disk-1 , p0/r0,\tp0/r1 \n  # note\n\"tenant, disk 2\",p1/r0,",
	} {
		if actual := importList(t, newOptions(t), list, Counts{New: 2}); actual != expected {
			t.Errorf("the IDs of %q are\n%sexpected\n%s", list, actual, expected)
		}
	}
}

func TestUnicodeFormsOfANameShareOneID(t *testing.T) {
	options := newOptions(t)
	importList(t, options, "caf\u00e9,p0/r0", Counts{New: 1})
	importList(t, options, "cafe\u0301,p0/r0", Counts{Existing: 1})
}

func TestListWithoutVolumesIsAnError(t *testing.T) {
	options := newOptions(t)
	options.List = strings.NewReader("name,replica\n")
	if _, err := Run(t.Context(), options); err == nil || err.Error() != "list.csv lists no volume" {
		t.Errorf("error is %v, expected one about the empty list", err)
	}
}

func TestInvalidListChangesNothing(t *testing.T) {
	options := newOptions(t)
	before := importList(t, options, sampleList, Counts{New: 2})
	for line, expected := range map[string]string{
		"disk-3,p0/r1":               `volume "disk-3" is also on line 1`,
		"disk-4;p0/r1":               "expected NAME,LOCATION",
		"disk-4,p7/r1":               "unknown home",
		"disk-4\x00,p0/r1":           `line contains the control character "\x00"`,
		"\ufeffdisk-1,p0/r1":         `line contains the control character "\ufeff"`,
		",p0/r1":                     "volume name has 0 bytes",
		"disk-\xff,p0/r1":            `volume name "disk-\xff" is not valid UTF-8`,
		"\"disk-4\ndisk-5\",p0/r1":   "column 8",
		"# note\rdisk-4,p0/r1":       "line contains a carriage return",
		strings.Repeat("x", 100_000): "line exceeds the limit",
	} {
		options.List = strings.NewReader("disk-3,p0/r0\n" + line)
		_, err := Run(t.Context(), options)
		if _, ok := errors.AsType[InputError](err); !ok || !strings.HasPrefix(err.Error(), "list.csv:2: "+expected) {
			t.Errorf("error is %v, expected list.csv:2: %s", err, expected)
		}
		if readIDFile(t, options) != before {
			t.Fatalf("the ID file changed despite %v", err)
		}
	}
}

func TestInvalidIDFileIsKept(t *testing.T) {
	options := newOptions(t)
	valid := importList(t, options, sampleList, Counts{New: 2})
	other := newOptions(t)
	other.Map = buildMap(t, 2, 2)
	for expected, content := range map[string]string{
		"invalid volume ID": sampleList,
		"already has an ID": valid + valid,
		"another cluster":   importList(t, other, sampleList, Counts{New: 2}),
	} {
		if err := os.WriteFile(options.IDFile, []byte(content), 0o600); err != nil {
			t.Fatal(err)
		}
		options.List = strings.NewReader(sampleList)
		_, err := Run(t.Context(), options)
		if err == nil || !strings.Contains(err.Error(), expected) || readIDFile(t, options) != content {
			t.Errorf("error is %v, expected %q and an unchanged file", err, expected)
		}
	}
}

func TestUnfinishedImportPublishesNothingAndExcludesOthers(t *testing.T) {
	options := newOptions(t)
	before := importList(t, options, sampleList, Counts{New: 2})
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	reader, writer := io.Pipe()
	unfinished := options
	unfinished.List = reader
	var progress Counts
	unfinished.OnProgress = func(counts Counts) { progress = counts }
	result := make(chan error, 1)
	go func() {
		_, err := Run(ctx, unfinished)
		result <- errors.Join(err, reader.Close())
	}()
	for index := range progressStep + 1000 {
		fmt.Fprintf(writer, "volume-%d,p0/r0\n", index)
	}

	options.List = strings.NewReader(sampleList)
	if _, err := Run(t.Context(), options); err == nil || !strings.Contains(err.Error(), "another import is using it") {
		t.Errorf("the concurrent import returned %v, expected a lock error", err)
	}
	if readIDFile(t, options) != before {
		t.Error("the ID file changed before the end of the list")
	}
	cancel()
	if err := errors.Join(writer.Close(), <-result); !errors.Is(err, context.Canceled) || progress.New != progressStep {
		t.Errorf("Run returned %v after the progress %+v, expected context.Canceled after %d volumes", err, progress, progressStep)
	}
	importList(t, options, sampleList+"volume-0,p0/r0", Counts{New: 1, Existing: 2})
}
