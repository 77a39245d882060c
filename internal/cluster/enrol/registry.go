// Package enrol gives nodes their numbers and lives.
//
// Each grant is a transaction on the cluster's own table of nodes, so no store ID is given twice. A
// node is recognised by the store that its disk names or, with an empty disk, by its address. It
// then keeps its number and takes the next life, which ends the previous one for good.
package enrol

import (
	"context"
	"encoding/binary"
	"errors"
	"math"
	"strconv"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/client/kv"
	"github.com/tallowmere/waybill/internal/client/systable"
)

// Founder is the store on which a cluster is initialised.
const Founder wire.StoreID = 1

const nodeTable, registrationVersion = "node", 1

func nodeKey(number uint32) []byte {
	return keys.System(nodeTable, binary.BigEndian.AppendUint32(nil, number))
}

func addressKey(address string) []byte { return keys.System("node_address", []byte(address)) }

// registry is the table of nodes within one transaction.
type registry struct{ tx *kv.Tx }

// number reads a node number, or zero if the key is absent.
func (r registry) number(key []byte) (uint32, error) {
	row, err := r.tx.GetForUpdate(key)
	if api.HasCode(err, api.Code_NOT_FOUND) {
		return 0, nil
	} else if err != nil {
		return 0, err
	}
	n, err := strconv.ParseUint(string(row.Value), 10, 16)
	if err != nil {
		return 0, api.Errorf(api.Code_DAMAGED, "the table of nodes holds %q in place of a number", row.Value)
	}
	return uint32(n), nil
}

func (r registry) setNumber(key []byte, n uint32) error {
	return r.tx.Put(key, strconv.AppendUint(nil, uint64(n), 10))
}

// read returns a node's row, or nil.
func (r registry) read(number uint32) (*wire.Registration, error) {
	row, err := r.tx.GetForUpdate(nodeKey(number))
	return systable.Decode[wire.Registration](row, err, registrationVersion)
}

// write replaces a node's row, and keeps the index of addresses in step.
func (r registry) write(old, next *wire.Registration) error {
	number := wire.NodeOf(next.Store)
	if old != nil && old.Address != next.Address {
		owner, err := r.number(addressKey(old.Address))
		if err == nil && owner == number {
			err = r.tx.Delete(addressKey(old.Address))
		}
		if err != nil {
			return err
		}
	}
	if err := r.setNumber(addressKey(next.Address), number); err != nil {
		return err
	}
	next.Version = registrationVersion
	return systable.Put(r.tx, nodeKey(number), next)
}

// recognise returns the row of the node that asks, or nil if it is new. An empty disk at the address of
// a decommissioned node is new.
func (r registry) recognise(req *wire.JoinRequest, p *wire.Policy) (_ *wire.Registration, err error) {
	number := wire.NodeOf(req.Previous)
	if number == 0 {
		if number, err = r.number(addressKey(req.Address)); number == 0 {
			return nil, err
		}
	}
	switch {
	case p.OrderFor(number).GetKind() != wire.Order_REMOVED:
		return r.read(number)
	case req.Previous != 0:
		return nil, Decommissioned(number)
	}
	return nil, nil
}

// Decommissioned is the error of a node that tries to run after its removal.
func Decommissioned(node uint32) error {
	return api.Errorf(api.Code_ABORTED, "this disk belonged to node %d, which was decommissioned: use an empty store directory to join as a new node", node)
}

// granted returns the numbers that have a row, in order.
func (r registry) granted() (numbers []uint32, _ error) {
	table := keys.Table(nodeTable)
	for row, err := range r.tx.Scan(table, kv.ScanOptions{}) {
		if err != nil {
			return nil, err
		}
		numbers = append(numbers, binary.BigEndian.Uint32(row.Key[len(table.Start):]))
	}
	return numbers, nil
}

// Numbers returns, in order, those that nodes have been given.
func Numbers(ctx context.Context, db *kv.DB) (numbers []uint32, err error) {
	_, err = db.Update(ctx, func(tx *kv.Tx) (err error) {
		numbers, err = registry{tx}.granted()
		return err
	})
	return numbers, err
}

func (r registry) newNode() (wire.StoreID, error) {
	last, err := r.number(keys.NodeCounter)
	if err != nil {
		return 0, err
	}
	if last == math.MaxUint16 {
		return 0, api.Errorf(api.Code_ABORTED, "the cluster has used all %d node numbers", last)
	}
	number := max(last, wire.NodeOf(Founder)) + 1
	return wire.NewStoreID(number, 0), r.setNumber(keys.NodeCounter, number)
}

// nextLife returns the store that follows a node's registered one. ABORTED means never.
func nextLife(known *wire.Registration, req *wire.JoinRequest) (wire.StoreID, error) {
	number, life := wire.NodeOf(known.Store), wire.LifeOf(known.Store)
	if req.Previous != known.Store && req.Address != known.Address {
		return 0, api.Errorf(api.Code_ABORTED, "this disk belonged to node %d, which has since started again at %s: "+
			"use an empty store directory to join as a new node", number, known.Address)
	}
	if life == math.MaxUint16 {
		return 0, api.Errorf(api.Code_ABORTED, "node %d has used all its lives: join with an empty disk at another address", number)
	}
	return wire.NewStoreID(number, life+1), nil
}

var errUnaccepted = errors.New("no other node has checked this one's disk yet")

// Register records where a running store listens, so that an empty disk there is recognised. It changes nothing
// unless a peer has accepted the store, which may otherwise be a copy at another node's address.
func Register(ctx context.Context, db *kv.DB, store wire.StoreID, address string, accepted func() bool) error {
	_, err := db.Update(ctx, func(tx *kv.Tx) error {
		r := registry{tx}
		old, err := r.read(wire.NodeOf(store))
		if err != nil || old != nil && old.Store != store {
			return err
		}
		next := &wire.Registration{Store: store, Address: address}
		if old.GetAddress() == address {
			// Another node may have had the address meanwhile.
			if owner, err := r.number(addressKey(address)); err != nil || owner == wire.NodeOf(store) {
				return err
			}
			next.Nonce = old.Nonce
		}
		if old != nil && !accepted() {
			return errUnaccepted
		}
		return r.write(old, next)
	})
	return err
}
