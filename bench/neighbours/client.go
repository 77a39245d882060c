// Package neighbours has a small client for each of Waybill's interfaces, and the heavy callers that run beside a ledger.
package neighbours

import (
	"context"
	"errors"
	"fmt"
	"net"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/internal/programs/workload/driver"
	"github.com/tallowmere/waybill/internal/programs/workload/ledger"
)

// Interfaces are the ways to call a cluster.
var Interfaces = []string{"go", "stream", "http"}

// Target is a cluster, and how it is called.
type Target struct {
	Interface string
	// Endpoints and HTTP are the nodes' addresses.
	Endpoints, HTTP []string
	// Name is the loopback address that the calls come from. Without TLS, that is their caller's name.
	Name string
}

// Client calls a cluster through one interface.
type Client interface {
	Get(ctx context.Context, key []byte) (ledger.Row, error)
	Last(ctx context.Context, prefix []byte, n int, rows []ledger.Row) ([]ledger.Row, error)
	Update(ctx context.Context, body func(ledger.Txn) error) (uint64, error)
	Close() error

	put(ctx context.Context, key, value []byte) error
	// These tell progress of the rows or versions that they have been given.
	count(ctx context.Context, s span, progress func(rows int)) error
	scan(ctx context.Context, s span, progress func(rows int)) error
	follow(ctx context.Context, s span, progress func(rows int)) error
}

type span struct{ from, to string }

// Open connects a client, which the caller must close.
func (t Target) Open(ctx context.Context) (Client, error) {
	switch t.Interface {
	case "go":
		db, err := waybill.Open(ctx, t.Endpoints, waybill.WithDialer(t.dial))
		return goClient{driver.New(db), db}, err
	case "stream":
		return openStreams(ctx, t)
	case "http":
		return newHTTPClient(t), nil
	}
	return nil, fmt.Errorf("the interface must be one of %q, not %q", Interfaces, t.Interface)
}

func (t Target) dial(ctx context.Context, address string) (net.Conn, error) {
	return (&net.Dialer{LocalAddr: &net.TCPAddr{IP: net.ParseIP(t.Name)}}).DialContext(ctx, "tcp", address)
}

// Through returns a store whose traffic goes through a client. It is loaded and audited as before.
func Through(c Client, store ledger.Store) ledger.Store {
	if c, ok := c.(goClient); ok {
		return c.Store
	}
	return through{c, store}
}

type through struct {
	Client
	bulk ledger.Store
}

func (t through) Load(ctx context.Context, rows []ledger.Row) error { return t.bulk.Load(ctx, rows) }

func (t through) Scan(ctx context.Context, from, to []byte, visit func(ledger.Row)) error {
	return t.bulk.Scan(ctx, from, to, visit)
}

// unsettled is the error of a commit whose outcome is not known. No run has faults, so that fails the audit.
func unsettled(err error) error {
	return &ledger.Unknown{Settle: func(context.Context) (bool, uint64, error) { return false, 0, err }}
}

// errAgain has a transaction's body run again.
var errAgain = errors.New("the transaction has had a conflict")

type goClient struct {
	ledger.Store
	db *waybill.DB
}

func (c goClient) Close() error { return c.db.Close() }

func (c goClient) put(ctx context.Context, key, value []byte) error {
	_, err := c.db.Put(ctx, key, value)
	return err
}

func (c goClient) count(ctx context.Context, s span, progress func(int)) error {
	rows, err := c.db.Count(ctx, waybill.Between(s.from, s.to))
	progress(int(rows))
	return err
}

func (c goClient) scan(ctx context.Context, s span, progress func(int)) error {
	for _, err := range c.db.Scan(ctx, waybill.Between(s.from, s.to)) {
		if err != nil {
			return err
		}
		progress(1)
	}
	return nil
}

func (c goClient) follow(ctx context.Context, s span, progress func(int)) error {
	for event, err := range c.db.Follow(ctx, waybill.Between(s.from, s.to), 0) {
		if err != nil {
			return err
		}
		if event.Key != nil {
			progress(1)
		}
	}
	return nil
}
