package sim

import (
	"iter"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/crashfs"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/client/feed"
	"github.com/tallowmere/waybill/internal/client/kv"
	"github.com/tallowmere/waybill/internal/client/systable"
	"github.com/tallowmere/waybill/test/known"
)

// resume reads a feed of some keys up to the present, and returns its new position.
func (s stage) resume(of waybill.Span, since waybill.Timestamp) (resolved waybill.Timestamp, _ error) {
	for event, err := range s.db.Changes(s.within(patience), of, since, 0) {
		if resolved = event.Resolved; err != nil {
			return 0, err
		}
	}
	return resolved, nil
}

func (s stage) requireResumed(since waybill.Timestamp) waybill.Timestamp {
	s.t.Helper()
	resolved, err := s.resume(waybill.Span{}, since)
	require.NoError(s.t, err)
	return resolved
}

func (s stage) requireNotResumed(since waybill.Timestamp) {
	s.t.Helper()
	_, err := s.resume(waybill.Span{}, since)
	require.ErrorIs(s.t, err, waybill.ErrNotCovered)
}

// written writes a key, and returns the commit's timestamp.
func (s stage) written(key string) waybill.Timestamp {
	at, err := s.db.Put(s.within(patience), []byte(key), []byte("v"))
	require.NoError(s.t, err)
	return at
}

// copyRunning copies some nodes' disks at one instant. It returns a function that cuts the power of all, and puts those back.
func (s stage) copyRunning(nodes ...int) (putBack func()) {
	copies := map[int]*crashfs.FS{}
	for _, node := range nodes {
		copies[node] = s.node(node).copyDisk(s.dice)
	}
	return func() {
		for _, m := range s.machines {
			m.crash()
		}
		for node, copied := range copies {
			s.node(node).disk = copied
		}
		for _, m := range s.machines {
			m.start(0)
		}
	}
}

// nextResolved reads a follower up to a resolved time at or after another.
func nextResolved(next func() (waybill.Event, error, bool), at waybill.Timestamp) (waybill.Timestamp, error) {
	for {
		if event, err, _ := next(); err != nil || event.Resolved >= at {
			return event.Resolved, err
		}
	}
}

// F5, here and below.
func TestPositionFromMomentsAfterACopyOfAllDisksIsRefused(t *testing.T) {
	onStage(t, 3, func(s stage) {
		kept := s.requireResumed(s.written("kept"))
		next, stop := iter.Pull2(s.db.Follow(s.within(time.Hour), waybill.Span{}, kept))
		defer stop()
		followed, err := nextResolved(next, kept)
		require.NoError(t, err)

		putBack := s.copyRunning(1, 2, 3)
		lost, err := nextResolved(next, s.written("lost"))
		require.NoError(t, err)
		putBack()
		_, err = nextResolved(next, lost+1)
		require.ErrorIs(t, err, waybill.ErrNotCovered)
		for range 2 {
			s.requireResumed(kept)
			s.requireResumed(followed)
			s.requireNotResumed(lost)
			s.powerCut()
		}
	})
}

// A follower is held up in a period that ends before the copy, so it loses nothing, and goes on.
func TestSlowFollowerDoesNotVouchForAnothersLostPosition(t *testing.T) {
	onStage(t, 3, func(s stage) {
		next, stop := iter.Pull2(s.db.Follow(s.within(time.Hour), waybill.Span{}, s.written("kept")-1))
		defer stop()
		_, err, _ := next()
		require.NoError(t, err)
		time.Sleep(time.Second)

		putBack := s.copyRunning(1, 2, 3)
		lost := s.requireResumed(s.written("lost") - 1)
		putBack()
		s.requireNotResumed(lost)
		_, err = nextResolved(next, lost)
		require.NoError(t, err)
		s.requireNotResumed(lost)
	})
}

