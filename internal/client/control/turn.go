package control

import (
	"context"

	"google.golang.org/grpc"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/client/route"
)

// Amend is Command for a call that changes a setting or an order.
func (c Client) Amend(ctx context.Context, call func(ctx context.Context, admin api.AdminClient, next uint64) error) error {
	return inTurn(ctx, func(t *turn) error {
		return c.Command(ctx, func(ctx context.Context, admin api.AdminClient) error {
			return t.take(ctx, admin, func(next uint64) error { return call(ctx, admin, next) })
		})
	})
}

// AmendAtAnyNode is CallAnyNode for a call that changes a schedule or a rule.
func (c Client) AmendAtAnyNode(ctx context.Context, call func(ctx context.Context, conn grpc.ClientConnInterface, next uint64) error) error {
	return inTurn(ctx, func(t *turn) error {
		return c.CallAnyNode(ctx, func(ctx context.Context, conn grpc.ClientConnInterface) error {
			return t.take(ctx, api.NewAdminClient(conn), func(next uint64) error { return call(ctx, conn, next) })
		})
	})
}

// A turn is the revision that all copies of an operator's call name, so that none takes effect after a later change.
type turn struct {
	seen   *api.ListSettingsResponse
	copies int
}

// take sends one copy.
func (t *turn) take(ctx context.Context, admin api.AdminClient, send func(next uint64) error) (err error) {
	if t.seen == nil {
		if t.seen, err = admin.ListSettings(ctx, &api.ListSettingsRequest{}); err != nil {
			return err
		}
	}
	t.copies++
	return send(t.seen.NextRevision)
}

// inTurn makes a call anew whenever another has taken its turn, as long as no copy of it can have taken effect.
func inTurn(ctx context.Context, call func(*turn) error) (err error) {
	for range route.Soon.Attempts(ctx) {
		var t turn
		if err = call(&t); !api.HasCode(err, api.Code_CONFLICT) {
			break
		}
		if t.copies > 1 {
			return api.Errorf(api.Code_OUTCOME_UNKNOWN, "an answer was lost, and another change has been made since: look at the result, and repeat this one if it is still wanted")
		}
	}
	return err
}
