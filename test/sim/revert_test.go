package sim

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/internal/jobs/importer/source"
)

func (s stage) rowsAt(at waybill.Timestamp) map[string]string {
	rows := map[string]string{}
	for row, err := range s.db.AsOf(at).Scan(s.within(patience), waybill.Span{}) {
		require.NoError(s.t, err)
		rows[string(row.Key)] = string(row.Value)
	}
	return rows
}

// revertUnderWrites requires that a span is just as it was once it is reverted, while its rows are changed in every way (P2).
func (s stage) revertUnderWrites(as func(context.Context) context.Context) {
	const accounts = 90
	account := func(i int) []byte { return fmt.Appendf(nil, "%c%02d", 'a'+i%3, i) }
	s.spread("a", "b", "c")
	fill := waybill.NewTxn()
	for i := range accounts {
		fill.Put(account(i), []byte("100"))
	}
	filled, err := s.db.Exec(s.within(patience), fill)
	require.NoError(s.t, err)
	writers := s.crowd(4, func(ctx context.Context, caller int) (err error) {
		from := rand.N(accounts - 1)
		switch {
		case caller > 0:
			time.Sleep(rand.N(5 * time.Millisecond))
			_, err = s.db.Exec(ctx, waybill.NewTxn().Add(account(from), -1).Add(account(from+1), 1))
		case from%2 == 0:
			time.Sleep(rand.N(400 * time.Millisecond))
			_, err = s.db.Purge(ctx, waybill.Prefix(string(account(from)[:2])), waybill.PurgeOptions{})
		default:
			time.Sleep(rand.N(400 * time.Millisecond))
			_, err = s.db.ImportRows(ctx, func(yield func(waybill.Row, error) bool) {
				_ = yield(waybill.Row{Key: account(from), Value: []byte("1")}, nil) && yield(waybill.Row{Key: account(accounts + from), Value: []byte("1")}, nil)
			}, waybill.ImportOptions{OnExisting: waybill.ReplaceExisting, Repeatable: true})
		}
		return err
	})
	defer writers.disperse()
	want := s.rowsAt(filled.Timestamp)
	for ctx, reverts := s.within(time.Minute), 0; reverts < 12; {
		time.Sleep(100 * time.Millisecond)
		done, err := s.db.Revert(as(ctx), waybill.Span{}, filled.Timestamp)
		if errors.Is(err, waybill.ErrSpanBusy) && source.Forced(as(ctx)) {
			continue // It has met an undecided import.
		}
		require.NoError(s.t, err)
		require.NotZero(s.t, done.Timestamp)
		require.Equal(s.t, want, s.rowsAt(done.Timestamp))
		reverts++
	}
}

func TestSmallRevertIsSerializable(t *testing.T) {
	onStage(t, 3, func(s stage) { s.revertUnderWrites(func(ctx context.Context) context.Context { return ctx }) })
}

func TestLargeRevertIsSerializable(t *testing.T) {
	onStage(t, 3, func(s stage) { s.revertUnderWrites(source.Force) })
}

// P6: the job's node is lost at each step in turn, and every other time the job is cancelled too.
func TestInterruptedRevertAppliesWholeOrNotAtAll(t *testing.T) {
	onStage(t, 3, func(s stage) {
		s.spread("a", "b", "c")
		writeAll := func(value string) waybill.Timestamp {
			result, err := s.db.Exec(s.within(patience), waybill.NewTxn().Put([]byte("a"), []byte(value)).Put([]byte("b"+value), nil).Put([]byte("c"), []byte(value)))
			require.NoError(t, err)
			return result.Timestamp
		}
		good := writeAll("good")
		for step := range 16 {
			bad := writeAll("bad")
			reverted := aside(func() error {
				_, err := s.db.Revert(source.Force(s.within(time.Minute)), waybill.Span{}, good)
				return err
			})
			job := s.runningJob(anyJob)
			time.Sleep(time.Duration(step) * 6 * time.Millisecond)
			s.restart(job.Node)
			want, cancelErr := good, waybill.ErrRefused
			if step%2 == 0 {
				_, cancelErr = s.db.CancelJob(s.within(time.Minute), job.ID)
			}
			if cancelErr == nil {
				want = bad
				require.ErrorIs(t, reverted(), waybill.ErrAborted)
			} else {
				require.ErrorIs(t, cancelErr, waybill.ErrRefused)
				require.NoError(t, reverted())
			}
			require.Equal(t, s.rowsAt(want), s.rowsAt(0))
			require.NoError(t, s.awaitHealth())
		}
	})
}

// X10: the revert loses many runs to writers that are older than it, and then has its turn.
func TestSmallRevertOutlastsACrowdOfWriters(t *testing.T) {
	onStage(t, 3, func(s stage) {
		keys := numbered(12)
		s.spread(keys...)
		then, err := s.db.Now(s.within(patience))
		require.NoError(t, err)
		handles := s.handles(24)
		writers := s.crowd(len(handles), func(ctx context.Context, caller int) error {
			_, err := handles[caller].Update(ctx, func(tx *waybill.Tx) error {
				for _, i := range rand.Perm(len(keys))[:2] {
					if _, err := tx.GetForUpdate([]byte(keys[i])); err != nil && !errors.Is(err, waybill.ErrNotFound) {
						return err
					}
					time.Sleep(rand.N(40 * time.Millisecond))
					if err := tx.Put([]byte(keys[i]), number()); err != nil {
						return err
					}
				}
				return nil
			})
			return err
		})
		defer writers.disperse()
		for range 10 {
			time.Sleep(time.Second)
			_, err := s.db.Revert(s.within(time.Minute), waybill.Span{}, then)
			require.NoError(t, err)
		}
	})
}

// P6: the caller leaves at each step in turn. After a plain error, nothing may apply later.
func TestRevertWhoseCallerLeavesAppliesWholeOrNotAtAll(t *testing.T) {
	onStage(t, 3, func(s stage) {
		s.spread("a", "b")
		empty, err := s.db.Now(s.within(patience))
		require.NoError(t, err)
		inDoubt := map[bool]bool{}
		for step := range 16 {
			require.NoError(t, errors.Join(s.put("a"), s.put("b")))
			ctx, leave := context.WithCancel(s.within(patience))
			time.AfterFunc(time.Duration(step*step)*4*time.Millisecond, leave)
			_, err := s.db.Revert(source.Force(ctx), waybill.Span{}, empty)
			time.Sleep(6 * time.Second)
			switch left := len(s.rowsAt(0)); {
			case err == nil:
				require.Zero(t, left)
			case errors.Is(err, waybill.ErrOutcomeUnknown):
				inDoubt[true] = true
				require.NotEqual(t, 1, left)
			default:
				inDoubt[false] = true
				require.Equal(t, 2, left, err)
			}
		}
		require.Len(t, inDoubt, 2)
	})
}
