package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
)

// S1
func TestWriteToAStandbyIsRefusedThoughItsHolderDiesUnderIt(t *testing.T) {
	withStandbyBehind(t, func(site stage) {
		for _, txn := range []*waybill.Txn{waybill.NewTxn(), waybill.NewTxn().WithID("own")} {
			site.requireRefusalThroughACrash(txn.Put([]byte("stray"), nil))
		}
	}, func(site stage, link waybill.Link) {
		promotesAtOnce(site, link)
		_, err := site.db.Get(site.within(patience), []byte("stray"))
		require.ErrorIs(site.t, err, waybill.ErrNotFound)
		_, err = site.db.Exec(site.within(patience), waybill.NewTxn().WithID("own").Put([]byte("stray"), nil))
		require.NoError(site.t, err)
		rows, err := site.db.Count(site.within(patience), waybill.Span{})
		require.NoError(site.t, err)
		require.EqualValues(site.t, blockRows+2, rows)
	})
}

func (s stage) requireRefusalThroughACrash(txn *waybill.Txn) {
	write := func() error {
		_, err := s.db.Exec(s.within(patience), txn)
		return err
	}
	require.ErrorIs(s.t, write(), waybill.ErrReadOnly)
	resume := s.cutOffClients()
	written := aside(write)
	time.Sleep(100 * time.Millisecond)
	for _, m := range s.machines {
		m.crash()
		m.start(0)
	}
	resume()
	require.ErrorIs(s.t, written(), waybill.ErrReadOnly)
}

func TestRepeatOfThePrimarysCommitIsRefusedThoughTheStandbysHolderDies(t *testing.T) {
	onStage(t, 1, func(s stage) {
		txn := waybill.NewTxn().WithID("own").Put([]byte("a"), nil)
		_, err := s.db.Exec(s.within(patience), txn)
		require.NoError(t, err)
		link := s.link(waybill.BackupOptions{})
		site := s.secondSite(newDice(*stageSeed))
		defer site.close()
		site.follow()
		site.awaitApplied(link.End)
		site.requireRefusalThroughACrash(txn)
	})
}
