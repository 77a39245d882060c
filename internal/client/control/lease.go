package control

import (
	"context"
	"math/rand/v2"
	"slices"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/keys"
)

// TransferLease returns once the node serves the range that holds key. Node zero is any other that has a replica.
func (c Client) TransferLease(ctx context.Context, key []byte, node int) error {
	if done, err := c.handOff(ctx, key, node); done {
		return err
	}
	return c.Command(ctx, func(ctx context.Context, admin api.AdminClient) error {
		_, err := admin.TransferLease(ctx, &api.TransferLeaseRequest{Key: key, Node: uint32(node)})
		return err
	})
}

// handOff asks the holder itself, in the packets that the client sends it anyway. That suits a target that has a replica
// and is well. A node's administration sees to all else, and explains any refusal.
func (c Client) handOff(ctx context.Context, key []byte, node int) (done bool, err error) {
	if len(key) == 0 || len(key) > api.MaxKeyBytes {
		return false, nil
	}
	key = keys.User(key)
	r, err := c.describe(ctx, key)
	if r == nil {
		return false, err
	}
	targets := slices.DeleteFunc(slices.Clone(r.Range.Replicas), func(to *wire.Replica) bool {
		return to.Store == r.Holder || node != 0 && int(wire.NodeOf(to.Store)) != node
	})
	if len(targets) == 0 {
		return false, nil
	}
	_, err = c.Router.Do(ctx, &wire.Request{Key: key, TransferLease: &wire.TransferLease{Store: targets[rand.IntN(len(targets))].Store}})
	if !api.HasCode(err, api.Code_REFUSED) || node != 0 {
		return !api.HasCode(err, api.Code_REFUSED), err
	}
	// The refusal may be another replica's, which was asked during the handoff. A second move could bring the lease back.
	now, _ := c.describe(ctx, key)
	return now != nil && now.Holder != r.Holder, nil
}

// describe returns the route that the holder of key's range gives, or nil.
func (c Client) describe(ctx context.Context, key []byte) (*wire.Route, error) {
	described, err := c.Router.Do(ctx, &wire.Request{Key: key, Describe: &wire.Describe{}})
	if err != nil || len(described.Routes) == 0 {
		return nil, err
	}
	return described.Routes[0], nil
}
