package replica

import (
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/span"
	"github.com/tallowmere/waybill/internal/ranges/command"
	"github.com/tallowmere/waybill/internal/storage/raftlog"
)

// shape is a copy, within the replica, of what every entry needs of the descriptor. That takes eight cache misses to read, four of them in a row.
type shape struct {
	of          *command.State
	desc        *wire.Descriptor
	bounds      span.Span
	settled     bool
	members     []member
	membersRoom [3]member
	boundsRoom  [64]byte
}

type member struct {
	serial uint32
	store  wire.StoreID
}

// room is where a replica's lists start, so that they too lie within it while they are short.
type room struct {
	mail      [3]Envelope
	committed [2]raftlog.Entry
	staged    [2]stagedEntry
}

func (r *Replica) currentShape() *shape {
	s := &r.shape
	if s.of == r.machine.State {
		return s
	}
	d := r.desc()
	both := append(append(s.boundsRoom[:0], d.Start...), d.End...)
	s.of, s.bounds, s.members = r.machine.State, span.Span{Start: both[:len(d.Start)], End: both[len(d.Start):]}, s.membersRoom[:0]
	s.desc, s.settled = d, d.Settled()
	for _, m := range d.Replicas {
		s.members = append(s.members, member{m.Serial, m.Store})
	}
	return s
}

// storeOf returns zero unless the descriptor lists the replica.
func (r *Replica) storeOf(serial uint32) wire.StoreID {
	for _, m := range r.currentShape().members {
		if m.serial == serial {
			return m.store
		}
	}
	return 0
}
