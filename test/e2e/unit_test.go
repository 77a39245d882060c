package e2e

import (
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
	"gopkg.in/ini.v1"
)

// restarts judges a process's end by the rules of systemd.service(5).
func restarts(service *ini.Section, end syscall.WaitStatus) bool {
	name := strconv.Itoa(end.ExitStatus())
	if end.Signaled() {
		name = unix.SignalName(end.Signal())
	}
	listed := func(key string) bool { return slices.Contains(strings.Fields(service.Key(key).String()), name) }
	clean := slices.Contains([]string{"0", "SIGHUP", "SIGINT", "SIGTERM", "SIGPIPE"}, name)
	return !listed("RestartPreventExitStatus") && (listed("RestartForceExitStatus") || !clean && service.Key("Restart").String() == "on-failure")
}

// SIGQUIT makes the runtime exit as it does for a panic, or for want of memory.
func TestSystemdUnitRestartsANodeUnlessItWasToldToEnd(t *testing.T) {
	t.Parallel()
	unit, err := ini.Load("../../deploy/waybill.service")
	require.NoError(t, err)
	service := unit.Section("Service")
	for signal, want := range map[syscall.Signal]bool{syscall.SIGHUP: true, syscall.SIGQUIT: true, syscall.SIGKILL: true, syscall.SIGTERM: false} {
		node := start(t, "start", "--store", t.TempDir(), "--listen", "127.0.0.1:0")
		eventually(t, "the node has started", func() bool { return strings.Contains(node.stderr.String(), "waybill init") })
		require.NoError(t, node.Process.Signal(signal))
		_ = node.Wait()
		require.Equal(t, want, restarts(service, node.ProcessState.Sys().(syscall.WaitStatus)), signal)
	}
	require.True(t, restarts(service, syscall.WaitStatus(syscall.SIGPIPE)), "as when the reader of its log goes")
}

// By itself, time-sync.target is reached as soon as a time service has started.
func TestSystemdUnitWaitsForARightClock(t *testing.T) {
	file, err := ini.Load("../../deploy/waybill.service")
	require.NoError(t, err)
	unit := file.Section("Unit")
	require.Contains(t, strings.Fields(unit.Key("Wants").String()), "systemd-time-wait-sync.service")
	require.Contains(t, strings.Fields(unit.Key("After").String()), "time-sync.target")
}
