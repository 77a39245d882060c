package raftlog

import (
	"cmp"
	"iter"
	"maps"
	"slices"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/pace"
	"github.com/tallowmere/waybill/internal/base/probe"
	"github.com/tallowmere/waybill/internal/storage/raftlog/shelf"
)

// A cut puts the entries that it drops on the shelf, if they are wanted.

var probeShelved = probe.New("log_cut_shelved_entries")

const (
	// The shelf has at most one part in shelfShare of the disk, and half of what would be free beyond one part in shelfSpares.
	shelfShare, shelfSpares = 16, 8
	// On a disk that does not tell its size, it has so many times KeepBytes.
	blindShelfLogs = 64
	// shelvedBlockBytes is the size of its blocks, before compression.
	shelvedBlockBytes = 1 << 20
)

// Shelved is the shelf's After.
func (l *Log) Shelved(id GroupID, after uint64) iter.Seq[shelf.Block] {
	return l.shelf.After(shelf.Place{Range: id.Range, Serial: id.Serial, Index: after})
}

// ShelvedBytes returns the shelf's size.
func (l *Log) ShelvedBytes() uint64 { return l.shelf.Bytes() }

// ShelfGaveWay reports whether entries were dropped that are still wanted.
func (l *Log) ShelfGaveWay() bool { return l.shelfGaveWay.Load() }

// fitShelf drops the oldest entries for which there is no room.
func (l *Log) fitShelf() {
	if room := l.shelfRoom(); l.shelf.Bytes() > room {
		l.shelfGaveWay.Store(true)
		l.shelf.Trim(room)
	}
}

func (l *Log) shelfRoom() uint64 {
	most := uint64(l.opts.ShelfBytes)
	usage, err := l.opts.FS.GetDiskUsage(l.opts.Dir)
	if err != nil || usage.UsedBytes == 0 {
		return cmp.Or(most, blindShelfLogs*uint64(l.opts.KeepBytes))
	}
	total, free := usage.UsedBytes+usage.AvailBytes, usage.AvailBytes+l.shelf.Bytes()
	return min(cmp.Or(most, total/shelfShare), (free-min(free, total/shelfSpares))/2)
}

// trimShelf empties the shelf once no entry that the log has dropped is wanted.
func (l *Log) trimShelf() {
	if l.shelf.Bytes() == 0 && !l.ShelfGaveWay() {
		return
	}
	l.mu.Lock()
	wanted := slices.ContainsFunc(l.wants, func(w Want) bool {
		g := l.contents.groups[w.Group]
		return g != nil && w.Above < g.base.Index
	})
	l.mu.Unlock()
	if wanted {
		l.fitShelf()
	} else {
		l.shelfGaveWay.Store(false)
		l.shelf.Trim(0)
	}
}

// shelve saves the wanted entries below an address, but for those of the groups that are carried.
func (l *Log) shelve(below uint64, flushed, carried map[GroupID]uint64) {
	wanted := map[*Group]uint64{}
	l.mu.Lock()
	for _, w := range l.wants {
		if g := l.contents.groups[w.Group]; g != nil {
			if above, known := wanted[g]; !known || w.Above < above {
				wanted[g] = w.Above
			}
		}
	}
	l.mu.Unlock()
	if len(wanted) == 0 {
		return
	}
	if l.shelfRoom() < uint64(l.opts.KeepBytes) {
		l.shelfGaveWay.Store(true)
		return
	}
	groups := slices.SortedFunc(maps.Keys(wanted), func(a, b *Group) int {
		return cmp.Or(cmp.Compare(a.id.Range, b.id.Range), cmp.Compare(a.id.Serial, b.id.Serial))
	})
	var breaks pace.Breaks
	if err := l.shelf.Add(func(yield func(*wire.RangeMessage) bool) {
		for _, g := range groups {
			g.mu.Lock()
			after, last := max(g.base.Index, wanted[g]), g.plan(below, min(flushed[g.id], cmp.Or(carried[g.id], flushed[g.id]))).base.Index
			g.mu.Unlock()
			for m := g.appendAfter(after, last); m != nil; m = g.appendAfter(m.Index+uint64(len(m.Entries)), last) {
				probeShelved.Hit()
				if !yield(m) {
					return
				}
				breaks.Did(len(m.Entries))
			}
		}
	}); err != nil {
		l.opts.Logger.Warn("entries could not be kept for an absent node, which will need copies", "error", err)
		l.shelfGaveWay.Store(true)
	}
	l.fitShelf()
}

// appendAfter returns a block's worth of the entries in (after, last], or nil if there are none or they cannot be read.
func (g *Group) appendAfter(after, last uint64) *wire.RangeMessage {
	term, err := g.Term(after)
	if after >= last || err != nil {
		return nil
	}
	entries, err := g.Entries(after+1, last+1, shelvedBlockBytes)
	if err != nil {
		return nil
	}
	m := &wire.RangeMessage{Range: g.id.Range, From: g.id.Serial, Index: after, LogTerm: term}
	for _, e := range entries {
		m.Entries = append(m.Entries, &wire.Entry{Term: e.GetTerm(), Index: e.GetIndex(), Type: int32(e.GetType()), Data: e.Data})
	}
	return m
}
