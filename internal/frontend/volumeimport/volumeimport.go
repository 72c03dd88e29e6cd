// Package volumeimport gives IDs to a list of existing volumes.
//
// The ID file is the record of every ID issued. An import keeps its entries, appends the volumes
// that it lacks, and replaces it atomically under a lock. No new ID is visible before that, so
// neither a crash, a concurrent import, nor a change of the map or of a volume's replicas gives a
// name a second ID. The caller must keep the ID file.
//
// Both files are streamed. Memory grows only by a digest of each name.
package volumeimport

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
	"golang.org/x/text/unicode/norm"

	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/support/atomicfile"
)

// MaxVolumeCount limits the volumes in one ID file.
const MaxVolumeCount = 1 << 25

// progressStep is the number of listed volumes between two calls of OnProgress.
const progressStep = 250_000

// Options are the parameters of Run.
type Options struct {
	Map *placement.Map
	// List has the CSV records NAME,LOCATION[,LOCATION]... ListName is used in errors only.
	List     io.Reader
	ListName string
	// IDFile is the path of the CSV records ID,NAME. The file need not exist.
	IDFile string
	// OnProgress is optional.
	OnProgress func(Counts)
}

// Counts divides the volumes of a list by whether the ID file had them before.
type Counts struct {
	New      int `json:"new_count"`
	Existing int `json:"existing_count"`
}

// Run adds the volumes of options.List to options.IDFile, either all or none.
func Run(ctx context.Context, options Options) (Counts, error) {
	lock, err := lockIDFile(options.IDFile)
	if err != nil {
		return Counts{}, err
	}
	defer func() { _ = atomicfile.UnlockAndClose(lock) }()
	i := importer{Options: options, listLines: map[nameDigest]int{}}
	err = atomicfile.WriteStream(options.IDFile, 0o644, func(file io.Writer) error {
		i.output = csv.NewWriter(file)
		if err := i.copyIDFile(ctx); err != nil {
			return err
		}
		if err := i.importList(ctx); err != nil {
			return err
		}
		i.output.Flush()
		return i.output.Error()
	})
	return i.counts, err
}

// lockIDFile locks a second file, because an import replaces the ID file.
func lockIDFile(path string) (*os.File, error) {
	path, err := atomicfile.ResolveSymlinks(path)
	if err != nil {
		return nil, err
	}
	lock, err := os.OpenFile(path+".lock", os.O_RDWR|os.O_CREATE, 0o644)
	if err != nil {
		return nil, err
	}
	err = unix.Flock(int(lock.Fd()), unix.LOCK_EX|unix.LOCK_NB)
	if errors.Is(err, unix.EWOULDBLOCK) {
		err = errors.New("another import is using it")
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("lock %s: %w", path, err), lock.Close())
	}
	return lock, nil
}

type nameDigest [16]byte

type importer struct {
	Options
	output *csv.Writer
	counts Counts
	// listLines has every volume that has an ID, with its line in the list, or 0 until it is listed.
	listLines map[nameDigest]int
}

// computeDigest normalizes name, because two exports of one inventory may encode an accent differently.
// It trims name like a field of the list, because the name inside an ID may have surrounding whitespace.
func (i *importer) computeDigest(name string) nameDigest {
	digest := sha256.Sum256(slices.Concat(i.Map.ClusterID[:], []byte(norm.NFC.String(strings.TrimSpace(name)))))
	return nameDigest(digest[:])
}

func (i *importer) copyIDFile(ctx context.Context) error {
	file, err := os.Open(i.IDFile)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err != nil {
		return err
	}
	defer file.Close()
	return readRecords(ctx, i.IDFile, file, i.copyRecord)
}

func (i *importer) copyRecord(r record) error {
	id, err := placement.ParseVolumeID(r.fields[0])
	if err == nil {
		_, err = i.Map.Resolve(id)
	}
	if err != nil {
		return r.newError("%w", err)
	}
	digest := i.computeDigest(id.Name())
	if _, hasID := i.listLines[digest]; hasID {
		return r.newError("volume %q already has an ID on an earlier line", id.Name())
	}
	i.listLines[digest] = 0
	return i.writeID(r, id)
}

func (i *importer) importList(ctx context.Context) error {
	nextReportCount := progressStep
	err := readRecords(ctx, i.ListName, i.List, func(r record) error {
		err := i.importRecord(r)
		if i.OnProgress != nil && i.counts.New+i.counts.Existing == nextReportCount {
			i.OnProgress(i.counts)
			nextReportCount += progressStep
		}
		return err
	})
	if err == nil && i.counts == (Counts{}) {
		return InputError{fmt.Errorf("%s lists no volume", i.ListName)}
	}
	return err
}

func (i *importer) importRecord(r record) error {
	name := r.fields[0]
	locations := slices.DeleteFunc(r.fields[1:], func(field string) bool { return field == "" })
	if len(locations) == 0 {
		return r.newError("expected NAME,LOCATION[,LOCATION]..., found %.80q", name)
	}
	if i.counts == (Counts{}) && strings.EqualFold(name, "name") && strings.HasPrefix(strings.ToLower(locations[0]), "replica") {
		return nil // the header
	}
	digest := i.computeDigest(name)
	listLine, hasID := i.listLines[digest]
	if listLine != 0 {
		return r.newError("volume %q is also on line %d", name, listLine)
	}
	i.listLines[digest] = r.lineNumber
	if hasID {
		i.counts.Existing++
		return nil
	}
	// With the digest as the random part, the same map and locations reproduce a lost ID file.
	id, err := i.Map.GenerateVolumeID(name, locations, bytes.NewReader(digest[:]))
	if err != nil {
		return r.newError("%w", err)
	}
	i.counts.New++
	return i.writeID(r, id)
}

func (i *importer) writeID(source record, id placement.VolumeID) error {
	if len(i.listLines) > MaxVolumeCount {
		return source.newError("%s would exceed the limit of %d volumes", i.IDFile, MaxVolumeCount)
	}
	name := id.Name()
	if strings.ContainsFunc(name, isControlCharacter) {
		name = strconv.Quote(name) // readRecords rejects control characters.
	}
	return i.output.Write([]string{id.String(), name})
}
