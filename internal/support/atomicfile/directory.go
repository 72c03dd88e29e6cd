package atomicfile

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// OpenInDirectory is os.OpenFile for the file name in an open directory, even if the directory's path now names
// another. A new file gets the mode 0600.
func OpenInDirectory(directory *os.File, name string, flag int) (*os.File, error) {
	path := filepath.Join(directory.Name(), name)
	var descriptor int
	err := CallWithDescriptor(directory, func(directoryDescriptor int) (err error) {
		descriptor, err = unix.Openat(directoryDescriptor, name, flag|unix.O_CLOEXEC, 0o600)
		return err
	})
	if errors.Is(err, unix.ELOOP) && flag&unix.O_NOFOLLOW != 0 {
		return nil, fmt.Errorf("%s is a symbolic link; move its target to that path, or link the whole directory instead", path)
	}
	if err != nil {
		return nil, &fs.PathError{Op: "open", Path: path, Err: err}
	}
	return os.NewFile(uintptr(descriptor), path), nil
}

// WriteInDirectory is WriteState for the file name in an open directory. It resolves no path, so it replaces a symbolic link.
func WriteInDirectory(directory *os.File, name string, data []byte, mode fs.FileMode) error {
	descriptor, temporaryName := int(directory.Fd()), "."+name+"."+rand.Text()
	file, err := OpenInDirectory(directory, temporaryName, os.O_WRONLY|os.O_CREATE|os.O_EXCL)
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	err = errors.Join(err, copyAttributesInDirectory(file, directory, name, mode), file.Sync(), file.Close())
	if err == nil {
		err = retryInterrupted(func() error { return unix.Renameat(descriptor, temporaryName, descriptor, name) })
	}
	if err != nil {
		return fmt.Errorf("write %s in %s: %w", name, directory.Name(), errors.Join(err, unix.Unlinkat(descriptor, temporaryName, 0)))
	}
	return directory.Sync()
}

func copyAttributesInDirectory(file, directory *os.File, replacedName string, mode fs.FileMode) error {
	if replaced, err := OpenInDirectory(directory, replacedName, unix.O_PATH|unix.O_NOFOLLOW); err == nil {
		defer replaced.Close()
		if info, err := replaced.Stat(); err == nil && info.Mode().IsRegular() {
			// fgetxattr refuses an O_PATH descriptor.
			return useModeWithoutACL(file, mode, copyExistingAttributes(file, fmt.Sprintf("/proc/self/fd/%d", replaced.Fd()), info))
		}
	}
	return file.Chmod(mode)
}

// SyncData is File.Sync without the file's times. After an overwrite it therefore needs no commit of the file system's journal.
func SyncData(file *os.File) error {
	if err := CallWithDescriptor(file, unix.Fdatasync); err != nil {
		return &fs.PathError{Op: "sync", Path: file.Name(), Err: err}
	}
	return nil
}

// CallWithDescriptor makes a system call that may overlap file.Close, which must not free the descriptor for another file meanwhile.
func CallWithDescriptor(file *os.File, call func(descriptor int) error) error {
	connection, err := file.SyscallConn()
	if err != nil {
		return err
	}
	controlErr := connection.Control(func(descriptor uintptr) {
		err = retryInterrupted(func() error { return call(int(descriptor)) })
	})
	return cmp.Or(controlErr, err)
}

// retryInterrupted repeats call after EINTR, which FUSE and network file systems return despite SA_RESTART.
func retryInterrupted(call func() error) error {
	for {
		if err := call(); !errors.Is(err, unix.EINTR) {
			return err
		}
	}
}