// The first reading ends before it has written a receipt, as when its node dies.
func TestPeriodThatIsReadAgainGetsItsReceipt(t *testing.T) {
	onStage(t, 3, func(s stage) {
		read := func(o feed.Options) iter.Seq2[feed.Batch, error] {
			o.Span = keys.UserSpan(nil, nil)
			return feed.Read(s.within(patience), s.node(1).process.node.KV(), o)
		}
		since := s.requireResumed(s.written("kept"))
		putBack := s.copyRunning(1, 2, 3)
		s.written("lost")
		again := feed.Options{Since: uint64(since)}
		for batch, err := range read(again) {
			require.NoError(t, err)
			if again.Resolving = batch.Resolving; len(batch.Versions) > 0 {
				break
			}
		}
		end := waybill.Timestamp(again.Resolving)
		s.requireNotResumed(end)
		var last feed.Batch
		for batch, err := range read(again) {
			require.NoError(t, err)
			last = batch
		}
		require.EqualValues(t, end, last.Resolved)
		s.requireResumed(end)
		putBack()
		s.requireNotResumed(end)

		again.Resolving++
		for _, err := range read(again) {
			require.ErrorIs(t, err, waybill.ErrInvalid)
		}
	})
}

// The consumer is slow, and has been given the lost row but not yet the period's end.
func TestFeedIsToldOfDisksThatWentBackWithinAPeriod(t *testing.T) {
	onStage(t, 3, func(s stage) {
		since := s.requireResumed(s.written("kept"))
		putBack := s.copyRunning(1, 2, 3)
		s.written("lost")
		next, stop := iter.Pull2(s.db.Follow(s.within(time.Hour), waybill.Span{}, since))
		defer stop()
		event, err, _ := next()
		require.NoError(t, err)
		require.Equal(t, "lost", string(event.Key))
		putBack()
		_, err, _ = next()
		require.ErrorIs(t, err, waybill.ErrNotCovered)
	})
}

// The nodes that go on crash before gossip has told them anything.
func TestPositionFromMomentsAfterACopyOfItsRangesDisksIsRefused(t *testing.T) {
	onStillStage(t, 6, func(s stage) {
		s.setUsersApart()
		kept := s.requireResumed(s.written("kept"))
		putBack := s.copyRunning(4, 5, 6)
		lost := s.requireResumed(s.written("lost") - 1)
		later := s.requireResumed(lost)
		putBack()
		_, err := s.db.Get(s.within(patience), []byte("lost"))
		require.ErrorIs(t, err, waybill.ErrNotFound)
		s.requireNotResumed(lost)
		s.requireNotResumed(later)
		require.Less(t, time.Duration(later-kept), time.Second)
		s.requireResumed(s.requireResumed(s.written("new")))
	})
}

// The consumer has the row from a scan, and the feed finds all ranges idle.
func TestPositionCoversWhatWasWrittenBeforeTheFeedBegan(t *testing.T) {
	onStillStage(t, 6, func(s stage) {
		s.setUsersApart()
		putBack := s.copyRunning(4, 5, 6)
		lost := s.requireResumed(s.written("lost"))
		putBack()
		s.requireNotResumed(lost)
	})
}

func TestPositionIsRefusedThoughTheDisksThatWentBackHaveBeenReplaced(t *testing.T) {
	onStillStage(t, 6, func(s stage) {
		s.setUsersApart()
		putBack := s.copyRunning(4, 5, 6)
		lost := s.requireResumed(s.written("lost") - 1)
		putBack()
		s.replaceDisks(4, 5, 6)
		s.requireNotResumed(lost)
	})
}

func TestPositionResumesThoughItsDisksHadAPowerCutAndHaveBeenReplaced(t *testing.T) {
	onStillStage(t, 6, func(s stage) {
		s.setUsersApart()
		kept := s.requireResumed(s.written("kept") - 1)
		s.powerCut()
		s.replaceDisks(4, 5, 6)
		s.requireResumed(kept)
	})
}

func TestPositionIsRefusedThoughTheDisksThatWentBackAreSilent(t *testing.T) {
	onStillStage(t, 6, func(s stage) {
		s.setUsersApart()
		putBack := s.copyRunning(4, 5, 6)
		lost := s.requireResumed(s.written("lost") - 1)
		putBack()
		require.NoError(t, s.awaitHealth())
		s.place(func(*wire.Descriptor) []wire.StoreID { return []wire.StoreID{1, 2, 3} })
		for _, node := range []int{4, 5, 6} {
			s.node(node).crash()
		}
		s.requireNotResumed(lost)
	})
}

func (s stage) replaceDisks(nodes ...int) {
	for _, node := range nodes {
		require.NoError(s.t, s.awaitHealth())
		s.node(node).crash()
		s.node(node).disk = crashfs.New()
		s.node(node).start(0)
		time.Sleep(30 * time.Second)
	}
}

