//go:build unix

package blob

import (
	"os/exec"
	"syscall"
)

// endWithChildren has a process that is ended take along what it has started. It can then not ask at a terminal.
func endWithChildren(process *exec.Cmd) {
	process.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	process.Cancel = func() error { return syscall.Kill(-process.Process.Pid, syscall.SIGKILL) }
}
