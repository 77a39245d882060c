package sim

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/backups/blob/blobtest"
	"github.com/tallowmere/waybill/internal/backups/pack"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/probe"
	"github.com/tallowmere/waybill/internal/base/rows"
	"github.com/tallowmere/waybill/internal/base/span"
	"github.com/tallowmere/waybill/internal/cluster/policy"
	"github.com/tallowmere/waybill/internal/jobs/backup"
)

// onTwoSites runs a test with a primary whose links have many objects, and an empty second cluster.
func onTwoSites(t *testing.T, run func(primary, site stage)) {
	onPreparedStage(t, 3, func(s stage) {
		s.bare, s.limits.Backup = true, backup.Limits{Pack: pack.Limits{BlockBytes: 512, ObjectBytes: 2 << 10}}
	}, func(primary stage) {
		site := primary.secondSite(newDice(*stageSeed + 1<<32))
		defer site.close()
		run(primary, site)
	})
}

func (s stage) write(txn *waybill.Txn) waybill.Timestamp {
	result, err := s.db.Exec(s.within(patience), txn)
	require.NoError(s.t, err)
	return result.Timestamp
}

// fillRows writes 600 rows under "r/", or deletes them if the value is empty.
func (s stage) fillRows(value string) waybill.Timestamp {
	txn := waybill.NewTxn()
	for i := range 600 {
		if key := fmt.Appendf(nil, "r/%03d", i); value == "" {
			txn.Delete(key)
		} else {
			txn.Put(key, fmt.Appendf(nil, "%s %040d", value, i))
		}
	}
	return s.write(txn)
}

func (s stage) holdImportOf(key string) waybill.JobID {
	held, err := s.db.ImportRows(s.within(patience), func(yield func(waybill.Row, error) bool) {
		yield(waybill.Row{Key: []byte(key)}, nil)
	}, waybill.ImportOptions{Hold: true})
	require.NoError(s.t, err)
	return held.Job
}

// step sends one of the standby's steps, as an earlier owner of its job might.
func (s stage) step(part span.Span, step *wire.ImportStep) error {
	status, err := s.db.Standby(s.within(patience))
	require.NoError(s.t, err)
	step.Import = uint64(status.Job)
	return s.node(1).node.Load().KV().Router().Each(s.within(patience), part, 1,
		func(span.Span) *wire.Request { return &wire.Request{ImportStep: step} }, func(span.Span, *wire.Response) error { return nil })
}

func (s stage) mirror(key string, at waybill.Timestamp) error {
	row := rows.Entry{Key: keys.User([]byte(key)), Value: []byte("stray"), Timestamp: uint64(at)}
	return s.step(span.Key(row.Key), &wire.ImportStep{Step: wire.ImportStep_MIRROR, Timestamp: uint64(at), Block: rows.Append(nil, row)})
}

// cutOffStorage keeps the site from the blob server until mend is called.
func (s stage) cutOffStorage() (mend func()) {
	s.blobs.SetFault(func(context.Context, blobtest.Call) error { return blobtest.Unreachable() })
	return func() { s.blobs.SetFault(s.beforeBlob) }
}

func (s stage) promote(o waybill.PromoteOptions) waybill.Timestamp {
	at, err := s.db.PromoteStandby(s.within(patience), o)
	require.NoError(s.t, err)
	return at
}

type noGossip struct{}

func (noGossip) Policy() *wire.Policy { return nil }

