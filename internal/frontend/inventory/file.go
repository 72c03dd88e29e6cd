package inventory

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/text/unicode/norm"

	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/support/atomicfile"
)

// MaxVolumeCount limits the volumes in one file.
const MaxVolumeCount = 1 << 25

const fileMode = 0o644

// ErrNoInventory means that the inventory file does not exist.
var ErrNoInventory = errors.New("there is no inventory")

// File is the inventory of the cluster with Map. It is a List with IDs, by default with the rows ID,NAME.
type File struct {
	Path string
	Map  *placement.Map
}

// FormatDefaultName returns the default base name of a cluster's inventory. Several clusters can then share a directory.
func FormatDefaultName(cluster placement.ClusterID) string {
	return fmt.Sprintf("inventory-%x.csv", cluster[:4])
}

// FormatName returns a volume's name as one field of one line of a List, with any delimiter.
func FormatName(name string) string {
	if strings.ContainsFunc(name, isControlCharacter) {
		name = strconv.Quote(name)
	}
	if strings.ContainsAny(name, `"`+delimiters) || strings.HasPrefix(strings.TrimSpace(name), "#") {
		return `"` + strings.ReplaceAll(name, `"`, `""`) + `"`
	}
	return name
}

// normalizeName maps the spellings of one name, which two exports of one table may use, to the same bytes.
func normalizeName(name []byte) []byte {
	name = bytes.TrimSpace(name)
	if norm.NFC.QuickSpan(name) == len(name) {
		return name
	}
	return norm.NFC.Bytes(name)
}

// ListIDs returns all volumes in the order of the file.
func (f File) ListIDs(ctx context.Context) (ids []placement.VolumeID, err error) {
	err = f.readEntries(ctx, func(stored entry) error {
		id, err := stored.resolveID(f.Map)
		if len(ids) == cap(ids) {
			ids = slices.Grow(ids, len(ids)) // append alone would copy a large list five times over.
		}
		ids = append(ids, id)
		return cmp.Or(err, f.checkCount(len(ids)))
	})
	return ids, err
}

// checkExists returns nil if the file exists and is a regular one.
func (f File) checkExists() error {
	info, err := os.Stat(f.Path)
	switch {
	case f.Path == "-" || err == nil && !info.Mode().IsRegular():
		return InputError{fmt.Errorf("%q is not a regular file, which an inventory must be", f.Path)}
	case errors.Is(err, fs.ErrNotExist):
		return fmt.Errorf("%w at %s", ErrNoInventory, f.Path)
	}
	return err
}

// readEntries passes only entries with an idText to visit.
func (f File) readEntries(ctx context.Context, visit func(entry) error) error {
	if err := f.checkExists(); err != nil {
		return err
	}
	file, err := os.Open(f.Path)
	if err != nil {
		return err
	}
	defer file.Close()
	return f.newReader(file).readEntries(ctx, func(stored entry) error {
		if stored.idText == "" {
			_, err := stored.parseID()
			return err
		}
		return visit(stored)
	})
}

func (f File) newReader(content io.Reader) *listReader {
	reader := newListReader(List{f.Path, content}, requireID)
	reader.isInventory = true
	return reader
}

func (f File) checkCount(volumeCount int) error {
	if volumeCount > MaxVolumeCount {
		return InputError{fmt.Errorf("%s cannot have more than %d volumes", f.Path, MaxVolumeCount)}
	}
	return nil
}

// AddID durably records id, unless its name has an ID. It returns the ID that the name then has.
func (f File) AddID(ctx context.Context, id placement.VolumeID) (placement.VolumeID, error) {
	unlock, err := f.lock(ctx)
	if err != nil {
		return placement.VolumeID{}, err
	}
	defer unlock()
	file, err := os.OpenFile(f.Path, os.O_RDWR|os.O_CREATE, fileMode)
	if err != nil {
		return placement.VolumeID{}, err
	}
	defer file.Close()
	reader := f.newReader(file)
	recorded, err := f.findName(ctx, reader, id.Name())
	if err == nil && recorded.IsZero() {
		recorded, err = id, f.appendID(file, reader, id)
	}
	if err != nil {
		return placement.VolumeID{}, err
	}
	// The writer of an existing row may have crashed before its own sync.
	path, err := atomicfile.ResolveSymlinks(f.Path)
	return recorded, errors.Join(err, file.Sync(), atomicfile.SyncDirectory(filepath.Dir(path)))
}

