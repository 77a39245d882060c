package sim

import (
	"cmp"
	"fmt"
	"iter"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/probe"
	"github.com/tallowmere/waybill/internal/base/protocol"
	"github.com/tallowmere/waybill/internal/base/rows"
	"github.com/tallowmere/waybill/internal/base/span"
	"github.com/tallowmere/waybill/internal/jobs/ingest"
)

func (s stage) createIndex(x waybill.Index) waybill.IndexResult {
	result, err := s.db.CreateIndex(s.within(patience), x, waybill.IndexOptions{})
	require.NoError(s.t, err)
	return result
}

// lookUp answers a search from the present.
func (s stage) lookUp(q search) ([]string, error) {
	return q.run(func(q waybill.Query, opts ...waybill.ScanOption) iter.Seq2[waybill.Row, error] {
		return s.db.Lookup(s.within(patience), q, opts...)
	})
}

// requireExact holds a whole index against its rows, which must stand still. It returns how many are in the index.
func (s stage) requireExact(x waybill.Index) int {
	s.t.Helper()
	rows, err := allRows(s.db.Scan(s.within(patience), prefixOf(x)))
	require.NoError(s.t, err)
	all := search{index: x}
	found, err := s.lookUp(all)
	require.NoError(s.t, err)
	require.Equal(s.t, all.filter(rows), found)
	checked, err := s.db.CheckIndex(s.within(patience), x.Name)
	require.NoError(s.t, err)
	require.Equal(s.t, [2]uint64{uint64(len(found)), 0}, [2]uint64{checked.Rows, checked.Missing})
	return len(found)
}

func shipment(depot string, kg int) []byte {
	return fmt.Appendf(nil, `{"depot":%q,"load":{"kg":%d}}`, depot, kg)
}

// shipments are n rows at one depot.
func shipments(n int, depot string) iter.Seq2[waybill.Row, error] {
	rows := map[string][]byte{}
	for i := range n {
		rows[fmt.Sprintf("s/%04d", i)] = shipment(depot, i%7)
	}
	return inKeyOrder(rows)
}

func (s stage) ship(n int, depot string, hold bool) waybill.JobID {
	result, err := s.db.ImportRows(s.within(patience), shipments(n, depot), waybill.ImportOptions{OnExisting: waybill.ReplaceExisting, Hold: hold})
	require.NoError(s.t, err)
	return result.Job
}

func (s stage) countAt(depot string) int {
	found, err := s.lookUp(search{index: byDepot, equals: []any{depot}})
	require.NoError(s.t, err)
	return len(found)
}

// storedEntries counts those that are live, or that an undecided import has staged.
func (s stage) storedEntries(staged waybill.JobID) (n uint64) {
	db := s.node(1).node.Load().KV()
	if staged == 0 {
		n, err := db.Count(s.within(patience), keys.Entries, 0, hlc.Max)
		require.NoError(s.t, err)
		return n
	}
	require.NoError(s.t, db.Router().Each(s.within(patience), keys.Entries, 1, func(span.Span) *wire.Request {
		return &wire.Request{ImportStep: &wire.ImportStep{Import: uint64(staged), Step: wire.ImportStep_COUNT}}
	}, func(_ span.Span, resp *wire.Response) error {
		n += resp.Skipped
		return nil
	}))
	return n
}

func (s stage) dropIndex(x waybill.Index) {
	_, err := s.db.DropIndex(s.within(patience), x.Name, waybill.IndexOptions{})
	require.NoError(s.t, err)
}

// awaitWhole waits until an index serves lookups, under another job than the given one.
func (s stage) awaitWhole(x waybill.Index, not waybill.JobID) {
	s.t.Helper()
	require.NoError(s.t, await(func() error {
		all, err := s.db.Indexes(s.within(patience))
		if !slices.ContainsFunc(all, func(y waybill.Index) bool { return y.Name == x.Name && y.WholeFrom != 0 && y.Job != not }) {
			return fmt.Errorf("the indexes stay at %+v: %w", all, err)
		}
		return nil
	}))
}

