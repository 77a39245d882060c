package sim

import (
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// startOldDiskUnseen puts back a disk that only one node can recognise as old, and keeps that node off for a
// while (R6). It runs alone in a healthy cluster, since another lost disk would take the last copy of some writes.
func (w *world) startOldDiskUnseen(d dice) {
	if err := w.awaitHealth(); err != nil {
		w.fail("no progress after the faults: %v", err)
		return
	}
	machines := slices.Clone(w.machines)
	d.Shuffle(len(machines), func(i, j int) { machines[i], machines[j] = machines[j], machines[i] })
	knows, old, others := machines[0], machines[1], machines[1:]
	w.logf("%s gets an old disk, and only %s can tell", old.address, knows.address)
	for _, m := range others {
		m.crash()
	}
	copied := old.disk.CrashClone(vfs.CrashCloneCfg{})
	old.start(0)
	time.Sleep(between(d, 3*time.Second, 7*time.Second))
	knows.crash()
	old.crash()
	old.disk, old.mayRejoin = copied, true
	for _, m := range others {
		m.start(0)
	}
	time.Sleep(between(d, 3*time.Second, 7*time.Second))
	knows.start(0)
}
