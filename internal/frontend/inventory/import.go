package inventory

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"slices"
	"strings"
	"unicode"

	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/support/atomicfile"
)

// progressStep is the number of listed volumes between two calls of OnProgress.
const progressStep = 250_000

const expectedColumns = `expected NAME,LOCATION[,LOCATION]... or a header such as "name,replica1,replica2"`

// ImportOptions are the parameters of File.ImportList.
type ImportOptions struct {
	// List has an ID, or a name and the locations of the replicas, for each volume.
	List List
	// OutputPath optionally names a second file in the inventory's format, which gets the IDs of the listed volumes.
	// Those that it already has are imported first.
	OutputPath string
	// OnProgress is optional.
	OnProgress func(Counts)
}

// Counts divides the volumes of a list by whether a file had them before.
type Counts struct {
	New      int `json:"new_count"`
	Existing int `json:"existing_count"`
}

// entrySource calls visit for each volume of a list.
type entrySource func(visit func(entry) error) error

// ImportList adds the listed volumes, either all or none. The counts refer to options.OutputPath if that is set.
func (f File) ImportList(ctx context.Context, options ImportOptions) (Counts, error) {
	list, closeList, err := f.bufferList(ctx, options.List)
	if err != nil {
		return Counts{}, err
	}
	defer closeList()
	output := File{cmp.Or(options.OutputPath, f.Path), f.Map}
	isSameFile, unlock, err := lockBoth(ctx, f, output)
	if err != nil {
		return Counts{}, err
	}
	defer unlock()
	var sources []entrySource
	if !isSameFile && output.checkExists() == nil {
		sources = append(sources, output.newSource(ctx, nil))
	}
	imported := newImporter(f, options.OnProgress)
	replacement, err := imported.prepareImport(ctx, append(sources, func(visit func(entry) error) error {
		return f.readImportedEntries(ctx, list, visit)
	})...)
	if err != nil {
		return Counts{}, err
	}
	defer replacement.Discard()
	if isSameFile {
		return imported.counts, replacement.Commit()
	}
	exported := newImporter(output, nil)
	outputReplacement, err := exported.prepareImport(ctx, File{replacement.TemporaryPath, f.Map}.newSource(ctx, imported))
	if err != nil {
		return Counts{}, err
	}
	defer outputReplacement.Discard()
	// The inventory goes first, so that no ID is published without it.
	if err := replacement.Commit(); err != nil {
		return Counts{}, err
	}
	if err := outputReplacement.Commit(); err != nil {
		return Counts{}, fmt.Errorf("%s has all listed volumes, but %s was not replaced: %w", f.Path, output.Path, err)
	}
	return exported.counts, nil
}

func (f File) readImportedEntries(ctx context.Context, list List, visit func(entry) error) error {
	reader := newListReader(list, f.checkLocations)
	reader.isImport = true
	return reader.requireEntries(ctx, visit)
}

// newSource returns the entries of f. Unless selection is nil, it omits those that were not in the list of that import.
func (f File) newSource(ctx context.Context, selection *importer) entrySource {
	return func(visit func(entry) error) error {
		return f.readEntries(ctx, func(stored entry) error {
			if selection != nil && selection.volumes[selection.computeDigest(placement.AppendVolumeName(nil, stored.idText))].listLine == 0 {
				return nil
			}
			return visit(stored)
		})
	}
}

// checkLocations returns nil if all fields after the first are locations. A map without pods accepts any word as a
// rack, also a heading or a name, so a field must then equal some acceptor's rack apart from its digits.
func (f File) checkLocations(fields []string) error {
	locations := removeEmptyFields(fields[1:])
	if len(locations) == 0 {
		return fmt.Errorf("%s, found %.80q", expectedColumns, fields[0])
	}
	if err := f.Map.CheckReplicaLocations(locations); err != nil {
		return fmt.Errorf("%w; %s", err, expectedColumns)
	}
	for _, location := range locations {
		isSimilar := func(member placement.Acceptor) bool {
			return slices.Equal(strings.FieldsFunc(member.Location, unicode.IsDigit), strings.FieldsFunc(location, unicode.IsDigit))
		}
		if f.Map.Pods[0].Name == "" && !slices.ContainsFunc(f.Map.Acceptors, isSimilar) {
			return fmt.Errorf("%.80q does not resemble a rack such as %q; %s", location, f.Map.Acceptors[0].Location, expectedColumns)
		}
	}
	return nil
}

type nameDigest [16]byte

