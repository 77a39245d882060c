package ledger

import "time"

// Moment is a reading of the monotonic clock that a machine's processes share. The zero value is unknown.
type Moment struct {
	Machine uint64
	Time    time.Duration
}

// before reports whether m is known to be the earlier.
func (m Moment) before(other Moment) bool {
	return m.Machine != 0 && m.Machine == other.Machine && m.Time < other.Time
}

// machineClock tells moments with no system call. Go reads the same clock, but shows only differences.
type machineClock struct {
	machine uint64
	// start came between these two readings.
	start            time.Time
	earliest, latest time.Duration
}

var clock = readMachineClock()

// notAfterNow and notBeforeNow bound the present.
func (c machineClock) notAfterNow() Moment {
	return Moment{c.machine, c.earliest + time.Since(c.start)}
}

func (c machineClock) notBeforeNow() Moment {
	return Moment{c.machine, c.latest + time.Since(c.start)}
}
