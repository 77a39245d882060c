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

// dialled reports whether the process holds the TCP connection from one local port to another.
func (p *Process) dialled(from, to int) bool {
	process, err := procfs.NewProc(p.PID())
	if err != nil {
		return false
	}
	// Either fails only if the process has ended, and it then holds nothing.
	files, _ := process.FileDescriptorTargets()
	sockets, _ := os.ReadFile(fmt.Sprintf("/proc/%d/net/tcp", p.PID()))
	const local, remote, inode = 1, 2, 9 // columns of that table
	for line := range strings.Lines(string(sockets)) {
		columns := strings.Fields(line)
		if len(columns) > inode && strings.HasSuffix(columns[local], fmt.Sprintf(":%04X", from)) &&
			strings.HasSuffix(columns[remote], fmt.Sprintf(":%04X", to)) && slices.Contains(files, "socket:["+columns[inode]+"]") {
			return true
		}
	}
	return false
}
