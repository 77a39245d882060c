// Package policy keeps what operators have decided for the whole cluster: its settings, and which
// nodes are to drain or leave.
//
// The policy is one row of a system table, changed by transactions. Gossip carries a copy to every
// node, and the highest revision wins, so nodes follow it without asking anyone.
package policy

import (
	"cmp"
	"context"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/client/kv"
	"github.com/tallowmere/waybill/internal/client/systable"
	"github.com/tallowmere/waybill/internal/cluster/member"
)

const version = 1

// Key returns the key of the policy's row.
func Key() []byte { return systable.PolicyKey() }

// Gossip gives the newest policy that a node has heard of, or nil. It carries only what has committed, so it is
// ahead of the row only if that has lost changes, as in a recovery. Nodes follow it, so it then stands for the row.
type Gossip interface{ Policy() *wire.Policy }

// Read returns the policy in force, which is never nil.
func Read(ctx context.Context, db *kv.DB, heard Gossip) (*wire.Policy, error) {
	row, err := db.Get(ctx, Key(), 0)
	return decode(row, err, heard)
}

// ReadIn is Read within a transaction.
func ReadIn(tx *kv.Tx, heard Gossip) (*wire.Policy, error) {
	row, err := tx.GetForUpdate(Key())
	return decode(row, err, heard)
}

func decode(row *wire.Row, err error, heard Gossip) (*wire.Policy, error) {
	p, err := systable.Decode[wire.Policy](row, err, version)
	if err != nil {
		return nil, err
	}
	return member.Newer(cmp.Or(p, &wire.Policy{}), heard.Policy()).CloneVT(), nil
}

// Update edits the stored policy, and returns the result. edit may run more than once.
func Update(ctx context.Context, db *kv.DB, heard Gossip, edit func(*wire.Policy) error) (p *wire.Policy, err error) {
	_, err = db.Update(ctx, func(tx *kv.Tx) (err error) {
		p, err = UpdateIn(tx, heard, edit)
		return err
	})
	return p, err
}

// UpdateIn is Update within a transaction.
func UpdateIn(tx *kv.Tx, heard Gossip, edit func(*wire.Policy) error) (*wire.Policy, error) {
	p, err := ReadIn(tx, heard)
	if err != nil {
		return nil, err
	}
	if err := edit(p); err != nil {
		return nil, err
	}
	p.Version, p.Revision = version, p.Revision+1
	return p, systable.Put(tx, Key(), p)
}
