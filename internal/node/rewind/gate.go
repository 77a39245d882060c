package rewind

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/retry"
	"github.com/tallowmere/waybill/internal/client/kv"
	"github.com/tallowmere/waybill/internal/cluster/member"
	"github.com/tallowmere/waybill/internal/jobs/ingest"
	"github.com/tallowmere/waybill/internal/jobs/job"
)

var (
	recordKey = keys.System("rewind", []byte("last"))
	tries     = retry.Policy{First: 50 * time.Millisecond, Max: time.Second}

	errNotOwner = errors.New("another node is reverting")
	// errNoRoom replaces the usual advice, since no node can be added meanwhile.
	errNoRoom = errors.New("a disk that 'waybill status' names is full: free some space there, or stop its node and move the store to a larger disk")
)

// record is the one row by which the survivors agree on an order, and on who carries it out.
type record struct {
	To    hlc.Timestamp `json:",string"`
	Doubt hlc.Timestamp `json:",string"`
	Lost  hlc.Timestamp `json:",string"`
	Owner wire.StoreID
	Done  bool

	written hlc.Timestamp
}

func readRecord(tx *kv.Tx) (r record, _ error) {
	row, err := tx.Get(recordKey)
	if api.HasCode(err, api.Code_NOT_FOUND) {
		return r, nil
	} else if err != nil {
		return r, err
	}
	r.written = row.Timestamp
	err = json.Unmarshal(row.Value, &r)
	return r, err
}

func (r record) write(tx *kv.Tx) error {
	value, _ := json.Marshal(r) // It always has a JSON form.
	return tx.Put(recordKey, value)
}

// Gate keeps clients, new nodes and the collection of history away from a node until its store's order is done.
type Gate struct {
	file    File
	order   Order
	refusal atomic.Pointer[api.Error]
}

// NewGate returns a gate that is closed if the file has an order that is not done.
func NewGate(file File) (*Gate, error) {
	g := &Gate{file: file}
	order, err := file.Load()
	if order == nil {
		return g, err
	}
	if g.order = *order; order.Done == 0 {
		g.closeFor("it has yet to reach the cluster's own tables")
	}
	return g, err
}

// Order returns the store's last one, as it was at the start, or the zero value.
func (g *Gate) Order() Order { return g.order }

func (g *Gate) closeFor(reason string) {
	g.refusal.Store(api.Errorf(api.Code_UNAVAILABLE, "the node serves nothing until its recovery is finished: %s", reason))
}

// Check returns nil if the gate is open, as it then stays.
func (g *Gate) Check() error {
	if refusal := g.refusal.Load(); refusal != nil {
		return refusal
	}
	return nil
}

// Await returns nil once the gate is open.
func (g *Gate) Await(ctx context.Context) error {
	for range tries.Attempts(ctx) {
		if g.Check() == nil {
			return nil
		}
	}
	return ctx.Err()
}

// Node is what a gate needs of its running node.
type Node struct {
	DB      *kv.DB
	Members *member.Table
	Jobs    *job.Manager
	Imports *ingest.Protocol
	Logger  *slog.Logger
}

// Run returns once the gate is open, or ctx has ended.
func (g *Gate) Run(ctx context.Context, n Node) {
	if g.Check() == nil {
		return
	}
	for range tries.Attempts(ctx) {
		err := g.finish(ctx, n)
		if err == nil {
			g.refusal.Store(nil)
			return
		}
		if api.HasCode(err, api.Code_DISK_FULL) {
			err = errNoRoom
		}
		if !errors.Is(err, errNotOwner) && ctx.Err() == nil {
			g.closeFor(err.Error())
			n.Logger.Warn("cannot finish the recovery yet", "error", err)
		}
	}
}

func (g *Gate) finish(ctx context.Context, n Node) error {
	r, err := g.agree(ctx, n)
	if err != nil {
		return err
	}
	if !r.Done {
		work := "reverting all keys to " + hlc.Format(r.To)
		if r.To == 0 {
			work = "marking the outcomes whose writes may be lost"
		}
		g.closeFor(fmt.Sprintf("node %d is %s", wire.NodeOf(r.Owner), work))
		if r.Owner != n.Members.Self() {
			return errNotOwner
		}
		if r.written, err = (&reverter{Node: n, record: r}).run(ctx); err != nil {
			return err
		}
	}
	if r.To != g.order.To {
		n.Logger.Error("'recover apply' was given another choice here than at the node that started first, whose choice holds",
			"first", wire.NodeOf(r.Owner), "reverted", r.To != 0)
	}
	// The record may be lost in its turn, and a node that has served must never revert again.
	done := g.order
	done.To, done.Doubt, done.Lost, done.Done = r.To, r.Doubt, r.Lost, r.written
	return g.file.Save(done)
}

// agree returns this recovery's record. The first node to come makes it, so that none serves what another will revert.
// Any node takes over from an owner that has died.
func (g *Gate) agree(ctx context.Context, n Node) (r record, err error) {
	for changed := true; changed && err == nil; {
		_, err = n.DB.Update(ctx, func(tx *kv.Tx) (err error) {
			r, err = readRecord(tx)
			earlier := r.written <= g.order.Stopped
			changed = earlier || !r.Done && !n.Members.Live(r.Owner)
			if err != nil || !changed {
				return err
			}
			if earlier {
				r = record{To: g.order.To, Doubt: g.order.Doubt, Lost: g.order.Lost}
				r.Done = r == record{}
			}
			r.Owner = n.Members.Self()
			return r.write(tx)
		})
	}
	return r, err
}
