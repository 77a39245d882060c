package wire

import "google.golang.org/protobuf/encoding/protowire"

// Stage says how far a transaction's request is on its way. One may wait for a later one, and never for an earlier.
type Stage int

// The stages, in order.
const (
	// Forwarded is passed on by a node that does not hold its range.
	Forwarded Stage = iota
	// Whole is a commit, which its holder coordinates if it crosses ranges.
	Whole
	// Part is a prepare, or the commit of an attempt.
	Part
	// Stages is their number.
	Stages
)

// PeekedTxn is what a commit or a prepare shows without being decoded.
type PeekedTxn struct {
	ID        uint64
	TimeoutMs uint32
	Rows      int
	Stage     Stage
}

// PeekTxn looks at an encoded Request, and reports whether it has a transaction.
func PeekTxn(request []byte, forwarded bool) (txn PeekedTxn, ok bool) {
	const id, commit, timeoutMs, attempt = 1, 6, 14, 4
	txn.Stage = Part
	for number, value := range fields(request) {
		switch scalar, _ := protowire.ConsumeVarint(value); number {
		case id:
			txn.ID = scalar
		case timeoutMs:
			txn.TimeoutMs = uint32(scalar)
		case commit:
			txn.Stage = Whole
			for number := range fields(value) {
				if number == attempt {
					txn.Stage = Part
				}
			}
		}
	}
	if forwarded {
		txn.Stage = Forwarded
	}
	txn.Rows, _ = txnsOfRequest.count(request)
	return txn, txn.Rows > 0
}

// fields yields the fields of an encoded message, up to any damage. A value of bytes comes without its length.
func fields(message []byte) func(yield func(protowire.Number, []byte) bool) {
	return func(yield func(protowire.Number, []byte) bool) {
		for len(message) > 0 {
			number, kind, n := protowire.ConsumeField(message)
			if n < 0 {
				return
			}
			_, _, tag := protowire.ConsumeTag(message)
			value := message[tag:n]
			if kind == protowire.BytesType {
				value, _ = protowire.ConsumeBytes(value)
			}
			if message = message[n:]; !yield(number, value) {
				return
			}
		}
	}
}
