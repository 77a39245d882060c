// Package wire holds the messages between routing clients and nodes, and between nodes.
// It is not a public interface: programs use package api or the Go client.
package wire

import (
	"slices"

	"github.com/tallowmere/waybill/internal/base/span"
)

// StoreID names one life of a node's disk. A node that loses its data keeps its number but takes
// the next life, so that nothing promised by the lost disk is expected of the new one.
type StoreID = uint32

const nodeBits = 16

// NewStoreID returns the ID of a node's store in the given life, counted from zero.
func NewStoreID(node, life uint32) StoreID { return life<<nodeBits | node }

// NodeOf returns the number by which users know the store's node.
func NodeOf(store StoreID) uint32 { return store & (1<<nodeBits - 1) }

// LifeOf returns how many stores the node had before this one.
func LifeOf(store StoreID) uint32 { return store >> nodeBits }

// Era is more generations than any range goes through. One that has lost its later replicas adds it to its own, and so passes theirs.
const Era = 1 << 32

// SameEra reports whether a range's terms can be compared between two of its generations.
func SameEra(a, b uint64) bool { return a/Era == b/Era }

// Span returns the keys that the range holds.
func (d *Descriptor) Span() span.Span { return span.Span{Start: d.Start, End: d.End} }

// ReplicaOn returns the range's replica on a store, or nil.
func (d *Descriptor) ReplicaOn(store StoreID) *Replica {
	for _, r := range d.Replicas {
		if r.Store == store {
			return r
		}
	}
	return nil
}

// Joint reports whether the range is between two sets of voters.
func (d *Descriptor) Joint() bool {
	for _, r := range d.Replicas {
		if r.Role == Replica_INCOMING || r.Role == Replica_OUTGOING {
			return true
		}
	}
	return false
}

// NewSpan converts s to its message.
func NewSpan(s span.Span) *Span { return &Span{Start: s.Start, End: s.End} }

// Span converts the message, reading an empty end as the one key at the start.
func (s *Span) Span() span.Span {
	if len(s.End) == 0 {
		return span.Key(s.Start)
	}
	return span.Span{Start: s.Start, End: s.End}
}

// Span returns the keys that the request names.
func (r *Request) Span() span.Span { return (&Span{Start: r.Key, End: r.End}).Span() }

// Reverse reports whether the request goes to the range just below its end.
func (r *Request) Reverse() bool { return r.Scan.GetReverse() }

// Settled reports whether no change of replicas is under way.
func (d *Descriptor) Settled() bool {
	return !slices.ContainsFunc(d.Replicas, func(r *Replica) bool { return r.Role != Replica_VOTER })
}
