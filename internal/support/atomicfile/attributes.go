package atomicfile

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"
)

const (
	aclAttribute = "system.posix_acl_access"
	// maxAttributeSize is the limit of Linux for one value, and for the list of names.
	maxAttributeSize = 1 << 16
)

// contentAttributes are valid only for the content or the inode for which they were set.
var contentAttributes = []string{"security.capability", "security.evm", "security.ima"}

// CopyAttributes gives the file at path the owner, the permissions and the extended attributes of the file at sourcePath.
func CopyAttributes(path, sourcePath string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	return copyAttributes(file, sourcePath, 0o600)
}

func copyAttributes(file *os.File, replacedPath string, mode fs.FileMode) error {
	replaced, err := os.Stat(replacedPath)
	if err != nil {
		return file.Chmod(mode)
	}
	return copyExistingAttributes(file, replacedPath, replaced)
}

func copyExistingAttributes(file *os.File, replacedPath string, replaced fs.FileInfo) error {
	copyOptionalAttributes(file, replacedPath)
	if err := copyOwner(file, replaced); err != nil {
		return err
	}
	// The ACL precedes the mode, whose group bits are the ACL's mask and would otherwise apply to the owning group.
	acl := readAttribute(func(buffer []byte) (int, error) { return unix.Getxattr(replacedPath, aclAttribute, buffer) })
	aclErr, mode := setACL(file, acl), replaced.Mode().Perm()
	if aclErr != nil && readACL(file) == nil {
		mode &^= findDeniedGroupBits(acl)
	}
	if err := file.Chmod(mode); err != nil {
		return err
	}
	// A user namespace gets EINVAL for an ACL with unmapped IDs. The file then keeps the one that it has inherited.
	if aclErr != nil && !errors.Is(aclErr, unix.EINVAL) && !bytes.Equal(readACL(file), acl) {
		return fmt.Errorf("copy the ACL of %s: %w", replaced.Name(), aclErr)
	}
	return nil
}

// findDeniedGroupBits returns the bits of a mode that acl denies the owning group.
func findDeniedGroupBits(acl []byte) fs.FileMode {
	const headerSize, entrySize, owningGroupTag = 4, 8, 4
	for offset := headerSize; offset+entrySize <= len(acl); offset += entrySize {
		if binary.LittleEndian.Uint16(acl[offset:]) == owningGroupTag {
			return fs.FileMode(^binary.LittleEndian.Uint16(acl[offset+2:])&0o7) << 3
		}
	}
	return 0
}

func copyOwner(file *os.File, replaced fs.FileInfo) error {
	created, err := file.Stat()
	if err != nil {
		return err
	}
	owner := replaced.Sys().(*syscall.Stat_t)
	creator := created.Sys().(*syscall.Stat_t)
	// A system call filter may deny even a chown that changes nothing.
	if owner.Uid == creator.Uid && owner.Gid == creator.Gid {
		return nil
	}
	return file.Chown(int(owner.Uid), int(owner.Gid))
}

// copyOptionalAttributes copies extended attributes such as the SELinux label. It omits those that this process may not
// read or set, because a confined process must still be able to replace its files.
func copyOptionalAttributes(file *os.File, replacedPath string) {
	names := readAttribute(func(buffer []byte) (int, error) { return unix.Listxattr(replacedPath, buffer) })
	for name := range strings.SplitSeq(string(names), "\x00") {
		if name == "" || name == aclAttribute || slices.Contains(contentAttributes, name) {
			continue
		}
		if value := readAttribute(func(buffer []byte) (int, error) { return unix.Getxattr(replacedPath, name, buffer) }); value != nil {
			_ = retryInterrupted(func() error { return unix.Fsetxattr(int(file.Fd()), name, value, 0) })
		}
	}
}

func readACL(file *os.File) []byte {
	return readAttribute(func(buffer []byte) (int, error) { return unix.Fgetxattr(int(file.Fd()), aclAttribute, buffer) })
}

// setACL removes the ACL that file has inherited from its directory if acl is nil.
func setACL(file *os.File, acl []byte) error {
	return retryInterrupted(func() error {
		if acl == nil {
			return unix.Fremovexattr(int(file.Fd()), aclAttribute)
		}
		return unix.Fsetxattr(int(file.Fd()), aclAttribute, acl, 0)
	})
}

// readAttribute returns the result of read, a variant of getxattr or listxattr, or nil if that fails.
func readAttribute(read func(buffer []byte) (int, error)) []byte {
	for capacity := 256; ; capacity *= 2 {
		buffer, size := make([]byte, capacity), 0
		err := retryInterrupted(func() (err error) {
			size, err = read(buffer)
			return err
		})
		if err == nil {
			return buffer[:size]
		}
		if !errors.Is(err, unix.ERANGE) || capacity >= maxAttributeSize {
			return nil
		}
	}
}
