package atomicfile_test

import (
	"bytes"
	"encoding/binary"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/jinhae-cloud/volease/internal/support/atomicfile"
	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
)

const aclAttribute = "system.posix_acl_access"

// encodeReaderACL returns the ACL of a file with the mode 0600 after "setfacl -m u:UID:r".
func encodeReaderACL(uid int) []byte {
	const noID = 1<<32 - 1
	acl := binary.LittleEndian.AppendUint32(nil, 2)
	for _, entry := range [][3]uint32{{1, 6, noID}, {2, 4, uint32(uid)}, {4, 0, noID}, {16, 4, noID}, {32, 0, noID}} {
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
			setAttribute(t, filepath.Dir(path), "system.posix_acl_default", encodeReaderACL(os.Getuid()))
			requireAttribute(aclAttribute, nil)
			setAttribute(t, path, aclAttribute, encodeReaderACL(os.Getuid()))
			requireAttribute(aclAttribute, encodeReaderACL(os.Getuid()))
			label := bytes.Repeat([]byte("label"), 100)
			setAttribute(t, path, "user.label", label)
			requireAttribute("user.label", label)
		})
	}
}

// Bug 1131.
func TestUserNamespaceReplacesFileWithUnmappedIDInACL(t *testing.T) {
	const pathVariable = "VOLEASE_TEST_REPLACED_PATH"
	if path := os.Getenv(pathVariable); path != "" {
		if err := atomicfile.Write(path, []byte("new"), 0o600); err != nil {
			t.Fatal(err)
		}
		return
	}
	path := filepath.Join(t.TempDir(), "file")
	if err := os.WriteFile(path, nil, 0o600); err != nil {
		t.Fatal(err)
	}
	setAttribute(t, path, aclAttribute, encodeReaderACL(os.Getuid()+1))
	var output bytes.Buffer
	command := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	command.Env, command.Stdout = append(os.Environ(), pathVariable+"="+path), &output
	command.SysProcAttr = &syscall.SysProcAttr{
		Cloneflags:  syscall.CLONE_NEWUSER,
		UidMappings: []syscall.SysProcIDMap{{HostID: os.Getuid(), Size: 1}}, GidMappings: []syscall.SysProcIDMap{{HostID: os.Getgid(), Size: 1}},
	}
	if err := command.Start(); err != nil {
		t.Skipf("this host allows no user namespace: %v", err)
	}
	if err := command.Wait(); err != nil {
		t.Fatalf("%v: %s", err, &output)
	}
	if content, err := os.ReadFile(path); string(content) != "new" {
		t.Errorf("ReadFile() = %q, %v, expected the new content", content, err)
	}
	if info, err := os.Stat(path); err != nil || info.Mode().Perm() != 0o600 {
		t.Errorf("Stat() = %+v, %v, expected the mode 0600 without the ACL's mask", info, err)
	}
	_, err := unix.Getxattr(path, aclAttribute, nil)
	testenv.ExpectFailure(t, 1131, err)
}
