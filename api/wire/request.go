package wire

import (
	"time"

	"github.com/tallowmere/waybill/internal/base/keys"
)

// Expired reports whether the request's caller has given up, once it has waited at a node for so long.
func (r *Request) Expired(waited time.Duration) bool {
	return r.TimeoutMs != 0 && waited > time.Duration(r.TimeoutMs)*time.Millisecond
}

// UsesCredit reports whether the request is a client's read or commit. The others give up locks, are steps of a
// commit that has its credit, or are the cluster's own work.
func (r *Request) UsesCredit() bool {
	reads := r.Get != nil || r.Scan != nil || r.History != nil || r.Observe != nil || r.Refresh != nil || r.waitsForKey()
	return (reads || r.Commit != nil && r.Commit.Attempt == nil) && len(r.Key) > 0 && r.Key[0] >= keys.Txns.Start[0]
}

// Begins reports whether the request starts new work for a client. The others finish what has begun, so
// holding them back under overload would waste work and keep others waiting.
func (r *Request) Begins() bool {
	if r.Begun || r.Urgent || r.Refresh != nil || !r.UsesCredit() {
		return false
	}
	if txn := r.Commit.GetTxn(); txn != nil {
		return txn.ReadTimestamp == 0 && txn.LockOwner == 0
	}
	return r.Get.GetUncertainUntil() == 0 && r.Scan.GetUncertainUntil() == 0 && r.Get.GetClaim().GetPosition() == 0
}

// Unhurried reports whether the request is a committed part's resolution that nobody waits for. Its holder keeps it for the
// range's next entry, or for some hundreds of milliseconds, so a late answer is no sign of a fault.
func (r *Request) Unhurried() bool {
	return !r.Urgent && r.Resolve.GetAttempt() != 0 && r.Resolve.GetTimestamp() != 0
}

// Bulk reports whether the request is a page of background work, which clients' requests go before.
func (r *Request) Bulk() bool {
	switch r.ImportStep.GetStep() {
	case ImportStep_INGEST, ImportStep_MIRROR, ImportStep_DELETE, ImportStep_RECONCILE, ImportStep_COUNT, ImportStep_CLEAR:
		return true
	default:
		return r.Export != nil && !r.waitsForKey() || r.Collect != nil
	}
}

// Operations counts the operations that are set. A well-formed request has one.
func (r *Request) Operations() (n int) {
	for _, set := range [...]bool{
		r.Get != nil, r.Scan != nil, r.Commit != nil, r.Settle != nil, r.Observe != nil,
		r.Refresh != nil, r.Unlock != nil, r.History != nil, r.Prepare != nil, r.Resolve != nil, r.Finish != nil,
		r.Export != nil, r.ImportStep != nil, r.Split != nil, r.TransferLease != nil,
		r.ChangeReplicas != nil, r.Describe != nil, r.MergeStep != nil, r.Collect != nil, r.OwnIds != nil, r.Witness != nil, r.StopWrites != nil,
		r.IndexStep != nil,
	} {
		if set {
			n++
		}
	}
	return n
}

// PlainGet reports whether the request is a Get with no more than a timestamp.
func (r *Request) PlainGet() bool {
	return r.Get != nil && r.Get.UncertainUntil == 0 && r.Get.LockOwner == 0 && r.Get.Renews == 0 && r.Get.Room == 0 && !r.Get.Reverts && !r.Urgent && !r.FreshRange && !r.InTxn && !r.Hedge && !r.Timed && r.Run == 0 && len(r.End) == 0 && r.Operations() == 1
}