// S1, S2, X6, X7.
func TestStandbyReadsItsPastRefusesWritesAndKnowsCallersIDs(t *testing.T) {
	onTwoSites(t, func(primary, site stage) {
		counted := func(id string) *waybill.Txn { return waybill.NewTxn().WithID(id).Add([]byte("count"), 1) }
		primary.fillRows("first")
		loaded := primary.write(counted("loaded"))
		first := primary.link(waybill.BackupOptions{}).End
		site.follow()
		site.awaitApplied(first)
		second, followed := primary.fillRows("second"), primary.write(counted("followed"))
		primary.fillRows("")
		_, err := policy.Update(primary.within(patience), primary.node(1).node.Load().KV(), noGossip{}, func(p *wire.Policy) error {
			p.Revocations = append(p.Revocations, &api.Revocation{Serial: "5eed", Name: "billing"}) // The command needs TLS.
			return nil
		})
		require.NoError(t, err)
		last := primary.link(waybill.BackupOptions{})
		primary.write(counted("lost"))
		site.awaitApplied(last.End)
		revoked, err := site.db.Revocations(site.within(patience))
		require.NoError(t, err)
		require.Equal(t, []waybill.Revocation{{Serial: "5eed", Name: "billing"}}, revoked)

		for _, at := range []waybill.Timestamp{first, second - 1, second, last.End} {
			require.Equal(t, primary.fingerprint(at), site.fingerprint(at))
		}
		history, err := rowsOf(site.db.History(site.within(patience), []byte("r/007")))
		require.NoError(t, err)
		want, _ := rowsOf(primary.db.History(primary.within(patience), []byte("r/007")))
		require.Equal(t, want, history)
		for _, at := range []waybill.Timestamp{first - 1, last.End + 1} {
			_, err := site.db.AsOf(at).Get(site.within(patience), []byte("count"))
			require.ErrorIs(t, err, waybill.ErrNotCovered)
		}
		now, err := site.db.Now(site.within(patience))
		require.NoError(t, err)
		require.Equal(t, last.End, now)
		// Where ranges are many or slow, a client asks a node instead.
		conn, err := site.node(1).node.Load().KV().Router().Conn(site.within(patience), site.node(2).node.Load().Store())
		require.NoError(t, err)
		settled, err := wire.NewRoutingClient(conn).Now(site.within(patience), &wire.NowRequest{})
		require.NoError(t, err)
		require.EqualValues(t, last.End, settled.Timestamp)

		require.ErrorIs(t, site.put("r/000"), waybill.ErrReadOnly)
		_, err = site.db.TxnStatus(site.within(patience), "lost")
		require.ErrorIs(t, err, waybill.ErrReadOnly)
		_, err = site.db.Purge(site.within(patience), waybill.Prefix("count"), waybill.PurgeOptions{})
		require.ErrorIs(t, err, waybill.ErrReadOnly)
		_, err = site.db.Restore(site.within(patience), standbyURL, waybill.RestoreOptions{AsOf: waybill.Latest, IntoPrefix: []byte("copy/")})
		require.ErrorIs(t, err, waybill.ErrReadOnly)
		_, err = site.db.Backup(site.within(patience), backupURL, waybill.BackupOptions{})
		require.ErrorIs(t, err, waybill.ErrReadOnly)
		require.Contains(t, strings.Join(site.status().Notes, " "), "is a standby of "+standbyURL)

		_, err = site.db.PromoteStandby(site.within(patience), waybill.PromoteOptions{Mode: waybill.Drill, Expect: []string{strings.Repeat("0", 64)}})
		require.ErrorIs(t, err, waybill.ErrDamaged)
		require.Equal(t, last.End, site.promote(waybill.PromoteOptions{Mode: waybill.Drill, Expect: []string{last.Head}}))
		require.Equal(t, last.End, site.promote(waybill.PromoteOptions{Mode: waybill.Drill}), "a repeat")
		require.Equal(t, loaded, site.write(counted("loaded")))
		require.Equal(t, followed, site.write(counted("followed")))
		outcome, err := site.db.TxnStatus(site.within(patience), "lost")
		require.NoError(t, err)
		require.Equal(t, waybill.TxnUnknown, outcome.State)
		require.Greater(t, outcome.KnownSince, last.End)
		site.requireTookOver(primary, last.End)

		link, err := site.db.Backup(site.within(patience), backupURL, waybill.BackupOptions{})
		require.NoError(t, err)
		restored, err := primary.db.Restore(primary.within(patience), backupURL, waybill.RestoreOptions{AsOf: link.End, DryRun: true, IntoPrefix: []byte("back/")})
		require.NoError(t, err)
		require.Equal(t, site.fingerprint(link.End).Rows, restored.Rows)
	})
}

