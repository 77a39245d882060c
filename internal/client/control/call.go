// Package control makes the Go client's calls that any node can answer: an operator's orders, and those about jobs.
// It chooses the node, repeats a call that got no answer, and says when an outcome is unknown.
package control

import (
	"context"
	"time"

	"google.golang.org/grpc"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/base/pace"
	"github.com/tallowmere/waybill/internal/client/route"
)

// Client sends an operator's calls to one cluster.
type Client struct{ Router *route.Router }

// Administer makes a call that is safe to repeat, on whichever node answers.
func (c Client) Administer(ctx context.Context, call func(api.AdminClient) error) error {
	round := c.Router.Round()
	retrying, stop := c.Router.WhileOpen(ctx)
	defer stop()
	return whileUnavailable(retrying, func() error {
		conn, err := round.NextWatched(ctx)
		if err != nil {
			return err
		}
		return call(api.NewAdminClient(conn))
	})
}

// Command is Administer for a call that needs ranges. A node that answers may be cut off from those, so each has only
// so long, which doubles from try to try.
func (c Client) Command(ctx context.Context, call func(context.Context, api.AdminClient) error) error {
	return c.LongCommand(ctx, 0, call)
}

// LongCommand is Command for a call whose work may take some time more.
func (c Client) LongCommand(ctx context.Context, work time.Duration, call func(context.Context, api.AdminClient) error) error {
	patience := 5*time.Second + work
	return c.Administer(ctx, func(admin api.AdminClient) error {
		limited, cancel := context.WithTimeout(ctx, patience)
		defer cancel()
		err := call(limited, admin)
		if !pace.InTime(limited) {
			patience *= 2
		}
		return err
	})
}

// CallAnyNode makes a short call that is safe to repeat, at one node after another until one answers
// or ctx ends. It fails with UNAVAILABLE in that case, whether or not the call took effect.
func (c Client) CallAnyNode(ctx context.Context, call func(context.Context, grpc.ClientConnInterface) error) error {
	round := c.Router.Round()
	return c.CallNodes(ctx, func(ctx context.Context, _ int) (grpc.ClientConnInterface, error) { return round.NextWatched(ctx) }, call)
}

// CallNodes is CallAnyNode with a choice of the node for each try.
func (c Client) CallNodes(ctx context.Context, node func(context.Context, int) (grpc.ClientConnInterface, error), call func(context.Context, grpc.ClientConnInterface) error) error {
	const firstPatience, longestPatience = 3 * time.Second, 30 * time.Second
	for try := 0; ; try++ {
		limited, cancel := context.WithTimeout(ctx, min(firstPatience+time.Duration(try)*time.Second, longestPatience))
		conn, err := node(limited, try)
		if err == nil {
			err = call(limited, conn)
		}
		cancel()
		if err == nil {
			return nil
		}
		if try > 0 {
			err = NoNews(err)
		}
		if !api.HasCode(err, api.Code_UNAVAILABLE) && !api.HasCode(err, api.Code_OUTCOME_UNKNOWN) {
			return api.AsError(err)
		}
		if c.Router.Closed() || !route.Soon.Wait(ctx, try+1) {
			return api.Errorf(api.Code_UNAVAILABLE, "the call did not succeed in time: %v", api.AsError(err))
		}
	}
}

// whileUnavailable repeats a call until it gets an answer or ctx ends.
func whileUnavailable(ctx context.Context, call func() error) error {
	var last error
	for range route.Soon.Attempts(ctx) {
		err := call()
		if last != nil {
			err = NoNews(err)
		}
		if !api.HasCode(err, api.Code_UNAVAILABLE) {
			return err
		}
		if last == nil || pace.InTime(ctx) {
			last = err // It says more than that time ran out.
		}
	}
	return last
}

// NoNews takes a node's lack of room for no answer. That is all it is to a caller whose earlier call may have taken effect.
func NoNews(err error) error {
	if api.HasCode(err, api.Code_OVERLOADED) {
		return api.Errorf(api.Code_UNAVAILABLE, "%v", err)
	}
	return err
}
