package sim

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallowmere/waybill/internal/base/crashfs"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/pace"
)

// fault is one thing going wrong for a while. Its methods return once they have put it right.
type fault struct {
	*world
	dice dice
	// ctx ends when all faults must.
	ctx    context.Context
	target *machine
	// oldDisks has an early copy of each machine's disk. The one fault that may lose a disk takes it.
	oldDisks *atomic.Pointer[map[*machine]*crashfs.FS]
}

// injectFaults starts faults of a few kinds at random times. Leaving most kinds out of each run lets
// the others go deep.
func (w *world) injectFaults(d dice) {
	all := []func(fault){
		fault.crash, fault.crashAtDisk, fault.crashAll, fault.restart, fault.loseDisk, fault.slowDisk, fault.fullDisk,
		fault.isolate, fault.partition, fault.pause, fault.loseReplies, fault.slowNetwork, fault.resetConnections,
		fault.shiftClock, fault.failBlobs, fault.loseRecentWrites,
	}
	d.Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
	kinds := all[:between(d, 2, len(all))]
	if w.harsh {
		failing := failingDisks()
		for range between(d, 2, 2*len(kinds)) {
			kinds = append(kinds, oneOf(d, failing...))
		}
	}
	oldDisks := w.copyDisks()
	ctx, cancel := context.WithTimeout(context.Background(), faultTime)
	defer cancel()
	var running sync.WaitGroup
	defer running.Wait()
	reshaper := operator{w, d.fork()}
	running.Go(func() { reshaper.run(ctx) })
	running.Go(func() { operator{w, newDice(uint64(w.limits.CacheBytes))}.inspect(ctx) }) // A fork would change every seed's faults.
	gap := between(d, 600*time.Millisecond, 4*time.Second)
	for pace.Sleep(ctx, time.Duration(d.Int64N(int64(gap)))) {
		f, kind := fault{w, d.fork(), ctx, oneOf(d, w.machines...), oldDisks}, oneOf(d, kinds...)
		running.Go(func() {
			if f.dice.oneIn(2) {
				f.aim(&running)
			}
			kind(f)
		})
	}
}

// copyDisks waits after copying until every peer has stored a later position, so that these copies must be found old.
func (w *world) copyDisks() *atomic.Pointer[map[*machine]*crashfs.FS] {
	copies := map[*machine]*crashfs.FS{}
	for _, m := range w.machines {
		copies[m] = m.disk.CrashClone(vfs.CrashCloneCfg{})
	}
	time.Sleep(time.Second)
	var p atomic.Pointer[map[*machine]*crashfs.FS]
	p.Store(&copies)
	return &p
}

// aim starts a change to a range or waits for a step of the workload, and returns when that is likely
// to be half done.
func (f fault) aim(running *sync.WaitGroup) {
	if reshaper := (operator{f.world, f.dice.fork()}); f.dice.oneIn(2) {
		running.Go(func() { reshaper.act(f.ctx) })
	} else {
		select {
		case <-f.moments[oneOf(f.dice, slices.Sorted(maps.Keys(f.moments))...)]:
		case <-time.After(2 * time.Second):
		case <-f.ctx.Done():
		}
	}
	latency := f.network.currentLatency()
	time.Sleep(between(f.dice, latency, 20*(latency+5*time.Millisecond)))
}

// last waits while the fault lasts, which is often about as long as support between stores does.
func (f fault) last(format string, args ...any) {
	d := between(f.dice, 10*time.Millisecond, 5*time.Second)
	if f.dice.oneIn(2) {
		d = 1500*time.Millisecond + time.Duration(f.dice.Int64N(int64(2*time.Second)))
	}
	f.logf(format+" for %v", append(args, d.Round(time.Millisecond))...)
	pace.Sleep(f.ctx, d)
}

// down takes the target down by stop, unless another fault has it, and starts it again later.
func (f fault) down(stop func()) {
	m := f.target
	if !m.busy.CompareAndSwap(false, true) {
		return
	}
	defer m.busy.Store(false)
	stop()
	f.last("%s is down", m.address)
	if f.dice.oneIn(4) {
		m.start(between[int64](f.dice, 1, 100))
		f.awaitCrash()
	}
	m.start(0)
	f.logf("%s has started", m.address)
}

// awaitCrash gives the target's fuse a second to burn.
func (f fault) awaitCrash() {
	select {
	case <-f.target.process.dead:
	case <-time.After(time.Second):
	}
	f.target.crash()
}

func (f fault) crash() { f.down(f.target.crash) }

// crashAtDisk crashes in the midst of a flush, an ingest, a snapshot or a cut of the log.
func (f fault) crashAtDisk() {
	f.down(func() {
		f.target.process.fuse.Store(between[int64](f.dice, 1, 60))
		f.awaitCrash()
	})
}

func (f fault) crashAll() {
	var crashes sync.WaitGroup
	for _, m := range f.machines {
		one := f
		one.target, one.dice = m, f.dice.fork()
		crashes.Go(one.crash)
	}
	crashes.Wait()
}

// restart is an operator's: the node hands its leases off, and closes.
func (f fault) restart() {
	f.down(func() {
		f.logf("%s drains", f.target.address)
		ctx, cancel := context.WithTimeout(f.ctx, time.Second)
		defer cancel()
		if node := f.target.process.node; node != nil {
			node.Drain(ctx)
		}
		f.target.process.stop()
	})
}

