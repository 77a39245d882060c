package apijson

import (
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

// ReadLock reads {"owner", "keys", "scan", "read_timestamp", "stamp", "reads", "renew", "release"}, within a transaction's
// limits. It asks admit for room before it decodes all the rows.
func ReadLock(r io.Reader, admit func(rows int) error) (*api.LockRequest, error) {
	return readAdmitted(r, []string{"keys", "reads", "renew", "release"}, readLockPiece, lockSize, admit)
}

func lockSize(l *api.LockRequest) (rows, bytes int) {
	return txnSize(&api.TxnRequest{Gets: slices.Concat(l.Keys, l.Renew, l.Release), ReadKeys: l.ReadKeys, ReadSpans: l.ReadSpans})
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
		ReadTimestamp *string     `json:"read_timestamp"`
		Stamp         string      `json:"stamp"`
		Reads         []read      `json:"reads"`
		Renew         []keyFields `json:"renew"`
		Release       []keyFields `json:"release"`
	}
	p := parser{decode(r, &in)}
	req := &api.LockRequest{
		Owner: p.lockOwner(in.Owner), ReadTimestamp: p.time(in.ReadTimestamp), Stamp: in.Stamp,
		Keys: p.keys(in.Keys), Renew: p.keys(in.Renew), Release: p.keys(in.Release),
	}
	if in.Scan != nil {
		req.Scan = &api.ScanRequest{Span: p.span(in.Scan.spanFields), Limit: in.Scan.Limit, Reverse: in.Scan.Reverse}
	}
	req.ReadKeys, req.ReadSpans = p.reads(in.Reads)
	return req, p.err
}

// Locked is the answer to a request about locks.
func Locked(resp *api.LockResponse) Object {
	if resp.ReadTimestamp == 0 {
		return Object{}
	}
	held := make([]Object, len(resp.Held))
	for i, key := range resp.Held {
		held[i] = Object{}.Bytes("key", key)
	}
	return Object{}.Time("read_timestamp", resp.ReadTimestamp).Stamp(resp.Stamp).With("held", held)
}
