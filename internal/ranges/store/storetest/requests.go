package storetest

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/keys"
)

// Key returns the tagged form of a user's key.
func Key(key string) []byte { return keys.User([]byte(key)) }

// Start gives a request to one store, and returns the channel on which its response will come.
func (c *Cluster) Start(id wire.StoreID, req *wire.Request) <-chan *wire.Response {
	responses := make(chan *wire.Response, 1)
	if p := c.node(id).running.Load(); p != nil {
		p.store.Submit(req, func(r *wire.Response) { responses <- r })
	} else {
		responses <- &wire.Response{Redirect: true}
	}
	return responses
}

// Do offers a request to the stores that are not cut off, until one serves it or a minute has passed.
func (c *Cluster) Do(req *wire.Request) (*wire.Response, error) { return c.DoWithin(time.Minute, req) }

// DoWithin is Do with another limit.
func (c *Cluster) DoWithin(limit time.Duration, req *wire.Request) (*wire.Response, error) {
	ctx, cancel := context.WithTimeout(context.Background(), limit)
	defer cancel()
	return c.do(ctx, req, func(id wire.StoreID) bool { return !c.node(id).cut.Load() })
}

func (c *Cluster) do(ctx context.Context, req *wire.Request, reachable func(wire.StoreID) bool) (*wire.Response, error) {
	for ; ctx.Err() == nil; time.Sleep(5 * time.Millisecond) {
		for _, n := range c.nodes {
			if !reachable(n.id) {
				continue
			}
			select {
			case r := <-c.Start(n.id, req):
				if !r.Redirect && !api.HasCode(r.Err(), api.Code_OUTCOME_UNKNOWN) {
					return r, r.Err()
				}
			case <-ctx.Done():
			}
		}
	}
	return nil, api.Errorf(api.Code_UNAVAILABLE, "no store served %v", req)
}

// Must is Do for a request that has to succeed.
func (c *Cluster) Must(req *wire.Request) *wire.Response {
	c.T.Helper()
	r, err := c.Do(req)
	require.NoError(c.T, err)
	return r
}

// NewID returns a new transaction ID with the given anchor.
func NewID(anchor []byte) *wire.TxnID {
	return &wire.TxnID{Anchor: anchor, Born: hlc.Timestamp(time.Now().UnixNano()), Nonce: rand.Uint64()}
}

// Commit returns the request for a new transaction that is anchored at its first write.
func Commit(t *wire.Txn) *wire.Request {
	anchor := t.Writes[0].Key
	return &wire.Request{Key: anchor, Commit: &wire.Commit{Id: NewID(anchor), Txn: t}}
}

// Put returns the request for a new transaction that writes one key.
func Put(key, value string) *wire.Request {
	return Commit(&wire.Txn{Writes: []*wire.Write{{Key: Key(key), Value: []byte(value)}}})
}

// Get returns the request for a read at ts or, if that is zero, of the present.
func Get(key string, ts hlc.Timestamp) *wire.Request {
	return &wire.Request{Key: Key(key), Get: &wire.Get{Timestamp: ts}}
}

// Value returns what a Get found, or "" if the key is absent.
func Value(r *wire.Response) string {
	if len(r.Rows) == 0 {
		return ""
	}
	return string(r.Rows[0].Value)
}

// Route returns the route of the range that holds key, from its holder.
func (c *Cluster) Route(key string) *wire.Route {
	c.T.Helper()
	return c.Must(&wire.Request{Key: Key(key), Describe: &wire.Describe{}}).Routes[0]
}

// Transfer moves the lease of the range that holds key, waiting for the target to be in touch.
func (c *Cluster) Transfer(key string, to wire.StoreID) {
	c.T.Helper()
	req := &wire.Request{Key: Key(key), TransferLease: &wire.TransferLease{Store: to}}
	for range 50 {
		if _, err := c.Do(req); err == nil {
			return
		}
		time.Sleep(100 * time.Millisecond)
	}
	c.Must(req)
}

// Split starts a new range at key.
func (c *Cluster) Split(key string) {
	c.T.Helper()
	c.Must(&wire.Request{Key: Key(key), Split: &wire.Split{Range: c.rangeID.Add(1), Generation: c.Route(key).Range.Generation}})
}

// Merge returns the request that joins the range that holds key with the next one.
func (c *Cluster) Merge(key string) *wire.Request {
	c.T.Helper()
	right := c.Route(string(keys.Bare(c.Route(key).Range.End))).Range
	return &wire.Request{Key: Key(key), MergeStep: &wire.MergeStep{Right: right}}
}

// ChangeReplicas adds and removes a replica of the range that holds key. Zero means none.
func (c *Cluster) ChangeReplicas(key string, add, remove wire.StoreID) {
	c.T.Helper()
	c.changeReplicas(Key(key), add, remove)
}

func (c *Cluster) changeReplicas(key []byte, add, remove wire.StoreID) {
	c.T.Helper()
	d := c.Must(&wire.Request{Key: key, Describe: &wire.Describe{}}).Routes[0].Range
	c.Must(&wire.Request{Key: key, ChangeReplicas: &wire.ChangeReplicas{Add: add, Remove: remove, Generation: d.Generation}})
}

// Outrun writes to the system's range until every running store has cut its log past all that came
// before, so that a store which missed that can only catch up by snapshot.
func (c *Cluster) Outrun() {
	c.T.Helper()
	for i := range 12 {
		key := keys.System("filler", fmt.Append(nil, i))
		c.Must(Commit(&wire.Txn{Writes: []*wire.Write{{Key: key, Value: make([]byte, 16<<10)}}}))
	}
	time.Sleep(2 * time.Second)
}
