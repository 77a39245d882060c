package replica

import (
	"context"
	"errors"

	"github.com/tallowmere/waybill/internal/base/probe"
	"github.com/tallowmere/waybill/internal/base/span"
	"github.com/tallowmere/waybill/internal/ranges/command"
	"github.com/tallowmere/waybill/internal/storage/mvcc"
)

// A read on the loop would hold up all its ranges, behind every read that clients keep at the disk. So what a change of a
// range's keys needs is in memory already, or is read off the loop first.

var probeReadForSplit = probe.New("split_read_the_disk_off_the_loop")

func (r *Replica) loadRecords() error { return r.loadRecordsIn(r.desc().Span()) }

// loadRecordsIn finds the parts of the range's keys, while the engine has all that has applied.
func (r *Replica) loadRecordsIn(keys span.Span) error {
	return r.records.Load(func(visit func(key, id, value []byte) error) error {
		return r.env.Engine.Records(command.PartKind, keys, visit)
	})
}

// needsDisk reports whether a split's look for its new range's tombstone would wait.
func (r *Replica) needsDisk(index uint64, c *command.Command) bool {
	if c.GetRight() == nil || r.readFor == index {
		return false
	}
	_, err := r.env.Engine.Reads(true).Local(localName(tombstonePrefix, c.Right.Range.Id))
	return errors.Is(err, mvcc.ErrWouldWait)
}

// readForSplit brings that into the caches. The split then looks for itself, since a tombstone may come meanwhile.
func (r *Replica) readForSplit(index uint64, c *command.Command) {
	probeReadForSplit.Hit()
	r.readFor = index
	r.offload(func(context.Context) error {
		_, _, _ = LastRemoved(r.env.Engine, c.Right.Range.Id) // The split meets any error again.
		return nil
	}, func() {})
}
