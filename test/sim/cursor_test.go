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
)

// startAt takes a cursor or a timestamp.
// unproven is a time at which a feed starts whichever run gave it.
type unproven waybill.Timestamp

func startAt(position any) waybill.FeedOptions {
	if at, is := position.(unproven); is {
		return waybill.FeedOptions{Since: waybill.Timestamp(at), Unproven: true}
	}
	if cursor, is := position.(waybill.Cursor); is {
		return waybill.FeedOptions{Cursor: cursor}
	}
	return waybill.FeedOptions{Since: position.(waybill.Timestamp)}
}

// resume reads a feed of some keys up to the present, and returns its new position.
func (s stage) resume(of waybill.Span, position any) (last waybill.Cursor, _ error) {
	for event, err := range s.db.Feed(s.within(patience), of, startAt(position)) {
		if err != nil {
			return "", err
		}
		last = event.Cursor
	}
	return last, nil
}

func (s stage) requireResumed(position any) waybill.Cursor {
	s.t.Helper()
	last, err := s.resume(waybill.Span{}, position)
	require.NoError(s.t, err)
	return last
}

// requireNotResumed requires a refusal before any version.
func (s stage) requireNotResumed(position any) {
	s.t.Helper()
	next, stop := iter.Pull2(s.db.Feed(s.within(patience), waybill.Span{}, startAt(position)))
	defer stop()
	_, err, _ := next()
	require.ErrorIs(s.t, err, waybill.ErrNotCovered)
	require.Empty(s.t, api.AsError(err).Windows)
}

// scanned returns the cursor of a scan of all keys.
func (s stage) scanned() waybill.Cursor {
	_, cursor, err := s.db.AsOf(0).WithCursor(s.within(patience), waybill.Span{})
	require.NoError(s.t, err)
	return cursor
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
func nextResolved(next func() (waybill.Event, error, bool), at waybill.Timestamp) (waybill.Event, error) {
	for {
		if event, err, _ := next(); err != nil || event.Resolved >= at {
			return event, err
		}
	}
}

// F5, here and below.
func TestPositionFromMomentsAfterACopyOfAllDisksIsRefused(t *testing.T) {
	onStage(t, 3, func(s stage) {
		kept := s.requireResumed(s.written("kept"))
		next, stop := iter.Pull2(s.db.Feed(s.within(time.Hour), waybill.Span{}, waybill.FeedOptions{Cursor: kept, Follow: true}))
		defer stop()
		followed, err := nextResolved(next, 1)
		require.NoError(t, err)

		putBack := s.copyRunning(1, 2, 3)
		lost, err := nextResolved(next, s.written("lost"))
		require.NoError(t, err)
		putBack()
		_, err = nextResolved(next, lost.Resolved+1)
		require.ErrorIs(t, err, waybill.ErrNotCovered)
		for range 2 {
			s.requireResumed(kept)
			s.requireResumed(followed.Cursor)
			s.requireNotResumed(lost.Cursor)
			s.powerCut()
		}
	})
}

// A follower is held up in a period that ends before the copy, so it loses nothing, and goes on.
func TestSlowFollowerDoesNotConfirmAnothersLostPosition(t *testing.T) {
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
		_, err = nextResolved(next, s.written("later"))
		require.NoError(t, err)
		s.requireNotResumed(lost)
	})
}

