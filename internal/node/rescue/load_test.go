package rescue_test

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/internal/backups/blob/s3test"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/node/rescue"
	"github.com/tallowmere/waybill/internal/node/server/servertest"
)

const buckets = 24

// work is a transaction or an import. No other writes its keys.
type work struct {
	keys [][]byte
	job  waybill.JobID
	// acknowledged is the commit timestamp of a transaction, if its client got one.
	acknowledged waybill.Timestamp
	// unwanted says that nobody ever asked to commit an import.
	unwanted bool
}

// traffic is the clients' own record.
type traffic struct {
	*cluster
	mu            sync.Mutex
	txns, imports []*work
}

func (l *traffic) begin(list *[]*work, rows int) *work {
	l.mu.Lock()
	defer l.mu.Unlock()
	w := &work{}
	for i := range rows {
		w.keys = append(w.keys, fmt.Appendf(key(rand.N(buckets)), "/%d/%d", len(l.txns)+len(l.imports), i))
	}
	*list = append(*list, w)
	return w
}

func (l *traffic) transact(ctx context.Context) {
	w, txn := l.begin(&l.txns, 1+rand.N(3)), waybill.NewTxn()
	for _, k := range w.keys {
		txn = txn.Put(k, k)
	}
	if result, err := l.db.Exec(ctx, txn); err == nil {
		w.acknowledged = result.Timestamp
	}
}

func (l *traffic) load(ctx context.Context) {
	w := l.begin(&l.imports, 1+rand.N(30))
	w.unwanted = rand.N(4) == 0
	options := waybill.ImportOptions{Hold: w.unwanted || rand.N(2) == 0, Watch: func(j waybill.Job) { w.job = j.ID }}
	result, err := l.db.ImportRows(ctx, func(yield func(waybill.Row, error) bool) {
		for i := 0; i < len(w.keys) && yield(waybill.Row{Key: w.keys[i], Value: w.keys[i]}, nil); {
			i++
		}
	}, options)
	w.job = cmp.Or(result.Job, w.job)
	// The checks go by what the cluster says afterwards.
	if err == nil && w.unwanted {
		_ = l.db.AbortImport(ctx, w.job)
	} else if err == nil && options.Hold {
		_, _ = l.db.CommitImport(ctx, w.job)
	}
}

func (l *traffic) reshape(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, 300*time.Millisecond)
	defer cancel()
	// Any of these may be refused.
	switch k := key(rand.N(buckets)); rand.N(4) {
	case 0:
		_ = l.db.Merge(ctx, k)
	case 1:
		_ = l.db.Split(ctx, k)
	default:
		_ = l.db.TransferLease(ctx, k, 1+rand.N(len(l.Endpoints())))
	}
}

// run sends requests until it is stopped.
func (l *traffic) run() (stop func()) {
	ctx, cancel := context.WithCancel(l.ctx)
	var clients sync.WaitGroup
	for _, client := range []struct {
		act   func(context.Context)
		pause time.Duration
	}{{l.transact, 5}, {l.transact, 5}, {l.transact, 5}, {l.load, 300}, {l.load, 300}, {l.reshape, 50}} {
		clients.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(rand.N(client.pause * time.Millisecond)) {
				client.act(ctx)
			}
		})
	}
	return func() {
		cancel()
		clients.Wait()
	}
}

type rowSet map[string]bool

func (c *cluster) rows(scan func(func(waybill.Row, error) bool)) rowSet {
	found := rowSet{}
	for row, err := range scan {
		require.NoError(c.t, err)
		require.Equal(c.t, row.Key, row.Value)
		require.False(c.t, found[string(row.Key)], "%q comes twice", row.Key)
		found[string(row.Key)] = true
	}
	return found
}

func (s rowSet) count(w *work) (n int) {
	for _, k := range w.keys {
		if s[string(k)] {
			n++
		}
	}
	return n
}

// checkTransactions holds the rows against what the plan has admitted to.
func (l *traffic) checkTransactions(plan *rescue.Plan) {
	now := l.rows(l.db.Scan(l.ctx, waybill.Span{}))
	then := now
	if plan.Whole != 0 {
		then = l.rows(l.db.AsOf(waybill.Timestamp(plan.Whole)).Scan(l.ctx, waybill.Span{}))
	}
	for _, w := range l.txns {
		shown := then.count(w)
		if w.acknowledged != 0 && (plan.Whole == 0 || uint64(w.acknowledged) <= plan.Whole) || shown > 0 {
			require.Len(l.t, w.keys, shown, "%q, acknowledged at %d, as of %d", w.keys, w.acknowledged, plan.Whole)
		}
		for _, k := range w.keys {
			is := func(doubted []byte) bool { return bytes.Equal(doubted, keys.User(k)) }
			listed := slices.ContainsFunc(plan.Changes, func(c rescue.Change) bool { return c.Span.Contains(keys.User(k)) }) ||
				slices.ContainsFunc(plan.Doubts, func(p rescue.Part) bool { return slices.ContainsFunc(p.Writes, is) })
			require.True(l.t, now[string(k)] || listed || w.acknowledged == 0, "%q is gone, and the plan does not say so", k)
		}
	}
}

