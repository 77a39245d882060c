package raftlog

import (
	"encoding/binary"
	"maps"
	"slices"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/base/probe"
)

// Nobody can tell whose votes and entries a bad frame had. But a checkpoint repeats all that the log knows, except the entries. Once
// the engine has applied those, recovery can start from it, and gets what a cut at that point would have left. So no vote and no
// acknowledged entry is forgotten (R6, R12).

var probeSkippedDamage = probe.New("log_recovered_from_a_checkpoint")

const (
	// A checkpoint is written as a note of this name, which is not kept.
	checkpointName = "~checkpoint"
	// Checkpoints are at most one part in checkpointShare of the log.
	checkpointShare = 128
)

// CheckpointIfDue is Checkpoint, if the log has grown enough since the last.
func (l *Log) CheckpointIfDue() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.tail.last.end() >= l.nextCheckpoint {
		l.checkpoint()
	}
}

// Checkpoint lets Open do without the frames so far, once their entries are durably applied. It forces no sync.
func (l *Log) Checkpoint() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.checkpoint()
}

func (l *Log) checkpoint() {
	if l.closed {
		return
	}
	// The first release takes it for any other note, and repeats it in later frames.
	value := binary.LittleEndian.AppendUint64(nil, l.tail.open(l.opts.SegmentBytes).position)
	for id, g := range l.contents.groups {
		if g.stored {
			value = appendRecord(value, &record{flags: flagReset | flagState, group: id, base: g.position(g.last()), state: g.state}, nil)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(l.contents.notes)) {
		value = appendRecord(value, &record{flags: flagNote, name: []byte(name), value: l.contents.notes[name]}, nil)
	}
	l.add(&record{flags: flagNote, name: []byte(checkpointName), value: value}, nil, false)
	l.nextCheckpoint = l.tail.last.end() + checkpointShare*uint64(len(value))
}

// salvage is the state of a recovery that has met a bad frame.
type salvage struct {
	damage error
	// ends has each group's last entry at the checkpoint, which lies at address. It is nil until one is found.
	ends    map[GroupID]Position
	address uint64
}

// passes reports whether recovery is to leave a record out. It is in the frame that has this position.
func (s *salvage) passes(c *contents, r *record, position, address uint64) (bool, error) {
	if s.ends == nil {
		if r.flags == flagNote && string(r.name) == checkpointName && len(r.value) >= 8 && binary.LittleEndian.Uint64(r.value) == position {
			return true, s.startFrom(c, r.value[8:], address)
		}
		return true, nil
	}
	switch end, known := s.ends[r.group]; {
	case !known || r.flags == flagNote:
	case r.flags&(flagReset|flagDrop) != 0:
		delete(s.ends, r.group)
	case r.flags&flagKeep == 0 && len(r.refs) > 0 && r.first <= end.Index:
		s.ends = nil // That entry is replaced, and the term of the one before is not known. A later checkpoint may do.
		return true, nil
	}
	return false, nil
}

func (s *salvage) startFrom(c *contents, records []byte, address uint64) error {
	clear(c.groups)
	clear(c.notes)
	clear(c.sideFiles)
	c.salvage = nil
	err := c.apply(0, records)
	c.salvage, s.ends, s.address = s, map[GroupID]Position{}, address
	for id, g := range c.groups {
		s.ends[id] = g.base
	}
	return err
}

// finish has the groups' logs start after the checkpoint, and the next cut go past it. It fails unless the engine makes up for that.
func (s *salvage) finish(l *Log) error {
	l.contents.salvage = nil
	if s.ends == nil || l.opts.Applied == nil {
		return s.damage
	}
	for id, end := range s.ends {
		g := l.contents.groups[id]
		if g.base.Index < end.Index {
			g.rebase(end) // A later cut has named an earlier base.
		}
		if g.base.Index == end.Index && l.opts.Applied(id) < end.Index {
			return s.damage
		}
	}
	probeSkippedDamage.Hit()
	l.spoiled[s.address] = api.Errorf(api.Code_DAMAGED, "the log has a bad frame that is no longer needed: %v", s.damage)
	return nil
}
