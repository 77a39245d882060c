package sim

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/backups/archive"
	"github.com/tallowmere/waybill/internal/backups/blob/blobtest"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/span"
)

// S14 and S15, in all of this file.

const secondURL, thirdURL, fourthURL = "s3://backups/second", "s3://backups/third", "s3://backups/fourth"

func (s stage) linkAt(url string) waybill.Link {
	s.t.Helper()
	link, err := s.db.Backup(s.within(patience), url, waybill.BackupOptions{})
	require.NoError(s.t, err)
	return link
}

// tryRejoin returns the versions that were saved, if it came to that. Afterwards it calls saved, which may fail the saving.
func (s stage) tryRejoin(url string, saved func() error) (r waybill.Rejoined, file []waybill.Row, err error) {
	r, err = s.db.Rejoin(s.within(patience), url, waybill.RejoinOptions{Save: func(givenUp iter.Seq2[waybill.Event, error]) error {
		var read []waybill.Row
		for e, err := range givenUp {
			if err != nil {
				return err
			} else if e.Resolved == 0 {
				read = append(read, waybill.Row{Key: slices.Clone(e.Key), Value: slices.Clone(e.Value), Timestamp: e.Timestamp, Deleted: e.Deleted})
			}
		}
		if file = read; saved != nil {
			return saved()
		}
		return nil
	}})
	return r, file, err
}

func (s stage) rejoin(url string) (givenUp []string) {
	s.t.Helper()
	r, file, err := s.tryRejoin(url, nil)
	require.NoError(s.t, err)
	require.Len(s.t, file, int(r.GivenUp))
	for _, v := range file {
		givenUp = append(givenUp, describeVersion(v))
	}
	slices.Sort(givenUp)
	return givenUp
}

func (s stage) requireNoRejoin(url, why string) {
	s.t.Helper()
	_, _, err := s.tryRejoin(url, nil)
	require.ErrorContains(s.t, err, why)
}

// requireFollows has the primary make a link, and compares the two clusters' states there, and their versions since a time.
func (s stage) requireFollows(primary stage, url string, since waybill.Timestamp) {
	s.t.Helper()
	end := primary.linkAt(url).End
	s.awaitApplied(end)
	require.Equal(s.t, primary.fingerprint(end), s.fingerprint(end))
	require.Equal(s.t, primary.unprovenVersions(since, end), s.unprovenVersions(since, end))
}

func (s stage) unprovenVersions(since, until waybill.Timestamp) (all []string) {
	s.t.Helper()
	for e, err := range s.db.Feed(s.within(patience), everything, waybill.FeedOptions{Since: since, Until: until, Unproven: true}) {
		require.NoError(s.t, err)
		if e.Resolved == 0 {
			all = append(all, describeVersion(e.Row))
		}
	}
	slices.Sort(all)
	return all
}

// storedRows counts an import's hidden rows.
func (s stage) storedRows(id waybill.JobID) (n uint64) {
	require.NoError(s.t, s.node(1).node.Load().KV().Router().Each(s.within(patience), keys.Users, 1, func(span.Span) *wire.Request {
		return &wire.Request{ImportStep: &wire.ImportStep{Import: uint64(id), Step: wire.ImportStep_COUNT}}
	}, func(_ span.Span, resp *wire.Response) error {
		n += resp.Skipped
		return nil
	}))
	return n
}