// setUsersApart moves users' ranges to the last three of six nodes, and the others to the first three.
func (s stage) setUsersApart() {
	s.place(func(d *wire.Descriptor) []wire.StoreID {
		if keys.Users.Contains(d.Start) {
			return []wire.StoreID{4, 5, 6}
		}
		return []wire.StoreID{1, 2, 3}
	})
}

func TestPowerCutMomentsAfterAPositionRefusesNothing(t *testing.T) {
	onStage(t, 3, func(s stage) {
		next, stop := iter.Pull2(s.db.Follow(s.within(time.Hour), waybill.Span{}, 0))
		defer stop()
		_, err := nextResolved(next, 1)
		require.NoError(t, err)
		for range 5 {
			commit := s.written("k")
			followed, err := nextResolved(next, commit)
			require.NoError(t, err)
			resolved := s.requireResumed(commit)
			s.powerCut()
			for _, since := range []waybill.Timestamp{commit, followed, resolved} {
				s.requireResumed(since)
				_, err := s.resume(waybill.Span{From: []byte("j")}, since)
				require.NoError(t, err)
			}
		}
	})
}

// Clients still reach the node, and some ask it for their receipts.
func TestFeedsGoOnWhileANodeIsCutOffFromItsPeers(t *testing.T) {
	onStage(t, 3, func(s stage) {
		for _, m := range s.machines {
			next, stop := iter.Pull2(s.db.Follow(s.within(time.Hour), waybill.Span{}, 0))
			position, err := nextResolved(next, 1)
			require.NoError(t, err)
			open := s.network.block(slices.DeleteFunc(s.pathsOf(m), func(p path) bool { return p.from[0] == 'c' || p.to[0] == 'c' }))
			time.Sleep(5 * time.Second)
			defer time.AfterFunc(time.Minute, open).Stop()
			began := time.Now()
			position = s.requireResumed(position)
			_, err = nextResolved(next, position)
			require.NoError(t, err)
			require.Less(t, time.Since(began), 15*time.Second)

			began = time.Now()
			for range 10 {
				position, err = nextResolved(next, position+1)
				require.NoError(t, err)
			}
			require.Less(t, time.Since(began), 6*time.Second, "it keeps to the node that answered")
			stop()
			time.Sleep(time.Minute)
			require.NoError(t, s.awaitHealth())
		}
	})
}

// R6 covers one old disk, and a node that left in good order long ago is no second.
func TestOneOldDiskAfterADecommissionEndsNoFeed(t *testing.T) {
	onStage(t, 4, func(s stage) {
		next, stop := iter.Pull2(s.db.Follow(s.within(time.Hour), waybill.Span{}, 0))
		defer stop()
		_, err := nextResolved(next, 1)
		require.NoError(t, err)
		require.NoError(t, s.db.Decommission(s.within(patience), 4, nil))
		s.node(4).crash()
		for range 200 {
			_, err = nextResolved(next, 1)
			require.NoError(t, err)
		}
		position, err := nextResolved(next, s.written("k"))
		require.NoError(t, err)

		copied := s.node(1).copyDisk(s.dice)
		s.written("k")
		position = s.requireResumed(position)
		for _, m := range s.machines[:3] {
			m.crash()
		}
		s.node(1).disk, s.node(1).mayRejoin = copied, true
		for _, m := range s.machines[1:3] {
			require.NoError(t, m.forgetPositions())
		}
		for _, m := range s.machines[:3] {
			m.start(0)
		}
		time.Sleep(10 * time.Second)
		s.requireResumed(position)
	})
}

func TestReceiptsLastAsLongAsTheHistory(t *testing.T) {
	onStage(t, 1, func(s stage) {
		count := func() (n int) {
			for _, err := range s.node(1).process.node.KV().Scan(s.within(patience), keys.Table("receipts"), kv.ScanOptions{}) {
				require.NoError(t, err)
				n++
			}
			return n
		}
		first := s.requireResumed(s.written("k"))
		time.Sleep(130 * time.Minute)
		s.requireResumed(s.requireResumed(first))
		require.Equal(t, 3, count())

		s.setHistory("1m")
		time.Sleep(time.Minute)
		s.requireResumed(s.written("k"))
		require.Equal(t, 3, count(), "the first is gone")

		// That is no sign of a loss, whether or not the history still has the position, and whatever the setting is now.
		s.setHistory("25h")
		time.Sleep(time.Minute)
		if _, err := s.resume(waybill.Span{}, first); err != nil {
			require.NotEmpty(t, api.AsError(err).Windows, "%v", err)
		}
	})
}

