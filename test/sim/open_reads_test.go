package sim

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/api"
)

// S11, in all of this file.

func (s stage) readingA() *waybill.Tx {
	tx := s.db.Begin(s.within(time.Hour))
	_, err := tx.Get([]byte("a"))
	require.NoError(s.t, err)
	return tx
}

// The disks still claim to have been running at the time of these reads.
func TestTransactionsGoOnWithNoReadFromMomentsAfterACopyOfAllDisks(t *testing.T) {
	onStage(t, 3, func(s stage) {
		putBack := s.copyRunning(1, 2, 3)
		lost := s.write(waybill.NewTxn().Put([]byte("a"), nil).Put([]byte("b"), nil))
		writer, getter, scanner := s.readingA(), s.readingA(), s.readingA()
		time.Sleep(500 * time.Millisecond)
		putBack()

		require.NoError(t, writer.Put([]byte("c"), nil))
		_, err := writer.Commit()
		assert.ErrorIs(t, err, waybill.ErrConflict, "the commit")
		_, err = getter.Get([]byte("b"))
		assert.ErrorIs(t, err, waybill.ErrConflict, "the get")
		next, stop := iter.Pull2(scanner.Scan(waybill.Span{}))
		defer stop()
		_, err, _ = next()
		assert.ErrorIs(t, err, waybill.ErrConflict, "the scan")
		assert.True(t, api.HasCode(s.commitAfterReading(lost, "a"), api.Code_CONFLICT), "the one-shot")
	})
}

func (s stage) now() waybill.Timestamp {
	now, err := s.db.Now(s.within(patience))
	require.NoError(s.t, err)
	return now
}

// loseWithTheClocks puts all disks and clocks back to before some calls, and lets the clocks pass those again.
func (s stage) loseWithTheClocks(calls func()) {
	putBack := s.copyRunning(1, 2, 3)
	time.Sleep(30 * time.Second)
	calls()
	time.Sleep(time.Second)
	for _, m := range s.machines {
		m.skew.Store(int64(-20 * time.Second))
	}
	putBack()
	time.Sleep(30 * time.Second)
}

func TestTransactionCommitsOnNoLostReadThoughTheClocksWentBackToo(t *testing.T) {
	onStage(t, 3, func(s stage) {
		s.spread("a", "b", "c")
		var near, far, getter, many, scanner *waybill.Tx
		var now waybill.Timestamp
		s.loseWithTheClocks(func() {
			s.written("a")
			near, far, getter, many, scanner, now = s.readingA(), s.readingA(), s.readingA(), s.readingA(), s.readingA(), s.now()
		})
		require.NoError(t, near.Put([]byte("a"), nil))
		require.ErrorIs(t, failureOf(near.Commit()), waybill.ErrConflict, "the commit rests on a lost read")
		require.NoError(t, far.Put([]byte("c"), nil))
		require.ErrorIs(t, failureOf(far.Commit()), waybill.ErrConflict, "the commit across ranges rests on a lost read")
		require.ErrorIs(t, failureOf(getter.Get([]byte("b"))), waybill.ErrConflict)
		require.ErrorIs(t, failureOf(many.GetMany([][]byte{[]byte("b"), []byte("c")})), waybill.ErrConflict)
		require.ErrorIs(t, lastError(scanner.Scan(waybill.Span{})), waybill.ErrConflict)
		oneShot := &api.TxnRequest{ReadTimestamp: uint64(now), ReadKeys: [][]byte{[]byte("a")}, Writes: []*api.TxnRequest_Write{{Key: []byte("a")}}}
		require.ErrorIs(t, failureOf(s.db.Exec(s.within(patience), (*waybill.Txn)(oneShot))), waybill.ErrConflict)
		oneShot.Id = "own" // Its anchor tries nothing out before the parts are sent.
		require.ErrorIs(t, failureOf(s.db.Exec(s.within(patience), (*waybill.Txn)(oneShot))), waybill.ErrConflict)
	})
}

func failureOf[T any](_ T, err error) error { return err }

func lastError(rows iter.Seq2[waybill.Row, error]) (err error) {
	for _, err = range rows { //nolint:revive // Only the error matters.
	}
	return err
}

// readsOf makes each kind of read of a snapshot.
func (s stage) readsOf(snapshot waybill.Snapshot) map[string]error {
	ctx, a := s.within(patience), []byte("a")
	_, _, cursorErr := snapshot.WithCursor(ctx, waybill.Span{})
	return map[string]error{
		"get":         failureOf(snapshot.Get(ctx, a)),
		"get many":    failureOf(snapshot.GetMany(ctx, [][]byte{a, []byte("b")})),
		"scan":        lastError(snapshot.Scan(ctx, waybill.Span{})),
		"count":       failureOf(snapshot.Count(ctx, waybill.Span{})),
		"history":     lastError(snapshot.History(ctx, a)),
		"fingerprint": failureOf(snapshot.Fingerprint(ctx, waybill.Span{})),
		"cursor":      cursorErr,
	}
}

