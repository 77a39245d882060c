package sim

import (
	"context"
	"fmt"
	"maps"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
)

type rowSet map[string]string

func (set rowSet) apply(row waybill.Row) {
	set[string(row.Key)] = string(row.Value)
	if row.Deleted {
		delete(set, string(row.Key))
	}
}

// bulkScene has a span that only bulk changes write, what it must hold, and a consumer of its feed.
type bulkScene struct {
	stage
	span         waybill.Span
	want, copied rowSet
	cursor       waybill.Cursor
	moments      []backedUp
	ended        map[waybill.JobID]bool
}

type backedUp struct {
	at   waybill.Timestamp
	rows rowSet
}

// change returns one of four kinds of bulk change, and what it leaves if it commits.
func (s *bulkScene) change(round int) (run func(context.Context) error, left rowSet) {
	left = rowSet{}
	opts := waybill.ImportOptions{ReplaceSpan: &s.span}
	switch round % 4 {
	case 1:
		left, opts = maps.Clone(s.want), waybill.ImportOptions{OnExisting: waybill.ReplaceExisting}
	case 2:
		to := s.moments[len(s.moments)-2]
		return func(ctx context.Context) error {
			_, err := s.db.Restore(ctx, backupURL, waybill.RestoreOptions{AsOf: to.at, Span: &s.span, ReplaceSpan: true})
			return err
		}, to.rows
	case 3:
		left = maps.Clone(s.want)
		maps.DeleteFunc(left, func(key, _ string) bool { return key >= "r/100" })
		return func(ctx context.Context) error {
			_, err := s.db.Purge(ctx, waybill.Span{From: []byte("r/100"), To: s.span.To}, waybill.PurgeOptions{})
			return err
		}, left
	}
	var input []waybill.Row
	for i := range 400 {
		if row := (waybill.Row{Key: fmt.Appendf(nil, "r/%03d", i)}); s.dice.oneIn(2) {
			row.Deleted = s.dice.oneIn(5)
			if !row.Deleted {
				row.Value = fmt.Append(nil, round)
			}
			input = append(input, row)
			left.apply(row)
		}
	}
	return func(ctx context.Context) error {
		_, err := s.db.ImportRows(ctx, func(yield func(waybill.Row, error) bool) {
			for i := 0; i < len(input) && yield(input[i], nil); {
				i++
			}
		}, opts)
		return err
	}, left
}

// outage cuts all power, leaves no disk a free byte for a while, or both.
func (s *bulkScene) outage(round int) {
	if round%3 > 0 {
		for _, m := range s.machines {
			m.ails.noRoom.Add(1)
		}
		time.Sleep(between(s.dice, time.Second, 20*time.Second))
		for _, m := range s.machines {
			m.ails.noRoom.Add(-1)
		}
	}
	if round%3 < 2 {
		s.powerCut()
	}
}

// committed waits for the bulk changes that are new, and counts those that took effect.
func (s *bulkScene) committed() (count int) {
	jobs, err := s.db.Jobs(s.within(patience))
	require.NoError(s.t, err)
	for _, job := range jobs {
		if !s.ended[job.ID] && job.Kind != "backup" {
			if s.dice.oneIn(4) {
				_, _ = s.db.CancelJob(s.within(patience), job.ID) // It may have committed.
			}
			job, err = s.db.WaitJob(s.within(patience), job.ID, nil)
			require.NotEqual(s.t, waybill.JobRunning, job.State, err)
			s.t.Log(job.Kind, job.State, err)
			s.ended[job.ID] = true
			if job.State == waybill.JobSucceeded {
				count++
			}
		}
	}
	return count
}

// check compares the span and the feed's copy with what is wanted, and backs up.
func (s *bulkScene) check() {
	live := rowSet{}
	for row, err := range s.db.Scan(s.within(patience), s.span) {
		require.NoError(s.t, err)
		live.apply(row)
	}
	require.Equal(s.t, s.want, live)
	given, times := map[string]bool{}, map[waybill.Timestamp]bool{}
	for event, err := range s.db.Feed(s.within(patience), s.span, waybill.FeedOptions{Cursor: s.cursor}) {
		require.NoError(s.t, err)
		s.cursor = event.Cursor
		if event.Resolved == 0 {
			require.False(s.t, given[string(event.Key)], "%s came twice", event.Key)
			given[string(event.Key)], times[event.Timestamp] = true, true
			s.copied.apply(event.Row)
		}
	}
	require.Equal(s.t, s.want, s.copied)
	require.LessOrEqual(s.t, len(times), 1)
	link, err := s.db.Backup(s.within(patience), backupURL, waybill.BackupOptions{Span: &s.span})
	require.NoError(s.t, err)
	s.moments = append(s.moments, backedUp{link.End, s.want})
}

// P6, P7, I11, I13: each kind of change meets each kind of outage, at any step.
func TestBulkChangesStayAtomicThroughPowerCutsAndFullDisks(t *testing.T) {
	onPreparedStage(t, 3, func(s stage) { s.limits.PageScanned, s.limits.BulkBytes = 32, 1<<10 }, func(on stage) {
		s := &bulkScene{stage: on, span: waybill.Prefix("r/"), want: rowSet{}, copied: rowSet{}, ended: map[waybill.JobID]bool{}}
		s.deal([]string{"r/080", "r/160", "r/240", "r/320"})
		var err error
		_, s.cursor, err = s.db.AsOf(0).WithCursor(s.within(patience), s.span)
		require.NoError(t, err)
		for _, m := range s.machines {
			m.syncTime.Store(int64(20 * time.Millisecond))
			m.size.Store(1 << 40)
		}
		for round := range 12 {
			run, left := s.change(round)
			result, ctx := make(chan error, 1), s.within(2*patience)
			go func() { result <- run(ctx) }()
			time.Sleep(between(s.dice, 50*time.Millisecond, 400*time.Millisecond))
			t.Log("round", round, "ended before its outage:", len(result) > 0)
			s.outage(round)
			count := s.committed()
			err := <-result
			count += s.committed() // An import begins again if it loses its input.
			require.LessOrEqual(t, count, 1)
			require.True(t, err != nil || count == 1)
			if count == 1 {
				s.want = left
			}
			require.NoError(t, s.awaitHealth())
			s.check()
		}
		for _, m := range s.moments {
			live, err := s.db.AsOf(m.at).Fingerprint(s.within(patience), s.span)
			require.NoError(t, err)
			require.EqualValues(t, len(m.rows), live.Rows)
			restored, err := s.db.Restore(s.within(patience), backupURL, waybill.RestoreOptions{AsOf: m.at, Span: &s.span, ReplaceSpan: true, DryRun: true})
			require.NoError(t, err)
			require.Equal(t, live, restored.Fingerprint)
		}
	})
}