func TestIndexShowsOnlyInLookupsAndLeavesNothingBehind(t *testing.T) {
	onStage(t, 3, func(s stage) {
		s.ship(2500, "Oslo", false)
		before, sum := s.now(), s.fingerprint(0)
		require.Equal(t, uint64(2500), s.createIndex(byDepot).Rows)
		require.Equal(t, sum, s.fingerprint(0))
		require.Empty(t, s.versions(before, 0))
		require.Equal(t, 2500, s.requireExact(byDepot), "a lookup of several pages")

		_, err := allRows(s.db.AsOf(before).Lookup(s.within(patience), waybill.Where(byDepot.Name, "Nowhere")))
		require.ErrorIs(t, err, waybill.ErrNotCovered)
		_, err = s.db.CreateIndex(s.within(patience), byDepot, waybill.IndexOptions{})
		require.ErrorIs(t, err, waybill.ErrAlreadyExists)

		s.powerCut() // Each start clears what the first release kept beside the entries.
		require.NoError(t, s.awaitHealth())
		require.Equal(t, 2500, s.countAt("Oslo"))

		s.dropIndex(byDepot)
		_, err = s.lookUp(search{index: byDepot})
		require.ErrorIs(t, err, waybill.ErrNotFound)
		require.Zero(t, s.storedEntries(0))
		require.Equal(t, sum, s.fingerprint(0))
		// A node that has yet to hear of the drop writes an entry that nothing needs.
		s.createIndex(byDepot)
		s.write(waybill.NewTxn().Put([]byte("s/a"), shipment("Oslo", 1)))
		s.dropIndex(byDepot)
		s.write(waybill.NewTxn().Put([]byte("s/b"), shipment("Oslo", 1)))
		time.Sleep(20 * time.Second)
		s.write(waybill.NewTxn().Put([]byte("s/c"), shipment("Oslo", 1)))
		require.Zero(t, s.storedEntries(0))
	})
}

func TestLookupPagesLargeValues(t *testing.T) {
	onStage(t, 3, func(s stage) {
		s.createIndex(byDepot)
		for i := range 12 {
			s.write(waybill.NewTxn().Put(fmt.Append(nil, "s/", i), fmt.Appendf(nil, `{"depot":"Oslo","load":{"kg":%d},"notes":%q}`, i, strings.Repeat("n", i%3*200_000))))
		}
		require.Equal(t, 12, s.requireExact(byDepot))
	})
}

func TestRowThatDoesNotFitAnIndexIsRefused(t *testing.T) {
	onStage(t, 3, func(s stage) {
		long := shipment(strings.Repeat("x", 2000), 1)
		early := func() *waybill.Txn { return waybill.NewTxn().WithID("early").Put([]byte("s/long"), long) }
		first := s.write(early())
		_, err := s.db.CreateIndex(s.within(patience), byDepot, waybill.IndexOptions{})
		require.ErrorIs(t, err, waybill.ErrInvalid)
		require.ErrorContains(t, err, `"s/long"`)
		s.write(waybill.NewTxn().Put([]byte("s/long"), long))

		s.write(waybill.NewTxn().Delete([]byte("s/long")))
		s.createIndex(byDepot)
		_, err = s.db.Put(s.within(patience), []byte("s/long"), long)
		require.ErrorIs(t, err, waybill.ErrInvalid)
		require.ErrorContains(t, err, "over the limit of 1024")
		_, err = s.db.ImportRows(s.within(patience), inKeyOrder(map[string][]byte{"s/long": long}), waybill.ImportOptions{})
		require.ErrorIs(t, err, waybill.ErrInvalid)
		require.Equal(t, first, s.write(early()), "a repeat gets its first outcome (X4)")
		require.Zero(t, s.countRows("s/"))
	})
}

// N1, I1.
func TestImportsEntriesShareItsOutcome(t *testing.T) {
	onStage(t, 3, func(s stage) {
		before := s.ship(40, "Oslo", true)
		created, err := s.db.CreateIndex(s.within(patience), byDepot, waybill.IndexOptions{Detach: true})
		require.NoError(t, err)
		time.Sleep(5 * time.Second)
		job, err := s.db.Job(s.within(patience), created.Job)
		require.NoError(t, err)
		require.Equal(t, fmt.Sprint("waiting for job ", before), job.Progress.Phase)
		_, err = s.lookUp(search{index: byDepot})
		require.ErrorIs(t, err, waybill.ErrRefused)
		_, err = s.db.CommitImport(s.within(patience), before)
		require.NoError(t, err)
		s.awaitWhole(byDepot, 0)
		require.Equal(t, 40, s.countAt("Oslo"))

		aborted := s.ship(50, "Riga", true)
		require.Equal(t, uint64(50), s.storedEntries(aborted))
		require.Zero(t, s.countAt("Riga"))
		require.NoError(t, s.db.AbortImport(s.within(patience), aborted))
		require.Zero(t, s.storedEntries(aborted))
		require.Equal(t, uint64(40), s.storedEntries(0))

		tx := s.db.Begin(s.within(patience))
		none, err := search{index: byDepot, equals: []any{"Riga"}}.run(tx.Lookup)
		require.NoError(t, cmp.Or(err, tx.Put([]byte("log"), nil)))
		require.Empty(t, none)
		s.ship(30, "Riga", false)
		_, err = tx.Commit()
		require.ErrorIs(t, err, waybill.ErrConflict)
		require.Equal(t, [2]int{10, 30}, [2]int{s.countAt("Oslo"), s.countAt("Riga")})
	})
}

