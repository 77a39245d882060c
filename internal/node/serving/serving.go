// Package serving decides what a node may do, from what it knows. It does no I/O, and nothing else makes these decisions.
package serving

import (
	"cmp"

	"github.com/tallowmere/waybill/api"
)

// Duty is something that a node may be asked to do.
type Duty int

const (
	// RunStore is to start a store.
	RunStore Duty = iota
	// HoldKeys is to read or write users' keys as a holder, for whomever. A recovery's revert needs that too.
	HoldKeys
	// TrustCallers is to act on a certificate that is not a node's. Operators need no more, so they can mend a cluster that serves no keys.
	TrustCallers
	// OpenStreams is to let the Go client connect. Operators use it too, and each request is judged again.
	OpenStreams
	// TakeClients is to take a call for keys, or one that starts work on them.
	TakeClients
	// KeepClients is to tell a client that waiting here is as good as trying another node.
	KeepClients
	// AdmitNodes is to let a node join. It needs no run, since a node that returns with an empty disk may be what the tables wait for.
	AdmitNodes
	// Collect is to delete history.
	Collect
)

// Facts is what a node knows. The zero value is a node with nothing in its way.
type Facts struct {
	// NoStore says why no store runs, as while the survivors of a recovery wait for each other (R21).
	NoStore error
	// Recovering says why the operator's choice has not been carried out yet (R20).
	Recovering error
	// Surviving says that a recovery is under way while the node runs (R24).
	Surviving error
	// Unlisted says that the node's join list names no other node, though it has a peer or is to get one (U7).
	Unlisted error
	// NoLease is set if the node has not lately had news of half of the members (M1).
	NoLease bool
	// NoRun is set if it cannot be sure of the cluster's run (M2).
	NoRun bool
	// Revocable is set if callers have certificates, and the node belongs to a cluster that can revoke them.
	Revocable bool
	// Uninformed is set if for some seconds it has had neither a peer's news nor a read of the policy (W4).
	Uninformed bool
	// Stranded is set if half of the members have been silent for some seconds, and a trial read has failed.
	Stranded bool
}

// The reasons that have no other source.
var (
	ErrNoLease = api.Errorf(api.Code_UNAVAILABLE, "the node has no recent news of half of the members, which may have gone on without it: "+
		"start or reconnect them or, if they are gone for good, see 'waybill status'")
	ErrNoRun = api.Errorf(api.Code_UNAVAILABLE, "the node waits for a peer that has kept running or, after a stop of all nodes, "+
		"for the cluster's own tables: see 'waybill status'")
	ErrUntrusted = api.Errorf(api.Code_UNAVAILABLE, "the node is out of touch with its cluster, so it cannot tell which certificates are revoked: "+
		"use another node, or give --certs-dir a directory that has a node's certificate and no client's")
	ErrStranded = api.Errorf(api.Code_UNAVAILABLE, "half of the members are silent")
)

// May returns nil if a node that knows these facts may do the duty, and otherwise the reason why not.
func (f Facts) May(duty Duty) error {
	lease, run := when(f.NoLease, ErrNoLease), when(f.NoRun, ErrNoRun)
	trust := when(f.Revocable && (f.Uninformed || f.NoLease || f.NoStore != nil), ErrUntrusted)
	switch duty {
	case RunStore:
		return f.Unlisted
	case HoldKeys:
		return cmp.Or(f.NoStore, lease, run)
	case TrustCallers:
		return trust
	case TakeClients:
		return cmp.Or(f.NoStore, f.Recovering, trust, lease, run)
	case KeepClients:
		return cmp.Or(f.NoStore, lease, when(f.Stranded, ErrStranded))
	case AdmitNodes:
		return cmp.Or(f.NoStore, f.Recovering, f.Surviving, trust, lease, f.Unlisted)
	case OpenStreams, Collect:
		return cmp.Or(f.NoStore, f.Recovering)
	}
	return api.Errorf(api.Code_INTERNAL, "duty %d has no rule", duty)
}

func when(holds bool, reason error) error {
	if holds {
		return reason
	}
	return nil
}
