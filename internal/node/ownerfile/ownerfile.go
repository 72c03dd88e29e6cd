// Package ownerfile proves that the process of an owner has exited (R13).
//
// A process writes its owner into a file on which it holds an open file description lock, and never closes the
// descriptor. The kernel drops the lock when the last thread of the process, and of every child that it has forked,
// has exited or called execve. No PID is involved, and a paused process keeps its lock.
//
// The content names the boot and the inode, so a copy of the file, which has no lock, proves nothing.
package ownerfile

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/jinhae-cloud/volease/internal/engine/paxoslease"
)

const (
	schema = 1
	// MaxExitedCount covers a crash loop, in which a process exits before it has reported its predecessor.
	MaxExitedCount = 8
	maxFileBytes   = 4096
)

// ErrLocked means that the process of an owner file, or a child that it has forked, has not exited.
var ErrLocked = errors.New("the owner file is locked by a process that has not exited")

type content struct {
	Schema int `json:"owner_file_schema"`
	// Inode is the result of describeInode.
	Inode  string             `json:"inode"`
	Owners []paxoslease.Owner `json:"owners"`
}

// Claim locks the file at path until this process exits, adds owner, and returns the owners that have exited.
func Claim(path string, owner paxoslease.Owner) ([]paxoslease.Owner, error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|unix.O_NOFOLLOW|unix.O_NONBLOCK, 0o600)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	err = unix.FcntlFlock(file.Fd(), unix.F_OFD_SETLK, &unix.Flock_t{Type: unix.F_WRLCK})
	if errors.Is(err, unix.EAGAIN) {
		return nil, ErrLocked
	}
	if err != nil {
		return nil, err
	}
	stored, err := readContent(file)
	if err != nil {
		return nil, err
	}
	exited := slices.Clip(stored.Owners)
	stored.Owners = append(stored.Owners, owner)
	err = writeContent(file, stored)
	if err == nil && len(exited) == 0 {
		// After a power loss, an unsynced new file can hold zeros, which readContent refuses. Later writes need no
		// sync, which would delay the report: the content does not count after a reboot.
		err = file.Sync()
	}
	if err != nil {
		return nil, err
	}
	// This duplicate keeps the lock. Unlike an os.File, it has no finalizer.
	_, err = unix.FcntlInt(file.Fd(), unix.F_DUPFD_CLOEXEC, unix.Stderr+1)
	return exited, err
}

// ListExited returns the owners in the file at path, or ErrLocked. It takes no lock, so it cannot make Claim fail.
func ListExited(path string) ([]paxoslease.Owner, error) {
	file, err := os.OpenFile(path, os.O_RDONLY|unix.O_NOFOLLOW|unix.O_NONBLOCK, 0)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	// The read precedes the test of the lock. Otherwise it could return a process that has started in between.
	stored, readError := readContent(file)
	lock := unix.Flock_t{Type: unix.F_RDLCK}
	err = unix.FcntlFlock(file.Fd(), unix.F_OFD_GETLK, &lock)
	if err != nil {
		return nil, err
	}
	if lock.Type != unix.F_UNLCK {
		return nil, ErrLocked
	}
	return stored.Owners, readError
}

func describeInode(file *os.File) (string, error) {
	var status unix.Stat_t
	err := unix.Fstat(int(file.Fd()), &status)
	if err != nil {
		return "", err
	}
	if status.Mode&unix.S_IFMT != unix.S_IFREG {
		return "", errors.New("not a regular file")
	}
	bootID, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	return fmt.Sprintf("%s/%d/%d", strings.TrimSpace(string(bootID)), status.Dev, status.Ino), err
}

// readContent omits owners that were written to another inode or before the last boot.
func readContent(file *os.File) (content, error) {
	inode, err := describeInode(file)
	if err != nil {
		return content{}, err
	}
	var stored content
	err = json.NewDecoder(io.LimitReader(file, maxFileBytes)).Decode(&stored)
	isEmpty := errors.Is(err, io.EOF)
	if !isEmpty && (err != nil || stored.Schema != schema) {
		return content{}, fmt.Errorf("not an owner file of schema %d; remove it or use another path", schema)
	}
	if stored.Inode != inode {
		return content{Schema: schema, Inode: inode}, nil
	}
	stored.Owners = stored.Owners[max(0, len(stored.Owners)-MaxExitedCount):]
	return stored, nil
}

// writeContent writes in place, because the lock belongs to the inode. The constant size needs no truncation.
func writeContent(file *os.File, stored content) error {
	data, err := json.Marshal(stored)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(fmt.Appendf(nil, "%-*s", maxFileBytes, data), 0)
	return err
}
