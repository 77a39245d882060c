//go:build linux || darwin

package uptime

import (
	"time"

	"golang.org/x/sys/unix"
)

// suspended takes the least of a few readings, since a stall between the two calls adds to one.
func suspended() time.Duration {
	read := func() time.Duration {
		var awake, all unix.Timespec
		if unix.ClockGettime(awakeClock, &awake) != nil || unix.ClockGettime(bootClock, &all) != nil {
			return 0
		}
		return time.Duration(all.Nano() - awake.Nano())
	}
	return min(read(), read(), read())
}