// findName returns the ID of name, or zero. Verifying all IDs would take four times as long, so it verifies only the first one
// and those of the rows that contain name.
func (f File) findName(ctx context.Context, reader *listReader, name string) (found placement.VolumeID, err error) {
	normalized := normalizeName([]byte(name))
	escapedName := strings.Trim(FormatName(name), `"`)
	var storedName []byte
	err = reader.readEntries(ctx, func(stored entry) (err error) {
		storedName = placement.AppendVolumeName(storedName[:0], stored.idText)
		switch isMatch := bytes.Equal(normalizeName(storedName), normalized); {
		case isMatch && !found.IsZero():
			err = stored.newError("volume %q already has an ID on an earlier line", name)
		case isMatch:
			found, err = stored.resolveID(f.Map)
		case reader.entryCount == 1 || len(storedName) == 0 || strings.Contains(reader.text, name) || strings.Contains(reader.text, escapedName):
			_, err = stored.resolveID(f.Map)
		}
		return err
	})
	return found, err
}

// appendID adds id to file, which reader has read. It first writes the row as a comment, and then replaces the
// "#". One byte is written atomically, so neither a reader nor a crash can leave a part of a row in effect.
func (f File) appendID(file *os.File, reader *listReader, id placement.VolumeID) error {
	size, err := file.Seek(0, io.SeekEnd)
	if err = errors.Join(err, f.checkCount(reader.entryCount+1)); err != nil {
		return err
	}
	row := reader.formatRow(id) + "\n"
	firstByte, lastByte := []byte{0}, []byte{'\n'}
	if size > 0 {
		_, firstErr := file.ReadAt(firstByte, 0)
		_, lastErr := file.ReadAt(lastByte, size-1)
		if err := errors.Join(firstErr, lastErr); err != nil {
			return err
		}
	}
	if isUTF16 := firstByte[0] >= 0xfe; isUTF16 || lastByte[0] != '\n' {
		return f.rewrite(context.Background(), keepEntry, func(_ *listReader, output io.Writer) error {
			_, err := io.WriteString(output, row)
			return err
		})
	}
	if _, err := file.WriteAt([]byte("#"+row[1:]), size); err != nil {
		return err
	}
	if err := file.Sync(); err != nil {
		return err
	}
	_, err = file.WriteAt([]byte(row[:1]), size)
	return err
}

// formatRow returns the row of id in the layout of the list that r has read.
func (r *listReader) formatRow(id placement.VolumeID) string {
	idColumn := max(r.idColumn, 0)
	if r.idColumn < 0 && r.header != nil && r.header.idColumns != nil {
		idColumn = r.header.idColumns[0]
	}
	nameColumns := []int{idColumn + 1}
	fields := make([]string, idColumn+2)
	if r.header != nil {
		nameColumns, fields = r.header.nameColumns, make([]string, max(r.header.columnCount, idColumn+1))
	}
	for _, column := range nameColumns {
		fields[column] = FormatName(id.Name())
	}
	fields[idColumn] = id.String()
	return strings.Join(fields, string(r.delimiter))
}

func keepEntry(entry) (bool, error) { return true, nil }

// rewrite commits the result of prepareRewrite.
func (f File) rewrite(ctx context.Context, isKept func(entry) (bool, error), appendRows func(*listReader, io.Writer) error) error {
	replacement, err := f.prepareRewrite(ctx, isKept, appendRows)
	if err != nil {
		return err
	}
	return replacement.Commit()
}

// prepareRewrite writes a replacement for the file, which need not exist, with its comments, its header, the entries that isKept
// accepts, and what appendRows writes. The caller must hold the lock.
func (f File) prepareRewrite(ctx context.Context, isKept func(entry) (bool, error), appendRows func(*listReader, io.Writer) error) (atomicfile.Replacement, error) {
	reader := f.newReader(strings.NewReader(""))
	if file, err := os.Open(f.Path); err == nil {
		defer file.Close()
		reader = f.newReader(file)
	} else if !errors.Is(err, fs.ErrNotExist) {
		return atomicfile.Replacement{}, err
	}
	return atomicfile.PrepareReplacement(f.Path, fileMode, func(file io.Writer) error {
		output := bufio.NewWriterSize(file, maxRowSize)
		reader.onOtherRow = func(text string) { fmt.Fprintln(output, text) }
		err := reader.readEntries(ctx, func(stored entry) error {
			keeps, err := isKept(stored)
			if keeps {
				fmt.Fprintln(output, reader.text)
			}
			return err
		})
		if err == nil {
			err = appendRows(reader, output)
		}
		return errors.Join(err, output.Flush())
	})
}