// loseDisk brings a node back with an old or empty disk. Three replicas survive one such loss.
func (f fault) loseDisk() {
	f.down(func() {
		f.target.crash()
		old := f.oldDisks.Swap(nil)
		if old == nil {
			return
		}
		empty := f.dice.oneIn(2)
		// A node with no replica on either disk may have no peer to remember it, and has lost nothing.
		held := f.holdsReplicas(f.target.disk)
		noticeable := empty || held || f.holdsReplicas((*old)[f.target])
		f.target.mayRejoin, f.target.mustRejoin, f.target.emptied = true, noticeable, empty
		if f.target.disk = (*old)[f.target]; empty {
			f.target.disk = crashfs.New()
		}
		f.logf("%s has lost its disk (empty, not old: %v)", f.target.address, empty)
	})
}

// holdsReplicas reads a copy of one of the target's disks, since opening a store changes it.
func (f fault) holdsReplicas(disk *crashfs.FS) bool {
	copied := &machine{world: f.world, disk: disk.CrashClone(vfs.CrashCloneCfg{}), mayRejoin: f.target.mayRejoin}
	replicas, err := copied.readReplicas()
	if err != nil {
		f.fail("reading a disk of %s after its crash: %v", f.target.address, err)
	}
	return len(replicas) > 0
}

func (f fault) slowDisk() {
	d := between(f.dice, 20*time.Millisecond, 4*time.Second)
	f.target.syncTime.Add(int64(d))
	f.last("%s takes up to %v to sync", f.target.address, d)
	f.target.syncTime.Add(-int64(d))
}

func (f fault) fullDisk() {
	f.target.full.Add(1)
	f.last("%s has no room for its log", f.target.address)
	f.target.full.Add(-1)
}

// cut blocks paths. What they held then either arrives late or is lost.
func (f fault) cut(paths []path) {
	open := f.network.block(paths)
	f.last("blocked %v", paths)
	if f.dice.oneIn(2) {
		f.network.reset(paths)
	}
	open()
}

// isolate parts the target from the other nodes, in one direction or both. Clients still reach it.
func (f fault) isolate() {
	var paths []path
	directions := 1 + f.dice.IntN(4)
	for _, other := range f.machines {
		if other != f.target && directions != 1 {
			paths = append(paths, path{f.target.address, other.address})
		}
		if other != f.target && directions != 2 {
			paths = append(paths, path{other.address, f.target.address})
		}
	}
	f.cut(paths)
}

func (f fault) somePaths() (paths []path) {
	for range between(f.dice, 1, 6) {
		from, to := oneOf(f.dice, f.addresses...), oneOf(f.dice, f.machines...).address
		if paths = append(paths, path{to, from}); f.dice.oneIn(2) {
			paths = append(paths, path{from, to})
		}
	}
	return paths
}

func (f fault) partition() { f.cut(f.somePaths()) }

// pause is as near to a frozen process as the simulator gets: nothing enters or leaves it.
func (f fault) pause() { f.cut(f.pathsOf(f.target)) }

// loseReplies lets requests through for a moment, and loses what the target says.
func (f fault) loseReplies() {
	paths := slices.DeleteFunc(f.pathsOf(f.target), func(p path) bool { return p.from != f.target.address || f.dice.oneIn(3) })
	f.logf("losing replies on %v", paths)
	open := f.network.block(paths)
	pace.Sleep(f.ctx, between(f.dice, 5*time.Millisecond, 500*time.Millisecond))
	f.network.reset(paths)
	open()
}

func (f fault) slowNetwork() {
	paths, d := f.somePaths(), between(f.dice, 10*time.Millisecond, 2*time.Second)
	restore := f.network.slow(paths, d)
	f.last("up to %v of delay on %v", d, paths)
	restore()
}

func (f fault) resetConnections() {
	f.logf("resetting connections")
	for range between(f.dice, 1, 20) {
		f.network.reset(f.somePaths())
		pace.Sleep(f.ctx, between(f.dice, time.Millisecond, 100*time.Millisecond))
	}
}

// tolerableSkew keeps any two clocks within the bound.
func tolerableSkew(d dice) time.Duration {
	return oneOf[time.Duration](d, -1, 1) * between(d, time.Millisecond, hlc.MaxOffset/2)
}

// shiftClock makes a clock jump. A wild jump may take several clocks along, and is undone.
func (f fault) shiftClock() {
	if !f.wildClocks {
		skew := tolerableSkew(f.dice)
		f.logf("%s's clock is now off by %v", f.target.address, skew)
		f.target.skew.Store(int64(skew))
		return
	}
	f.load.Recorder().BadClocks() // for the rest of the run, since timestamps outlast the jump
	// Clocks that agree on a time ahead commit at it, and the cluster must then wait for that time.
	jump, moved := between(f.dice, 100*time.Millisecond, 4*time.Second), f.machines[:1+f.dice.IntN(len(f.machines))]
	if f.dice.oneIn(2) {
		moved = []*machine{f.target}
	}
	jump *= oneOf[time.Duration](f.dice, -1, 1)
	var names []address
	for _, m := range moved {
		names = append(names, m.address)
		m.skew.Add(int64(jump))
		defer m.skew.Add(-int64(jump))
	}
	f.last("the clocks of %v jump by %v", names, jump)
}

func (f fault) failBlobs() {
	f.blobFaults.Add(1)
	f.last("the blob server fails")
	f.blobFaults.Add(-1)
}
