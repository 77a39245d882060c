package wire

import (
	"bytes"
	"time"

	"github.com/tallowmere/waybill/internal/base/keys"
)

// catchingUp is how far a feed must be behind for its pages to be long reads.
const catchingUp = 10 * time.Second

// LongRead reports whether the request is a page of a long scan or count, or of a feed that catches up. That is bulk work:
// it uses no credit, and waits at its node for workers of its own. A scan that others may be queued behind is none.
func (r *Request) LongRead() bool {
	if e := r.Export; e != nil {
		return !r.waitsForKey() && e.ChangesOnly && e.End > e.Start+uint64(catchingUp)
	}
	return r.Scan.GetLong() && r.Scan.LockOwner == 0 && !r.Urgent && keys.IsUser(r.Key)
}

// waitsForKey reports whether the request is an export of one key from a caller's own time, as a wait makes. It costs what a
// history does, and somebody is waiting for it, so it is no bulk work.
func (r *Request) waitsForKey() bool {
	e := r.Export
	return e != nil && e.ChangesOnly && e.BareStart && !e.WithinPeriod && len(r.End) == len(r.Key)+1 && r.End[len(r.Key)] == 0 && bytes.HasPrefix(r.End, r.Key)
}
