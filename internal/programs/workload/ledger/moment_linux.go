package ledger

import (
	"errors"
	"hash/crc64"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// readMachineClock names the clock by the kernel's boot, and by the offsets of the time namespace if there are any.
func readMachineClock() machineClock {
	boot, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	offsets, _ := os.ReadFile("/proc/self/timens_offsets")
	var earliest, latest unix.Timespec
	err = errors.Join(err, unix.ClockGettime(unix.CLOCK_MONOTONIC, &earliest))
	start := time.Now()
	if errors.Join(err, unix.ClockGettime(unix.CLOCK_MONOTONIC, &latest)) != nil {
		return machineClock{start: start}
	}
	machine := crc64.Checksum(append(boot, offsets...), crc64.MakeTable(crc64.ECMA))
	return machineClock{machine, start, time.Duration(earliest.Nano()), time.Duration(latest.Nano())}
}