// importer streams both files. Its memory grows only by a digest and a key per volume.
type importer struct {
	File
	onProgress func(Counts)
	volumes    map[nameDigest]importedVolume
	// counts and checker describe the current source.
	counts  Counts
	checker *rowChecker
}

type importedVolume struct {
	key placement.VolumeKey
	// listLine is 0 until the current source lists the volume.
	listLine uint32
}

func newImporter(file File, onProgress func(Counts)) *importer {
	return &importer{File: file, onProgress: onProgress, volumes: map[nameDigest]importedVolume{}}
}

// prepareImport writes a replacement for the file that also has the volumes of sources. The caller must hold the lock.
func (i *importer) prepareImport(ctx context.Context, sources ...entrySource) (atomicfile.Replacement, error) {
	return i.prepareRewrite(ctx, i.indexStoredEntry, func(layout *listReader, output io.Writer) error {
		for _, source := range sources {
			i.beginSource()
			if err := source(func(listed entry) error { return i.appendEntry(listed, layout, output) }); err != nil {
				return err
			}
		}
		return nil
	})
}

func (i *importer) beginSource() {
	if i.counts != (Counts{}) {
		for digest, volume := range i.volumes {
			i.volumes[digest] = importedVolume{key: volume.key}
		}
	}
	i.counts, i.checker = Counts{}, newRowChecker(i.Map)
}

func (i *importer) appendEntry(listed entry, layout *listReader, output io.Writer) error {
	id, err := i.importEntry(listed)
	if err != nil {
		return err
	}
	if !id.IsZero() {
		fmt.Fprintln(output, layout.formatRow(id))
	}
	if i.onProgress != nil && (i.counts.New+i.counts.Existing)%progressStep == 0 {
		i.onProgress(i.counts)
	}
	return i.checkCount(len(i.volumes))
}

func (i *importer) computeDigest(name []byte) nameDigest {
	digest := sha256.Sum256(slices.Concat(i.Map.ClusterID[:], normalizeName(name)))
	return nameDigest(digest[:])
}

func (i *importer) indexStoredEntry(stored entry) (isKept bool, err error) {
	id, err := stored.resolveID(i.Map)
	if err != nil {
		return false, err
	}
	digest := i.computeDigest([]byte(id.Name()))
	if _, hasID := i.volumes[digest]; hasID {
		return false, stored.newError("volume %q already has an ID on an earlier line", id.Name())
	}
	i.volumes[digest] = importedVolume{key: placement.GetVolumeKey(id)}
	return true, nil
}

// importEntry returns the ID to append for listed, or zero if the file has it.
func (i *importer) importEntry(listed entry) (id placement.VolumeID, err error) {
	if listed.idText != "" {
		if id, err = listed.resolveID(i.Map); err != nil {
			return id, err
		}
		if err := i.checker.checkRowWithID(listed); err != nil {
			return id, err
		}
		listed.name = id.Name()
	}
	digest := i.computeDigest([]byte(listed.name))
	volume, isKnown := i.volumes[digest]
	switch {
	case volume.listLine != 0:
		return id, listed.newError("volume %q is also on line %d", listed.name, volume.listLine)
	case isKnown && !id.IsZero() && volume.key != placement.GetVolumeKey(id):
		return id, listed.newError("volume %q has another ID in %s, and two IDs are two leases", listed.name, i.Path)
	case isKnown:
		i.volumes[digest] = importedVolume{volume.key, uint32(listed.lineNumber)}
		i.counts.Existing++
		return placement.VolumeID{}, nil
	case id.IsZero():
		id, err = i.generateID(listed, digest)
	}
	i.volumes[digest] = importedVolume{placement.GetVolumeKey(id), uint32(listed.lineNumber)}
	i.counts.New++
	return id, err
}

// generateID uses digest as the random part, so that the same map and list reproduce a lost file.
func (i *importer) generateID(listed entry, digest nameDigest) (placement.VolumeID, error) {
	if err := i.checker.checkRowWithoutID(listed); err != nil {
		return placement.VolumeID{}, err
	}
	if len(listed.locations) == 0 {
		return placement.VolumeID{}, listed.newError("%s, found %.80q without a location", expectedColumns, listed.name)
	}
	if strings.Contains(listed.name, "\n") {
		return placement.VolumeID{}, listed.newError("volume name %.80q contains a line break", listed.name)
	}
	id, err := i.Map.GenerateVolumeID(listed.name, listed.locations, bytes.NewReader(digest[:]))
	if err != nil {
		return id, listed.newError("%w", err)
	}
	return id, nil
}
