package wire

import "google.golang.org/protobuf/encoding/protowire"

// Rows returns how many writes, conditions, gets and reads the transaction has. It may be nil.
func (t *Txn) Rows() int {
	return len(t.GetWrites()) + len(t.GetConditions()) + len(t.GetGets()) + len(t.GetReads())
}

// Rows returns those of the request's transaction, if it has one.
func (r *Request) Rows() int { return r.Commit.GetTxn().Rows() + r.Prepare.GetTxn().Rows() }

// nesting says which fields of a message lead to a transaction. Nil is the transaction itself.
type nesting map[protowire.Number]nesting

var (
	txnsOfRequest = nesting{6: {2: nil}, 12: {3: nil}}
	txnsOfBatch   = nesting{1: txnsOfRequest, 2: txnsOfRequest}
)

// BatchRows returns, without decoding a RequestBatch, about how many rows its transactions have, and how many of
// its bytes lie outside them.
func BatchRows(frame []byte) (rows, otherBytes int) {
	rows, size := txnsOfBatch.count(frame)
	return rows, len(frame) - size
}

// Fields returns how many fields an encoded message has, up to any damage. A list has one for each item.
func Fields(message []byte) int {
	count := 0
	for range fields(message) {
		count++
	}
	return count
}

func (path nesting) count(message []byte) (rows, size int) {
	if path == nil {
		return CountRows(message, (*Txn)(nil).ProtoReflect().Descriptor()), len(message)
	}
	for len(message) > 0 {
		number, kind, n := protowire.ConsumeField(message)
		if n < 0 {
			break
		}
		if inner, ok := path[number]; ok && kind == protowire.BytesType {
			_, _, tag := protowire.ConsumeTag(message)
			value, _ := protowire.ConsumeBytes(message[tag:])
			moreRows, moreSize := inner.count(value)
			rows, size = rows+moreRows, size+moreSize
		}
		message = message[n:]
	}
	return rows, size
}