func TestOldPrimaryGivesUpItsLastWritesForGood(t *testing.T) {
	onTwoSites(t, func(primary, site stage) {
		ctx := primary.within(20 * patience)
		counted := func(id string) *waybill.Txn { return waybill.NewTxn().WithID(id).Add([]byte("count"), 1) }
		require.NoError(t, primary.db.Split(ctx, []byte("r/300"), []byte("s/")))
		past := primary.fillRows("first")
		pastSum := primary.fingerprint(past)
		primary.createIndex(byDepot)
		primary.ship(300, "Oslo", false)
		kept := primary.write(counted("kept"))
		straddling, held := primary.ship(400, "Riga", true), primary.holdImportOf("held") // Their rows are stored below the shared time.
		primary.link(waybill.BackupOptions{})
		site.follow()
		site.awaitApplied(primary.link(waybill.BackupOptions{}).End)
		shared := site.promote(waybill.PromoteOptions{Mode: waybill.Unfenced})

		// The old primary goes on, with its backups. Its reads fill the caches, and sweep the index.
		_, err := primary.db.CommitImport(ctx, straddling)
		require.NoError(t, err)
		primary.write(counted("lost"))
		var generated *waybill.Tx
		_, err = primary.db.Update(ctx, func(tx *waybill.Tx) error {
			generated = tx
			return tx.Put([]byte("generated"), nil)
		})
		require.NoError(t, err)
		lost := primary.fillRows("")
		_, cursor, err := primary.db.AsOf(lost).WithCursor(ctx, everything)
		require.NoError(t, err)
		riga, err := allRows(primary.db.Scan(ctx, prefixOf(byDepot)))
		require.NoError(t, err)
		shipped := riga[0].Key
		for range 3 {
			require.Zero(t, primary.countAt("Oslo"))
			require.NoError(t, errorOf(primary.db.Get(ctx, shipped)))
			primary.keySet()
			primary.link(waybill.BackupOptions{})
			time.Sleep(time.Second)
		}
		_, err = primary.db.SetBackupSchedule(ctx, waybill.BackupSchedule{URL: standbyURL, Every: time.Second, FullEvery: time.Hour})
		require.NoError(t, err)
		own := primary.versions(shared, 0)

		site.write(waybill.NewTxn().Put([]byte("r/001"), []byte("new")).Delete([]byte("r/002")))
		site.linkAt(secondURL)
		_, err = primary.db.Rejoin(ctx, secondURL, waybill.RejoinOptions{})
		require.ErrorContains(t, err, "--given-up")
		require.NoError(t, errorOf(primary.db.Exec(ctx, waybill.NewTxn().IfAbsent([]byte("none")))), "a refusal stops nothing")
		require.Equal(t, own, primary.rejoin(secondURL))
		require.ErrorIs(t, primary.put("late"), waybill.ErrReadOnly)
		again, _, err := primary.tryRejoin(secondURL, func() error { return errors.New("saved twice") })
		require.NoError(t, err)
		require.Equal(t, waybill.Rejoined{Job: again.Job, Shared: shared, GivenUp: uint64(len(own)), Repeated: true}, again)

		requireGone := func() {
			t.Helper()
			require.Equal(t, site.fingerprint(0), primary.fingerprint(0))
			value, err := primary.db.Get(ctx, shipped)
			require.NoError(t, err)
			require.Contains(t, string(value), "Oslo")
			require.Equal(t, pastSum, primary.fingerprint(past))
			require.ErrorContains(t, errorOf(primary.db.AsOf(lost).Get(ctx, shipped)), "gave up")
			for _, err := range primary.db.Feed(ctx, everything, waybill.FeedOptions{Cursor: cursor}) {
				require.ErrorIs(t, err, waybill.ErrNotCovered)
			}
			require.Zero(t, primary.storedRows(straddling)+primary.storedRows(held))
			require.NoError(t, await(func() error { return errorOf(primary.lookUp(search{index: byDepot})) }))
			require.Equal(t, [2]int{300, 0}, [2]int{primary.countAt("Oslo"), primary.countAt("Riga")})
			require.NoError(t, primary.awaitHealth())
		}
		primary.requireFollows(site, secondURL, shared)
		require.NoError(t, primary.step(keys.BackedUp, &wire.ImportStep{Step: wire.ImportStep_GIVE_UP, Timestamp: uint64(shared)}), "an earlier owner's")
		requireGone()
		require.Error(t, errorOf(primary.db.CommitImport(ctx, held)))
		schedules, err := primary.db.BackupSchedules(ctx)
		require.NoError(t, err)
		require.Empty(t, schedules)

		primary.powerCut()
		primary.promote(switching)
		time.Sleep(time.Minute) // Whatever mends imports or looks for fences has had its turn.
		requireGone()
		require.Equal(t, 300, primary.requireExact(byDepot))
		require.Equal(t, kept, primary.write(counted("kept")))
		require.Greater(t, primary.write(counted("lost")), lost)
		outcome, err := primary.db.TxnStatus(ctx, generated.ID())
		require.NoError(t, err)
		require.Equal(t, "aborted", fmt.Sprint(outcome.State))

		require.ErrorContains(t, errorOf(primary.db.Backup(ctx, standbyURL, waybill.BackupOptions{})), "new URL")
		end := primary.linkAt(thirdURL).End
		restored, err := primary.db.Restore(ctx, thirdURL, waybill.RestoreOptions{AsOf: end, IntoPrefix: []byte("~")})
		require.NoError(t, err)
		require.Equal(t, primary.fingerprint(end).Rows, restored.Rows)
	})
}

