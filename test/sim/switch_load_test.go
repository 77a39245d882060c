package sim

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/internal/base/pace"
)

// attempt is one write of a key under "a/" and one under "z/", which lie in two ranges.
type attempt struct {
	name          string
	onSite        bool
	began, ended  time.Time
	at            waybill.Timestamp
	err           error
	ownID, single bool
}

func (a attempt) keys() []string {
	if a.single {
		return []string{"z/" + a.name}
	}
	return []string{"a/" + a.name, "z/" + a.name}
}

func (a attempt) txn() *waybill.Txn {
	txn := waybill.NewTxn()
	for _, key := range a.keys() {
		txn.Put([]byte(key), nil)
	}
	if a.ownID {
		txn.WithID(a.name)
	}
	return txn
}

// writers write to both clusters in every way, and never stop for an error.
type writers struct {
	primary, site stage
	stop          func()
	mu            sync.Mutex
	attempts      []attempt
}

// withWriters runs a test on a primary, a standby that follows it, and their writers.
func (s stage) withWriters(site stage, run func(*writers)) {
	require.NoError(s.t, s.db.Split(s.within(patience), []byte("m")))
	first := s.link(waybill.BackupOptions{})
	site.follow()
	site.awaitApplied(first.End)

	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	w := &writers{primary: s, site: site, stop: func() { cancel(); running.Wait() }}
	defer w.stop()
	for _, to := range []stage{s, site} {
		for kind, form := range map[string]attempt{"single": {single: true}, "across": {}, "own": {ownID: true}, "import": {}} {
			running.Go(func() {
				form.onSite = to.world == site.world
				for i := 0; pace.Sleep(ctx, 100*time.Millisecond); i++ {
					form.name = fmt.Sprint(kind, form.onSite, i)
					w.try(ctx, to.clients[1], form, kind == "import")
				}
			})
		}
	}
	time.Sleep(2 * time.Second)
	run(w)
}

func (w *writers) try(ctx context.Context, db *waybill.DB, a attempt, imports bool) {
	ctx, cancel := context.WithTimeout(ctx, 10*time.Second)
	defer cancel()
	if a.began = time.Now(); imports {
		result, err := db.ImportRows(ctx, func(yield func(waybill.Row, error) bool) {
			_ = yield(waybill.Row{Key: []byte(a.keys()[0])}, nil) && yield(waybill.Row{Key: []byte(a.keys()[1])}, nil)
		}, waybill.ImportOptions{})
		a.at, a.err = result.Timestamp, err
	} else {
		result, err := db.Exec(ctx, a.txn())
		a.at, a.err = result.Timestamp, err
	}
	a.ended = time.Now()
	w.mu.Lock()
	w.attempts = append(w.attempts, a)
	w.mu.Unlock()
	if imports && (a.err != nil || len(w.acknowledged(a.onSite)) > 300) {
		pace.Sleep(ctx, 5*time.Second) // Each leaves a job behind, which slows a long test.
	}
}

// ended returns the attempts so far, in the order of their answers.
func (w *writers) ended() []attempt {
	w.mu.Lock()
	defer w.mu.Unlock()
	return slices.Clone(w.attempts)
}

// acknowledged returns those that one cluster has taken.
func (w *writers) acknowledged(onSite bool) []attempt {
	return slices.DeleteFunc(w.ended(), func(a attempt) bool { return a.err != nil || a.onSite != onSite })
}

// awaitWrites returns once a cluster has acknowledged a write that began after the call.
func (w *writers) awaitWrites(onSite bool) {
	w.site.t.Helper()
	since := time.Now()
	for !slices.ContainsFunc(w.acknowledged(onSite), func(a attempt) bool { return a.began.After(since) }) {
		require.Less(w.site.t, time.Since(since), 2*patience, "no write is taken")
		time.Sleep(time.Second)
	}
}

func (s stage) keySet() map[string]bool {
	found := map[string]bool{}
	for row, err := range s.db.Scan(s.within(patience), everything) {
		require.NoError(s.t, err)
		found[string(row.Key)] = true
	}
	return found
}

// requireSwitched ends the writers. The standby must have all that either cluster has acknowledged, and nothing that was refused.
func (w *writers) requireSwitched(at waybill.Timestamp) {
	t := w.site.t
	w.awaitWrites(true)
	require.NoError(t, w.primary.awaitHealth())
	time.Sleep(3 * time.Second)
	w.stop()
	has := w.site.keySet()
	require.NotEmpty(t, w.acknowledged(false))
	for _, a := range w.ended() {
		for _, key := range a.keys() {
			require.False(t, a.err == nil && !has[key], "the acknowledged write of %s is lost", key)
			require.False(t, errors.Is(a.err, waybill.ErrReadOnly) && has[key], "the refused write of %s has applied", key)
		}
		require.False(t, a.err == nil && !a.onSite && a.at > at, "the primary has taken %s after the switch", a.name)
	}
	require.Equal(t, w.primary.fingerprint(0), w.site.fingerprint(at))
	require.ErrorIs(t, w.primary.put("late"), waybill.ErrReadOnly)
}
