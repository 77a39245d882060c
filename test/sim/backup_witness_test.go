package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/node/server"
	"github.com/tallowmere/waybill/test/known"
)

// backUpWhatIsThenLost puts all disks back to before a link that has the key "lost".
func (s stage) backUpWhatIsThenLost(stopped bool) waybill.Link {
	s.written("kept")
	s.link(waybill.BackupOptions{})
	var all []int
	for i := range s.machines {
		all = append(all, i+1)
	}
	putBack := s.copyRunning(all...)
	if stopped {
		s.powerCut()
	}
	time.Sleep(5 * time.Second)
	s.write(waybill.NewTxn().Put([]byte("lost"), []byte("acknowledged")))
	link := s.link(waybill.BackupOptions{})
	putBack()
	return link
}

// awaitPutBack waits until the only problem is that the disks have gone back to before a link.
func (s stage) awaitPutBack() error {
	return await(func() error {
		status, err := s.db.Status(s.within(patience))
		if err == nil && (len(status.Problems) != 1 || !strings.HasPrefix(status.Problems[0], "Disks have been put back")) {
			err = fmt.Errorf("the problems are %q", status.Problems)
		}
		return err
	})
}

// Bug 4243.
func TestStatusTellsOfDisksThatWentBackToBeforeALink(t *testing.T) {
	for _, nodes := range []int{1, 3} {
		for _, stopped := range []bool{false, true} {
			t.Run(fmt.Sprint(nodes, " nodes, stopped ", stopped), func(t *testing.T) {
				onStage(t, nodes, func(s stage) {
					link := s.backUpWhatIsThenLost(stopped)
					for range 2 {
						s.written("later")
						s.requireProblem(fmt.Sprintf("Disks have been put back.*restore as of %d", link.End))
						s.powerCut()
					}
					s.link(waybill.BackupOptions{})
					require.NoError(t, s.awaitHealth())
				})
			})
		}
	}
}

func TestPowerCutDuringABackupPassesForNoLoss(t *testing.T) {
	onStage(t, 3, func(s stage) {
		s.written("k")
		s.link(waybill.BackupOptions{})
		for step := range 12 {
			ended, ctx := make(chan error), s.within(patience)
			go func() { ended <- failureOf(s.db.Backup(ctx, standbyURL, waybill.BackupOptions{})) }()
			time.Sleep(time.Duration(step*step) * 2 * time.Millisecond)
			s.powerCut()
			s.written("k")
			require.NotContains(t, fmt.Sprint(s.status().Problems), "put back")
			require.NoError(t, <-ended)
		}
	})
}

// Bug 4243.
func TestDisksThatWentBackToBeforeALinkServeNoOldRows(t *testing.T) {
	if known.Issue(t, "A cluster whose disks have all gone back serves, though its backup shows the loss", "it has answered without the write") {
		return
	}
	onStage(t, 3, func(s stage) {
		s.backUpWhatIsThenLost(false)
		_, err := s.db.Get(s.within(patience), []byte("lost"))
		require.NotErrorIs(t, err, waybill.ErrNotFound, "it has answered without the write")
	})
}

// Bug 4252.
func TestFullBackupHasNoRowThatOnlyTheHolderHas(t *testing.T) {
	if known.Issue(t, "A full backup takes a wrong replica's rows", "the backup has the wrong row") {
		return
	}
	onStillStage(t, 3, func(s stage) {
		key := []byte("k")
		written := s.write(waybill.NewTxn().Put(key, []byte("right")))
		time.Sleep(5 * time.Second)
		wrong := s.node(1)
		s.terminate(wrong)
		store, err := server.OpenStopped(wrong.disk, storeDir)
		require.NoError(t, err)
		batch := store.Engine.NewBatch()
		batch.Put(keys.User(key), hlc.Timestamp(written), []byte("wrong"))
		require.NoError(t, batch.Commit())
		batch.Close()
		require.NoError(t, store.Engine.Flush())
		require.NoError(t, store.Close())
		wrong.start(0)
		require.NoError(t, s.awaitHealth())
		require.NoError(t, await(func() error { return s.db.TransferLease(s.within(patience), key, 1) }))

		link := s.link(waybill.BackupOptions{})
		_, err = s.db.Restore(s.within(patience), standbyURL, waybill.RestoreOptions{AsOf: link.End, IntoPrefix: []byte("back/")})
		require.NoError(t, err)
		require.Equal(t, "right", s.valueOf("back/k"), "the backup has the wrong row")
	})
}
