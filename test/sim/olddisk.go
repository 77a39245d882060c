package sim

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/crashfs"
	"github.com/tallowmere/waybill/internal/base/statefile"
	"github.com/tallowmere/waybill/internal/storage/raftlog"
)

// copyDisk copies the machine's disk as it is at this instant, whether a node runs on it or not.
func (m *machine) copyDisk(d dice) *crashfs.FS {
	p := m.latest.Load()
	copied := p.disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: oneOf(d, 0, 100), RNG: d.Rand})
	if p.crashing.Load() {
		<-p.dead
		return p.remains.CrashClone(vfs.CrashCloneCfg{})
	}
	return copied
}

// putBack gives a crashed machine a copy of its disk or, now and then, of half its store.
func (m *machine) putBack(d dice, copied *crashfs.FS) {
	m.mayRejoin = true
	half := oneOf(d, "", "", "", "", "engine", "log")
	m.world.logf("%s has an old disk (only this part: %q)", m.address, half)
	if half == "" {
		m.disk = copied
		return
	}
	dir := storeDir + "/data/" + half
	err := m.disk.RemoveAll(dir)
	if err == nil {
		_, err = vfs.Clone(copied, m.disk, dir, dir, vfs.CloneSync)
	}
	if err == nil {
		err = statefile.SyncDir(m.disk, storeDir+"/data")
	}
	if err != nil {
		m.world.fail("putting back %s: %v", dir, err)
	}
}

// loseRecentWrites copies the target's disk in the midst of whatever else goes on, and soon puts that back.
func (f fault) loseRecentWrites() {
	if f.oldDisks.Load() == nil {
		return
	}
	copied := f.target.copyDisk(f.dice)
	time.Sleep(between(f.dice, time.Millisecond, 4*time.Second))
	f.down(func() {
		f.target.crash()
		if f.oldDisks.Swap(nil) != nil {
			f.target.putBack(f.dice, copied)
		}
	})
}

// startOldDiskUnseen is the scene of hideOldDisk that surely puts writes at stake: two nodes go on alone, and then the others
// start with an old disk of one of them, for long enough to elect.
func (w *world) startOldDiskUnseen(d dice) {
	if err := w.awaitHealth(); err != nil {
		w.fail("no progress after the faults: %v", err)
		return
	}
	machines := slices.Clone(w.machines)
	d.Shuffle(len(machines), func(i, j int) { machines[i], machines[j] = machines[j], machines[i] })
	knows, old := machines[0], machines[1]
	w.logf("%s gets an old disk, and only %s can tell", old.address, knows.address)
	for _, m := range machines[2:] {
		m.crash()
	}
	copied := old.copyDisk(d)
	time.Sleep(between(d, 3*time.Second, 7*time.Second))
	knows.crash()
	old.crash()
	old.disk, old.mayRejoin = copied, true
	for _, m := range machines[1:] {
		m.start(0)
	}
	time.Sleep(between(d, 3*time.Second, 7*time.Second))
	knows.start(0)
}

// hideOldDisk puts back a disk while few nodes or none can tell (R6). Around the moment of the copy, most others drop out,
// so that writes rest on this disk and one more. Around the moment that it goes back, they trade places with those that
// stayed. It runs alone in a healthy cluster, since another lost disk would take the last copy of some writes.
func (w *world) hideOldDisk(d dice) {
	if err := w.awaitHealth(); err != nil {
		w.fail("no progress after the faults: %v", err)
		return
	}
	machines := slices.Clone(w.machines)
	d.Shuffle(len(machines), func(i, j int) { machines[i], machines[j] = machines[j], machines[i] })
	old, knows := machines[0], machines[1]
	const copyAt = 2 * time.Second
	backAt := copyAt + between(d, 5*time.Millisecond, 8*time.Second)
	startAt := backAt + between(d, time.Millisecond, 3*time.Second)
	near := func(t time.Duration) time.Duration {
		return t + oneOf[time.Duration](d, -1, 0, 1)*between(d, time.Millisecond, copyAt)
	}
	w.logf("%s gets an old disk, and %s is the likeliest to know", old.address, knows.address)
	var running sync.WaitGroup
	defer running.Wait()
	away := func(m *machine, from, until time.Duration) {
		d := d.fork()
		running.Go(func() { w.keepAway(d, m, from, max(until-from, 0)) })
	}
	away(knows, near(backAt), startAt+between(d, time.Millisecond, 8*time.Second))
	for _, m := range machines[2:] {
		if !d.oneIn(5) {
			away(m, near(copyAt), near(startAt))
		}
	}
	began := time.Now()
	time.Sleep(copyAt)
	stopped := d.oneIn(3)
	if stopped {
		w.takeDown(d, old)
	}
	copied := old.copyDisk(d)
	w.logf("%s's disk is copied", old.address)
	if stopped {
		old.start(0)
	}
	time.Sleep(backAt - time.Since(began))
	old.crash()
	old.putBack(d, copied)
	time.Sleep(startAt - backAt)
	old.start(0)
}

func (w *world) takeDown(d dice, m *machine) {
	if d.oneIn(2) {
		w.logf("%s stops", m.address)
		m.process.stop()
	}
	m.crash()
}

// forgetPositions leaves a machine that is down unable to tell an old disk within a run. A crash costs only the last of what it has
// heard, but R6 must not rest on any.
func (m *machine) forgetPositions() error {
	const name = "liveness/promises"
	log, err := raftlog.Open(raftlog.Options{FS: m.disk, Dir: storeDir + "/data/log", SegmentBytes: m.world.limits.SegmentBytes})
	if err != nil {
		return err
	}
	note := &wire.LivenessNote{}
	err = note.UnmarshalVT(log.Note(name))
	for _, peer := range note.Peers {
		peer.Position = 0
	}
	value, _ := note.MarshalVT() // cannot fail
	log.SetNote(name, value, nil)
	return errors.Join(err, log.Close())
}

// keepAway stops, crashes, pauses or cuts off a machine, after some time and for some more.
func (w *world) keepAway(d dice, m *machine, after, lasting time.Duration) {
	time.Sleep(after)
	defer w.logf("%s is back", m.address)
	if !d.oneIn(3) {
		w.takeDown(d, m)
		if !d.oneIn(3) {
			if err := m.forgetPositions(); err != nil {
				w.fail("editing the log of %s: %v", m.address, err)
			}
		}
		time.Sleep(lasting)
		m.start(0)
		return
	}
	paths := w.pathsOf(m)
	if d.oneIn(2) {
		paths = slices.DeleteFunc(paths, func(p path) bool { return p.from[0] == 'c' || p.to[0] == 'c' })
	}
	w.logf("%s is cut off", m.address)
	open := w.network.block(paths)
	time.Sleep(lasting)
	if d.oneIn(2) {
		w.network.reset(paths)
	}
	open()
}

// abandonIfAsked is the operator. Only if the status asks for it, it goes on without a node whose disk it knows to be gone.
// In a harsh run, that includes one which has set its store aside.
func (w *world) abandonIfAsked(ctx context.Context, problems []string) {
	for i, m := range w.machines {
		asked := strings.Contains(strings.Join(problems, "\n"), fmt.Sprintf("'waybill node abandon %d'", i+1))
		if asked && (m.emptied || w.harsh && m.mayRejoin) && m.node.Load().Store() == 0 {
			w.logf("abandoning node %d: %v", i+1, w.clients[0].Abandon(ctx, i+1))
		}
	}
}
