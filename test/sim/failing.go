package sim

import (
	"bytes"
	"context"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallowmere/waybill/internal/base/pace"
)

// These disks fail under a running node. That may cost the node, but no answer, and needs no operator (R12).

func failingDisks() []func(fault) {
	return []func(fault){fault.failFlushes, fault.hangFlushes, fault.failDisk, fault.fillDisk, fault.useUpFiles, fault.rot, fault.misread, fault.hiccup}
}

// failDisks injects faults, these among them, and waits until the cluster has got over them.
func (w *world) failDisks(d dice) {
	ctx, stop := context.WithCancel(context.Background())
	var supervisors sync.WaitGroup
	defer supervisors.Wait()
	defer stop()
	for _, m := range w.machines {
		supervisors.Go(func() { w.supervise(ctx, m) })
	}
	w.injectFaults(d)
	w.outlastRot()
}

// ail gives the target's disk an ailment, in half the cases for long enough that its buffers fill and a flush counts as hung.
func (f fault) ail(ailment *atomic.Int32, what string) {
	ailment.Add(1)
	defer ailment.Add(-1)
	f.last("%s %s", f.target.address, what)
	if f.dice.oneIn(2) {
		f.logf("%s still %s, for 6s", f.target.address, what)
		pace.Sleep(f.ctx, 6*time.Second)
	}
}

func (f fault) failFlushes() { f.ail(&f.target.ails.engineBroken, "cannot write its engine") }
func (f fault) hangFlushes() { f.ail(&f.target.ails.tablesHung, "hangs in each sync of a table") }
func (f fault) failDisk()    { f.ail(&f.target.ails.broken, "cannot write any file") }
func (f fault) fillDisk()    { f.ail(&f.target.ails.noRoom, "has no room at all") }
func (f fault) useUpFiles()  { f.ail(&f.target.ails.noFiles, "has no file descriptor") }

// rot gives a bad byte to each file in a part of the target's store. That counts as the run's lost disk.
func (f fault) rot() {
	m := f.target
	if f.oldDisks.Swap(nil) == nil {
		return
	}
	dir, flip := dataDir+oneOf(f.dice, "/engine/", "/engine/", "/engine/", "/log/", "/log/", "/"), oneOf[byte](f.dice, 0, 1<<f.dice.IntN(8))
	disk, rot, spared := m.copyDisk(f.dice), map[string]badByte{}, f.dice.IntN(3)
	names, _ := disk.List(dir) // A node that has no store has nothing to lose.
	for _, name := range names {
		if size := usedBytes(disk, dir+name); size > 0 && f.dice.IntN(3) >= spared {
			rot[dir+name] = badByte{f.dice.Int64N(size), flip}
		}
	}
	f.logf("%s has rot: %v", m.address, rot)
	m.damaged.Store(true)
	m.ails.setRot(rot)
}

// misread gives two nodes a bad read at once. Their files stay whole, so it is their own doing if a range is lost.
func (f fault) misread() {
	if f.oldDisks.Swap(nil) == nil {
		return
	}
	for _, i := range f.dice.Perm(len(f.machines))[:2] {
		m := f.machines[i]
		f.logf("%s will have a bad read", m.address)
		m.damaged.Store(true)
		m.ails.badRead.Store(true)
	}
}

// hiccup fails all reads on any number of nodes, as shared storage may. One of them may be rebuilt for that.
func (f fault) hiccup() {
	if f.oldDisks.Swap(nil) == nil {
		return
	}
	var names []address
	for _, i := range f.dice.Perm(len(f.machines))[:1+f.dice.IntN(len(f.machines))] {
		m := f.machines[i]
		names = append(names, m.address)
		m.damaged.Store(true)
		m.ails.noReads.Add(1)
		defer m.ails.noReads.Add(-1)
	}
	f.last("all reads fail on %v", names)
}

// usedBytes leaves out the zeros with which a segment may end.
func usedBytes(disk vfs.FS, path string) int64 {
	file, err := disk.Open(path)
	if err != nil {
		return 0
	}
	defer file.Close()
	content, _ := io.ReadAll(file) // A directory has none.
	return int64(len(bytes.TrimRight(content, "\x00")))
}

// supervise starts the nodes again that had good reason to exit, as a service manager does.
func (w *world) supervise(ctx context.Context, m *machine) {
	for pace.Sleep(ctx, 700*time.Millisecond) {
		if m.busy.CompareAndSwap(false, true) {
			if !m.process.alive() {
				m.crash()
				m.start(0)
				w.logf("%s was started again", m.address)
			}
			m.busy.Store(false)
		}
	}
}

// outlastRot requires that the nodes heal the damage that they have found. It then takes away the rest, which would make
// a second bad disk of the next that is lost.
func (w *world) outlastRot() {
	for _, m := range w.machines {
		for !m.busy.CompareAndSwap(false, true) {
			time.Sleep(time.Millisecond)
		}
		m.mayRejoin = m.mayRejoin || m.damaged.Load()
		m.busy.Store(false)
	}
	if err := w.awaitHealth(); err != nil {
		w.fail("no progress after the disks failed: %v", err)
	}
	for _, m := range w.machines {
		m.ails.setRot(nil)
		m.ails.badRead.Store(false)
	}
	time.Sleep(time.Second)
}
