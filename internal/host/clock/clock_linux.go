package clock

import (
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// farAhead is the longest that an alarm is set for. It keeps the seconds within 32 bits.
const farAhead = 365 * 24 * time.Hour

// A Clock reads CLOCK_BOOTTIME, which never steps and goes on while the machine is suspended, so deadlines count
// that time. Its alarm is a timerfd, which unlike a Go timer wakes only one thread.
type Clock struct {
	origin time.Duration
	alarm  *os.File
	fd     uintptr // valid until close, and the daemon halts before that
}

func New() (*Clock, error) {
	fd, err := unix.TimerfdCreate(unix.CLOCK_BOOTTIME, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("timerfd_create", err)
	}
	c := &Clock{alarm: os.NewFile(uintptr(fd), "alarm"), fd: uintptr(fd)}
	c.origin = c.Now()
	return c, nil
}

func (c *Clock) Close() { c.alarm.Close() }

// Uptime is how long the system had been on at the clock's time 0.
func (c *Clock) Uptime() time.Duration { return c.origin }

func (c *Clock) Now() time.Duration {
	var t unix.Timespec
	unix.RawSyscall(unix.SYS_CLOCK_GETTIME, unix.CLOCK_BOOTTIME, uintptr(unsafe.Pointer(&t)), 0)
	return time.Duration(t.Nano()) - c.origin
}

// SetAlarm replaces the alarm. One that is in the past rings at once.
func (c *Clock) SetAlarm(at time.Duration) {
	if at > farAhead {
		at = min(at, c.Now()+farAhead)
	}
	when := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(c.origin + max(at, 0)))}
	unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, c.fd, unix.TFD_TIMER_ABSTIME, uintptr(unsafe.Pointer(&when)), 0, 0, 0)
}

// Serve calls ring at the start and whenever the alarm goes, until the clock is closed. Ring must set the alarm
// again, which also clears it.
func (c *Clock) Serve(ring func()) error {
	raw, err := c.alarm.SyscallConn()
	if err != nil {
		return err
	}
	return raw.Read(func(uintptr) (stopWaiting bool) {
		ring()
		return false
	})
}

// TimerSlack is how far the sleeps of a node may run over.
const TimerSlack = time.Millisecond

// SlackenTimers gives all threads that slack. The runtime's monitor thread otherwise wakes every
// 20 µs during a commit, and hands the work to another thread in the middle of even a quick sync. The alarm has no
// slack. A system that refuses, or a build with cgo, only uses a little more processor time.
//
// Reaching every thread takes each a turn on the processor. A process that has inherited the slack is spared that.
func SlackenTimers() {
	if slack, err := unix.PrctlRetInt(unix.PR_GET_TIMERSLACK, 0, 0, 0, 0); err == nil && time.Duration(slack) >= TimerSlack {
		return
	}
	syscall.AllThreadsSyscall(unix.SYS_PRCTL, unix.PR_SET_TIMERSLACK, uintptr(TimerSlack), 0)
}
