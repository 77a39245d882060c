//go:build clients

package clients

import (
	"context"
	"errors"
	"math/rand/v2"
	"os/exec"
	"slices"
	"strconv"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/internal/base/span"
	goclient "github.com/tallowmere/waybill/internal/programs/workload/driver"
	"github.com/tallowmere/waybill/internal/programs/workload/ledger"
)

// store sends the ledger's requests through a driver's client. The Go client loads the data.
type store struct {
	client
	loader ledger.Store
	// callers has one for each request under way, so that a starved driver is not offered more than it can do.
	callers chan struct{}
	commits *atomic.Int64
	t       *testing.T
	// settler is set if the client has so short a timeout that its calls may fail.
	settler *waybill.DB
}

func (s store) Go(ctx context.Context, request func(context.Context)) error {
	select {
	case s.callers <- struct{}{}:
	case <-ctx.Done():
		return ctx.Err()
	}
	go func() {
		defer func() { <-s.callers }()
		request(ctx)
	}()
	return nil
}

// checked fails the test at any failed call that had enough time, since a majority of the nodes is always up.
func (s store) checked(err error) error {
	if err != nil && (s.settler == nil || !slices.Contains([]string{"unavailable", "outcome_unknown", "overloaded", "conflict", "aborted"}, codeOf(err))) {
		s.t.Errorf("%s: %v", s.driver.name, err)
	}
	return err
}

func (s store) Load(ctx context.Context, rows []ledger.Row) error { return s.loader.Load(ctx, rows) }

func (s store) Get(_ context.Context, key []byte) (ledger.Row, error) {
	words, err := s.call("get", key, "-")
	if err != nil {
		return ledger.Row{}, s.checked(err)
	}
	return ledger.Row{Key: key, Value: unhex(words[0]), Timestamp: number(words[1])}, nil
}

func ledgerRow(item []string) ledger.Row {
	return ledger.Row{Key: unhex(item[0]), Value: unhex(item[1]), Timestamp: number(item[2])}
}

func (s store) Last(_ context.Context, prefix []byte, n int, rows []ledger.Row) ([]ledger.Row, error) {
	_, err := s.start("scan", prefix, span.Prefix(prefix).End, n, "reverse").end(func(item []string) { rows = append(rows, ledgerRow(item)) })
	return rows, s.checked(err)
}

func (s store) Scan(_ context.Context, from, to []byte, visit func(ledger.Row)) error {
	_, err := s.start("scan", from, to, 0, "forward").end(func(item []string) { visit(ledgerRow(item)) })
	return err
}

func (s store) Update(_ context.Context, body func(ledger.Txn) error) (uint64, error) {
	at, err := s.transact("update", func(r *run) error { return body(r) })
	if err == nil {
		s.commits.Add(1)
	}
	if f, ok := errors.AsType[*failure](err); ok && f.code == "outcome_unknown" && s.settler != nil {
		return 0, &ledger.Unknown{Settle: func(ctx context.Context) (bool, uint64, error) { return s.settle(ctx, f.txnID) }}
	}
	return at, s.checked(err)
}

func (s store) settle(ctx context.Context, id string) (committed bool, at uint64, _ error) {
	if s.driver.http { // Only another use of its ID makes sure that the commit is not still to come.
		_, err := s.settler.Exec(ctx, waybill.NewTxn().WithID(id).Put([]byte("settled"), nil))
		if !errors.Is(err, waybill.ErrIDReused) {
			return false, 0, err
		}
	}
	outcome, err := s.settler.TxnStatus(ctx, id)
	return outcome.State == waybill.TxnCommitted, uint64(outcome.Timestamp), err
}

// awaitCommits requires every client to go on while a node is away. The bound on callers would otherwise hide one that waits for it.
func awaitCommits(t *testing.T, stores []store) {
	for _, s := range stores {
		want := s.commits.Load() + 10
		require.Eventually(t, func() bool { return s.commits.Load() >= want }, longestWait, 10*time.Millisecond, s.driver.name)
	}
}

func (c *cluster) loadLedger(t *testing.T, name string, through ledger.Store, shipments uint32, ranges int) (_ *ledger.Ledger, splits []string) {
	l := ledger.New(through, ledger.Config{Prefix: name + "/", Seed: rand.Uint64(), Shipments: shipments, Mix: ledger.Mixes()[0], Ranges: ranges})
	return l, c.load(t, l)
}

func (c *cluster) load(t *testing.T, l *ledger.Ledger) (splits []string) {
	for _, key := range l.SplitKeys() {
		splits = append(splits, string(key))
	}
	command(t, append([]string{"range", "split", "--endpoints", c.Endpoints[0]}, splits...)...)
	_, err := l.Load(t.Context())
	require.NoError(t, err)
	return splits
}

func TestLedgerUnderFaults(t *testing.T) {
	t.Parallel()
	ledgerUnderFaults(t, patient)
}

// A call then ends within a failover, perhaps in doubt.
func TestLedgerWithShortTimeouts(t *testing.T) { ledgerUnderFaults(t, time.Second) }

// The ledger's checker judges every answer, while leases move and each node in turn is paused and then killed.
func ledgerUnderFaults(t *testing.T, timeout time.Duration) {
	c := startCluster(t, 3)
	var ledgers []*ledger.Ledger
	var stores []store
	var splits []string
	for _, language := range allLanguages {
		d := startDriver(t, language)
		s := store{d.open(t, c.addresses(d), timeout, time.Second, ""), goclient.New(c.db), make(chan struct{}, 64), new(atomic.Int64), t, nil}
		if timeout < patient {
			s.settler, s.callers = c.db, make(chan struct{}, 8) // Its calls have no time to queue in a starved driver.
		}
		l, own := c.loadLedger(t, d.name, s, 200, 8)
		stores, ledgers, splits = append(stores, s), append(ledgers, l), append(splits, own...)
	}
	var traffic []*ledger.Traffic
	for _, l := range ledgers {
		traffic = append(traffic, l.Start(t.Context(), 150))
	}
	moveLeases := func(d time.Duration) {
		for end := time.Now().Add(d); time.Now().Before(end); {
			key, node := splits[rand.N(len(splits))], strconv.Itoa(1+rand.N(3))
			_ = exec.Command(binary, "range", "transfer-lease", key, "--to", node, "--timeout", "1s", "--endpoints", c.Endpoints[rand.N(3)]).Run() // Its node may be down.
		}
	}
	for _, node := range c.Nodes {
		moveLeases(2 * time.Second)
		require.NoError(t, syscall.Kill(node.PID, syscall.SIGSTOP))
		moveLeases(2 * time.Second)
		awaitCommits(t, stores)
		require.NoError(t, syscall.Kill(node.PID, syscall.SIGCONT))
		moveLeases(time.Second)
		require.NoError(t, syscall.Kill(node.PID, syscall.SIGKILL))
		moveLeases(time.Second)
		awaitCommits(t, stores)
		launch(t, node.Command...)
		awaitHealth(t, node.Address)
	}
	var results []ledger.Result
	for _, each := range traffic {
		results = append(results, each.Stop())
	}
	for i, l := range ledgers {
		result := results[i]
		doubts, err := l.Settle(t.Context())
		require.NoError(t, err)
		audited, err := l.Audit(t.Context())
		require.NoError(t, err)
		count, findings := l.Violations()
		require.Zero(t, count, "%s: %v", stores[i].driver.name, findings)
		t.Log(stores[i].driver.name, result.Calm.Requests, "requests,", doubts, "in doubt,", audited, "rows audited")
		require.Positive(t, result.Calm.Requests)
	}
}