// N1: a writer that has never asked for the import's indexes, as a new way to ingest might not.
func TestRangeRefusesRowsThatAreStagedWithoutEntries(t *testing.T) {
	onStage(t, 3, func(s stage) {
		s.createIndex(byDepot)
		db, id, key := s.node(1).node.Load().KV(), api.NewJobID(), keys.User([]byte("s/1"))
		require.NoError(t, ingest.New(db, ingest.Limits{}).Begin(s.within(patience), id, span.Key(key), wire.ImportStep_REPLACE))
		block := rows.Append(nil, rows.Entry{Key: key, Value: shipment("Oslo", 1)})
		_, err := db.Router().Do(s.within(patience), &wire.Request{Key: key, End: span.Next(key), ImportStep: &wire.ImportStep{Import: id, Step: wire.ImportStep_INGEST, Block: block}})
		require.ErrorContains(t, err, "makes no entries")
	})
}

// N1: the part has no entry, and commits after the mark has come.
func TestIndexWaitsForAPartThatCameBeforeIt(t *testing.T) {
	onStage(t, 3, func(s stage) {
		require.NoError(t, s.db.Split(s.within(patience), []byte("s/")))
		router, ctx := s.node(1).node.Load().KV().Router(), s.within(patience)
		id, attempt := &wire.TxnID{Anchor: keys.User([]byte("a")), Born: router.Time(), Nonce: 1}, &wire.Attempt{Nonce: 1, Born: router.Time(), Priority: router.Time()}
		part := &wire.Txn{Writes: []*wire.Write{{Key: keys.User([]byte("s/1")), Value: shipment("Oslo", 1)}}}
		vote, err := router.Do(ctx, &wire.Request{Key: part.Writes[0].Key, Prepare: &wire.Prepare{Id: id, Attempt: attempt, Txn: part}})
		require.NoError(t, err)
		x := &wire.Index{Id: 7, Name: "early", Prefix: []byte("s/"), Fields: []string{"depot"}}
		var marked *wire.Response
		wait := aside(func() (err error) {
			marked, err = router.Do(ctx, &wire.Request{Key: x.Rows().Start, End: x.Rows().End, IndexStep: &wire.IndexStep{Index: x}})
			return err
		})
		time.Sleep(200 * time.Millisecond)
		commit := &wire.Commit{Id: id, Attempt: attempt, Txn: &wire.Txn{}, MinTimestamp: vote.Timestamp, Parts: [][]byte{part.Writes[0].Key}}
		decided, err := router.Do(ctx, &wire.Request{Key: id.Anchor, Commit: commit})
		require.NoError(t, cmp.Or(err, wait()))
		require.GreaterOrEqual(t, marked.Timestamp, decided.Timestamp)

		// The table has no such index, as after a late step of a job that was cancelled.
		time.Sleep(time.Minute)
		s.write(waybill.NewTxn().Put([]byte("s/long"), shipment(strings.Repeat("x", 2000), 1)))
	})
}

// N1: no node has learnt of the index, so each put gets its entry only by a mark.
func TestMarksOutliveSplitsAndMerges(t *testing.T) {
	onStage(t, 3, func(s stage) {
		require.NoError(t, s.db.Split(s.within(patience), []byte("s/")))
		filled := s.createIndex(byDepot).Job
		require.NoError(t, s.db.Merge(s.within(patience), []byte("s")))
		require.NoError(t, s.db.Split(s.within(patience), []byte("s/5")))
		for _, key := range []string{"s/9", "s/1"} {
			s.write(waybill.NewTxn().Put([]byte(key), shipment("Oslo", 1)))
			s.powerCut()
			require.NoError(t, s.awaitHealth())
		}
		require.Equal(t, 2, s.countAt("Oslo"))
		all, err := s.db.Indexes(s.within(patience))
		require.NoError(t, err)
		require.Equal(t, filled, all[0].Job, "a power cut loses nothing")
	})
}

