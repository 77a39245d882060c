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

// Operations counts the operations that are set. A well-formed request has one.
func (r *Request) Operations() (n int) {
	for _, set := range [...]bool{
		r.Get != nil, r.Scan != nil, r.Commit != nil, r.Settle != nil, r.Observe != nil,
		r.Refresh != nil, r.Unlock != nil, r.History != nil, r.Prepare != nil, r.Resolve != nil, r.Finish != nil,
		r.Export != nil, r.ImportStep != nil, r.Split != nil, r.TransferLease != nil,
		r.ChangeReplicas != nil, r.Describe != nil, r.MergeStep != nil, r.Collect != nil, r.OwnIds != nil, r.Witness != nil,
	} {
		if set {
			n++
		}
	}
	return n
}

// PlainGet reports whether the request is a Get with no more than a timestamp.
func (r *Request) PlainGet() bool {
	return r.Get != nil && r.Get.UncertainUntil == 0 && r.Get.LockOwner == 0 && !r.Urgent && !r.FreshRange && len(r.End) == 0 && r.Operations() == 1
}

// Opens reports whether the request Begins, and is not known to follow up an earlier read.
func (r *Request) Opens() bool {
	return r.Begins() && !r.Urgent && r.Get.GetUncertainUntil() == 0 && r.Scan.GetTimestamp() == 0
}
