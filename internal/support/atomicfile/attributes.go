package atomicfile

import (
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

var errACLNotCopied = errors.New("cannot copy the ACL")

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
	if err := copyACL(file, replacedPath, replaced); err != nil {
		return err
	}
	return file.Chmod(replaced.Mode().Perm())
}

// copyACL fails unless file, once it has the mode of replaced, gives every account the same access.
func copyACL(file *os.File, replacedPath string, replaced fs.FileInfo) error {
	acl, err := readAttribute(func(buffer []byte) (int, error) { return unix.Getxattr(replacedPath, aclAttribute, buffer) })
	if err == nil {
		// An inherited ACL is never compared with acl, because all unmapped IDs read alike.
		if err = setACL(file, acl); acl == nil && !hasACL(file) {
			return nil
		}
	}
	// Linux ignores the ACL of a file without group bits.
	if err == nil || replaced.Mode()&0o070 == 0 {
		return nil
	}
	return fmt.Errorf("%w of %s: %w; run the command outside any user namespace that lacks an account of the ACL, or remove the ACL with setfacl -b",
		errACLNotCopied, replaced.Name(), err)
}

// useModeWithoutACL takes the result of copying attributes to a daemon's state, whose writes must not depend on an ACL.
// If that was not copied, file gets mode, as a new file does.
func useModeWithoutACL(file *os.File, mode fs.FileMode, copyErr error) error {
	if errors.Is(copyErr, errACLNotCopied) {
		return file.Chmod(mode)
	}
	return copyErr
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
	names, _ := readAttribute(func(buffer []byte) (int, error) { return unix.Listxattr(replacedPath, buffer) })
	for name := range strings.SplitSeq(string(names), "\x00") {
		if name == "" || name == aclAttribute || slices.Contains(contentAttributes, name) {
			continue
		}
		if value, _ := readAttribute(func(buffer []byte) (int, error) { return unix.Getxattr(replacedPath, name, buffer) }); value != nil {
			_ = retryInterrupted(func() error { return unix.Fsetxattr(int(file.Fd()), name, value, 0) })
		}
	}
}

func hasACL(file *os.File) bool {
	acl, err := readAttribute(func(buffer []byte) (int, error) { return unix.Fgetxattr(int(file.Fd()), aclAttribute, buffer) })
	return acl != nil || err != nil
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

// readAttribute returns the result of read, a variant of getxattr or listxattr, or nil if there is no such attribute.
func readAttribute(read func(buffer []byte) (int, error)) ([]byte, error) {
	for capacity := 256; ; capacity *= 2 {
		buffer, size := make([]byte, capacity), 0
		err := retryInterrupted(func() (err error) {
			size, err = read(buffer)
			return err
		})
		switch {
		case err == nil:
			return buffer[:size], nil
		case errors.Is(err, unix.ENODATA) || errors.Is(err, errors.ErrUnsupported):
			return nil, nil
		case !errors.Is(err, unix.ERANGE) || capacity >= maxAttributeSize:
			return nil, err
		}
	}
}