// N3, P5: a deletion leaves the range of entries as it was, so that range's present may lie before it.
func TestLookupOfThePresentSeesADeletionFromAClockThatIsAhead(t *testing.T) {
	onStillStage(t, 6, func(s stage) {
		s.createIndex(byDepot)
		s.ship(20, "Oslo", false)
		s.setUsersApart()
		for i, m := range s.machines {
			m.skew.Store(int64(hlc.MaxOffset) * int64(i/3*2-1) * 9 / 20)
		}
		time.Sleep(10 * time.Second)
		for i := range 20 {
			s.write(waybill.NewTxn().Delete(fmt.Appendf(nil, "s/%04d", i)))
			require.Equal(t, 19-i, s.countAt("Oslo"))
			time.Sleep(hlc.MaxOffset)
		}
	})
}

// N2, N4.
func TestLookupHoldsOnlyWhileItsIndexIsWhole(t *testing.T) {
	onStage(t, 3, func(s stage) {
		s.createIndex(byPlate)
		tx := s.db.Begin(s.within(patience))
		none, err := search{index: byPlate, equals: []any{"P1"}}.run(tx.Lookup)
		require.NoError(t, cmp.Or(err, tx.Put([]byte("u/1"), []byte(`{"plate":"P1"}`))))
		require.Empty(t, none)
		s.dropIndex(byPlate)
		time.Sleep(5 * time.Second) // No node writes its entries any more.
		s.write(waybill.NewTxn().Put([]byte("u/2"), []byte(`{"plate":"P1"}`)))
		_, err = tx.Commit()
		require.ErrorIs(t, err, waybill.ErrConflict)

		// The node that has served the lookup still knows the first index of that name.
		s.createIndex(byPlate)
		require.Equal(t, 1, s.requireExact(byPlate))
	})
}

func TestUpdateRunsAgainIfItsLookupIsRefusedItsSnapshot(t *testing.T) {
	onStage(t, 3, func(s stage) {
		s.createIndex(byPlate)
		runs := 0
		_, err := s.db.Update(s.within(patience), func(tx *waybill.Tx) error {
			_, _ = tx.Get([]byte("u/1"))
			runs++
			if runs == 1 {
				s.powerCut()
				require.NoError(t, s.awaitHealth())
			}
			_, err := search{index: byPlate}.run(tx.Lookup)
			return cmp.Or(err, tx.Put([]byte("u/1"), nil))
		})
		require.NoError(t, err)
		require.Equal(t, 2, runs)
	})
}

// N3: the row's values take turns about as fast as a sweep goes from its read to its commit.
func TestSweepSparesAnEntryThatComesBack(t *testing.T) {
	onStage(t, 3, func(s stage) {
		s.createIndex(byDepot)
		depots := []string{"Oslo", "Riga"}
		for i, began := 0, time.Now(); time.Since(began) < 20*time.Second; i++ {
			s.write(waybill.NewTxn().Put([]byte("s/1"), shipment(depots[i%2], 1)))
			require.Zero(t, s.countAt(depots[1-i%2]))
			require.Equal(t, 1, s.countAt(depots[i%2]))
		}
		require.NotZero(t, probe.Count("index_entry_swept"))
	})
}

func TestStaleEntriesAreSweptWhetherOrNotLookupsMeetThem(t *testing.T) {
	onStage(t, 3, func(s stage) {
		s.createIndex(byDepot)
		s.ship(20, "Oslo", false)
		past := s.db.AsOf(s.now())
		s.ship(20, "Riga", false)
		require.Zero(t, s.countAt("Oslo"))
		time.Sleep(1500 * time.Millisecond)
		require.Equal(t, uint64(20), s.storedEntries(0))
		rows, err := allRows(past.Lookup(s.within(patience), waybill.Where(byDepot.Name, "Oslo")))
		require.NoError(t, err)
		require.Len(t, rows, 20)

		s.ship(900, "Bonn", false)
		_, err = s.db.Purge(s.within(patience), prefixOf(byDepot), waybill.PurgeOptions{})
		require.NoError(t, err)
		time.Sleep(15 * time.Second)
		require.Zero(t, s.storedEntries(0))
	})
}

func TestIndexNeedsAFinishedUpgrade(t *testing.T) {
	onPreparedStage(t, 3, func(s stage) {
		for _, m := range s.machines {
			m.speaks = protocol.Versions{Oldest: protocol.V6, Newest: protocol.V6}
		}
	}, func(s stage) {
		_, err := s.db.CreateIndex(s.within(patience), byDepot, waybill.IndexOptions{})
		require.ErrorIs(t, err, waybill.ErrRefused)
	})
}
