package raftlog

import (
	"slices"

	"github.com/tallowmere/waybill/internal/base/probe"
)

var (
	probeCutPutOff      = probe.New("log_cut_put_off_for_follower")
	probeRetentionEnded = probe.New("log_too_long_for_follower")
)

const (
	// Each cut writes all the wanted entries that it carries again, so they may be one part in carryShare of the log.
	carryShare = 8
	// Rather than carry more, the log grows to mostGrowth times KeepBytes.
	mostGrowth = 16
)

// Want names the entries of a group above an index, which a follower has yet to get.
type Want struct {
	Group GroupID
	Above uint64
}

// Retain has later cuts spare some entries, in place of those that it was last given. Few are carried forward. For many
// the log grows, up to 16 times KeepBytes and a quarter of the disk's free space. Beyond that they go to the shelf, as do those that follow one which has left the log.
func (l *Log) Retain(wants []Want) {
	l.mu.Lock()
	// A follower that lacks a spoiled entry needs a copy anyway.
	l.wants = slices.DeleteFunc(slices.Clone(wants), func(w Want) bool {
		index, _ := l.lastSpoiled(w.Group)
		return index > w.Above
	})
	l.mu.Unlock()
	l.trimShelf()
}

// planCut returns how many segments to drop and, for each group with wanted entries that can be carried, the index
// above which those lie.
func (l *Log) planCut() (segments int, carried map[GroupID]uint64) {
	segments = l.surplus(l.keepBytes)
	carried, all := l.carriable(segments)
	if !all {
		probeCutPutOff.Hit()
		segments = min(segments, l.surplus(l.mostBytes))
		if carried, all = l.carriable(segments); !all {
			probeRetentionEnded.Hit()
		}
	}
	return segments, carried
}

// carriable returns the wants that can be met if so many segments are dropped, and whether that is all of them.
func (l *Log) carriable(segments int) (carried map[GroupID]uint64, all bool) {
	if segments == 0 {
		return nil, true
	}
	carried = map[GroupID]uint64{}
	for _, w := range l.wants {
		// Entries are of no use once one before them is gone.
		if g := l.contents.groups[w.Group]; g != nil && w.Above >= g.base.Index {
			if lowest, known := carried[w.Group]; !known || w.Above < lowest {
				carried[w.Group] = w.Above
			}
		}
	}
	room, all := l.keepBytes/carryShare, true
	for id, above := range carried {
		g := l.contents.groups[id]
		c := g.plan(l.segments[segments].address, above)
		var size uint64
		for i := c.base.Index + 1; i <= c.through && size <= room; i++ {
			size += l.sizeOf(g.refs[i-g.first])
		}
		if size <= room {
			room -= size
		} else {
			delete(carried, id)
			all = false
		}
	}
	return carried, all
}