// S3, S5, P6.
func TestPromotionLeavesNoHalfOfALinkAndNoUndecidedImport(t *testing.T) {
	onTwoSites(t, func(primary, site stage) {
		primary.fillRows("first")
		aborted, late := primary.holdImportOf("aborted"), primary.holdImportOf("late")
		primary.link(waybill.BackupOptions{})
		site.follow()
		require.NoError(t, primary.db.AbortImport(primary.within(patience), aborted))
		primary.holdImportOf("undecided")
		applied := primary.link(waybill.BackupOptions{}).End
		site.awaitApplied(applied)
		want := site.fingerprint(0)
		require.EqualValues(t, 600, want.Rows)
		for range 1500 { // so that the row is cached
			_, err := site.db.Get(site.within(patience), []byte("r/000"))
			require.NoError(t, err)
		}

		// The next link's versions reach the ranges, as from an owner that then died, and the storage fails.
		site.cutOffStorage()
		_, err := primary.db.CommitImport(primary.within(patience), late)
		require.NoError(t, err)
		primary.fillRows("")
		primary.write(waybill.NewTxn().Put([]byte("r/000"), []byte("second")))
		next := primary.link(waybill.BackupOptions{})
		var half []byte
		for e, err := range primary.db.Changes(primary.within(patience), everything, applied, next.End) {
			require.NoError(t, err)
			if e.Resolved == 0 {
				half = rows.Append(half, rows.Entry{Key: keys.User(e.Key), Value: e.Value, Timestamp: uint64(e.Timestamp), Deleted: e.Deleted})
			}
		}
		require.NoError(t, site.step(keys.Users, &wire.ImportStep{Step: wire.ImportStep_MIRROR, Timestamp: uint64(next.End), Block: half}))
		time.Sleep(time.Second)
		require.Equal(t, want, site.fingerprint(0))
		require.Equal(t, applied, site.promote(waybill.PromoteOptions{Mode: waybill.Drill, AsApplied: true}))
		require.Positive(t, probe.Counts()["standby_removed_half_applied_versions"])
		value, err := site.db.Get(site.within(patience), []byte("r/000"))
		require.NoError(t, err)
		require.Contains(t, string(value), "first")

		// Nothing that an earlier owner sends late has any effect.
		require.ErrorIs(t, site.mirror("stray", next.End), waybill.ErrRefused)
		require.ErrorIs(t, site.step(keys.Users, &wire.ImportStep{Step: wire.ImportStep_FOLLOW}), waybill.ErrRefused)
		site.requireTookOver(primary, applied)
		require.NoError(t, site.step(keys.Users, &wire.ImportStep{Step: wire.ImportStep_REWIND, Timestamp: uint64(applied)}))
		require.EqualValues(t, 601, site.fingerprint(0).Rows)
	})
}

