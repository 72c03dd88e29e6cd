package datafile

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

const (
	// dataFileName has the raw volume and a trailer.
	dataFileName       = "data"
	checksumFileName   = "data.checksums"
	writeCountFileName = "write-count"
	// identityFileName binds the generation to one data file, so that a duplicate does not inherit it.
	identityFileName = "data.identity"
	// sizeFileName has the size that the data file must have.
	sizeFileName = "data.size"
	// failureFileName, if it exists, keeps a copy with a generation from starting.
	failureFileName = "data.failed"
)

// Directory opens a file in the copy's locked directory, as replica.Copy.OpenFile does.
type Directory func(name string, flag int) (*os.File, error)

// checkLinks refuses a symbolic link at the start, also in a copy that would first open it in a resynchronization.
func (d Directory) checkLinks() error {
	for _, name := range []string{identityFileName, sizeFileName, failureFileName} {
		if _, err := d.readFile(name); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

func (d Directory) readFile(name string) ([]byte, error) {
	file, err := d(name, os.O_RDONLY|unix.O_NOFOLLOW)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return io.ReadAll(file)
}

// overwriteFile durably replaces the file's content in one write, so content must not be shorter than before.
func (d Directory) overwriteFile(name, content string) error {
	file, err := d(name, os.O_WRONLY|os.O_CREATE|unix.O_DSYNC|unix.O_NOFOLLOW)
	if err != nil {
		return err
	}
	_, err = file.WriteString(content)
	return errors.Join(err, file.Close())
}

// removeFile succeeds if the file does not exist.
func (d Directory) removeFile(name string) error {
	directory, err := d(".", os.O_RDONLY)
	if err != nil {
		return err
	}
	defer directory.Close()
	if err := unix.Unlinkat(int(directory.Fd()), name, 0); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return &fs.PathError{Op: "remove", Path: filepath.Join(directory.Name(), name), Err: err}
	}
	return nil
}

func (d Directory) sync() error {
	directory, err := d(".", os.O_RDONLY)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}
