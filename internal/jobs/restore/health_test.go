package restore_test

import (
	"context"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/internal/backups/archive"
	"github.com/tallowmere/waybill/internal/backups/blob/blobtest"
	"github.com/tallowmere/waybill/internal/backups/blob/s3test"
	"github.com/tallowmere/waybill/internal/backups/chain"
)

func (c *cluster) schedule(s waybill.BackupSchedule) {
	s.URL = chainURL
	_, err := c.db.SetBackupSchedule(c.t.Context(), s)
	require.NoError(c.t, err)
}

func (c *cluster) health() (problems, notes string) {
	status, err := c.db.Status(c.t.Context())
	require.NoError(c.t, err)
	return strings.Join(status.Problems, "\n"), strings.Join(status.Notes, "\n")
}

func (c *cluster) awaitProblem(want string) {
	c.eventually("the problem "+want, func() bool {
		problems, _ := c.health()
		return strings.Contains(problems, want) && (want == "") == (problems == "")
	})
}

// requireLatest passes over the copies that earlier restores made, which a schedule may have backed up.
func (c *cluster) requireLatest() {
	rows := c.restored(chainURL, waybill.Latest)
	maps.DeleteFunc(rows, func(key, _ string) bool { return strings.HasPrefix(key, "~") })
	require.Equal(c.t, c.record, rows)
}

func (c *cluster) remove(names ...string) {
	for _, name := range names {
		require.NoError(c.t, c.store(chainURL).Delete(c.t.Context(), name))
	}
}

func TestNarrowFullBackupNeverNarrowsASchedule(t *testing.T) {
	c := seeded(t, 1)
	c.write(state{"other": "outside the prefix"})
	c.schedule(waybill.BackupSchedule{Every: time.Second, FullEvery: 2 * time.Second})
	c.eventually("a first backup", func() bool { return len(c.catalog()) > 0 })
	manual, err := c.db.Backup(t.Context(), chainURL, waybill.BackupOptions{Full: true, Span: new(waybill.Prefix("k/"))})
	require.NoError(t, err)
	c.requireLatest()
	c.eventually("the next chain", func() bool { return c.catalog().Has(chain.ID{Chain: manual.Chain + 1}) })
	c.requireLatest()
	require.Len(t, c.catalog().Windows(nil), 1)
}

func TestNarrowChainNeitherPassesForTheWholeBackupNorLetsItExpire(t *testing.T) {
	c := seeded(t, 1)
	c.write(state{"other": "outside the prefix"})
	whole := c.at("the wide chain's end", c.backUp().End)
	_, err := c.db.Backup(t.Context(), chainURL, waybill.BackupOptions{Full: true, Span: new(waybill.Prefix("k/"))})
	require.NoError(t, err)
	_, err = c.db.Restore(t.Context(), chainURL, waybill.RestoreOptions{AsOf: waybill.Latest, IntoPrefix: []byte("~")})
	require.ErrorIs(t, err, waybill.ErrNotCovered)
	require.ErrorContains(t, err, `it covers the keys from "k/"`)
	_, notes := c.health()
	require.Contains(t, notes, `has only the keys from "k/"`)

	expire := func() []uint32 {
		x, err := c.db.ExpireBackup(t.Context(), chainURL, waybill.ExpireOptions{Before: c.now("").at, Apply: true})
		require.NoError(t, err)
		return x.Chains
	}
	require.Empty(t, expire())
	c.requireRestores(whole)

	c.schedule(waybill.BackupSchedule{Every: time.Hour, FullEvery: time.Hour})
	c.eventually("a link of all keys", func() bool { return c.catalog().Has(chain.ID{Chain: 2, Link: 1}) })
	c.eventually("the expiry of the first chain", func() bool { return slices.Equal(expire(), []uint32{1}) })
	require.Equal(t, "outside the prefix", c.restored(chainURL, waybill.Latest)["other"])
}

func TestLostLastLinksAreNoticed(t *testing.T) {
	t.Parallel()
	for _, compacted := range []bool{false, true} {
		c := start(t, 1, s3test.Start(t))
		var links []waybill.Link
		var moments []moment
		for _, key := range []string{"a", "b", "c", "d"} {
			c.write(state{key: "v"})
			links, moments = append(links, c.backUp()), append(moments, c.now(key))
		}
		if compacted {
			_, err := c.db.CompactBackup(t.Context(), chainURL)
			require.NoError(t, err)
		}
		hash := c.catalog()[0].Last().Hash
		for link := uint32(2); link <= 3; link++ {
			c.remove(chain.ID{Chain: 1, Link: link}.ManifestName(), chain.ID{Chain: 1, Link: link}.HeadName())
		}

		head, err := c.db.BackupHead(t.Context(), chainURL)
		require.NoError(t, err)
		require.Equal(t, links[3].Head, head)
		_, err = archive.Verify(t.Context(), c.store(chainURL), hash)
		require.ErrorIs(t, err, waybill.ErrDamaged)
		_, err = archive.Verify(t.Context(), c.store(chainURL))
		require.Equal(t, compacted, err != nil, "a merged link names them: %v", err)
		problems, _ := c.health()
		require.Contains(t, problems, "is damaged")
		_, err = c.db.Restore(t.Context(), chainURL, waybill.RestoreOptions{AsOf: waybill.Latest, IntoPrefix: []byte("~")})
		require.ErrorIs(t, err, waybill.ErrDamaged)
		_, err = c.db.Backup(t.Context(), chainURL, waybill.BackupOptions{})
		require.ErrorIs(t, err, waybill.ErrDamaged)

		c.schedule(waybill.BackupSchedule{Every: time.Hour, FullEvery: time.Hour})
		c.awaitProblem("")
		require.Len(t, c.catalog().Windows(nil), 1)
		c.requireRestores(moments...)
	}
}

