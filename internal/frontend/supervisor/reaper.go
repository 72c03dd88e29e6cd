package supervisor

import (
	"os"
	"os/signal"
	"sync"

	"golang.org/x/sys/unix"
)

// StartReaper reaps every child that exits, until stop is called. PID 1 needs it while it waits for
// the lease, because it inherits all orphans of its namespace. Call stop before Run.
func StartReaper() (stop func()) {
	childExits := make(chan os.Signal, 1)
	signal.Notify(childExits, unix.SIGCHLD)
	var reaper sync.WaitGroup
	reaper.Go(func() {
		reapChildren(ignoreExit)
		for range childExits {
			reapChildren(ignoreExit)
		}
	})
	return func() {
		signal.Stop(childExits)
		close(childExits)
		reaper.Wait()
	}
}

func ignoreExit(int, unix.WaitStatus) {}
