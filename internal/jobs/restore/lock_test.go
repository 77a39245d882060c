package restore_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/backups/blob"
	"github.com/tallowmere/waybill/internal/backups/blob/blobtest"
	"github.com/tallowmere/waybill/internal/backups/chain"
	"github.com/tallowmere/waybill/internal/node/server"
)

// lockEvery sets a schedule whose next backup is far off, and waits for its first.
func (c *cluster) lockEvery(lock time.Duration) {
	since := c.now("").at
	c.schedule(waybill.BackupSchedule{Every: time.Hour, FullEvery: time.Hour, Lock: lock})
	c.eventually("the schedule's first backup", func() bool {
		schedules, err := c.db.BackupSchedules(c.t.Context())
		return err == nil && schedules[0].Covered > since && schedules[0].Last != nil && schedules[0].Last.State == waybill.JobSucceeded
	})
}

// requireLocked checks all files that the chains' times need.
func (c *cluster) requireLocked(until time.Time) {
	names := slices.Concat([]string{chain.OwnerName}, c.objects(chain.HeadsPrefix), c.objects(chain.LinksPrefix), c.objects(chain.JoinedPrefix), c.objects(chain.ObjectsPrefix))
	retentions, err := c.store(chainURL).Retentions(c.t.Context(), names...)
	require.NoError(c.t, err)
	for i, r := range retentions {
		require.False(c.t, r.LockedUntil.Before(until), names[i])
	}
}

func TestEachBackupLocksAllThatItsTimesNeed(t *testing.T) {
	blobs := blobtest.NewMemory().Faulty
	c := start(t, 1, blobs, func(cfg *server.Config) { cfg.Limits.Backup.MaxLinks = 66 })
	c.write(numbered("k/", 50, 1, "before any lock"))
	c.backUp()
	c.lockEvery(24 * time.Hour)
	c.requireLocked(time.Now().Add(24 * time.Hour))

	var locks atomic.Int32
	blobs.SetFault(func(_ context.Context, call blobtest.Call) error {
		if call.Op == blobtest.OpLock && call.Applied && strings.HasPrefix(call.Name, chain.LinksPrefix) {
			locks.Add(1)
		}
		return nil
	})
	for range 66 {
		c.write(state{"k/000": time.Now().String()})
		c.backUp()
	}
	require.EqualValues(t, 66, locks.Load(), "each link is locked once")
	_, err := c.db.CompactBackup(t.Context(), chainURL)
	require.NoError(t, err)
	require.NotEmpty(t, c.objects(chain.JoinedPrefix))
	c.backUp()
	joined := c.catalog()[0].Links[1]
	for _, name := range append(c.objects(joined.Writers[0]), joined.Name()) {
		require.True(t, must(c.store(chainURL).Retentions(t.Context(), name))[0].Locked(), name)
	}

	c.lockEvery(48 * time.Hour)
	for _, l := range c.catalog()[0].Links {
		require.Greater(t, time.Until(must(c.store(chainURL).Retentions(t.Context(), l.Name()))[0].LockedUntil), 48*time.Hour, "a longer lock")
	}
	_, err = c.db.Backup(t.Context(), chainURL, waybill.BackupOptions{Full: true})
	require.NoError(t, err)
	expired, err := c.db.ExpireBackup(t.Context(), chainURL, waybill.ExpireOptions{Before: c.backUp().End, Apply: true})
	require.NoError(t, err)
	require.Empty(t, expired.Chains)
	require.Len(t, c.catalog(), 2)
}

// Bug 4080. No backup follows in the chain.
func TestCompactionLocksItsJoinedLinksUntilTheirChainsDate(t *testing.T) {
	c := start(t, 1, blobtest.NewMemory().Faulty, func(cfg *server.Config) { cfg.Limits.Backup.MaxLinks = 66 })
	c.lockEvery(24 * time.Hour)
	c.extend(66)
	must(c.db.CompactBackup(t.Context(), chainURL))
	store, links := c.store(chainURL), c.catalog()[0].Links
	joined := links[1]
	require.True(t, joined.IsJoined())
	date := must(store.Retentions(t.Context(), links[0].Name()))[0].LockedUntil
	for _, name := range append(c.objects(joined.Writers[0]), joined.Name()) {
		require.Equal(t, date, must(store.Retentions(t.Context(), name))[0].LockedUntil, name)
	}
}

// Bug 4080.
func TestScheduleMayLockForAsLongAsTheBucketsDefaultRetention(t *testing.T) {
	const byDefault = 90 * 24 * time.Hour
	governed := func(cfg *server.Config) {
		open := cfg.Blobs
		cfg.Blobs = func(ctx context.Context, url string) (blob.Store, error) {
			store, err := open(ctx, url)
			return governedStore{store, time.Now().Add(byDefault)}, err
		}
	}
	c := start(t, 1, blobtest.NewMemory().Faulty, governed)
	_, err := c.db.SetBackupSchedule(t.Context(), waybill.BackupSchedule{URL: chainURL, Every: time.Hour, FullEvery: time.Hour, Lock: byDefault / 2})
	require.ErrorContains(t, err, "governance")
	c.lockEvery(byDefault)
	c.requireLocked(time.Now().Add(byDefault))
}

// governedStore has a lock in governance mode on every file.
type governedStore struct {
	blob.Store
	until time.Time
}

func (s governedStore) Lock(ctx context.Context, until time.Time, names ...string) error {
	if until.Before(s.until) {
		return fmt.Errorf("%w: %w", blob.ErrGoverned, api.Errorf(api.Code_REFUSED, "the object is protected"))
	}
	return s.Store.Lock(ctx, until, names...)
}

func TestBackupThatCannotLockFailsAndTheNextMakesUpForIt(t *testing.T) {
	blobs := blobtest.NewMemory().Faulty
	c := start(t, 1, blobs)
	c.lockEvery(time.Hour)
	blobs.SetFault(func(_ context.Context, call blobtest.Call) error {
		if call.Op == blobtest.OpLock && strings.HasSuffix(call.Name, ".pack") {
			return api.Errorf(api.Code_PERMISSION_DENIED, "no right to lock")
		}
		return nil
	})
	c.write(numbered("k/", 50, 1, "a value of some length"))
	_, err := c.db.Backup(t.Context(), chainURL, waybill.BackupOptions{})
	require.ErrorContains(t, err, "locking the backup")
	blobs.SetFault(nil)
	c.backUp()
	c.requireLocked(time.Now().Add(time.Hour))
}

// U3.
func TestLockIsRefusedUntilTheUpgradeIsFinished(t *testing.T) {
	var old atomic.Bool
	c := start(t, 1, blobtest.NewMemory().Faulty, lastRelease(&old))
	_, err := c.db.SetBackupSchedule(t.Context(), waybill.BackupSchedule{URL: chainURL, Every: time.Hour, FullEvery: time.Hour, Lock: time.Hour})
	require.ErrorIs(t, err, waybill.ErrRefused)
}