func TestBackupsFindALostOrChangedObjectAndAScheduleReplacesItsChain(t *testing.T) {
	for name, spoil := range map[string]func(data []byte) []byte{
		"lost":    func([]byte) []byte { return nil },
		"cut off": func(data []byte) []byte { return data[:len(data)-1] },
		"changed": func(data []byte) []byte { return append([]byte{^data[0]}, data[1:]...) },
	} {
		t.Run(name, func(t *testing.T) {
			c := seeded(t, 1)
			c.backUp()
			c.write(state{"k/000": "in the damaged link"})
			inside := c.now("inside the damaged link")
			c.backUp()
			object := c.catalog()[0].Last().Root[0].Object
			data, err := c.store(chainURL).Get(t.Context(), object)
			require.NoError(t, err)
			c.remove(object)
			if spoil(data) != nil {
				require.NoError(t, c.store(chainURL).Put(t.Context(), object, spoil(data)))
			}

			c.eventually("a backup that fails", func() bool {
				_, err = c.db.Backup(t.Context(), chainURL, waybill.BackupOptions{})
				return err != nil
			})
			require.ErrorIs(t, err, waybill.ErrDamaged)
			c.awaitProblem("link 1 of chain 1 is damaged")
			c.schedule(waybill.BackupSchedule{Every: time.Hour, FullEvery: time.Hour})
			c.awaitProblem("")
			_, notes := c.health()
			require.Contains(t, notes, "was started because link 1 of chain 1 is damaged")
			c.requireRestores(inside)
			c.requireLatest()
		})
	}
}

func TestLostEarlierManifestIsAProblemOnceABackupHasMetIt(t *testing.T) {
	c := seeded(t, 1)
	for range 3 {
		c.backUp()
	}
	name := chain.ID{Chain: 1, Link: 1}.ManifestName()
	manifest, err := c.store(chainURL).Get(t.Context(), name)
	require.NoError(t, err)
	c.remove(name)
	_, err = c.db.Backup(t.Context(), chainURL, waybill.BackupOptions{})
	require.ErrorIs(t, err, waybill.ErrDamaged)
	problems, _ := c.health()
	require.Contains(t, problems, "is damaged")

	require.NoError(t, c.store(chainURL).Put(t.Context(), name, manifest))
	c.backUp()
	c.awaitProblem("")
}

func TestFailingScheduleIsAProblemUntilABackupSucceeds(t *testing.T) {
	c := seeded(t, 1)
	c.schedule(waybill.BackupSchedule{Every: time.Second, FullEvery: time.Hour})
	c.eventually("a first backup", func() bool { return len(c.catalog()) > 0 })
	c.blobs.SetFault(func(context.Context, blobtest.Call) error { return waybill.ErrPermissionDenied })
	c.awaitProblem("are failing")
	for range 20 {
		time.Sleep(100 * time.Millisecond)
		problems, _ := c.health()
		require.Contains(t, problems, "are failing", "also while the next backup runs")
	}
	c.blobs.SetFault(nil)
	c.awaitProblem("")
}

func TestChainStaysOnTimeWhileItsSuccessorsFullBackupIsMade(t *testing.T) {
	c := seeded(t, 1)
	c.backUp()
	slow := c.gate(1, func(call blobtest.Call) bool {
		return call.Op == blobtest.OpPutIfAbsent && call.Name == chain.ID{Chain: 2}.ManifestName()
	})
	c.schedule(waybill.BackupSchedule{Every: time.Second, FullEvery: time.Nanosecond})
	slow.await(t)
	c.write(state{"k/000": "during the full backup"})
	during := c.now("during the full backup")
	c.eventually("a link of the old chain", func() bool { return c.catalog()[0].Last().End >= uint64(during.at) })
	c.requireRestores(during)

	c.schedule(waybill.BackupSchedule{Every: time.Second, FullEvery: time.Hour})
	slow.open()
	c.eventually("the new chain", func() bool { return c.catalog().Has(chain.ID{Chain: 2, Link: 2}) })
	require.Len(t, c.catalog(), 2)
	require.Len(t, c.catalog().Windows(nil), 1)
	c.requireRestores(during)
	c.requireLatest()
}
