package raftlog

import (
	"errors"
	"maps"
	"math"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tallowmere/waybill/internal/base/probe"
)

var (
	probeCarried  = probe.New("log_cut_carried_entries")
	probeCutRaced = probe.New("log_cut_raced_a_write")
)

const (
	// The log keeps at most one in freeShare of the bytes that its disk has free, and nothing below shortBytes.
	freeShare  = 4
	shortBytes = 256 << 20
	// A cut costs a flush, so the log first grows by one part in slackShare.
	slackShare = 4
	// With less than this free, a flush would only fill the disk.
	flushBytes = 4 << 20
	// A segment is ended early only once no side file has come for so long, which lets followers fetch the last ones.
	sideFileRest = 3 * time.Second
)

// NeedsCut reports whether Cut would drop enough segments, or else the disk is so short of space that the engine should
// be flushed anyway: an aborted import's rows take up room until their deletion has been.
//
// The log keeps less than KeepBytes on a disk that is filling. It may be all that still holds such an import's files.
func (l *Log) NeedsCut() bool {
	usage, err := l.opts.FS.GetDiskUsage(l.opts.Dir)
	l.mu.Lock()
	defer l.mu.Unlock()
	l.mayEndSegment = false
	switch l.keepBytes, l.mostBytes = uint64(l.opts.KeepBytes), mostGrowth*uint64(l.opts.KeepBytes); {
	case err != nil || usage.UsedBytes == 0:
	case usage.AvailBytes < shortBytes:
		l.keepBytes, l.mostBytes = 0, 0
		l.mayEndSegment = usage.AvailBytes > 2*uint64(l.opts.SegmentBytes)
		return usage.AvailBytes > flushBytes || l.surplus(0) > 0
	default:
		l.keepBytes, l.mostBytes = min(l.keepBytes, usage.AvailBytes/freeShare), min(l.mostBytes, usage.AvailBytes/freeShare)
	}
	segments, _ := l.planCut()
	return len(l.spoiled) > 0 || uint64(segments) > l.keepBytes/slackShare/uint64(l.opts.SegmentBytes)
}

// surplus counts the oldest segments without which the log still holds so many bytes, or that must go for it to hold nothing spoiled.
func (l *Log) surplus(keep uint64) int {
	n := 0
	for n+1 < len(l.segments) && (l.bytesFrom(l.segments[n+1].address) >= keep || l.spoiledFrom(l.segments[n].address)) {
		n++
	}
	return n
}

func (l *Log) bytesFrom(address uint64) uint64 {
	return l.tail.last.end() - address + l.contents.sideFileBytesFrom(address)
}

// Cut drops the oldest segments beyond KeepBytes (R1). Of the entries in them, it forgets those at
// or below their group's index in flushed, whose effects the caller must have made durable, unless they are retained. It first
// carries the others to the end of the log, with every group's state and every note.
//
// Cut waits for the disk, so it must not be called from a callback. Writes go on meanwhile.
func (l *Log) Cut(flushed map[GroupID]uint64) error {
	l.cutting <- struct{}{}
	defer func() { <-l.cutting }()

	select {
	case <-l.endSegmentIfDue():
	case <-l.stopped:
		return errStopped()
	}
	l.mu.Lock()
	n, wanted := l.planCut()
	segments := slices.Clone(l.segments)
	groups := slices.Collect(maps.Values(l.contents.groups))
	l.mu.Unlock()
	if n == 0 {
		return nil
	}
	l.shelve(segments[n].address, flushed, wanted)
	for _, g := range groups {
		spent := flushed[g.id]
		if above, ok := wanted[g.id]; ok {
			spent = min(spent, above)
		}
		if err := l.carry(g, segments[n].address, spent); err != nil {
			if d, damaged := errors.AsType[*Damage](err); damaged && d.index > flushed[g.id] && !l.awaitCopy(d) {
				l.damage.Store(d)
			}
			return err
		}
	}
	l.damage.Store(nil)
	l.copyAwaited = time.Time{}
	select {
	case <-l.unlist(n):
	case <-l.stopped:
		return errStopped()
	}
	return errors.Join(l.disk.removeSegments(segments[:n]), l.removeSideFiles(segments[n].address))
}

// segmentIsDue reports whether the last segment should end early, since side files go only with their segment. It has something spoiled,
// or else it is the only segment of a disk that is short of space, where the writes that would fill it may be refused for the room that they take.
func (l *Log) segmentIsDue() bool {
	if l.spoiledFrom(l.active().address) {
		return l.keepBytes > 0 || l.mayEndSegment
	}
	return l.mayEndSegment && len(l.segments) == 1 && len(l.contents.sideFiles) > 0 && time.Since(l.lastSideFile) >= sideFileRest
}

// endSegmentIfDue begins a new segment if the last is due. The channel closes when the log is ready to be cut.
func (l *Log) endSegmentIfDue() <-chan struct{} {
	done := make(chan struct{})
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.closed || !l.segmentIsDue() {
		close(done)
		return done
	}
	l.tail.current = nil
	f := l.tail.open(l.opts.SegmentBytes)
	f.beginsSegment, l.tail.forced = true, f.position
	l.await(func() { close(done) })
	return done
}

// A carrying says what a group needs so that the log below some address can go.
type carrying struct {
	base Position
	// The entries after base, up to this index, must be written again.
	through uint64
	// That entry's address, which changes if the group's log is rewritten under the cut.
	address uint64
}

func (x *index) plan(below, flushed uint64) carrying {
	// Entries carried before lie after newer ones, so addresses are not in order.
	n := len(x.refs)
	for n > 0 && x.refs[n-1].address >= below {
		n--
	}
	c := carrying{base: x.base, through: x.base.Index + uint64(n)}
	if n > 0 {
		c.base = x.position(min(max(flushed, x.base.Index), c.through))
		c.address = x.refs[n-1].address
	}
	return c
}

// carry writes a group's state again, and those entries below an address that it still needs. It
// reads them without the lock, and starts over if a write replaced any. New entries lie above that
// address, so each round has fewer to carry.
func (l *Log) carry(g *Group, below, flushed uint64) error {
	for {
		g.mu.Lock()
		c := g.plan(below, flushed)
		g.mu.Unlock()
		entries, err := g.Entries(c.base.Index+1, c.through+1, math.MaxUint64)

		l.mu.Lock()
		unchanged := g.plan(below, flushed) == c
		if unchanged && err == nil {
			l.keep(g, c.base, entries)
		}
		l.mu.Unlock()
		if unchanged {
			return err
		}
		probeCutRaced.Hit()
	}
}

func (l *Log) keep(g *Group, base Position, entries []*raftpb.Entry) {
	if !g.stored || l.closed {
		return
	}
	if len(entries) > 0 {
		probeCarried.Hit()
	}
	l.add(&record{flags: flagKeep | flagState, group: g.id, base: base, state: g.state}, EntriesOf(entries...), true)
}

// unlist carries the notes forward and, once all that was carried is synced, has the writer take the
// n oldest segments out of the log. The channel closes when that is durable.
func (l *Log) unlist(n int) <-chan struct{} {
	done := make(chan struct{})
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.closed {
		return done
	}
	for _, name := range slices.Sorted(maps.Keys(l.contents.notes)) {
		l.add(&record{flags: flagNote, name: []byte(name), value: l.contents.notes[name]}, nil, true)
	}
	l.waiters = append(l.waiters, waiter{position: l.tail.forced, step: func() error {
		l.releaseSegments(n)
		return l.disk.writeManifest(l.segments)
	}})
	l.await(func() { close(done) })
	return done
}
