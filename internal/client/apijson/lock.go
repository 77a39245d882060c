package apijson

import (
	"bytes"
	"encoding/json"
	"io"
	"slices"

	"github.com/tallowmere/waybill/api"
)

type lockOwner struct {
	ID        uint64  `json:"id,string"`
	Since     *string `json:"since"`
	Conflicts uint32  `json:"conflicts"`
	Several   bool    `json:"several"`
}

func (p *parser) lockOwner(o *lockOwner) *api.LockOwner {
	if o == nil {
		return nil
	}
	return &api.LockOwner{Id: o.ID, Since: p.time(o.Since), Conflicts: o.Conflicts, Several: o.Several}
}

// ReadLock reads {"owner", "keys", "scan", "lookup", "read_timestamp", "stamp", "reads", "renew", "release"}, within a transaction's
// limits. It asks admit for room before it decodes all the rows.
func ReadLock(r io.Reader, admit func(rows int) error) (*api.LockRequest, error) {
	return readAdmitted(r, []string{"keys", "reads", "renew", "release"}, readLockPiece, lockSize, admit)
}

func lockSize(l *api.LockRequest) (rows, bytes int) {
	rows, bytes = txnSize(&api.TxnRequest{Gets: slices.Concat(l.Keys, l.Renew, l.Release), ReadKeys: l.ReadKeys, ReadSpans: l.ReadSpans, ReadLookups: l.ReadLookups})
	for _, text := range slices.Concat(l.RenewLookups, l.ReleaseLookups, l.Lookup.GetEquals()) {
		rows, bytes = rows+1, bytes+len(text)
	}
	return rows, bytes
}

// heldLock is as [Locked] names it.
type heldLock struct {
	keyFields
	Lookup *string `json:"lookup"`
}

func (p *parser) heldLocks(held []heldLock) (keys [][]byte, lookups []string) {
	for _, lock := range held {
		if lock.Lookup != nil && lock.Key == nil && lock.KeyBase64 == nil {
			lookups = append(lookups, *lock.Lookup)
		} else {
			keys = append(keys, p.key(lock.keyFields))
		}
	}
	return keys, lookups
}

func readLockPiece(r io.Reader) (*api.LockRequest, error) {
	var in struct {
		Owner *lockOwner  `json:"owner"`
		Keys  []keyFields `json:"keys"`
		Scan  *struct {
			spanFields
			Limit   uint32 `json:"limit"`
			Reverse bool   `json:"reverse"`
		} `json:"scan"`
		Lookup        json.RawMessage `json:"lookup"`
		ReadTimestamp *string         `json:"read_timestamp"`
		Stamp         string          `json:"stamp"`
		Reads         []read          `json:"reads"`
		Renew         []heldLock      `json:"renew"`
		Release       []heldLock      `json:"release"`
	}
	p := parser{decode(r, &in)}
	req := &api.LockRequest{
		Owner: p.lockOwner(in.Owner), ReadTimestamp: p.time(in.ReadTimestamp), Stamp: in.Stamp,
		Keys: p.keys(in.Keys),
	}
	req.Renew, req.RenewLookups = p.heldLocks(in.Renew)
	req.Release, req.ReleaseLookups = p.heldLocks(in.Release)
	if in.Lookup != nil && p.err == nil {
		req.Lookup, p.err = readLookupPiece(bytes.NewReader(in.Lookup))
	}
	if in.Scan != nil {
		req.Scan = &api.ScanRequest{Span: p.span(in.Scan.spanFields), Limit: in.Scan.Limit, Reverse: in.Scan.Reverse}
	}
	req.ReadKeys, req.ReadSpans, req.ReadLookups = p.reads(in.Reads)
	return req, p.err
}

// Locked is the answer to a request about locks.
func Locked(resp *api.LockResponse) Object {
	if resp.ReadTimestamp == 0 {
		return Object{}
	}
	held := []Object{}
	for _, key := range resp.Held {
		held = append(held, Object{}.Bytes("key", key))
	}
	for _, text := range resp.HeldLookups {
		held = append(held, Object{}.With("lookup", text))
	}
	return Object{}.Time("read_timestamp", resp.ReadTimestamp).Stamp(resp.Stamp).With("held", held)
}
