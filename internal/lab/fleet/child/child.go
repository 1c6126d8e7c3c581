//go:build linux

// Package child runs thousands of processes that never outlive the lab, without a thread or an open file for each.
// The first one that starts also raises the lab's own priority above theirs.
package child

import (
	"fmt"
	"os"
	"runtime"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"harborline.example/voltmesh/internal/host/clock"
)

const (
	parentThreads = 8
	pollEvery     = time.Millisecond
	slowestPoll   = 32 * time.Millisecond // a thousand processes that die at once need the processor themselves
)

// parents returns a queue of work for threads that live as long as the program. The kernel sends the
// parent-death signal when the thread that forked ends, and Go may end any thread that is not locked for good.
var parents = sync.OnceValue(func() chan<- func() {
	work, stepBack := make(chan func()), putLabFirst()
	for range parentThreads {
		go func() {
			runtime.LockOSThread()
			stepBack()                                                                 // children inherit this thread's scheduling, and its slack
			_ = unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(clock.TimerSlack), 0, 0, 0) // a node would set it itself
			for do := range work {
				do()
			}
		}()
	}
	return work
})

// A Process is a child. Its id is used only until it is reaped, so a signal never reaches a stranger.
type Process struct {
	pid int

	mu     sync.Mutex
	reaped bool
	status unix.WaitStatus
	cpu    time.Duration // once reaped
}

// Start runs argv[0] with env added to the environment, and appends its output to the file at logPath.
// The child has its own process group, so that Ctrl-C reaches only the lab.
func Start(argv, env []string, logPath string) (*Process, error) {
	log, err := os.OpenFile(logPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	defer log.Close()
	null, err := os.Open(os.DevNull)
	if err != nil {
		return nil, err
	}
	defer null.Close()

	p, done := new(Process), make(chan struct{})
	parents() <- func() {
		defer close(done)
		p.pid, err = syscall.ForkExec(argv[0], argv, &syscall.ProcAttr{
			Env:   append(env, os.Environ()...),
			Files: []uintptr{null.Fd(), log.Fd(), log.Fd()},
			Sys:   &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL},
		})
	}
	<-done
	if err != nil {
		return nil, fmt.Errorf("starting %s: %w", argv[0], err)
	}
	return p, nil
}

// Signal sends a signal, unless the process has ended.
func (p *Process) Signal(signal syscall.Signal) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if !p.reaped {
		_ = unix.Kill(p.pid, signal) // cannot fail for a child that is not reaped
	}
}

// Ended reports whether the process has ended, and if so how.
func (p *Process) Ended() (how string, ended bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if !p.reaped {
		var usage unix.Rusage
		if pid, _ := unix.Wait4(p.pid, &p.status, unix.WNOHANG, &usage); pid != p.pid {
			return "", false
		}
		p.reaped, p.cpu = true, time.Duration(usage.Utime.Nano()+usage.Stime.Nano())
	}
	if p.status.Signaled() {
		return "signal: " + p.status.Signal().String(), true
	}
	return fmt.Sprint("exit status ", p.status.ExitStatus()), true
}

// Wait returns when the process has ended, and so has let go of its files and ports.
func (p *Process) Wait() {
	for pause := pollEvery; ; pause = min(2*pause, slowestPoll) {
		if _, ended := p.Ended(); ended {
			return
		}
		time.Sleep(pause)
	}
}

// Freeze stops the process, and returns when all of its threads have stopped or it has ended.
func (p *Process) Freeze() {
	p.Signal(syscall.SIGSTOP)
	for !p.still() {
		time.Sleep(pollEvery)
	}
}

func (p *Process) still() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.reaped {
		return true
	}
	var info unix.Siginfo
	err := unix.Waitid(unix.P_PID, p.pid, &info, unix.WSTOPPED|unix.WEXITED|unix.WNOHANG|unix.WNOWAIT, nil)
	return err != nil || info.Signo != 0
}
