package statefile

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"slices"

	"golang.org/x/sys/unix"
)

// ErrEphemeral means that a file system cannot tell a file from a restored copy.
var ErrEphemeral = errors.New("its file system is tmpfs, ramfs or overlayfs, or has no birth times or inode generations")

const (
	identitySize = 24
	// getGenerationRequest is FS_IOC_GETVERSION, which differs from FS_IOC_GETFLAGS only in its type byte.
	getGenerationRequest = unix.FS_IOC_GETFLAGS&^0xff00 | 'v'<<8
)

// identity has 0 for each value that the file system lacks.
type identity struct{ inode, generation, birthTimeNS uint64 }

func (i identity) encode() []byte {
	order := binary.BigEndian
	return order.AppendUint64(order.AppendUint64(order.AppendUint64(nil, i.inode), i.generation), i.birthTimeNS)
}

func readIdentity(file *os.File) (identity, error) {
	var attributes unix.Statx_t
	statErr := unix.Statx(int(file.Fd()), "", unix.AT_EMPTY_PATH, unix.STATX_INO|unix.STATX_BTIME, &attributes)
	generation, ioctlErr := unix.IoctlGetInt(int(file.Fd()), getGenerationRequest)
	for _, err := range []error{statErr, ioctlErr} {
		if err != nil && !errors.Is(err, errors.ErrUnsupported) && !errors.Is(err, unix.ENOTTY) && !errors.Is(err, unix.EINVAL) {
			return identity{}, fmt.Errorf("read the identity of %s: %w", file.Name(), err)
		}
	}
	result := identity{inode: attributes.Ino, generation: uint64(generation)}
	if attributes.Mask&unix.STATX_BTIME != 0 {
		result.birthTimeNS = uint64(attributes.Btime.Sec)*1e9 + uint64(attributes.Btime.Nsec)
	}
	return result, nil
}

// CheckDurable returns an error that matches ErrEphemeral if the Origin of a file in the directory at path is unreliable.
func CheckDurable(path string) error {
	directory, err := os.Open(path)
	if err != nil {
		return err
	}
	defer directory.Close()
	var fileSystem unix.Statfs_t
	identity, err := readIdentity(directory)
	if err := errors.Join(err, unix.Fstatfs(int(directory.Fd()), &fileSystem)); err != nil {
		return err
	}
	// The generation of a file system's root directory is 0, so only the error shows whether it has generations.
	_, generationErr := unix.IoctlGetInt(int(directory.Fd()), getGenerationRequest)
	isVolatile := slices.Contains([]uint32{unix.TMPFS_MAGIC, unix.RAMFS_MAGIC, unix.OVERLAYFS_SUPER_MAGIC}, uint32(fileSystem.Type))
	if isVolatile || generationErr != nil || identity.birthTimeNS == 0 {
		return fmt.Errorf("%s cannot detect a restore: %w", path, ErrEphemeral)
	}
	return nil
}
