package hostclock

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"sync"
)

// readOwnNamespace is cached, because a multithreaded process cannot change its time namespace.
var readOwnNamespace = sync.OnceValues(func() (string, error) { return os.Readlink("/proc/self/ns/time") })

// hasOwnProcfs reports whether /proc belongs to the PID namespace of this process.
var hasOwnProcfs = sync.OnceValue(func() bool {
	pid, err := os.Readlink("/proc/self")
	return err == nil && pid == fmt.Sprint(os.Getpid())
})

// IsSharedWith reports whether the process pid, and any child that it creates now, is known to read
// the same clock values as this process. Linux shows the namespaces of another user's process only
// with CAP_SYS_PTRACE. /proc/PID/timens_offsets is no substitute: it describes only the children.
func IsSharedWith(pid int) bool {
	if pid <= 0 || !hasOwnProcfs() {
		return false
	}
	ownNamespace, err := readOwnNamespace()
	if err != nil {
		return errors.Is(err, fs.ErrNotExist) // The kernel has no time namespaces.
	}
	for _, name := range []string{"time", "time_for_children"} {
		namespace, err := os.Readlink(fmt.Sprintf("/proc/%d/ns/%s", pid, name))
		if err != nil || namespace != ownNamespace {
			return false
		}
	}
	return true
}