// The first reading is cut short, as when its node dies. A third reads the same period once the disks have gone back.
func TestCursorsOfOneTimeAnswerEachForItsOwnHistory(t *testing.T) {
	onStage(t, 3, func(s stage) {
		read := func(o feed.Options) iter.Seq2[feed.Batch, error] {
			o.Span = keys.UserSpan(nil, nil)
			return feed.Read(s.within(patience), s.node(1).process.node.KV(), o)
		}
		again := feed.Options{Cursor: string(s.requireResumed(s.written("kept")))}
		putBack := s.copyRunning(1, 2, 3)
		s.written("lost")
		for batch, err := range read(again) {
			require.NoError(t, err)
			if again.Resolving = batch.Resolving; len(batch.Versions) > 0 {
				break
			}
		}
		readAgain := func() waybill.Cursor {
			var last feed.Batch
			for batch, err := range read(again) {
				require.NoError(t, err)
				last = batch
			}
			require.Equal(t, again.Resolving, last.Resolved)
			return waybill.Cursor(last.Cursor)
		}
		lost := readAgain()
		s.requireResumed(lost)
		putBack()
		s.requireNotResumed(lost)
		s.requireResumed(readAgain())
		s.requireNotResumed(lost)
	})
}

// The consumer is slow, and has been given the lost row but not yet the period's end.
func TestFeedIsToldOfDisksThatWentBackWithinAPeriod(t *testing.T) {
	onStage(t, 3, func(s stage) {
		since := s.requireResumed(s.written("kept"))
		putBack := s.copyRunning(1, 2, 3)
		s.written("lost")
		next, stop := iter.Pull2(s.db.Feed(s.within(time.Hour), waybill.Span{}, waybill.FeedOptions{Cursor: since, Follow: true}))
		defer stop()
		event, err, _ := next()
		require.NoError(t, err)
		require.Equal(t, "lost", string(event.Key))
		putBack()
		// The rest of the period may have been read already.
		event, err, _ = next()
		if err == nil {
			s.requireNotResumed(event.Cursor)
			_, err, _ = next()
		}
		require.ErrorIs(t, err, waybill.ErrNotCovered)
	})
}

// The nodes that go on crash before gossip has told them anything.
func TestPositionFromMomentsAfterACopyOfItsRangesDisksIsRefused(t *testing.T) {
	onStillStage(t, 6, func(s stage) {
		s.setUsersApart()
		s.requireResumed(s.written("kept"))
		copied := time.Now()
		putBack := s.copyRunning(4, 5, 6)
		lost := s.requireResumed(s.written("lost") - 1)
		later := s.requireResumed(lost)
		require.Less(t, time.Since(copied), time.Second)
		putBack()
		_, err := s.db.Get(s.within(patience), []byte("lost"))
		require.ErrorIs(t, err, waybill.ErrNotFound)
		s.requireNotResumed(lost)
		s.requireNotResumed(later)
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
			resolved, scanned := s.requireResumed(commit), s.scanned()
			s.powerCut()
			for _, cursor := range []waybill.Cursor{followed.Cursor, resolved, scanned} {
				s.requireResumed(cursor)
			}
			for _, since := range []waybill.Timestamp{commit, followed.Resolved} {
				s.requireResumed(unproven(since))
				_, err := s.resume(waybill.Span{From: []byte("j")}, unproven(since))
				require.NoError(t, err)
			}
		}
	})
}