// S3, S4.
func TestStandbyGoesByIntroductions(t *testing.T) {
	onTwoSites(t, func(primary, site stage) {
		primary.fillRows("first")
		primary.write(waybill.NewTxn().Put([]byte("wider"), []byte("old")))
		first := primary.link(waybill.BackupOptions{Span: new(waybill.Prefix("r/"))}).End
		site.follow()
		site.awaitApplied(first)
		require.NoError(t, site.mirror("r/past", first))
		require.EqualValues(t, 600, site.fingerprint(0).Rows, "what is complete stays as it is")
		atFirst := site.scanned()

		// The standby gets a row that the primary never had, as from a link with an aborted import's row.
		require.NoError(t, site.mirror("r/stray", first+1))
		primary.write(waybill.NewTxn().Delete([]byte("r/001")))
		second := primary.link(waybill.BackupOptions{}).End
		site.awaitApplied(second)
		require.EqualValues(t, 600, site.fingerprint(0).Rows)

		primary.write(waybill.NewTxn().Delete([]byte("r/002")))
		third := primary.link(waybill.BackupOptions{Full: true}).End
		site.awaitApplied(third)
		require.Equal(t, primary.fingerprint(third), site.fingerprint(0))
		kept, err := site.db.AsOf(first).Fingerprint(site.within(patience), waybill.Prefix("r/"))
		require.NoError(t, err)
		require.EqualValues(t, 600, kept.Rows, "its own versions stay")
		var changed []string
		for event, err := range site.db.Feed(site.within(patience), everything, waybill.FeedOptions{Cursor: atFirst, Until: third}) {
			require.NoError(t, err)
			if event.Resolved == 0 {
				changed = append(changed, string(event.Key))
			}
		}
		require.Equal(t, []string{"r/001", "r/002", "r/stray", "r/stray", "wider"}, changed)
	})
}

// X6.
func TestStandbyEndsTheOutcomesThatARestoreOfThePrimaryEnds(t *testing.T) {
	onTwoSites(t, func(primary, site stage) {
		undone := waybill.NewTxn().WithID("undone").Put([]byte("k"), []byte("v"))
		empty := primary.link(waybill.BackupOptions{}).End
		site.follow()
		primary.write(undone)
		primary.write(waybill.NewTxn().Delete([]byte("k")))
		site.awaitApplied(primary.link(waybill.BackupOptions{}).End)
		restored, err := primary.db.Restore(primary.within(patience), standbyURL, waybill.RestoreOptions{AsOf: empty})
		require.NoError(t, err)
		site.awaitApplied(primary.link(waybill.BackupOptions{}).End)
		outcomesAt := func(at waybill.Timestamp) (n int) {
			page, err := site.node(1).node.Load().KV().Router().Do(site.within(patience),
				&wire.Request{Key: keys.Txn("undone"), Get: &wire.Get{Timestamp: uint64(at)}})
			require.NoError(t, err)
			if len(page.Rows) > 0 && !page.Rows[0].Deleted {
				n++
			}
			return n
		}
		require.Equal(t, 1, outcomesAt(restored.Timestamp-1))
		require.Zero(t, outcomesAt(restored.Timestamp), "the primary's job deletes it only later")
	})
}

// S6, S7, B9.
func TestStandbyStopsAtDamageAndGoesOnThroughExpiries(t *testing.T) {
	onTwoSites(t, func(primary, site stage) {
		site.set("history", "2s")
		primary.fillRows("first")
		first := primary.link(waybill.BackupOptions{}).End
		site.follow()
		site.awaitApplied(first)

		mend := site.cutOffStorage()
		time.Sleep(time.Second)
		primary.fillRows("second")
		good := primary.link(waybill.BackupOptions{}).End
		before := primary.objects()
		primary.fillRows("third")
		primary.link(waybill.BackupOptions{})
		store, err := primary.blobs.Open(primary.within(patience), standbyURL)
		require.NoError(t, err)
		var victim string
		for name := range primary.objects() {
			if _, old := before[name]; !old && strings.HasSuffix(name, ".pack") {
				victim = max(victim, name)
			}
		}
		_, err = site.db.PromoteStandby(site.within(patience), waybill.PromoteOptions{Mode: waybill.Drill})
		require.ErrorIs(t, err, waybill.ErrRefused, "the end cannot be read")
		content := primary.objects()[victim]
		require.NoError(t, store.Put(primary.within(patience), victim, make([]byte, len(content))))
		mend()
		status := site.awaitStandby(func(s waybill.StandbyStatus) bool { return api.HasCode(s.Problem, api.Code_DAMAGED) })
		require.Equal(t, good, status.Applied)
		site.requireProblem("The standby cannot go on")
		_, err = site.db.PromoteStandby(site.within(patience), waybill.PromoteOptions{Mode: waybill.Drill})
		require.ErrorIs(t, err, waybill.ErrRefused)
		time.Sleep(30 * time.Second)
		require.Equal(t, primary.fingerprint(good), site.fingerprint(good), "however far it lies behind the history")

		// While it is cut off, the damage is mended, and an expiry gives up all that it has yet to read.
		mend = site.cutOffStorage()
		time.Sleep(time.Second)
		require.NoError(t, store.Put(primary.within(patience), victim, content))
		primary.fillRows("")
		primary.link(waybill.BackupOptions{})
		primary.link(waybill.BackupOptions{Full: true})
		primary.fillRows("fourth")
		last := primary.link(waybill.BackupOptions{}).End
		_, err = primary.db.ExpireBackup(primary.within(patience), standbyURL, waybill.ExpireOptions{Before: last, Apply: true})
		require.NoError(t, err)
		mend()
		require.Equal(t, last, site.promote(waybill.PromoteOptions{Mode: waybill.Drill}))
		site.requireTookOver(primary, last)
		require.Empty(t, site.status().Problems)
	})
}