// B8 keeps the position readable for longer than its receipt.
func TestPositionThatABackupChainKeepsReadableResumes(t *testing.T) {
	onStage(t, 1, func(s stage) {
		s.setHistory("1m")
		_, err := s.db.Backup(s.within(patience), backupURL, waybill.BackupOptions{})
		require.NoError(t, err)
		first := s.requireResumed(s.written("k"))
		time.Sleep(130 * time.Minute)
		s.requireResumed(s.written("k"))
		s.requireResumed(first)
	})
}

// The same disks and the same timestamp are left by a power cut with no write, after which the feed must start.
func TestCommitTimestampFromMomentsAfterACopyIsRefused(t *testing.T) {
	if known.Issue(t, "A feed from a scan's time can miss writes that were lost within seconds of a copy") {
		return
	}
	onStage(t, 3, func(s stage) {
		putBack := s.copyRunning(1, 2, 3)
		lost := s.written("lost") | 1
		putBack()
		s.requireNotResumed(lost)
	})
}

// Both feeds chose the same end, and the second reads its period only after the disks have gone back.
func TestFeedDoesNotVouchForAnothersLostPositionOfTheSameMillisecond(t *testing.T) {
	if known.Issue(t, "Feeds of one span share their record of positions") {
		return
	}
	onStage(t, 3, func(s stage) {
		since := s.requireResumed(s.written("kept"))
		putBack := s.copyRunning(1, 2, 3)
		lost := s.requireResumed(s.written("lost") - 1)
		putBack()
		s.requireNotResumed(lost)
		second := feed.Options{Span: keys.UserSpan(nil, nil), Since: uint64(since), Resolving: uint64(lost)}
		for _, err := range feed.Read(s.within(patience), s.node(1).process.node.KV(), second) {
			require.NoError(t, err)
		}
		s.requireNotResumed(lost)
	})
}

// The call is one that the read role may make.
func TestFalseReceiptEndsNoOtherFeed(t *testing.T) {
	if known.Issue(t, "Feeds of one span share their record of positions") {
		return
	}
	onStage(t, 3, func(s stage) {
		kept, db := s.requireResumed(s.written("kept")), s.node(1).process.node.KV()
		receipt := &wire.Receipt{}
		for row, err := range db.Scan(s.within(patience), keys.Table("receipts"), kv.ScanOptions{}) {
			receipt, err = systable.Decode[wire.Receipt](row, err, 1)
			require.NoError(t, err)
		}
		receipt.Feed++
		for _, r := range receipt.Reached {
			r.Position += 1 << 40
		}
		conn, err := db.Router().AnyConn(s.within(patience))
		require.NoError(t, err)
		stream, err := wire.NewFeedClient(conn).Idle(s.within(patience))
		require.NoError(t, err)
		require.NoError(t, stream.Send(&wire.IdleRequest{Receipts: &wire.ReceiptsRequest{Write: receipt}}))
		_, _ = stream.Recv() // A refusal would do.
		s.requireResumed(kept)
	})
}

// F3: a node that was added since did not serve, whatever has become of it.
func TestClusterOfOneThatWasPutBackRemembersItThoughItGrewAndLostADisk(t *testing.T) {
	onStage(t, 1, func(s stage) {
		kept := s.written("kept") | 1
		putBack := s.copyRunning(1)
		time.Sleep(5 * time.Second)
		lost := s.written("lost") | 1
		putBack()
		for range 2 {
			s.addMachine().start(0)
			time.Sleep(15 * time.Second) // so that their numbers are in order
		}
		s.node(2).crash()
		s.node(2).disk = crashfs.New()
		s.node(2).start(0)
		time.Sleep(30 * time.Second)
		require.EqualValues(t, 1, s.status().Nodes[1].Life)
		s.requireNotResumed(lost)
		s.requireResumed(kept)
	})
}