// Clients still reach the node.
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
			s.requireResumed(position.Cursor)
			now, err := s.db.Now(s.within(patience))
			require.NoError(t, err)
			position, err = nextResolved(next, now)
			require.NoError(t, err)
			require.Less(t, time.Since(began), 15*time.Second)

			began = time.Now()
			for range 10 {
				position, err = nextResolved(next, position.Resolved+1)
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
		followed, err := nextResolved(next, s.written("k"))
		require.NoError(t, err)

		copied := s.node(1).copyDisk(s.dice)
		s.written("k")
		position := s.requireResumed(followed.Cursor)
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

// B8 keeps the position readable for longer than the history.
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

func TestScansCursorFromMomentsAfterACopyIsRefused(t *testing.T) {
	onStage(t, 3, func(s stage) {
		kept := s.scanned()
		putBack := s.copyRunning(1, 2, 3)
		s.written("lost")
		lost := s.scanned()
		putBack()
		s.requireNotResumed(lost)
		s.requireResumed(kept)
	})
}

// F3. So no feed costs another anything, and none can have another refused.
func TestFeedsWriteNothingAndNeedNoTables(t *testing.T) {
	onStillStage(t, 6, func(s stage) {
		s.setUsersApart()
		since := s.written("k")
		position := s.requireResumed(s.requireResumed(s.scanned()))
		tables := feed.Options{Span: keys.Systems, Since: uint64(since)}
		for batch, err := range feed.Read(s.within(patience), s.node(1).process.node.KV(), tables) {
			require.NoError(t, err)
			require.Empty(t, batch.Versions)
		}
		s.node(1).crash()
		s.node(2).crash()
		time.Sleep(5 * time.Second)
		s.requireResumed(s.requireResumed(position))
	})
}

// The cursor names only stores that the copies have never heard of.
func TestCursorOfNodesThatWereAddedInTheLostHistoryIsRefused(t *testing.T) {
	onStillStage(t, 3, func(s stage) {
		copies := []*crashfs.FS{s.node(1).copyDisk(s.dice), s.node(2).copyDisk(s.dice), s.node(3).copyDisk(s.dice)}
		for range 3 {
			s.addMachine().start(0)
			time.Sleep(15 * time.Second)
		}
		s.setUsersApart()
		lost := s.requireResumed(s.written("lost") - 1)
		for _, m := range s.machines {
			m.crash()
		}
		for i, copied := range copies {
			s.machines[i].disk = copied
			s.machines[i].start(0)
		}
		time.Sleep(30 * time.Second)
		var err error
		s.db, err = waybill.Open(s.within(patience), s.endpoints()[:3], waybill.WithDialer(s.network.open("later").dial))
		require.NoError(t, err)
		defer s.db.Close()
		s.requireNotResumed(lost)
	})
}

func TestFollowerOfIdleRangesIsToldOfDisksThatWentBack(t *testing.T) {
	onStage(t, 1, func(s stage) {
		require.NoError(t, s.db.Split(s.within(patience), []byte("a"), []byte("b")))
		putBack := s.copyRunning(1)
		next, stop := iter.Pull2(s.db.Follow(s.within(time.Hour), waybill.Span{}, 0))
		defer stop()
		last, err := nextResolved(next, s.written("lost")+waybill.Timestamp(3*time.Second))
		require.NoError(t, err)
		putBack()
		_, err = s.db.Get(s.within(patience), []byte("lost"))
		require.ErrorIs(t, err, waybill.ErrNotFound)
		_, err = nextResolved(next, last.Resolved+1)
		require.ErrorIs(t, err, waybill.ErrNotCovered)
	})
}

// The follower has no stream when the disk goes back, so nothing breaks, and no export tells it of the restart.
func TestFollowerThatOpensANewStreamIsToldOfDisksThatWentBack(t *testing.T) {
	onStillStage(t, 1, func(s stage) {
		require.NoError(t, s.db.Split(s.within(patience), []byte("a"), []byte("b")))
		putBack := s.copyRunning(1)
		next, stop := iter.Pull2(s.db.Follow(s.within(time.Hour), waybill.Span{}, 0))
		defer stop()
		last, err := nextResolved(next, s.written("lost")+waybill.Timestamp(12*time.Second))
		require.NoError(t, err)
		s.powerCut()
		last, err = nextResolved(next, last.Resolved)
		require.NoError(t, err)
		putBack()
		s.scanned()
		_, err = nextResolved(next, last.Resolved)
		require.ErrorIs(t, err, waybill.ErrNotCovered)
	})
}

func TestClusterOfOneThatWasPutBackRemembersItThoughItGrewAndLostADisk(t *testing.T) {
	onStage(t, 1, func(s stage) {
		kept := s.requireResumed(s.written("kept"))
		putBack := s.copyRunning(1)
		time.Sleep(5 * time.Second)
		lost := s.requireResumed(s.written("lost"))
		putBack()
		for i := range 2 {
			s.addMachine().start(0)
			if i == 0 {
				s.relistFirst()
			}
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
