package wire

import "time"

// Expired reports whether the request's caller has given up, once it has waited at a node for so long.
func (r *Request) Expired(waited time.Duration) bool {
	return r.TimeoutMs != 0 && waited > time.Duration(r.TimeoutMs)*time.Millisecond
}

// Begins reports whether the request starts new work for a client. The others finish what has begun, or
// give up locks, so refusing them under overload would waste work and keep others waiting.
func (r *Request) Begins() bool {
	if r.Commit != nil {
		return r.Commit.Txn.GetReadTimestamp() == 0
	}
	return r.Get != nil || r.Scan != nil || r.History != nil || r.Observe != nil
}

// Bulk reports whether the request is a page of background work, which clients' requests go before.
func (r *Request) Bulk() bool {
	switch r.ImportStep.GetStep() {
	case ImportStep_INGEST, ImportStep_RECONCILE, ImportStep_COUNT, ImportStep_CLEAR:
		return true
	default:
		return r.Export != nil || r.Collect != nil
	}
}
