//go:build !linux

package dev

import (
	"fmt"
	"os/exec"
	"strconv"
	"syscall"
)

// childAttributes leaves a child in its parent's process group, which a closing terminal ends.
func childAttributes() *syscall.SysProcAttr { return nil }

// CPUSeconds returns the CPU time of the running process, or false if the system does not tell.
func (*Process) CPUSeconds() (float64, bool) { return 0, false }

// connections returns a test of whether the process holds the TCP connection from one local port to another.
// Without lsof the answer is no, and a cut-off then stops only the connections into a node.
func (p *Process) connections() func(from, to int) bool {
	return func(from, _ int) bool {
		return exec.Command("lsof", "-nP", "-a", "-p", strconv.Itoa(p.PID()), fmt.Sprintf("-iTCP:%d", from)).Run() == nil
	}
}
