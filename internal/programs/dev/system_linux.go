package dev

import (
	"fmt"
	"os"
	"slices"
	"strings"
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
	// These fail only if the process has ended, and it then holds nothing.
	var files []string
	if process, err := procfs.NewProc(p.PID()); err == nil {
		files, _ = process.FileDescriptorTargets()
	}
	sockets, _ := os.ReadFile(fmt.Sprintf("/proc/%d/net/tcp", p.PID()))
	const local, remote, inode = 1, 2, 9 // columns of that table
	held := map[string]bool{}
	for line := range strings.Lines(string(sockets)) {
		if columns := strings.Fields(line); len(columns) > inode && slices.Contains(files, "socket:["+columns[inode]+"]") {
			_, from, _ := strings.Cut(columns[local], ":")
			_, to, _ := strings.Cut(columns[remote], ":")
			held[from+to] = true
		}
	}
	return func(from, to int) bool { return held[fmt.Sprintf("%04X%04X", from, to)] }
}
