package server

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/pace"
)

// These times are counted in looks, not read from a clock, so a pause of the process is one look however long it is.
const (
	readLook = pace.Grain
	// A read hangs once it has been under way for hungRead. Leases that are still here at stuckRead must lapse.
	hungRead, stuckRead = 4 * time.Second, 6 * time.Second
	// A node without leases reads little, so the fault outlasts the read by a probation. That doubles with each relapse
	// within longestProbation of its end.
	firstProbation, longestProbation = 10 * time.Second, 5 * time.Minute
)

var hungReadFault = fmt.Sprintf("a read has waited for the disk for over %v. The node takes leases again once none has for a while", hungRead)

// countedReads is a disk that counts the reads which are under way, in two rounds. New ones join the present round.
type countedReads struct {
	vfs.FS
	round    atomic.Uint32
	underWay [2]atomic.Int32
}

func (c *countedReads) begin() *atomic.Int32 {
	count := &c.underWay[c.round.Load()]
	count.Add(1)
	return count
}

// nextRound begins one, unless a read of the round before is still under way.
func (c *countedReads) nextRound() bool {
	other := 1 - c.round.Load()
	if c.underWay[other].Load() > 0 {
		return false
	}
	c.round.Store(other)
	return true
}

func (c *countedReads) Open(path string, opts ...vfs.OpenOption) (vfs.File, error) {
	defer c.begin().Add(-1)
	return c.count(c.FS.Open(path, opts...))
}

func (c *countedReads) OpenReadWrite(path string, category vfs.DiskWriteCategory, opts ...vfs.OpenOption) (vfs.File, error) {
	return c.count(c.FS.OpenReadWrite(path, category, opts...))
}

func (c *countedReads) count(file vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return countedFile{file, c}, nil
}

type countedFile struct {
	vfs.File
	reads *countedReads
}

func (f countedFile) Read(into []byte) (int, error) {
	defer f.reads.begin().Add(-1)
	return f.File.Read(into)
}

func (f countedFile) ReadAt(into []byte, offset int64) (int, error) {
	defer f.reads.begin().Add(-1)
	return f.File.ReadAt(into, offset)
}

// readHealth judges a disk by how long its rounds of reads last.
type readHealth struct {
	// Some read has been under way for waited, and none has hung for calm.
	waited, calm, probation time.Duration
}

// look is called once in each readLook, and reports whether the disk has a fault.
func (h *readHealth) look(reads *countedReads) bool {
	if h.waited += readLook; reads.nextRound() {
		h.waited = 0
	}
	switch {
	case h.waited < hungRead:
		if h.calm += readLook; h.calm > h.probation+longestProbation {
			h.probation = 0
		}
	case h.calm >= h.probation:
		h.calm, h.probation = 0, min(max(2*h.probation, firstProbation), longestProbation)
	default:
		h.calm = 0
	}
	return h.calm < h.probation
}

// watchReads makes a fault of reads that hang. They may hold up the very work that would hand the leases on (L2).
func (inc *incarnation) watchReads(ctx context.Context) {
	var health readHealth
	pace.Every(ctx, readLook, func() {
		hung := health.look(inc.faults.reads)
		inc.faults.readsStuck.Store(health.waited >= stuckRead && inc.dispensable())
		if inc.faults.readsHung.Swap(hung) == hung {
			return
		}
		if inc.publish(); hung {
			inc.log.Error("a read of the disk hangs, so the node hands its leases on")
		} else {
			inc.log.Warn("reads of the disk have stopped hanging")
		}
	})
}

// dispensable reports whether each of the store's ranges has a majority of sound stores without it.
func (inc *incarnation) dispensable() bool {
	for _, r := range inc.store.Ranges() {
		others := slices.DeleteFunc(slices.Clone(r.Route.GetRange().GetReplicas()), func(other *wire.Replica) bool {
			return other.Store == inc.identity.Store || other.Role != wire.Replica_VOTER || !inc.takesLeases(other.Store)
		})
		if len(others) < 2 {
			return false
		}
	}
	return true
}
