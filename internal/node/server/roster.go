package server

import (
	"context"

	"github.com/tallowmere/waybill/internal/cluster/member"
)

// recallMembers adds those that the log names, in case the table's file is lost or older than the store.
func (inc *incarnation) recallMembers(n *Node) error {
	roster, err := member.Roster(inc.storage.raft)
	if err != nil {
		return err
	}
	inc.members.Recall(roster)
	return n.checks().CheckMayRun(n.ctx, inc.identity, inc.members.Since(0))
}

func (inc *incarnation) keepRoster(ctx context.Context) {
	inc.members.KeepRoster(ctx, inc.storage.raft)
}
