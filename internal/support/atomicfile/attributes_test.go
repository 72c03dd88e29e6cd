package atomicfile_test

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/jinhae-cloud/volease/internal/support/atomicfile"
	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
)

const (
	aclAttribute = "system.posix_acl_access"
	pathVariable = "VOLEASE_TEST_REPLACED_PATH"
)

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

func writeInParent(path string, data []byte, mode os.FileMode) error {
	directory, err := os.Open(filepath.Dir(path))
	if err != nil {
		return err
	}
	return errors.Join(atomicfile.WriteInDirectory(directory, filepath.Base(path), data, mode), directory.Close())
}

// Bug 1131.
func TestReplacementHasExtendedAttributesOfReplacedFile(t *testing.T) {
	for name, replaceFile := range map[string]func(path string) error{
		"Write": func(path string) error { return atomicfile.Write(path, nil, 0o644) },
		"WriteSharedIf": func(path string) error {
			return atomicfile.WriteSharedIf(path, nil, 0o644, func() (bool, error) { return true, nil })
		},
		"WriteState": func(path string) error {
			return atomicfile.WriteState(path, 0o644, func(io.Writer) error { return nil })
		},
		"WriteInDirectory": func(path string) error { return writeInParent(path, nil, 0o644) },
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

// writeInUserNamespace has a child process, which maps only this account, run the test t with path in pathVariable.
func writeInUserNamespace(t *testing.T, path string) (output string, err error) {
	t.Helper()
	var buffer bytes.Buffer
	command := exec.CommandContext(t.Context(), os.Args[0], "-test.v", "-test.run=^"+t.Name()+"$")
	command.Env, command.Stdout = append(os.Environ(), pathVariable+"="+path), &buffer
	command.SysProcAttr = &syscall.SysProcAttr{
		Cloneflags:  syscall.CLONE_NEWUSER | syscall.CLONE_NEWNS,
		UidMappings: []syscall.SysProcIDMap{{HostID: os.Getuid(), Size: 1}}, GidMappings: []syscall.SysProcIDMap{{HostID: os.Getgid(), Size: 1}},
	}
	if err := command.Start(); err != nil {
		t.Skipf("this host allows no user namespace: %v", err)
	}
	if err = command.Wait(); strings.Contains(buffer.String(), "--- SKIP") {
		t.Skip(buffer.String())
	}
	return buffer.String(), err
}

// mountRAMFS covers directory with a file system that has no extended attributes, in the child of writeInUserNamespace.
func mountRAMFS(t *testing.T, directory string) {
	t.Helper()
	if err := unix.Mount("ramfs", directory, "ramfs", 0, ""); err != nil {
		t.Skipf("this host allows no mount in a user namespace: %v", err)
	}
}

func TestReplacementNeedsNoSupportForACLs(t *testing.T) {
	directory := os.Getenv(pathVariable)
	if directory == "" {
		if output, err := writeInUserNamespace(t, t.TempDir()); err != nil {
			t.Fatalf("%v: %s", err, output)
		}
		return
	}
	mountRAMFS(t, directory)
	for range 2 {
		if err := atomicfile.Write(filepath.Join(directory, "file"), nil, 0o644); err != nil {
			t.Fatal(err)
		}
	}
}

func createFileWithUnmappedReader(t *testing.T, mode os.FileMode) (path string) {
	t.Helper()
	path = filepath.Join(t.TempDir(), "file")
	if err := os.WriteFile(path, nil, 0o600); err != nil {
		t.Fatal(err)
	}
	setAttribute(t, path, aclAttribute, encodeReaderACL(os.Getuid()+1))
	if err := os.Chmod(path, mode); err != nil {
		t.Fatal(err)
	}
	return path
}

func replaceInChild(t *testing.T, path string, replaceFile func(path string) error, lacksProc bool) {
	t.Helper()
	if lacksProc {
		mountRAMFS(t, "/proc")
	}
	if err := replaceFile(path); err != nil {
		t.Fatal(err)
	}
}

func checkAccessIsKept(oldMode, newMode os.FileMode) error {
	if newMode != oldMode {
		return fmt.Errorf("the mode, whose group bits are the ACL's mask, is %v, expected %v", newMode, oldMode)
	}
	return nil
}

// Bug 1131.
func TestReplacementWithUnmappedIDInACLNeverWidensAccess(t *testing.T) {
	content := []byte("new")
	write := func(path string) error { return atomicfile.Write(path, content, 0o600) }
	writeByDescriptor := func(path string) error { return writeInParent(path, content, 0o600) }
	writeState := func(path string) error {
		return atomicfile.WriteState(path, 0o600, func(writer io.Writer) error {
			_, err := writer.Write(content)
			return err
		})
	}
	for name, test := range map[string]struct {
		replaceFile                           func(path string) error
		mode, expectedMode                    os.FileMode
		inheritsNoACL, isUnchanged, lacksProc bool
	}{
		"Write":             {replaceFile: write, mode: 0o640, expectedMode: 0o640, isUnchanged: true},
		"WithoutDefaultACL": {replaceFile: write, mode: 0o640, expectedMode: 0o640, isUnchanged: true, inheritsNoACL: true},
		"EmptyMask":         {replaceFile: write, mode: 0o604, expectedMode: 0o604},
		"State":             {replaceFile: writeState, mode: 0o644, expectedMode: 0o600},
		"InDirectory":       {replaceFile: writeByDescriptor, mode: 0o644, expectedMode: 0o600},
		"UnreadableACL":     {replaceFile: writeByDescriptor, mode: 0o640, expectedMode: 0o600, lacksProc: true},
	} {
		t.Run(name, func(t *testing.T) {
			if path := os.Getenv(pathVariable); path != "" {
				replaceInChild(t, path, test.replaceFile, test.lacksProc)
				return
			}
			path := createFileWithUnmappedReader(t, test.mode)
			if !test.inheritsNoACL {
				setAttribute(t, filepath.Dir(path), "system.posix_acl_default", encodeReaderACL(os.Getuid()+2))
			}
			if output, err := writeInUserNamespace(t, path); (err != nil) != test.isUnchanged || err != nil && !strings.Contains(output, "cannot copy the ACL of file") {
				t.Errorf("the replacement returned %v and printed %q, expected a refusal: %t", err, output, test.isUnchanged)
			}
			if actual, err := os.ReadFile(path); err != nil || (len(actual) == 0) != test.isUnchanged {
				t.Errorf("ReadFile() = %q, %v, expected the old content: %t", actual, err, test.isUnchanged)
			}
			info, err := os.Stat(path)
			if err != nil || info.Mode() != test.expectedMode && info.Mode() != test.mode {
				t.Fatalf("Stat() = %+v, %v, expected the mode %v", info, err, test.expectedMode)
			}
			if test.expectedMode != test.mode {
				testenv.ExpectFailure(t, 1131, checkAccessIsKept(test.mode, info.Mode()))
			}
		})
	}
}