func TestRejoinRefusesWhatItCannotProve(t *testing.T) {
	onTwoSites(t, func(primary, site stage) {
		primary.fillRows("first")
		primary.link(waybill.BackupOptions{})
		site.requireNoRejoin(standbyURL, "neither")
		site.follow()
		site.requireNoRejoin(standbyURL, "a standby already")

		// A drill is no reason for the primary to give anything up.
		site.promote(waybill.PromoteOptions{Mode: waybill.Drill})
		site.linkAt(secondURL)
		primary.requireNoRejoin(secondURL, "drill")

		// Writes that were not saved are not given up.
		require.NoError(t, site.put("drilled"))
		_, _, err := site.tryRejoin(standbyURL, func() error { return errors.New("the disk is full") })
		require.ErrorContains(t, err, "the disk is full")
		require.NotContains(t, err.Error(), "unfence", "an old primary gets the same advice")
		require.ErrorIs(t, site.put("stopped"), waybill.ErrReadOnly)
		_, err = site.db.Rejoin(site.within(patience), standbyURL, waybill.RejoinOptions{Save: func(iter.Seq2[waybill.Event, error]) error { return nil }})
		require.ErrorContains(t, err, "has not read all")
		_, _, err = site.tryRejoin(standbyURL, func() error {
			return errors.Join(errorOf(site.db.Unfence(site.within(patience))), await(func() error { return site.put("unsaved") }))
		})
		require.ErrorContains(t, err, "may have taken writes")
		require.Len(t, site.rejoin(standbyURL), 2)

		// The primary's disks go back to before a write that its standby has.
		disks := primary.crashAll()
		primary.startAll()
		primary.requireServed("only in the standby")
		site.promote(switching)
		site.linkAt(thirdURL)
		site.requireNoRejoin(standbyURL, "is fenced")
		primary.crashAll()
		for i, m := range primary.machines {
			m.disk = disks[i].CrashClone(vfs.CrashCloneCfg{})
		}
		primary.startAll()
		primary.requireNoRejoin(thirdURL, "disks were put back")
	})
}

func TestFencedPrimaryKeepsTheSharedTimeAndReadsNoFullBackup(t *testing.T) {
	onTwoSites(t, func(primary, site stage) {
		past := primary.fillRows("first")
		primary.link(waybill.BackupOptions{})
		site.follow()
		shared := site.promote(switching)
		primary.link(waybill.BackupOptions{})
		time.Sleep(10 * time.Second)
		primary.set("history", "5s")
		time.Sleep(time.Minute) // A collector goes by the settings that it has read for so long.
		require.NoError(t, await(func() error {
			if _, err := primary.db.AsOf(past).Get(primary.within(patience), []byte("r/000")); !errors.Is(err, waybill.ErrNotCovered) {
				return errors.New("no history has been collected")
			}
			return nil
		}))
		require.NoError(t, site.put("before the first backup"))
		first := site.linkAt(secondURL)
		store, err := primary.blobs.Open(primary.within(patience), secondURL)
		require.NoError(t, err)
		catalog, err := archive.Load(primary.within(patience), store)
		require.NoError(t, err)
		var readFull atomic.Bool
		primary.blobs.SetFault(func(ctx context.Context, call blobtest.Call) error {
			if strings.Contains(call.Name, fmt.Sprint(catalog.Links()[0].Job)) {
				readFull.Store(true)
			}
			return primary.beforeBlob(ctx, call)
		})
		r, err := primary.db.Rejoin(primary.within(patience), secondURL, waybill.RejoinOptions{})
		require.NoError(t, err)
		require.Equal(t, shared, r.Shared)
		primary.awaitApplied(first.End)
		require.Equal(t, site.fingerprint(0), primary.fingerprint(0))
		require.False(t, readFull.Load())
	})
}

