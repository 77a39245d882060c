package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/crashfs"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/test/known"
)

// loseTwoDisksInTurn has a range admit an old disk of the second node, which loses nothing. That is replaced, and later the third.
// If the third dies early, it does so before the second has recorded that it was still there.
func (s stage) loseTwoDisksInTurn(early bool) (position waybill.Cursor) {
	putBack := s.copyRunning(2)
	position = s.requireResumed(s.written("kept") - 1)
	for _, m := range s.machines {
		m.crash()
		require.NoError(s.t, m.forgetPositions())
	}
	putBack()
	if early {
		s.written("served")
		s.node(3).crash()
		time.Sleep(10 * time.Second)
		s.emptyDisks(3)
	} else {
		time.Sleep(10 * time.Second)
		s.replaceDisks(2, 3)
	}
	_, err := s.db.Get(s.within(patience), []byte("kept"))
	require.NoError(s.t, err)
	return position
}

func TestPositionResumesAfterOneOldDiskAndALaterLostOne(t *testing.T) {
	onStage(t, 3, func(s stage) { s.requireResumed(s.loseTwoDisksInTurn(false)) })
}

func TestPositionResumesAfterOneOldDiskAndAnotherLostMomentsLater(t *testing.T) {
	if known.Issue(t, "A feed can be refused though nothing was lost", `writes that the feed gave may be lost`) {
		return
	}
	onStage(t, 3, func(s stage) { s.requireResumed(s.loseTwoDisksInTurn(true)) })
}

func TestLoadExcusesOnlyARefusalForDisksThatWereLost(t *testing.T) {
	onStage(t, 3, func(s stage) {
		since := s.written("first")
		position := s.loseTwoDisksInTurn(true)
		_, refusal := s.resume(waybill.Span{}, position)
		s.node(2).mayRejoin = true
		require.False(t, s.falseLoss(refusal))
		s.node(3).mayRejoin = true
		require.True(t, s.falseLoss(refusal), "%v", refusal)
		s.requireResumed(unproven(since))

		_, ahead := s.resume(waybill.Span{}, since+waybill.Timestamp(time.Hour))
		require.ErrorIs(t, ahead, waybill.ErrNotCovered)
		alone := api.Errorf(api.Code_NOT_COVERED, "the disks of the nodes [2] have been put back, and writes that the feed gave may be lost")
		for _, other := range []error{nil, ahead, alone} {
			require.False(t, s.falseLoss(other), "%v", other)
		}
	})
}

// loseUnrecorded puts back the disks of the users' range, which loses a write. They hand it on while the cluster's own tables are down,
// and some die before those are back. If nodes are forgetful, all lose what gossip has told them meanwhile.
func (s stage) loseUnrecorded(forgetful bool, dying ...int) (lost waybill.Cursor) {
	s.setUsersApart()
	putBack := s.copyRunning(4, 5, 6)
	lost = s.requireResumed(s.written("lost") - 1)
	putBack()
	s.node(1).crash()
	s.node(2).crash()
	ctx, router := s.within(patience), s.node(4).process.node.KV().Router()
	for key := keys.Users.Start; keys.Users.Contains(key); time.Sleep(10 * time.Millisecond) {
		d, err := describe(ctx, router, key)
		require.NoError(s.t, err)
		// What is refused is asked for again.
		move := func(holder, to, from wire.StoreID) {
			_, _ = router.Do(ctx, &wire.Request{Key: key, TransferLease: &wire.TransferLease{Store: holder}})
			_ = moveReplica(ctx, router, d, to, from)
		}
		switch {
		case d.ReplicaOn(5) != nil:
			move(4, 3, 5)
		case d.ReplicaOn(6) != nil:
			move(4, 7, 6)
		case d.ReplicaOn(4) != nil && slices.Contains(dying, 4):
			move(3, 8, 4)
		default:
			key = d.End
		}
	}
	for _, node := range dying {
		s.node(node).crash()
	}
	again := []int{1, 2}
	for _, node := range []int{3, 4, 7, 8} {
		if m := s.node(node); forgetful && m.process.alive() {
			m.process.stop()
			m.crash()
			require.NoError(s.t, m.disk.Remove(storeDir+"/data/members"))
			again = append(again, node)
		}
	}
	for _, node := range again {
		s.node(node).start(0)
	}
	_, err := s.db.Get(s.within(patience), []byte("lost"))
	require.ErrorIs(s.t, err, waybill.ErrNotFound)
	return lost
}

// emptyDisks replaces those of nodes that are down.
func (s stage) emptyDisks(nodes ...int) {
	for _, node := range nodes {
		s.node(node).disk = crashfs.New()
		s.node(node).start(0)
	}
	time.Sleep(30 * time.Second)
}

func TestPositionIsRefusedThoughTheDisksThatWentBackLeftNoRow(t *testing.T) {
	onStillStage(t, 8, func(s stage) {
		lost := s.loseUnrecorded(false, 4, 5, 6)
		s.requireNotResumed(lost)
		s.emptyDisks(4, 5, 6)
		s.requireNotResumed(lost)
	})
}

func TestPositionIsRefusedThoughNobodyRemembersTheDisksThatWentBack(t *testing.T) {
	if known.Assumption(t, "At most one disk of a range is lost or put back at a time", `not covered" in chain but got nil`) {
		return
	}
	onStillStage(t, 8, func(s stage) { s.requireNotResumed(s.loseUnrecorded(true, 4, 5, 6)) })
}

// This leaves the same rows as loseTwoDisksInTurn with an early death: one store is lacking, and the others are only gone.
func TestPositionIsRefusedThoughOnlyOneOfTheDisksThatWentBackLeftARow(t *testing.T) {
	onStillStage(t, 8, func(s stage) {
		lost := s.loseUnrecorded(true, 5, 6)
		s.emptyDisks(5, 6)
		_, err := s.resume(waybill.Span{}, lost)
		require.ErrorIs(t, err, waybill.ErrNotCovered)
		require.ErrorContains(t, err, "the nodes [4] have been put back, those of the nodes [5 6] are gone")
	})
}