func (s stage) objects() map[string][]byte {
	store, err := s.blobs.Open(s.within(patience), standbyURL)
	require.NoError(s.t, err)
	all := map[string][]byte{}
	for object, err := range store.List(s.within(patience), "") {
		require.NoError(s.t, err)
		all[object.Name], _ = store.Get(s.within(patience), object.Name) // A pin may go meanwhile.
	}
	return all
}

// S7.
func TestStandbyStopsWhereThePrimaryLostHistory(t *testing.T) {
	onTwoSites(t, func(primary, site stage) {
		primary.fillRows("first")
		primary.link(waybill.BackupOptions{})
		site.follow()
		disks := primary.copyDisks().Load()
		primary.fillRows("lost")
		lost := primary.link(waybill.BackupOptions{}).End
		site.awaitApplied(lost)
		want := primary.fingerprint(lost)
		for _, m := range primary.machines {
			m.crash()
		}
		for _, m := range primary.machines {
			m.disk = (*disks)[m]
			m.start(0)
		}
		require.NoError(t, primary.awaitPutBack())
		require.NoError(t, primary.put("after the loss"))
		primary.link(waybill.BackupOptions{Full: true})
		status := site.awaitStandby(func(s waybill.StandbyStatus) bool { return s.Problem != nil })
		require.ErrorContains(t, status.Problem, "lost writes")
		require.Equal(t, lost, site.promote(waybill.PromoteOptions{Mode: waybill.Drill, AsApplied: true}))
		require.Equal(t, want, site.fingerprint(0))
	})
}

// S1.
func TestOnlyAnEmptyClusterBecomesAStandby(t *testing.T) {
	onTwoSites(t, func(primary, site stage) {
		start := func(s stage) error {
			_, err := s.db.StartStandby(s.within(patience), standbyURL)
			return err
		}
		require.ErrorIs(t, start(site), waybill.ErrNotCovered, "there is no backup")
		primary.fillRows("first")
		primary.link(waybill.BackupOptions{})
		require.ErrorIs(t, start(primary), waybill.ErrAlreadyExists)
		primary.fillRows("")
		require.ErrorIs(t, start(primary), waybill.ErrAlreadyExists, "its deletions would hide the chain's rows")
		require.NoError(t, primary.put("still writable"))
		_, err := primary.db.Standby(primary.within(patience))
		require.ErrorIs(t, err, waybill.ErrNotFound)

		require.NoError(t, start(site))
		require.ErrorIs(t, start(site), waybill.ErrAlreadyExists)
		status := site.awaitStandby(func(s waybill.StandbyStatus) bool { return s.Applied != 0 })
		_, _ = site.db.CancelJob(site.within(5*time.Second), status.Job)
		require.ErrorIs(t, site.put("k"), waybill.ErrReadOnly, "only a promotion ends it")
		site.awaitApplied(primary.link(waybill.BackupOptions{}).End)
	})
}
