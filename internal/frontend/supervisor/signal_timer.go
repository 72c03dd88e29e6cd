package supervisor

import (
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/jinhae-cloud/volease/internal/node/hostclock"
)

// signalTimer is a POSIX timer on CLOCK_BOOTTIME. The kernel sends its signal to this process even
// if the process is stopped or blocked, and immediately after a system suspend.
type signalTimer struct {
	id int32
}

// signalEvent is the kernel's 64-byte struct sigevent. Its zero notify field is SIGEV_SIGNAL.
type signalEvent struct {
	_      uintptr
	signal int32
	_      [60 - unsafe.Sizeof(uintptr(0))]byte
}

func createSignalTimer(signal syscall.Signal) (*signalTimer, error) {
	timer, event := &signalTimer{}, signalEvent{signal: int32(signal)}
	_, _, errno := unix.Syscall(unix.SYS_TIMER_CREATE, unix.CLOCK_BOOTTIME,
		uintptr(unsafe.Pointer(&event)), uintptr(unsafe.Pointer(&timer.id)))
	if errno != 0 {
		return nil, os.NewSyscallError("timer_create", errno)
	}
	return timer, nil
}

// arm makes the timer fire before timeLeft has passed since now on any clock, and then every 10 ms.
// The time is absolute, so a pause before the call does not postpone it.
func (t *signalTimer) arm(now hostclock.Time, timeLeft time.Duration) error {
	return t.set(unix.ItimerSpec{
		Value:    unix.NsecToTimespec(now.Add(hostclock.DeductSlew(timeLeft)).Boottime),
		Interval: unix.NsecToTimespec(int64(10 * time.Millisecond)),
	})
}

func (t *signalTimer) disarm() error { return t.set(unix.ItimerSpec{}) }

func (t *signalTimer) set(setting unix.ItimerSpec) error {
	_, _, errno := unix.Syscall6(unix.SYS_TIMER_SETTIME, uintptr(t.id), unix.TIMER_ABSTIME, uintptr(unsafe.Pointer(&setting)), 0, 0, 0)
	if errno != 0 {
		return os.NewSyscallError("timer_settime", errno)
	}
	return nil
}
