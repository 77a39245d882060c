package restore_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
)

// beginWait returns what gives a wait's outcome. That allows less than the minute after which a wait reads again unasked.
func (c *cluster) beginWait(key string, after waybill.Timestamp) (outcome func() (waybill.Row, error)) {
	ctx, cancel := context.WithCancel(c.t.Context())
	var row waybill.Row
	failure := make(chan error, 1)
	go func() {
		var err error
		row, err = c.db.Wait(ctx, []byte(key), after)
		failure <- err
	}()
	time.Sleep(300 * time.Millisecond)
	require.Empty(c.t, failure)
	return func() (waybill.Row, error) {
		defer time.AfterFunc(20*time.Second, cancel).Stop()
		err := <-failure
		return row, err
	}
}

func TestWaitSeesWhatARestoreWritesAndDeletes(t *testing.T) {
	c, _ := besideLedger(t)
	c.write(state{"a/1": "replaced", "a/2": "dropped"})
	before := must(c.db.Now(t.Context()))
	replaced, dropped := c.beginWait("a/1", before), c.beginWait("a/2", before)
	at := c.restoreLedger(waybill.RestoreOptions{Span: new(waybill.Prefix("a/")), ReplaceSpan: true})
	row := must(replaced())
	require.Equal(t, []any{"packed", at}, []any{string(row.Value), row.Timestamp})
	row = must(dropped())
	require.Equal(t, []any{true, at}, []any{row.Deleted, row.Timestamp})
}

func TestWaitAtAStandbySeesThePrimarysVersions(t *testing.T) {
	primary := seeded(t, 1)
	c := standbyOf(primary)
	outcome := c.beginWait("k/001", must(c.db.GetRow(t.Context(), []byte("k/001"))).Timestamp)
	first := must(primary.db.Put(t.Context(), []byte("k/001"), []byte("first")))
	must(primary.db.Put(t.Context(), []byte("k/001"), []byte("second")))
	c.awaitApplied(primary.backUp().End)
	row := must(outcome())
	require.Equal(t, []any{"first", first}, []any{string(row.Value), row.Timestamp})
}