// misreported ends the imports that are held, and lists those whose rows are not as their jobs say.
func (l *traffic) misreported(plan *rescue.Plan) (wrong []string) {
	for _, job := range must(l.db.Jobs(l.ctx)) {
		if job.State == waybill.JobRunning {
			wrong = append(wrong, fmt.Sprintf("%+v", job))
		}
	}
	found := l.rows(l.db.Scan(l.ctx, waybill.Span{}))
	for _, w := range l.imports {
		job, err := l.db.Job(l.ctx, w.job)
		shown, right := found.count(w), false
		require.False(l.t, w.unwanted && shown > 0, "import %d shows, and was never committed", w.job)
		switch {
		case w.job == 0: // Its client never learnt which job it is.
			right = shown == 0 || shown == len(w.keys) || len(plan.Imports) > 0
		case errors.Is(err, waybill.ErrNotFound):
			right = shown == 0 || shown == len(w.keys) || slices.Contains(plan.Imports, uint64(w.job))
		case job.State == waybill.JobHeld && w.unwanted:
			_ = l.db.AbortImport(l.ctx, w.job) // The next round sees what came of it.
		case job.State == waybill.JobHeld:
			_, _ = l.db.CommitImport(l.ctx, w.job)
		case job.State == waybill.JobSucceeded:
			right = shown == len(w.keys)
		case job.State == waybill.JobFailed || job.State == waybill.JobCancelled:
			right = shown == 0 || errors.Is(job.Err, waybill.ErrOutcomeUnknown)
		}
		if !right {
			wrong = append(wrong, fmt.Sprintf("import %d shows %d of %d rows, and is %q: %v", w.job, shown, len(w.keys), job.State, errors.Join(err, job.Err)))
		}
	}
	return wrong
}

// crashUnderLoad has the first node of the order lag, amid transactions across ranges, imports, splits, merges and moves.
func crashUnderLoad(t *testing.T) (l *traffic, order []int) {
	l = &traffic{cluster: start(t, 5)}
	for i := 0; i < buckets; i += 2 {
		require.NoError(t, l.db.Split(l.ctx, key(i)))
	}
	l.awaitHealth()
	order, stop := rand.Perm(5), l.run()
	time.Sleep(time.Second + rand.N(time.Second))
	l.Stop(order[0])
	time.Sleep(rand.N(5 * time.Second))
	for _, i := range rand.Perm(5) {
		l.Crash(i)
	}
	stop()
	return l, order
}

// R20
func TestWholeRecoveryUnderLoadLeavesNothingInPart(t *testing.T) {
	l, order := crashUnderLoad(t)
	l.whole = true
	plan := l.rescue(uint32(order[1]+1), uint32(order[2]+1))
	now := l.rows(l.db.Scan(l.ctx, waybill.Span{}))
	for _, w := range slices.Concat(l.txns, l.imports) {
		kept := now.count(w) > 0 && !w.unwanted
		if w.acknowledged != 0 {
			kept = plan.Whole == 0 || uint64(w.acknowledged) <= plan.Whole
		}
		want := 0
		if kept {
			want = len(w.keys)
		}
		require.Equal(t, want, now.count(w), "%q, acknowledged at %d, after a revert to %d", w.keys, w.acknowledged, plan.Whole)
	}
}

func TestRecoveryUnderLoadLosesOnlyWhatItAdmits(t *testing.T) {
	l, order := crashUnderLoad(t)
	plan := l.rescue(uint32(order[1]+1), uint32(order[2]+1))
	for _, c := range plan.Changes {
		t.Logf("range %d, %q to %q, goes on at store %d from %+v", c.ID, c.Span.Start, c.Span.End, c.Store, c.From)
		require.NotNil(t, c.From, "of three replicas, one is left")
	}
	l.checkTransactions(plan)
	for began := time.Now(); ; time.Sleep(10 * poll) {
		wrong := l.misreported(plan)
		if len(wrong) == 0 {
			break
		}
		require.Less(t, time.Since(began), servertest.Patience, strings.Join(wrong, "\n"))
	}

	for _, i := range order[1:3] {
		l.Wipe(i)
	}
	l.Admit(order[1:3]...)
	l.awaitHealth()
	before := l.sum()
	l.Stop(order[0])
	assert.Equal(t, before, l.sum())
	endpoint, _ := s3test.Serve(t)
	url := "s3://backups/ledger?endpoint=" + endpoint
	must(l.db.Backup(l.ctx, url, waybill.BackupOptions{}))
	require.Equal(t, before, must(must(waybill.OpenArchive(l.ctx, url)).Fingerprint(l.ctx, waybill.Latest, nil)))
}
