package kv_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/keys"
)

func (f *fixture) status(id string) waybill.Outcome {
	f.t.Helper()
	outcome, err := f.TxnStatus(f.ctx, id)
	require.NoError(f.t, err)
	return outcome
}

func (f *fixture) awaitValue(key, want string) {
	require.Eventually(f.t, func() bool {
		value, _ := f.Get(f.ctx, []byte(key))
		return string(value) == want
	}, patience, time.Millisecond)
}

func TestOneShot(t *testing.T) {
	f := start(t, 1, []string{"m"})
	a, b, n, z := []byte("a"), []byte("b"), []byte("n"), []byte("z")
	first := f.put("a", "old", "z", "text")

	_, err := f.Exec(f.ctx, waybill.NewTxn().IfAbsent(z).Put(a, nil))
	require.ErrorIs(t, err, waybill.ErrConditionFailed)
	for _, bad := range []*waybill.Txn{waybill.NewTxn(), waybill.NewTxn().Put(n, nil).Add(n, 1), waybill.NewTxn().Put(a, nil).Get(nil)} {
		_, err = f.Exec(f.ctx, bad)
		require.ErrorIs(t, err, waybill.ErrInvalid)
	}
	_, err = f.Exec(f.ctx, waybill.NewTxn().Put(a, nil).Add(z, 1))
	require.Error(t, err, "the value is not a counter")

	result, err := f.Exec(f.ctx, waybill.NewTxn().IfValue(a, []byte("old")).IfAbsent(n).
		Get(n).Get(a).Delete(a).Put(a, []byte("new")).Add(n, -3).Add(b, 2).Delete(z))
	require.NoError(t, err)
	require.Equal(t, []waybill.Row{{Key: n, Deleted: true}, {Key: a, Value: []byte("old"), Timestamp: first}}, result.Gets)
	require.Equal(t, []waybill.Row{
		{Key: n, Value: []byte("-3"), Timestamp: result.Timestamp}, {Key: b, Value: []byte("2"), Timestamp: result.Timestamp},
	}, result.Counters)
	require.Equal(t, []string{"a=new", "b=2", "n=-3"}, f.all(f.Scan(f.ctx, waybill.Span{})))
	require.Equal(t, waybill.Outcome{State: waybill.TxnCommitted, Timestamp: result.Timestamp}, f.status(result.ID))
}

// P4, X4: a caller's own ID keeps its first outcome, with its results, whatever happens later.
func TestOwnIDKeepsItsFirstOutcome(t *testing.T) {
	f := start(t, 1, nil)
	n := []byte("n")
	f.put("n", "10")
	require.Equal(t, waybill.Outcome{State: waybill.TxnNotCommitted}, f.status("once"), "and asking does not bar it")
	first, err := f.Exec(f.ctx, waybill.NewTxn().WithID("once").Get(n).Add(n, 1))
	require.NoError(t, err)
	f.put("n", "50")
	again, err := f.Exec(f.ctx, waybill.NewTxn().WithID("once").Get(n).Add(n, 1))
	require.NoError(t, err)
	require.Equal(t, first, again)
	_, err = f.Exec(f.ctx, waybill.NewTxn().WithID("once").Get(n).Add(n, 2))
	require.ErrorIs(t, err, waybill.ErrIDReused)
	require.Equal(t, waybill.Outcome{State: waybill.TxnCommitted, Timestamp: first.Timestamp}, f.status("once"))

	for _, value := range []string{"50", "60"} {
		f.put("n", value)
		_, err = f.Exec(f.ctx, waybill.NewTxn().WithID("never").IfValue(n, []byte("60")).Delete(n))
		require.ErrorIs(t, err, waybill.ErrConditionFailed)
	}
	require.Equal(t, waybill.Outcome{State: waybill.TxnAborted}, f.status("never"))
	require.Equal(t, "60", f.text(f.Get(f.ctx, n)))
}

func TestRepeatKeepsItsResultsWhenTheirHistoryIsGone(t *testing.T) {
	f := start(t, 1, nil)
	n := []byte("n")
	f.put("n", "10")
	first, err := f.Exec(f.ctx, waybill.NewTxn().WithID("once").Get(n).Add(n, 1))
	require.NoError(t, err)
	later := f.put("n", "50")
	_, err = f.cluster.KV(0).Router().Do(f.ctx, &wire.Request{Key: keys.Users.Start, End: keys.Users.End, Collect: &wire.Collect{Oldest: uint64(later)}})
	require.NoError(t, err)
	again, err := f.Exec(f.ctx, waybill.NewTxn().WithID("once").Get(n).Add(n, 1))
	require.NoError(t, err)
	require.Equal(t, first, again)
}

// X2: once a generated ID has been reported as aborted, it cannot commit.
func TestStatusOfGeneratedIDIsFinal(t *testing.T) {
	f := start(t, 1, nil)
	tx := f.Begin(f.ctx)
	require.Empty(t, tx.ID())
	require.NoError(t, tx.Put([]byte("a"), nil))
	require.Equal(t, waybill.Outcome{State: waybill.TxnAborted}, f.status(tx.ID()))
	_, err := tx.Commit()
	require.ErrorIs(t, err, waybill.ErrAborted)
	require.Empty(t, f.all(f.Scan(f.ctx, waybill.Span{})))
}

// P4: a commit whose reply is lost, and whose range then splits, is not applied twice by the retry,
// and the caller still gets its results.
func TestRetriedCommitAppliesOnce(t *testing.T) {
	f := start(t, 1, nil)
	var network lossyNetwork
	db := f.connect(waybill.WithDialer(network.dial))
	a, n := []byte("a"), []byte("n")
	_, err := db.Put(f.ctx, a, []byte("old"))
	require.NoError(t, err)

	network.deaf.Store(true)
	var result waybill.Result
	done := make(chan error)
	go func() {
		var err error
		result, err = db.Exec(f.ctx, waybill.NewTxn().Get(a).Put(a, []byte("new")).Add(n, 1))
		done <- err
	}()
	f.awaitValue("n", "1")
	require.NoError(t, f.Split(f.ctx, []byte("m")))
	f.put("n", "7")
	network.deaf.Store(false)

	require.NoError(t, <-done)
	require.Equal(t, "old", string(result.Gets[0].Value))
	require.Equal(t, "1", string(result.Counters[0].Value))
	require.Equal(t, "7", f.text(f.Get(f.ctx, n)))
}

// P4: while the outcome is unknown the function is not run again, and the error names the ID to ask for.
func TestUnknownOutcomeIsNeverRunAgain(t *testing.T) {
	f := start(t, 1, nil)
	var network lossyNetwork
	db := f.connect(waybill.WithDialer(network.dial))
	f.put("n", "0")

	ctx, cancel := context.WithCancel(f.ctx)
	defer cancel()
	runs, done := 0, make(chan error)
	go func() {
		_, err := db.Update(ctx, func(tx *waybill.Tx) error {
			runs++
			defer network.deaf.Store(true)
			return add(tx, tx.GetForUpdate, "n", 1)
		})
		done <- err
	}()
	f.awaitValue("n", "1")
	cancel()

	err := <-done
	require.ErrorIs(t, err, waybill.ErrOutcomeUnknown)
	require.Equal(t, 1, runs)
	id, ok := waybill.TxnIDOf(err)
	require.True(t, ok)
	require.Equal(t, waybill.TxnCommitted, f.status(id).State)
}
