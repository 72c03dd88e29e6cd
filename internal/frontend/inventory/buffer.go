package inventory

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/jinhae-cloud/volease/internal/support/atomicfile"
)

// maxPipedListSize admits MaxVolumeCount rows of 512 bytes.
const maxPipedListSize = 512 * MaxVolumeCount

// bufferList returns a list whose reader never waits for another process, so that it can be read with the lock held.
// It copies a pipe to an unlinked file beside f.
func (f File) bufferList(ctx context.Context, list List) (buffered List, closeList func(), err error) {
	if seeker, isSeeker := list.Reader.(io.Seeker); isSeeker {
		if _, err := seeker.Seek(0, io.SeekCurrent); err == nil {
			return list, func() {}, nil
		}
	}
	path, err := atomicfile.ResolveSymlinks(f.Path)
	if err != nil {
		return List{}, nil, err
	}
	file, err := os.CreateTemp(filepath.Dir(path), ".list-*")
	if err != nil {
		return List{}, nil, err
	}
	if err := errors.Join(os.Remove(file.Name()), f.copyList(ctx, file, list)); err != nil {
		return List{}, nil, errors.Join(err, file.Close())
	}
	return List{list.Name, io.NewSectionReader(file, 0, maxPipedListSize)}, func() { _ = file.Close() }, nil
}

// copyList parses the rows, so that a stream that is no list is refused at once.
func (f File) copyList(ctx context.Context, output io.Writer, list List) error {
	input := &io.LimitedReader{R: list.Reader, N: maxPipedListSize + 1}
	volumeCount := 0
	err := f.readImportedEntries(ctx, List{list.Name, io.TeeReader(input, output)}, func(entry) error {
		volumeCount++
		return f.checkCount(volumeCount)
	})
	if input.N == 0 {
		return InputError{fmt.Errorf("%s exceeds the limit of %d bytes for a pipe", list.Name, int64(maxPipedListSize))}
	}
	return err
}
