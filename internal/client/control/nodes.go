package control

import (
	"context"
	"time"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/base/retry"
)

// CheckNode refuses what cannot be a node's number.
func CheckNode(node int) error {
	if node < 1 || node != int(uint32(node)) {
		return api.Errorf(api.Code_INVALID, "%d is not a node's number", node)
	}
	return nil
}

// OrderNodes gives some nodes an order, and waits until each has carried it out. progress may be nil.
func (c Client) OrderNodes(ctx context.Context, nodes []int, order api.OrderNodeRequest_Order, progress func(int, string)) error {
	if len(nodes) == 0 {
		return api.Errorf(api.Code_INVALID, "no node is named")
	}
	var numbers []uint32
	for _, node := range nodes {
		if err := CheckNode(node); err != nil {
			return err
		}
		numbers = append(numbers, uint32(node))
	}
	if err := c.Amend(ctx, func(ctx context.Context, admin api.AdminClient, next uint64) error {
		_, err := admin.OrderNode(ctx, &api.OrderNodeRequest{Node: numbers[0], MoreNodes: numbers[1:], Order: order, NextRevision: next})
		return err
	}); err != nil {
		return err
	}
	for _, node := range numbers {
		if err := c.awaitOrder(ctx, &api.OrderNodeRequest{Node: node, Order: order}, progress); err != nil {
			return err
		}
	}
	return nil
}

func (c Client) awaitOrder(ctx context.Context, req *api.OrderNodeRequest, progress func(int, string)) error {
	remaining := "the cluster has not said how far it is"
	for range (retry.Policy{First: 25 * time.Millisecond, Max: 2 * time.Second}).Attempts(ctx) {
		err := c.Command(ctx, func(ctx context.Context, admin api.AdminClient) error {
			resp, err := admin.CheckOrder(ctx, req)
			if err == nil {
				remaining = resp.Remaining
			}
			return NoNews(err)
		})
		if remaining == "" || err != nil && ctx.Err() == nil {
			return err
		}
		if progress != nil {
			progress(int(req.Node), remaining)
		}
	}
	return api.Errorf(api.Code_OUTCOME_UNKNOWN, "node %d has its order, but is not done: %s", req.Node, remaining)
}

// Recover previews a recovery and, with keepPartial, then orders it at the same node.
func (c Client) Recover(ctx context.Context, req *api.RecoverRequest, keepPartial bool) (recovery *api.Recovery, _ error) {
	round, sent := c.Router.Round(), false
	retrying, stop := c.Router.WhileOpen(ctx)
	defer stop()
	err := whileUnavailable(retrying, func() error {
		conn, err := round.NextWatched(ctx)
		if err != nil {
			return err
		}
		// The preview shows that the node answers. An order to a lost one would leave every later refusal in doubt.
		recoveries := api.NewRecoveriesClient(conn)
		if recovery, err = recoveries.Recover(ctx, req); err != nil || !keepPartial {
			return err
		}
		order := req.CloneVT()
		order.KeepPartial = true
		recovery, err = recoveries.Recover(ctx, order)
		sent = sent || api.HasCode(err, api.Code_UNAVAILABLE)
		return err
	})
	if err != nil && sent {
		return nil, api.Errorf(api.Code_OUTCOME_UNKNOWN, "the recovery may have begun, so repeat it: %v", err)
	}
	return recovery, err
}
