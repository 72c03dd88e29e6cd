package supervisor

import (
	"os"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// resumeTimer is a POSIX timer that sends SIGCONT to this process. The kernel thereby resumes
// a stopped guard before a deadline, and wakes it immediately after a system suspend.
type resumeTimer struct {
	id int32
}

// signalEvent is the kernel's 64-byte struct sigevent. Its zero notify field is SIGEV_SIGNAL.
type signalEvent struct {
	_      uintptr
	signal int32
	_      [60 - unsafe.Sizeof(uintptr(0))]byte
}

func createResumeTimer() (*resumeTimer, error) {
	timer, event := &resumeTimer{}, signalEvent{signal: int32(unix.SIGCONT)}
	_, _, errno := unix.Syscall(unix.SYS_TIMER_CREATE, unix.CLOCK_BOOTTIME,
		uintptr(unsafe.Pointer(&event)), uintptr(unsafe.Pointer(&timer.id)))
	if errno != 0 {
		return nil, os.NewSyscallError("timer_create", errno)
	}
	return timer, nil
}

// arm makes the timer fire after delay, which must be positive, and then every 10 ms.
func (t *resumeTimer) arm(delay time.Duration) error {
	setting := unix.ItimerSpec{
		Value:    unix.NsecToTimespec(int64(delay)),
		Interval: unix.NsecToTimespec(int64(10 * time.Millisecond)),
	}
	_, _, errno := unix.Syscall6(unix.SYS_TIMER_SETTIME, uintptr(t.id), 0, uintptr(unsafe.Pointer(&setting)), 0, 0, 0)
	if errno != 0 {
		return os.NewSyscallError("timer_settime", errno)
	}
	return nil
}
