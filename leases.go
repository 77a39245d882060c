package waybill

import (
	"context"
	"math/rand/v2"
	"slices"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/keys"
)

// TransferLease returns once the node serves the range that holds key. If the node has no replica of
// that range, one is moved there first.
func (db *DB) TransferLease(ctx context.Context, key []byte, node int) error {
	if err := checkNode(node); err != nil {
		return err
	}
	return db.transferLease(ctx, key, node)
}

// MoveLease returns once the range that holds key is served by another of its replicas. It fails with
// [ErrRefused] if none can take over.
func (db *DB) MoveLease(ctx context.Context, key []byte) error { return db.transferLease(ctx, key, 0) }

func (db *DB) transferLease(ctx context.Context, key []byte, node int) error {
	if done, err := db.handOff(ctx, key, node); done {
		return err
	}
	return db.command(ctx, func(ctx context.Context, admin api.AdminClient) error {
		_, err := admin.TransferLease(ctx, &api.TransferLeaseRequest{Key: key, Node: uint32(node)})
		return err
	})
}

// handOff asks the holder itself, in the packets that the client sends it anyway. That suits a target that has a replica
// and is well. A node's administration sees to all else, and explains any refusal.
func (db *DB) handOff(ctx context.Context, key []byte, node int) (done bool, err error) {
	if len(key) == 0 || len(key) > api.MaxKeyBytes {
		return false, nil
	}
	key = keys.User(key)
	r, err := db.describe(ctx, key)
	if r == nil {
		return false, err
	}
	targets := slices.DeleteFunc(slices.Clone(r.Range.Replicas), func(to *wire.Replica) bool {
		return to.Store == r.Holder || node != 0 && int(wire.NodeOf(to.Store)) != node
	})
	if len(targets) == 0 {
		return false, nil
	}
	_, err = db.router.Do(ctx, &wire.Request{Key: key, TransferLease: &wire.TransferLease{Store: targets[rand.IntN(len(targets))].Store}})
	if !api.HasCode(err, api.Code_REFUSED) || node != 0 {
		return !api.HasCode(err, api.Code_REFUSED), err
	}
	// The refusal may be another replica's, which was asked during the handoff. A second move could bring the lease back.
	now, _ := db.describe(ctx, key)
	return now != nil && now.Holder != r.Holder, nil
}

// describe returns the route that the holder of key's range gives, or nil.
func (db *DB) describe(ctx context.Context, key []byte) (*wire.Route, error) {
	described, err := db.router.Do(ctx, &wire.Request{Key: key, Describe: &wire.Describe{}})
	if err != nil || len(described.Routes) == 0 {
		return nil, err
	}
	return described.Routes[0], nil
}
