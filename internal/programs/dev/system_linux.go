package dev

import (
	"slices"
	"syscall"

	"github.com/prometheus/procfs"
)

// childAttributes makes a child die with its parent, and keeps a terminal's Ctrl-C from it, so that
// the parent decides how it stops.
func childAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setpgid: true}
}

// CPUSeconds returns the CPU time of the running process, or false if the system does not tell.
func (p *Process) CPUSeconds() (float64, bool) {
	process, err := procfs.NewProc(p.PID())
	if err != nil {
		return 0, false
	}
	stat, err := process.Stat()
	return stat.CPUTime(), err == nil
}

// connections returns a test of whether the process now holds the TCP connection from one local port to another.
func (p *Process) connections() func(from, to int) bool {
	// This fails only if the process has ended, and it then holds nothing.
	var files []string
	if process, err := procfs.NewProc(p.PID()); err == nil {
		files, _ = process.FileDescriptorTargets()
	}
	return func(from, to int) bool { return slices.Contains(files, "socket:["+socketInode(from, to)+"]") }
}
