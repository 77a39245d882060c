//go:build !linux

package ledger

import "time"

// readMachineClock names no machine, so only the rounds order the events of different processes.
func readMachineClock() machineClock { return machineClock{start: time.Now()} }
