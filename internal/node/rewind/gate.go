package rewind

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"sync"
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
	// runningKey has the record of the last recovery during which the survivors ran. That ends no index by itself, so it is kept apart.
	runningKey = keys.System("rewind", []byte("running"))
	tries      = retry.Policy{First: 50 * time.Millisecond, Max: time.Second}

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
	// These are set only if the survivors ran.
	Until  hlc.Timestamp `json:",string,omitempty"`
	Serial uint32        `json:",omitempty"`

	written hlc.Timestamp
}

func keyOf(running bool) []byte {
	if running {
		return runningKey
	}
	return recordKey
}

func (r record) key() []byte { return keyOf(r.Until != 0) }

// mayDoubt reports whether a commit is early enough to be in doubt.
func (r record) mayDoubt(committed hlc.Timestamp) bool { return r.Until == 0 || committed <= r.Until }

func readRecord(tx *kv.Tx, key []byte) (r record, _ error) {
	row, err := tx.Get(key)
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
	return tx.Put(r.key(), value)
}

// Gate keeps clients, new nodes and the collection of history away from a node until its store's order is done.
// For an order of running survivors it stays open.
type Gate struct {
	file    File
	order   atomic.Pointer[Order]
	refusal atomic.Pointer[api.Error]

	// mu guards the file, and replaced.
	mu sync.Mutex
	// replaced ends when Begin replaces the order.
	replaced context.Context
	replace  context.CancelFunc
}

// NewGate returns a gate that is closed if the file has an order that is not done.
func NewGate(file File) (*Gate, error) {
	g := &Gate{file: file}
	g.replaced, g.replace = context.WithCancel(context.Background())
	order, err := file.Load()
	g.order.Store(cmp.Or(order, &Order{}))
	if order != nil && order.Done == 0 {
		g.closeFor(*order, "it has yet to reach the cluster's own tables")
	}
	return g, err
}

// Order returns the store's last one, or the zero value.
func (g *Gate) Order() Order { return *g.order.Load() }

// Begin durably replaces the order by one of running survivors, unless it has that already. The gate must be open.
func (g *Gate) Begin(order Order) error {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.Order().Plan == order.Plan {
		return nil
	}
	if err := g.file.Save(order); err != nil {
		return err
	}
	g.order.Store(&order)
	g.replace()
	g.replaced, g.replace = context.WithCancel(context.Background())
	return nil
}

func (g *Gate) closeFor(order Order, reason string) {
	if !order.Running() {
		g.refusal.Store(api.Errorf(api.Code_UNAVAILABLE, "the node serves nothing until its recovery is finished: %s", reason))
	}
}

// Check returns nil if the gate is open, as it then stays.
func (g *Gate) Check() error {
	if refusal := g.refusal.Load(); refusal != nil {
		return refusal
	}
	return nil
}

// Unfinished returns an order of running survivors that is not done, or nil.
func (g *Gate) Unfinished() *Order {
	if order := g.order.Load(); order.Running() && order.Done == 0 {
		return order
	}
	return nil
}

func (g *Gate) done() bool { return g.Check() == nil && g.Unfinished() == nil }

// Await returns nil once the store's order, if it has one, is done.
func (g *Gate) Await(ctx context.Context) error {
	for range tries.Attempts(ctx) {
		if g.done() {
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

// Run carries out each order that the store has or gets, until ctx ends.
func (g *Gate) Run(ctx context.Context, n Node) {
	for ctx.Err() == nil {
		current, cancel := context.WithCancel(ctx)
		g.mu.Lock()
		order, done, stop := g.Order(), g.done(), context.AfterFunc(g.replaced, cancel)
		g.mu.Unlock()
		if !done {
			g.carryOut(current, n, order)
		}
		<-current.Done()
		stop()
		cancel()
	}
}

func (g *Gate) carryOut(ctx context.Context, n Node, order Order) {
	for range tries.Attempts(ctx) {
		err := g.finish(ctx, n, order)
		if err == nil {
			g.refusal.Store(nil)
			return
		}
		if api.HasCode(err, api.Code_DISK_FULL) {
			err = errNoRoom
		}
		if !errors.Is(err, errNotOwner) && ctx.Err() == nil {
			g.closeFor(order, err.Error())
			n.Logger.Warn("cannot finish the recovery yet", "error", err)
		}
	}
}

func (g *Gate) finish(ctx context.Context, n Node, order Order) error {
	r, err := agree(ctx, n, order)
	if err != nil {
		return err
	}
	if !r.Done {
		work := "reverting all keys to " + hlc.Format(r.To)
		if r.To == 0 {
			work = "marking the outcomes whose writes may be lost"
		}
		g.closeFor(order, fmt.Sprintf("node %d is %s", wire.NodeOf(r.Owner), work))
		if r.Owner != n.Members.Self() {
			return errNotOwner
		}
		if r.written, err = (&reverter{Node: n, record: r}).run(ctx); err != nil {
			return err
		}
	}
	if r.To != order.To {
		n.Logger.Error("'recover apply' was given another choice here than at the node that started first, whose choice holds",
			"first", wire.NodeOf(r.Owner), "reverted", r.To != 0)
	}
	// The record may be lost in its turn, and a node that has served must never revert again.
	order.To, order.Doubt, order.Lost, order.Done = r.To, r.Doubt, r.Lost, r.written
	return g.end(order)
}

func (g *Gate) end(done Order) error {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.Order().Plan != done.Plan {
		return nil
	}
	err := g.file.Save(done)
	if err == nil {
		g.order.Store(&done)
	}
	return err
}

// agree returns this recovery's record. The first node to come makes it, so that none serves what another will revert.
// Any node takes over from an owner that has died.
func agree(ctx context.Context, n Node, order Order) (r record, err error) {
	for changed := true; changed && err == nil; {
		_, err = n.DB.Update(ctx, func(tx *kv.Tx) (err error) {
			r, err = readRecord(tx, keyOf(order.Running()))
			earlier := r.written <= order.Stopped
			if order.Running() { // An earlier recovery may have ended since the surveys.
				earlier = r.Serial < order.Serial
			}
			changed = earlier || !r.Done && !n.Members.Live(r.Owner)
			if err != nil || !changed {
				return err
			}
			if earlier {
				r = record{To: order.To, Doubt: order.Doubt, Lost: order.Lost}
				if r.Done = r == (record{}); order.Running() {
					r.Until, r.Serial = order.Until, order.Serial
				}
			}
			r.Owner = n.Members.Self()
			return r.write(tx)
		})
	}
	return r, err
}
