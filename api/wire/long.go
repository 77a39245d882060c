package wire

import "time"

// catchingUp is how far a feed must be behind for its pages to be long reads.
const catchingUp = 10 * time.Second

// LongRead reports whether the request is a page of a feed that catches up. That is bulk work: it waits at its node for workers of its own.
func (r *Request) LongRead() bool {
	e := r.Export
	return e != nil && e.ChangesOnly && e.End > e.Start+uint64(catchingUp)
}
