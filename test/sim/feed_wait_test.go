package sim

import (
	"encoding/binary"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/rows"
	"github.com/tallowmere/waybill/internal/base/span"
	"github.com/tallowmere/waybill/internal/client/cursor"
	"github.com/tallowmere/waybill/internal/client/feed"
	"github.com/tallowmere/waybill/internal/client/kv"
	"github.com/tallowmere/waybill/internal/client/systable"
)

// fromAfar returns the stage with a client whose round trip is 600 ms.
func (s stage) fromAfar() stage {
	distances := map[path]time.Duration{}
	for _, m := range s.machines {
		distances[path{"far", m.address}], distances[path{m.address, "far"}] = 300*time.Millisecond, 300*time.Millisecond
	}
	s.network.mu.Lock()
	s.network.distances = distances
	s.network.mu.Unlock()
	db, err := waybill.Open(s.within(patience), s.endpoints(), waybill.WithDialer(s.network.open("far").dial))
	require.NoError(s.t, err)
	s.db = db
	return s
}

// One store was down at the position.
func TestFarFeedHearsTheStores(t *testing.T) {
	onStage(t, 3, func(s stage) {
		s.node(3).crash()
		time.Sleep(10 * time.Second)
		position := s.requireResumed(s.written("k"))
		s.node(3).start(0)
		require.NoError(t, s.awaitHealth())
		time.Sleep(15 * time.Second)
		far := s.fromAfar()
		defer far.db.Close()
		far.requireResumed(position)
	})
}

func TestFarFeedIsRefusedALostPosition(t *testing.T) {
	onStillStage(t, 6, func(s stage) {
		s.setUsersApart()
		putBack := s.copyRunning(4, 5, 6)
		lost := s.requireResumed(s.written("lost") - 1)
		putBack()
		require.NoError(t, s.awaitHealth())
		far := s.fromAfar()
		defer far.db.Close()
		far.requireNotResumed(lost)
	})
}

// batchesBefore reads a feed at a node up to its first version or resolved time. It counts the empty batches, and times the longest silence.
func (s stage) batchesBefore(position any) (empty int, silence time.Duration) {
	start, last := startAt(position), time.Now()
	o := feed.Options{Span: keys.UserSpan(nil, nil), Since: uint64(start.Since), Cursor: string(start.Cursor)}
	for batch, err := range feed.Read(s.within(patience), s.node(1).process.node.KV(), o) {
		require.NoError(s.t, err)
		if silence, last = max(silence, time.Since(last)), time.Now(); len(batch.Versions) > 0 || batch.Resolved != 0 {
			break
		}
		empty++
	}
	return empty, silence
}

// A caller leaves a node that says nothing for some seconds, here and below.
func TestFeedShowsLifeWhileItWaitsForSilentStores(t *testing.T) {
	onStillStage(t, 6, func(s stage) {
		s.setUsersApart()
		position := s.requireResumed(s.written("k"))
		s.place(func(*wire.Descriptor) []wire.StoreID { return []wire.StoreID{1, 2, 3} })
		s.node(5).crash()
		s.node(6).crash()
		empty, silence := s.batchesBefore(position)
		require.GreaterOrEqual(t, empty, 9, "one between each two tries")
		require.Less(t, silence, 3*time.Second)
	})
}

func TestFeedShowsLifeWhileItFindsNothingToGive(t *testing.T) {
	onStage(t, 1, func(s stage) {
		since := s.written("k")
		for range 20 {
			_, err := s.db.Put(s.within(patience), []byte("k"), make([]byte, feed.PageBytes))
			require.NoError(t, err)
		}
		empty, _ := s.batchesBefore(since)
		require.GreaterOrEqual(t, empty, 9, "on its way to a key's oldest version")

		for i := range 10 {
			require.NoError(t, s.db.Split(s.within(patience), fmt.Append(nil, "a", i)))
		}
		empty, _ = s.batchesBefore(s.written("z"))
		require.GreaterOrEqual(t, empty, 10, "in ranges with no versions")
	})
}

// farApart gives the nodes a round trip of 100 ms to each other.
func (s stage) farApart() {
	distances := map[path]time.Duration{}
	for _, from := range s.machines {
		for _, to := range s.machines {
			if from != to {
				distances[path{from.address, to.address}] = 50 * time.Millisecond
			}
		}
	}
	s.network.mu.Lock()
	defer s.network.mu.Unlock()
	s.network.distances = distances
}

// The cursor is made to name a hundred stores that are gone, as one of a large cluster may.
func TestFeedShowsLifeWhileItAsksAboutManyAbsentStores(t *testing.T) {
	onStillStage(t, 3, func(s stage) {
		position, db := s.requireResumed(s.written("k")), s.node(1).process.node.KV()
		scope := cursor.NewScope(s.db.Cluster(), span.Set{keys.Users}, rows.Part{})
		at, proof, err := scope.Decode(string(position))
		require.NoError(t, err)
		for store := range wire.StoreID(100) {
			proof.Add(&wire.Reached{Store: 10 + store, Incarnation: 1 << 32, Position: 1})
			_, err = db.Update(s.within(patience), func(tx *kv.Tx) error {
				return systable.Put(tx, keys.System("node", binary.BigEndian.AppendUint32(nil, 10+store)), &wire.Registration{Version: 1, Store: 10 + store})
			})
			require.NoError(t, err)
		}
		position = waybill.Cursor(scope.Encode(at, proof))
		s.farApart()
		_, err = db.Router().Do(s.within(patience), &wire.Request{Key: keys.Table("lineages").Start, TransferLease: &wire.TransferLease{Store: 2}})
		require.NoError(t, err)
		_, silence := s.batchesBefore(position)
		require.Less(t, silence, 3*time.Second)
	})
}
