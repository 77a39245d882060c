package consensus

import (
	"fmt"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/ranges/command"
	"github.com/tallowmere/waybill/internal/storage/raftlog"
)

// mostSentAtOnce bounds the stored entries of one message. Raft fills a follower's whole window in one step, and each entry
// may take a read of the disk, for which the loop's other ranges wait.
const mostSentAtOnce = 64

// storage shows Raft a group's part of the shared log.
type storage struct {
	*raftlog.Group
	machine *command.Machine
	// applied is what Raft has been told, which the machine may be ahead of.
	applied *uint64
	initial raftlog.HardState
	// sending reports whether Raft needs the entries' data. Otherwise it looks only at their types.
	sending func() bool
}

func (s storage) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	state := s.initial
	return &raftpb.HardState{Term: &state.Term, Vote: &state.Vote, Commit: &state.Commit}, confState(s.machine.State.Range), nil
}

func (s storage) FirstIndex() (uint64, error) { return s.Base().Index + 1, nil }
func (s storage) LastIndex() (uint64, error)  { return s.Group.LastIndex(), nil }

// Entries has Raft send a snapshot in place of damaged side files and applied entries, where it would panic. It has no way
// around other entries that are still to apply, so that error becomes a panic, at which the store stops.
func (s storage) Entries(lo, hi, maxBytes uint64) ([]*raftpb.Entry, error) {
	read := s.Outline
	if s.sending() {
		read, hi = s.Group.Entries, min(hi, lo+mostSentAtOnce)
	}
	entries, err := read(lo, hi, maxBytes)
	if !api.HasCode(err, api.Code_DAMAGED) {
		return entries, err
	}
	if lo > *s.applied && !raftlog.InSideFile(err) {
		panic(err)
	}
	return nil, raft.ErrCompacted
}

// Snapshot only names a position. The copy that is really sent is at or after it.
func (s storage) Snapshot() (*raftpb.Snapshot, error) {
	p := s.machine.Progress
	return &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{Index: new(p.Index), Term: new(p.Term)}}, nil
}

// quiet drops Raft's commentary, of which a thousand ranges make too much. Raft's errors are about
// messages that it ignores; a broken invariant still stops the process.
type quiet struct{}

func (quiet) Debug(...any)                   {}
func (quiet) Debugf(string, ...any)          {}
func (quiet) Info(...any)                    {}
func (quiet) Infof(string, ...any)           {}
func (quiet) Warning(...any)                 {}
func (quiet) Warningf(string, ...any)        {}
func (quiet) Error(...any)                   {}
func (quiet) Errorf(string, ...any)          {}
func (quiet) Fatal(v ...any)                 { panic(fmt.Sprint(v...)) }
func (quiet) Fatalf(format string, v ...any) { panic(fmt.Sprintf(format, v...)) }
func (quiet) Panic(v ...any)                 { panic(fmt.Sprint(v...)) }
func (quiet) Panicf(format string, v ...any) { panic(fmt.Sprintf(format, v...)) }
