//go:build unix

package auth

import (
	"errors"
	"os"
	"syscall"
)

// lock does without on a file system that has no locks on directories, where one command at a time still works.
func lock(dir *os.File) {
	for err := error(syscall.EINTR); errors.Is(err, syscall.EINTR); {
		err = syscall.Flock(int(dir.Fd()), syscall.LOCK_EX)
	}
}
