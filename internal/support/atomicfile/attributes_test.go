package atomicfile_test

import (
	"bytes"
	"encoding/binary"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/jinhae-cloud/volease/internal/support/atomicfile"
)

const aclAttribute = "system.posix_acl_access"

// encodeReaderACL returns the ACL of a file with the mode 0600 after "setfacl -m u:UID:r" for this process's user.
func encodeReaderACL() []byte {
	const noID = 1<<32 - 1
	acl := binary.LittleEndian.AppendUint32(nil, 2)
	for _, entry := range [][3]uint32{{1, 6, noID}, {2, 4, uint32(os.Getuid())}, {4, 0, noID}, {16, 4, noID}, {32, 0, noID}} {
		acl = binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32(acl, entry[0]|entry[1]<<16), entry[2])
	}
	return acl
}

func setAttribute(t *testing.T, path, name string, value []byte) {
	t.Helper()
	if err := unix.Setxattr(path, name, value, 0); errors.Is(err, unix.ENOTSUP) {
		t.Skipf("the file system of %s does not support %s", path, name)
	} else if err != nil {
		t.Fatal(err)
	}
}

// Bug 1131.
func TestReplacementHasExtendedAttributesOfReplacedFile(t *testing.T) {
	for name, replaceFile := range map[string]func(path string) error{
		"Write": func(path string) error { return atomicfile.Write(path, nil, 0o644) },
		"WriteSharedIf": func(path string) error {
			return atomicfile.WriteSharedIf(path, nil, 0o644, func() (bool, error) { return true, nil })
		},
		"WriteInDirectory": func(path string) error {
			directory, err := os.Open(filepath.Dir(path))
			if err != nil {
				return err
			}
			return errors.Join(atomicfile.WriteInDirectory(directory, filepath.Base(path), nil, 0o644), directory.Close())
		},
	} {
		t.Run(name, func(t *testing.T) {
			path := filepath.Join(t.TempDir(), "file")
			requireAttribute := func(name string, expected []byte) {
				t.Helper()
				if err := replaceFile(path); err != nil {
					t.Fatal(err)
				}
				buffer := make([]byte, 1024)
				size, _ := unix.Getxattr(path, name, buffer)
				if actual := buffer[:max(size, 0)]; !bytes.Equal(actual, expected) {
					t.Errorf("%s = %x, expected %x", name, actual, expected)
				}
			}
			if err := os.WriteFile(path, nil, 0o640); err != nil {
				t.Fatal(err)
			}
			setAttribute(t, filepath.Dir(path), "system.posix_acl_default", encodeReaderACL())
			requireAttribute(aclAttribute, nil)
			setAttribute(t, path, aclAttribute, encodeReaderACL())
			requireAttribute(aclAttribute, encodeReaderACL())
			label := bytes.Repeat([]byte("label"), 100)
			setAttribute(t, path, "user.label", label)
			requireAttribute("user.label", label)
		})
	}
}
