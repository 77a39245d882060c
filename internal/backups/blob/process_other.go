//go:build !unix

package blob

import "os/exec"

func endWithChildren(*exec.Cmd) {}
