package sim

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
)

// aside runs a call in the background, and returns what waits for it.
func aside(call func() error) (wait func() error) {
	done := make(chan error, 1)
	go func() { done <- call() }()
	return func() error { return <-done }
}

// runningJob waits until some node runs a job that meets a condition.
func (s stage) runningJob(meets func(waybill.Job) bool) waybill.Job {
	for ctx := s.within(patience); ; {
		jobs, err := s.db.Jobs(ctx)
		require.NoError(s.t, err)
		for _, job := range jobs {
			if job.Node != 0 && meets(job) {
				return job
			}
		}
	}
}

func anyJob(waybill.Job) bool { return true }

func (s stage) restart(node int) {
	s.node(node).crash()
	s.node(node).start(0)
}

func (s stage) countRows(prefix string) uint64 {
	count, err := s.db.Count(s.within(patience), waybill.Prefix(prefix))
	require.NoError(s.t, err)
	return count
}

// P6: the abort comes before the job is adopted, while its input is sent again, and after its commit.
func TestAbortIsFinalWheneverItFollowsTheLossOfTheInput(t *testing.T) {
	onStage(t, 3, func(s stage) {
		outcomes := map[bool]bool{}
		for delay := time.Duration(0); delay < 40*time.Second; delay += time.Second + delay/2 {
			prefix := fmt.Sprint(delay, "/")
			imported := aside(func() error {
				_, err := s.db.ImportRows(s.within(time.Minute), func(yield func(waybill.Row, error) bool) {
					time.Sleep(2 * time.Second)
					yield(waybill.Row{Key: []byte(prefix + "row")}, nil)
				}, waybill.ImportOptions{Repeatable: true})
				return err
			})
			job := s.runningJob(anyJob)
			s.restart(job.Node)
			time.Sleep(delay)
			abortErr := s.db.AbortImport(s.within(time.Minute), job.ID)
			importErr := imported()
			if outcomes[abortErr == nil] = true; abortErr == nil {
				require.Zero(t, s.countRows(prefix), "after %s", delay)
				require.ErrorIs(t, importErr, waybill.ErrAborted)
			} else {
				require.ErrorIs(t, abortErr, waybill.ErrRefused)
				require.NoError(t, importErr)
				require.EqualValues(t, 1, s.countRows(prefix))
			}
			require.NoError(t, s.awaitHealth())
		}
		require.Len(t, outcomes, 2)
	})
}

// P6: the span is busy, so the job has settled on its first input, when its node is lost.
func TestInputThatIsSentAgainMustBeTheSame(t *testing.T) {
	onStage(t, 3, func(s stage) {
		for _, second := range []string{"other", "first"} {
			value, lost := "first", false
			imported := aside(func() error {
				_, err := s.db.ImportRows(s.within(time.Minute), func(yield func(waybill.Row, error) bool) {
					yield(waybill.Row{Key: []byte("a/row"), Value: []byte(value)}, nil)
					value = second
				}, waybill.ImportOptions{Repeatable: true, ReplaceSpan: new(waybill.Prefix("a/"))})
				return err
			})
			job := s.runningJob(anyJob)
			for ctx := s.within(patience); !lost; require.NoError(t, ctx.Err()) {
				_, err := s.db.Delete(ctx, []byte("a/probe"))
				lost = errors.Is(err, waybill.ErrSpanBusy)
			}
			s.restart(job.Node)
			if second == "other" {
				require.ErrorContains(t, imported(), "changed")
				require.Zero(t, s.countRows("a/"))
			} else {
				require.NoError(t, imported())
				require.EqualValues(t, 1, s.countRows("a/"))
			}
			require.NoError(t, s.awaitHealth())
		}
	})
}
