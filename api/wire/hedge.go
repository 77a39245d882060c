package wire

import "github.com/tallowmere/waybill/internal/base/keys"

// Hedge returns a hedgeable read as a follower is asked for it, in memory of its own.
func (d *Draft) Hedge() *Request {
	req := &Request{}
	if d.tag == getsTag {
		req = parseDraftedGet(d.bytes).Request()
		req.AnyTime = true
	} else {
		_ = req.UnmarshalVT(d.bytes) // Set has encoded it.
	}
	req.Hedge, req.Urgent = true, false
	return req
}

func parseDraftedGet(b []byte) PlainGet {
	return ParseGet(append(make([]byte, idBytes, idBytes+len(b)), b...))
}

// Hedgeable reports whether a follower may answer the request: a read of users' keys, outside a transaction, whose
// sender has named its time or will take any.
func (r *Request) Hedgeable() bool {
	var at uint64
	switch get, scan := r.Get, r.Scan; {
	case get != nil && get.UncertainUntil == 0 && get.LockOwner == 0 && get.Renews == 0 && !get.Reverts:
		at = get.Timestamp
	case scan != nil && scan.UncertainUntil == 0 && scan.LockOwner == 0 && scan.CountUpTo == 0 && !scan.Survey && !scan.Long && !r.Begun:
		at = scan.Timestamp
	default:
		return false
	}
	return (at != 0 || r.AnyTime) && !r.InTxn && !r.FreshRange && keys.Users.Contains(r.Key)
}