// N6.
func TestRejoinKeepsTheIndexesThatWereWhole(t *testing.T) {
	onTwoSites(t, func(a, b stage) {
		late := waybill.Index{Name: "late", Prefix: byDepot.Prefix, Fields: []string{"depot"}}
		jobOf := func(s stage) waybill.Job {
			indexes, err := s.db.Indexes(s.within(patience))
			require.NoError(t, err)
			job, err := s.db.Job(s.within(patience), indexes[0].Job)
			require.NoError(t, err)
			return job
		}
		requireAt := func(s stage, x waybill.Index, depot string, want int) {
			t.Helper()
			var found []string
			require.NoError(t, await(func() (err error) {
				found, err = s.lookUp(search{index: x, equals: []any{depot}})
				return err
			}))
			require.Len(t, found, want, "%s in %s", depot, x.Name)
		}
		a.createIndex(byDepot)
		a.ship(300, "Oslo", false)
		first := a.link(waybill.BackupOptions{})
		b.follow()
		b.awaitApplied(first.End)
		requireAt(b, byDepot, "Oslo", 300)

		for _, depot := range []string{"Bonn", "Graz"} {
			b.promote(waybill.PromoteOptions{Mode: waybill.Drill})
			require.NoError(t, await(func() error { return errorOf(b.db.CheckIndex(b.within(patience), byDepot.Name)) }))
			b.ship(200, "Riga", false)
			time.Sleep(time.Second)
			for range 6 { // Each node learns that the index is whole, and sweeps what it meets.
				requireAt(b, byDepot, "Oslo", 100)
				time.Sleep(time.Second)
			}
			if depot == "Bonn" {
				b.createIndex(late)
				a.createIndex(late)
			}
			a.ship(50, depot, false)
			end := a.link(waybill.BackupOptions{}).End
			b.rejoin(standbyURL)
			b.awaitApplied(end)
			for _, x := range []waybill.Index{byDepot, late} {
				requireAt(b, x, depot, 50)
				requireAt(b, x, "Oslo", 250)
				requireAt(b, x, "Riga", 0)
			}
			require.Contains(t, jobOf(b).Description, "after a rejoin")
			a.ship(50, "Oslo", false)
			b.awaitApplied(a.link(waybill.BackupOptions{}).End)
		}

		b.promote(switching)
		b.ship(10, "Kiel", false)
		end := b.linkAt(secondURL).End
		a.rejoin(secondURL)
		a.awaitApplied(end)
		requireAt(a, byDepot, "Kiel", 10)
		require.Contains(t, jobOf(a).Description, "after a rejoin")
		a.promote(switching)
		a.ship(5, "Lund", false)
		time.Sleep(5 * time.Second)
		require.Equal(t, [2]int{300, 300}, [2]int{a.requireExact(byDepot), a.requireExact(late)})
	})
}

func TestRejoinNeedsABackupOfAllKeysButNotTheOldStorage(t *testing.T) {
	onTwoSites(t, func(primary, site stage) {
		primary.fillRows("first")
		first := primary.link(waybill.BackupOptions{})
		site.follow()
		site.awaitApplied(first.End)
		primary.blobs.SetFault(func(ctx context.Context, call blobtest.Call) error {
			if strings.HasPrefix(call.Path, "backups/standby/") {
				<-ctx.Done()
				return blobtest.Unreachable()
			}
			return primary.beforeBlob(ctx, call)
		})
		_, err := primary.db.SetBackupSchedule(primary.within(patience), waybill.BackupSchedule{URL: thirdURL, Every: time.Second, FullEvery: time.Hour})
		require.NoError(t, err)
		require.NoError(t, primary.put("lost"))
		shared := site.promote(waybill.PromoteOptions{Mode: waybill.Unfenced, AsApplied: true})

		site.write(waybill.NewTxn().Delete([]byte("r/001")).Put([]byte("new"), nil))
		some := waybill.Prefix("r/")
		require.NoError(t, errorOf(site.db.Backup(site.within(patience), secondURL, waybill.BackupOptions{Span: &some})))
		primary.requireNoRejoin(secondURL, "does not go on")
		site.linkAt(fourthURL)
		began := time.Now()
		require.Len(t, primary.rejoin(fourthURL), 1)
		require.Less(t, time.Since(began), 30*time.Second)
		primary.requireFollows(site, fourthURL, shared)
		require.NoError(t, primary.awaitHealth())
	})
}
