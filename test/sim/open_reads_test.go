package sim

import (
	"fmt"
	"iter"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/test/known"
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

func TestTransactionCommitsOnNoLostReadThoughTheClocksWentBackToo(t *testing.T) {
	if known.Issue(t, "A transaction can commit on lost reads if the clocks go back with all disks", `the commit rests on a lost read`) {
		return
	}
	onStage(t, 3, func(s stage) {
		putBack := s.copyRunning(1, 2, 3)
		time.Sleep(30 * time.Second)
		s.written("a")
		tx := s.readingA()
		time.Sleep(time.Second)
		for _, m := range s.machines {
			m.skew.Store(int64(-20 * time.Second))
		}
		putBack()
		time.Sleep(30 * time.Second)
		require.NoError(t, tx.Put([]byte("a"), nil))
		_, err := tx.Commit()
		require.ErrorIs(t, err, waybill.ErrConflict, "the commit rests on a lost read")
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

func TestScanOutlastsAPowerCutButNotDisksThatWentBack(t *testing.T) {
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
		rows, err := scanAcross(s.powerCut)
		require.NoError(t, err)
		require.Equal(t, ranges, rows)
		_, err = scanAcross(putBack)
		require.ErrorContains(t, err, "no node was running then")
	})
}
