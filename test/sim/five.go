package sim

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/internal/base/crashfs"
	"github.com/tallowmere/waybill/internal/base/pace"
)

// likeEarlier returns a seed of the kind whose faults a seed with five voters has.
func likeEarlier(seed uint64) uint64 {
	firsts := []uint64{1, firstHarshSeed, firstSpellSeed, firstSealSeed, firstBlinkSeed}
	return firsts[seed%5] + (seed-firstFiveSeed)/5%100_000
}

// growForFive leaves five or six nodes, in three zones or none.
func (w *world) growForFive(d dice) {
	for nodes := oneOf(d, 5, 6); len(w.machines) < nodes; {
		w.addMachine()
	}
	if d.oneIn(2) {
		w.dealZones()
	}
}

// recount gives all keys five voters, and then has an operator change that number for one span after another, until stop is called.
func (w *world) recount(d dice) (stop func()) {
	if d.oneIn(2) {
		w.giveAllFive()
	}
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() {
		gap := between(d, time.Second, 20*time.Second)
		for replicas := 5; ctx.Err() == nil; replicas = oneOf(d, 3, 5) {
			var keys waybill.Span
			if key := w.lastKey.Load(); key != nil {
				keys = oneOf(d, keys, keys, waybill.Between(*key, ""), waybill.Between("", *key))
			}
			limited, cancel := context.WithTimeout(ctx, 3*time.Second)
			w.logf("%d replicas for %q: %v", replicas, keys, w.clients[0].SetReplicas(limited, keys, replicas))
			cancel()
			pace.Sleep(ctx, time.Duration(d.Int64N(int64(gap))))
		}
	})
	return func() {
		cancel()
		running.Wait()
	}
}

func (w *world) giveAllFive() (ok bool) {
	err := w.awaitHealth()
	if err == nil {
		ctx, cancel := context.WithTimeout(context.Background(), patience)
		defer cancel()
		err = w.clients[0].SetReplicas(ctx, waybill.Span{}, 5)
	}
	if err == nil {
		err = w.awaitHealth()
	}
	if err != nil {
		w.fail("no progress with five voters: %v", err)
	}
	return err == nil
}

// putBackZone is startOldDiskUnseen for five voters. Three nodes go on alone, and then the others start with old disks
// of those that share a zone, or else of one.
func (w *world) putBackZone(d dice) {
	if !w.giveAllFive() {
		return
	}
	machines := slices.Clone(w.machines)
	d.Shuffle(len(machines), func(i, j int) { machines[i], machines[j] = machines[j], machines[i] })
	first := machines[0]
	old := slices.DeleteFunc(slices.Clone(machines), func(m *machine) bool { return m != first && (m.zone != first.zone || m.zone == "") })
	others := slices.DeleteFunc(machines, func(m *machine) bool { return slices.Contains(old, m) })
	know, away := others[:3-len(old)], others[3-len(old):]
	for _, m := range away {
		m.crash()
	}
	copies := map[*machine]*crashfs.FS{}
	for _, m := range old {
		w.logf("%s gets an old disk, and %s can tell", m.address, know[0].address)
		copies[m] = m.copyDisk(d)
	}
	time.Sleep(between(d, 3*time.Second, 7*time.Second))
	for _, m := range slices.Concat(know, old) {
		m.crash()
	}
	for _, m := range old {
		m.disk, m.mayRejoin = copies[m], true
	}
	for _, m := range slices.Concat(old, away) {
		m.start(0)
	}
	time.Sleep(between(d, 3*time.Second, 7*time.Second))
	for _, m := range know {
		m.start(0)
	}
}
