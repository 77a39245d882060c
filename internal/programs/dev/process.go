package dev

import (
	"context"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"sync/atomic"
	"syscall"
	"time"
)

// Process is a command that can be started, signalled and started again.
type Process struct {
	Command []string
	// Log is the file that the output of every run is appended to.
	Log string

	latest atomic.Pointer[run]
}

// run is one start of a Process.
type run struct {
	process *os.Process
	ended   chan struct{}
	outcome error       // set before ended is closed
	wanted  atomic.Bool // Stop was called
}

// Start starts the command. The previous run, if any, must have ended.
func (p *Process) Start() error {
	log, err := os.OpenFile(p.Log, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer log.Close()
	cmd := exec.Command(p.Command[0], p.Command[1:]...)
	cmd.Stdout, cmd.Stderr, cmd.SysProcAttr = log, log, childAttributes()
	cmd.Env = append(os.Environ(), "WAYBILL_CERTS_DIR=") // The command alone decides on TLS.
	// A node notes its store in the user's cache, and these are to leave nothing outside their directory.
	cmd.Env = append(cmd.Env, "XDG_CACHE_HOME="+filepath.Join(filepath.Dir(p.Log), "cache"))
	started := make(chan error)
	go func() {
		// Linux ties a child's death to the thread that started it, so that thread must stay.
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		if err := cmd.Start(); err != nil {
			started <- err
			return
		}
		r := &run{process: cmd.Process, ended: make(chan struct{})}
		p.latest.Store(r)
		started <- nil
		r.outcome = cmd.Wait()
		close(r.ended)
	}()
	return <-started
}

// PID returns the process ID of the latest run, or zero before the first.
func (p *Process) PID() int {
	if r := p.latest.Load(); r != nil {
		return r.process.Pid
	}
	return 0
}

// Kill ends the process at once, as a crash would, and waits until it is gone.
func (p *Process) Kill() { p.Stop(0) }

// Stop asks the process to end, kills it after grace, and waits until it is gone.
func (p *Process) Stop(grace time.Duration) {
	r := p.latest.Load()
	if r == nil {
		return
	}
	r.wanted.Store(true)
	// Signals fail only if the process has already ended.
	if grace > 0 {
		_ = r.process.Signal(syscall.SIGTERM)
		select {
		case <-r.ended:
		case <-time.After(grace):
		}
	}
	_ = r.process.Kill()
	<-r.ended
}

// Pause freezes the running process. Its connections stay open.
func (p *Process) Pause() error { return p.latest.Load().process.Signal(syscall.SIGSTOP) }

// Resume undoes Pause.
func (p *Process) Resume() error { return p.latest.Load().process.Signal(syscall.SIGCONT) }

// Crashed returns an error, with the end of the log, if the latest run ended without being told to.
func (p *Process) Crashed() error {
	r := p.latest.Load()
	if r == nil {
		return nil
	}
	select {
	case <-r.ended:
		if !r.wanted.Load() {
			return &exitError{fmt.Sprintf("%q ended (%v). Its log ends:\n%s", strings.Join(p.Command, " "), r.outcome, p.logTail())}
		}
	default:
	}
	return nil
}

// Crashed returns an error if any of the cluster's processes has ended without being told to.
func (c *Cluster) Crashed() error {
	for _, p := range c.processes() {
		if err := p.Crashed(); err != nil {
			return err
		}
	}
	return nil
}

func (p *Process) reportExit(ctx context.Context, report context.CancelCauseFunc) {
	select {
	case <-p.latest.Load().ended:
		report(p.Crashed())
	case <-ctx.Done():
	}
}

type exitError struct{ message string }

func (e *exitError) Error() string { return e.message }

func (p *Process) logTail() string {
	const tailBytes = 4096
	log, err := os.Open(p.Log)
	if err != nil {
		return err.Error()
	}
	defer log.Close()
	_, _ = log.Seek(-tailBytes, io.SeekEnd) // a shorter log is read from its start
	tail, err := io.ReadAll(log)
	if err != nil {
		return err.Error()
	}
	return strings.TrimSpace(string(tail))
}