func TestSnapshotsReadOnInNoOtherRunThoughTheClocksWentBackToo(t *testing.T) {
	onStage(t, 3, func(s stage) {
		s.spread("a", "b")
		s.written("a")
		var now, commit waybill.Timestamp
		var read, scanned waybill.Snapshot
		var stamp waybill.Stamp
		s.loseWithTheClocks(func() {
			commit, now = s.written("b"), s.now()
			read, stamp = s.db.AsOf(commit-1), s.db.StampOf(now)
			require.NoError(t, failureOf(read.Get(s.within(patience), []byte("a"))))
			var err error
			scanned, _, err = s.db.AsOf(0).WithCursor(s.within(patience), waybill.Span{})
			require.NoError(t, err)
		})
		other := s.handles(1)[0]
		require.NoError(t, other.Adopt(now, stamp))
		for name, snapshot := range map[string]waybill.Snapshot{"of now": s.db.AsOf(now), "read": read, "with a cursor": scanned, "adopted": other.AsOf(now)} {
			for use, err := range s.readsOf(snapshot) {
				assert.ErrorIs(t, err, waybill.ErrConflict, "%s of the snapshot %s", use, name)
			}
			for use, err := range s.readsOf(snapshot.Unproven()) {
				assert.NoError(t, err, "%s of the snapshot %s", use, name)
			}
		}
	})
}

// The client knows only the run that has ended when each of these begins.
func TestFirstCallAfterAStopOfAllNodesBelongsToTheNewRun(t *testing.T) {
	onStage(t, 3, func(s stage) {
		s.spread("a", "b")
		at := s.written("a")
		commit := func(tx *waybill.Tx, err error) error {
			return cmp.Or(err, tx.Put([]byte("b"), nil), failureOf(tx.Commit()))
		}
		for name, call := range map[string]func(ctx context.Context) error{
			"get": func(context.Context) error { return commit(s.readingA(), nil) },
			"get many": func(ctx context.Context) error {
				tx := s.db.Begin(ctx)
				return commit(tx, failureOf(tx.GetMany([][]byte{[]byte("a"), []byte("b")})))
			},
			"scan":     func(ctx context.Context) error { return lastError(s.db.Scan(ctx, waybill.Span{})) },
			"count":    func(ctx context.Context) error { return failureOf(s.db.Count(ctx, waybill.Span{})) },
			"the past": func(ctx context.Context) error { return failureOf(s.db.AsOf(at).Get(ctx, []byte("a"))) },
			"revert": func(ctx context.Context) error {
				return failureOf(s.db.Revert(ctx, waybill.Span{}, at, waybill.RevertUnproven))
			},
			"now": func(ctx context.Context) error { return failureOf(s.db.AsOf(s.now()).Get(ctx, []byte("a"))) },
		} {
			s.powerCut()
			assert.NoError(t, call(s.within(patience)), name)
		}
	})
}

func TestUpdateRunsAgainAfterAStopOfAllNodes(t *testing.T) {
	onStage(t, 3, func(s stage) {
		s.written("a")
		s.written("b")
		runs := 0
		_, err := s.db.Update(s.within(patience), func(tx *waybill.Tx) error {
			err := failureOf(tx.Get([]byte("a")))
			runs++
			if runs == 1 {
				s.powerCut()
			}
			return cmp.Or(err, failureOf(tx.Get([]byte("b"))), tx.Put([]byte("a"), nil))
		})
		require.NoError(t, err)
		require.Equal(t, 2, runs)
	})
}

func TestRepeatWithTheStampOfAnEarlierRunGetsItsFirstOutcome(t *testing.T) {
	onStage(t, 3, func(s stage) {
		req := &api.TxnRequest{Id: "once", ReadTimestamp: uint64(s.now()), ReadKeys: [][]byte{[]byte("a")}, Writes: []*api.TxnRequest_Write{{Key: []byte("a")}}}
		first, err := s.db.Exec(s.within(patience), (*waybill.Txn)(req))
		require.NoError(t, err)
		s.powerCut()
		again, err := s.db.Exec(s.within(patience), (*waybill.Txn)(req))
		require.NoError(t, err)
		require.Equal(t, first, again)
	})
}

func TestTransactionOutlastsARestartOfEachNodeInTurn(t *testing.T) {
	onStage(t, 3, func(s stage) {
		s.written("a")
		tx := s.readingA()
		for node := 1; node <= 3; node++ {
			s.restart(node)
			time.Sleep(5 * time.Second)
			require.NoError(t, s.awaitHealth())
		}
		require.NoError(t, tx.Put([]byte("a"), nil))
		_, err := tx.Commit()
		require.NoError(t, err)
	})
}

func TestScanOutlastsARestartOfEachNodeButNoStopOfAll(t *testing.T) {
	onStage(t, 3, func(s stage) {
		const ranges = 8
		for i := range ranges {
			require.NoError(t, s.db.Split(s.within(patience), fmt.Append(nil, i)))
		}
		putBack := s.copyRunning(1, 2, 3)
		time.Sleep(5 * time.Second)
		for i := range ranges {
			s.written(fmt.Sprint(i))
		}
		scanAcross := func(fault func()) (rows int, _ error) {
			for _, err := range s.db.Scan(s.within(time.Hour), waybill.Span{}) {
				if err != nil {
					return rows, err
				}
				rows++
				if rows == 1 {
					time.Sleep(time.Second)
					fault()
				}
			}
			return rows, nil
		}
		rows, err := scanAcross(func() {
			for node := 1; node <= 3; node++ {
				s.restart(node)
				time.Sleep(5 * time.Second)
			}
		})
		require.NoError(t, err)
		require.Equal(t, ranges, rows)
		require.ErrorIs(t, failureOf(scanAcross(s.powerCut)), waybill.ErrConflict)
		require.ErrorIs(t, failureOf(scanAcross(putBack)), waybill.ErrConflict)
	})
}
