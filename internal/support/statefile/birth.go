package statefile

import (
	"fmt"
	"os"
)

// ReadBirthID returns a text that a copy of file does not have, unless the file system lacks both birth times and inode
// generations. It omits the inode number, which some of those file systems change at each mount.
func ReadBirthID(file *os.File) (string, error) {
	i, err := readIdentity(file)
	return fmt.Sprintf("%d.%d", i.generation, i.birthTimeNS), err
}
