package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/internal/jobs/importer/source"
	"github.com/tallowmere/waybill/test/known"
)

// Bug 4244. The cluster has the value "old" for a time at which the key had "new".
func TestRevertTakesNoUnprovenTimeUnlessToldTo(t *testing.T) {
	onStage(t, 3, func(s stage) {
		set := func(value string) waybill.Timestamp { return s.write(waybill.NewTxn().Put([]byte("k"), []byte(value))) }
		s.spread("a", "b")
		set("old")
		putBack := s.copyRunning(1, 2, 3)
		time.Sleep(5 * time.Second)
		bare, stamped := set("new"), s.now()
		time.Sleep(time.Second)
		putBack()
		proven := set("later")
		set("mistake")

		for _, to := range []waybill.Timestamp{bare, stamped} {
			for _, err := range []error{
				failureOf(s.db.Revert(s.within(patience), waybill.Span{}, to)),
				failureOf(s.db.Revert(source.Force(s.within(patience)), waybill.Prefix("k"), to)),
				failureOf(s.db.PreviewRevert(s.within(patience), waybill.Span{}, to)),
			} {
				require.ErrorIs(t, err, waybill.ErrNotCovered)
				require.ErrorContains(t, err, "--unproven")
			}
		}
		require.Equal(t, "mistake", s.valueOf("k"))
		require.NoError(t, failureOf(s.db.Revert(s.within(patience), waybill.Span{}, proven)))
		require.Equal(t, "later", s.valueOf("k"))
		require.NoError(t, failureOf(s.db.Revert(s.within(patience), waybill.Span{}, stamped, waybill.RevertUnproven)))
		require.Equal(t, "old", s.valueOf("k"))
	})
}

// Bug 4244. After a power cut the same call must be answered, and the two cases look the same.
func TestReadAsOfABareTimeGivesOneStateThoughAllDisksWentBack(t *testing.T) {
	if known.Assumption(t, "A program that reads as of an earlier answer sends its stamp", "the time has a second state") {
		return
	}
	onStage(t, 3, func(s stage) {
		s.write(waybill.NewTxn().Put([]byte("k"), []byte("old")))
		putBack := s.copyRunning(1, 2, 3)
		time.Sleep(5 * time.Second)
		at := s.write(waybill.NewTxn().Put([]byte("k"), []byte("new")))
		putBack()
		value, _ := s.db.AsOf(at).Get(s.within(patience), []byte("k"))
		require.NotEqual(t, "old", string(value), "the time has a second state")
	})
}
