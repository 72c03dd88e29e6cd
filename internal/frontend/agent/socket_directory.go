package agent

import (
	"cmp"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"
)

// prepareSocketDirectory creates the directory of socketPath. It refuses one that any user could replace or write to.
func prepareSocketDirectory(socketPath string) error {
	directory, _ := filepath.Split(socketPath) // filepath.Dir would resolve ".." before the links.
	if err := os.MkdirAll(cmp.Or(directory, "."), 0o755); err != nil {
		return err
	}
	if !filepath.IsAbs(directory) {
		workingDirectory, err := os.Getwd()
		if err != nil {
			return err
		}
		directory = workingDirectory + "/" + directory
	}
	return checkPath("/", strings.Split(directory, "/"))
}

// checkPath checks parent, which contains no link, and each directory that the lookup of names passes from there.
// The lookup has succeeded before, so the links have no cycle.
func checkPath(parent string, names []string) error {
	parentInfo, err := os.Stat(parent)
	if err != nil {
		return err
	}
	isShared := parentInfo.Mode()&0o002 != 0
	if isShared && parentInfo.Mode()&fs.ModeSticky == 0 {
		return fmt.Errorf("directory %s has mode %#o, so any user could replace the socket", parent, parentInfo.Mode().Perm())
	}
	if len(names) == 0 {
		return nil
	}
	path := filepath.Join(parent, names[0])
	info, err := os.Lstat(path)
	if err != nil {
		return err
	}
	// The sticky bit protects only what a trusted user has created.
	isEntry := len(path) > len(parent)
	if owner := int(info.Sys().(*syscall.Stat_t).Uid); isShared && isEntry && owner != 0 && owner != os.Geteuid() {
		return fmt.Errorf("%s belongs to user %d, and any user can write to %s, so any user could replace the socket", path, owner, parent)
	}
	if info.Mode().Type() != fs.ModeSymlink {
		return checkPath(path, names[1:])
	}
	target, err := os.Readlink(path)
	if err != nil {
		return err
	}
	if filepath.IsAbs(target) {
		parent = "/"
	}
	return checkPath(parent, append(strings.Split(target, "/"), names[1:]...))
}
