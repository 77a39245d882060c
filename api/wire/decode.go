package wire

import (
	"bytes"
	"cmp"

	"google.golang.org/protobuf/encoding/protowire"
)

// The generated decoder takes some twenty allocations for a small commit, and each misses the processor's cache. So the
// common requests are given the memory for their messages in one piece, and that for their bytes in another.

// The numbers of fields in Request, Commit, Prepare and Txn.
const (
	requestGet, requestScan, requestCommit, requestPrepare = 4, 5, 6, 12

	commitID, commitTxn                   = 1, 2
	prepareID, prepareAttempt, prepareTxn = 1, 2, 3

	txnReads, txnConditions, txnWrites, txnClaim = 2, 3, 5, 7
)

// A key that is kept holds all the bytes of a request, if that has no more than compactBytes.
const compactBytes = 2 << 10

// A shorter transaction gets no room, or a frame of empty ones would take more memory than it was admitted for.
const leastTxnBytes = 48

// DecodeRequest is UnmarshalVT into a new request. Its bytes may lie side by side, so none may be appended to.
func DecodeRequest(encoded []byte) (*Request, error) {
	if len(encoded) > compactBytes {
		req := &Request{}
		return req, req.UnmarshalVT(encoded)
	}
	encoded = bytes.Clone(encoded)
	for rest := encoded; len(rest) > 0; {
		field, body, n := nextField(rest)
		if n < 0 {
			break
		}
		if req, err := decodeOperation(field, body); req != nil {
			return req, cmp.Or(err, req.UnmarshalVTUnsafe(encoded[:len(encoded)-len(rest)]), req.UnmarshalVTUnsafe(rest[n:]))
		}
		rest = rest[n:]
	}
	req := &Request{}
	return req, req.UnmarshalVTUnsafe(encoded)
}

// nextField returns the length of a message's first field, which is negative if that is malformed. It returns the number
// and the contents only of one that may be a message.
func nextField(encoded []byte) (field protowire.Number, body []byte, n int) {
	field, kind, head := protowire.ConsumeTag(encoded)
	if head < 0 {
		return 0, nil, head
	}
	if kind == protowire.BytesType {
		body, n = protowire.ConsumeBytes(encoded[head:])
	} else {
		field, n = 0, protowire.ConsumeFieldValue(field, kind, encoded[head:])
	}
	if n < 0 {
		return 0, nil, n
	}
	return field, body, head + n
}

// decodeOperation returns a request that has only the given field, or nil unless that is a common operation.
func decodeOperation(field protowire.Number, body []byte) (*Request, error) {
	if (field == requestCommit || field == requestPrepare) && len(body) < leastTxnBytes {
		return nil, nil
	}
	switch field {
	case requestGet:
		req, get := requestWith[Get]()
		req.Get = get
		return req, get.UnmarshalVTUnsafe(body)
	case requestScan:
		req, scan := requestWith[Scan]()
		req.Scan = scan
		return req, scan.UnmarshalVTUnsafe(body)
	case requestCommit:
		req, room := requestWith[commitRoom]()
		req.Commit = &room.commit
		return req, decodeAround(body, req.Commit.UnmarshalVTUnsafe, room.take)
	case requestPrepare:
		req, room := requestWith[prepareRoom]()
		req.Prepare = &room.prepare
		return req, decodeAround(body, req.Prepare.UnmarshalVTUnsafe, room.take)
	}
	return nil, nil
}

func requestWith[Room any]() (*Request, *Room) {
	both := &struct {
		req  Request
		room Room
	}{}
	return &both.req, &both.room
}

// decodeAround offers each field of a message to take, and gives the runs of those that are left to decode.
func decodeAround(encoded []byte, decode func([]byte) error, take func(protowire.Number, []byte) (bool, error)) error {
	for left := 0; left < len(encoded); {
		field, body, n := nextField(encoded[left:])
		if n < 0 {
			break
		}
		taken, err := take(field, body)
		if !taken {
			left += n
			continue
		}
		if err = cmp.Or(err, decode(encoded[:left])); err != nil {
			return err
		}
		encoded, left = encoded[left+n:], 0
	}
	return decode(encoded)
}

type commitRoom struct {
	commit Commit
	id     TxnID
	txn    txnRoom
}

func (r *commitRoom) take(field protowire.Number, body []byte) (bool, error) {
	switch field {
	case commitID:
		r.commit.Id = &r.id
		return true, r.id.UnmarshalVTUnsafe(body)
	case commitTxn:
		r.commit.Txn = &r.txn.txn
		return true, r.txn.decode(body)
	}
	return false, nil
}

type prepareRoom struct {
	prepare Prepare
	id      TxnID
	attempt Attempt
	txn     txnRoom
}

func (r *prepareRoom) take(field protowire.Number, body []byte) (bool, error) {
	switch field {
	case prepareID:
		r.prepare.Id = &r.id
		return true, r.id.UnmarshalVTUnsafe(body)
	case prepareAttempt:
		r.prepare.Attempt = &r.attempt
		return true, r.attempt.UnmarshalVTUnsafe(body)
	case prepareTxn:
		r.prepare.Txn = &r.txn.txn
		return true, r.txn.decode(body)
	}
	return false, nil
}

// txnRoom is enough for a transaction that reads one row and writes two. Further ones are allocated as they come.
type txnRoom struct {
	txn           Txn
	claim         Claim
	writes        [2]Write
	writeList     [4]*Write
	conditions    [1]Condition
	conditionList [1]*Condition
	reads         [1]Span
	readList      [1]*Span
}

func (r *txnRoom) decode(body []byte) error {
	return decodeAround(body, r.txn.UnmarshalVTUnsafe, r.take)
}

func (r *txnRoom) take(field protowire.Number, body []byte) (bool, error) {
	switch field {
	case txnReads:
		return true, extend(&r.txn.Reads, r.readList[:], r.reads[:]).UnmarshalVTUnsafe(body)
	case txnConditions:
		return true, extend(&r.txn.Conditions, r.conditionList[:], r.conditions[:]).UnmarshalVTUnsafe(body)
	case txnWrites:
		return true, extend(&r.txn.Writes, r.writeList[:], r.writes[:]).UnmarshalVTUnsafe(body)
	case txnClaim:
		r.txn.Claim = &r.claim
		return true, r.claim.UnmarshalVTUnsafe(body)
	}
	return false, nil
}

// extend adds an empty element to a list, and returns it. Both use their room while it lasts.
func extend[T any](list *[]*T, listRoom []*T, room []T) (added *T) {
	n := len(*list)
	if n == 0 {
		*list = listRoom[:0]
	}
	if n < len(room) {
		added = &room[n]
	} else {
		added = new(T)
	}
	*list = append(*list, added)
	return added
}
