package restore_test

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/backups/archive"
	"github.com/tallowmere/waybill/internal/backups/blob/blobtest"
	"github.com/tallowmere/waybill/internal/backups/blob/s3test"
	"github.com/tallowmere/waybill/internal/backups/chain"
	"github.com/tallowmere/waybill/internal/node/server"
)

// longChain makes more links than a chain may keep, and returns a moment inside every tenth.
func longChain(t *testing.T, keepJoined time.Duration) (c *cluster, moments []moment) {
	t.Parallel()
	c = start(t, 1, blobtest.NewFaulty(blobtest.NewMemory().Open), func(cfg *server.Config) {
		cfg.Limits.Backup.MaxLinks, cfg.Limits.Backup.KeepJoined = 20, keepJoined
	})
	for i := range 66 {
		c.write(state{fmt.Sprint("k/", i%7): fmt.Sprint("link ", i), fmt.Sprint("k/", (i+3)%7): ""})
		if i%10 == 0 {
			moments = append(moments, c.now(fmt.Sprint("inside link ", i)))
			c.write(state{fmt.Sprint("k/", i%7): "overwritten in the same link"})
		}
		c.backUp()
	}
	return c, moments
}

// B12.
func TestScheduleJoinsALongChainAndKeepsEveryMoment(t *testing.T) {
	c, moments := longChain(t, time.Nanosecond)
	swallowed := c.catalog()[0].Links[30].Hash
	c.schedule(waybill.BackupSchedule{Every: time.Second, FullEvery: time.Hour})
	c.eventually("the deletion of the joined links", func() bool { return len(c.objects(chain.HeadsPrefix)) < 20 && len(c.objects(chain.LinksPrefix)) < 20 })
	_, err := c.db.RemoveBackupSchedule(t.Context(), chainURL)
	require.NoError(t, err)
	require.Equal(t, chain.Run{First: 1, Last: 64}, c.catalog()[0].Links[1].Run())
	c.eventually("the last job's end", func() bool { _, notes := c.health(); return !strings.Contains(notes, "is running") })
	c.requireNoWaste()
	_, err = archive.Verify(t.Context(), c.store(chainURL), swallowed)
	require.NoError(t, err)
	require.EqualValues(t, 1, c.backUp().Chain)
	c.requireRestores(moments...)

	c.remove(c.catalog()[0].Links[1].Name())
	require.Error(t, c.catalog()[0].Damage)
}

func TestJoinedLinksStayForTheirReaders(t *testing.T) {
	for name, keepJoined := range map[string]time.Duration{"for a while": time.Hour, "while pinned": time.Nanosecond} {
		t.Run(name, func(t *testing.T) {
			c, moments := longChain(t, keepJoined)
			store := c.store(chainURL)
			plan, err := c.catalog().Plan(uint64(moments[3].at), nil)
			require.NoError(t, err)
			if keepJoined < time.Second {
				stop, err := archive.Pin(t.Context(), store, 1, chain.ID{Chain: 1}, uint64(moments[0].at))
				defer stop()
				require.NoError(t, err)
			}
			result, err := c.db.CompactBackup(t.Context(), chainURL)
			require.NoError(t, err)
			require.Equal(t, 64, result.Joined)
			require.NoError(t, archive.ReadAll(t.Context(), store, plan))
			c.requireRestores(moments...)
		})
	}
}

func TestScheduleExpiresWhatItNeedNotKeep(t *testing.T) {
	t.Parallel()
	for name, fullEvery := range map[string]time.Duration{"whole chains": time.Second, "early links": time.Hour} {
		t.Run(name, func(t *testing.T) {
			c := seeded(t, 1)
			const keep = 2 * time.Second
			first := c.backUp()
			c.schedule(waybill.BackupSchedule{Every: time.Second, FullEvery: fullEvery, Keep: keep})
			c.eventually("an expiry", func() bool {
				windows := c.catalog().Windows(nil)
				require.Len(t, windows, 1)
				expired := waybill.Timestamp(windows[0].Start) > first.End
				require.True(t, !expired || time.Since(waybill.Timestamp(windows[0].Start).Time()) >= keep, "a time that must be kept is gone")
				return expired
			})
			c.awaitProblem("")
			c.requireLatest()
		})
	}
}

func TestScheduleKeepsTheRecordsOfItsLastJobsOnly(t *testing.T) {
	c := seeded(t, 1)
	every := waybill.BackupSchedule{Every: time.Hour, FullEvery: time.Hour}
	for link := range uint32(36) {
		c.schedule(every) // which is due at once
		c.eventually("the next link", func() bool { return c.catalog().Has(chain.ID{Chain: 1, Link: link}) })
	}
	jobs, err := c.db.Jobs(t.Context())
	require.NoError(t, err)
	require.Len(t, jobs, 33)
}

func TestExpiryMakesRoomOnFullStorage(t *testing.T) {
	c := seeded(t, 1)
	c.backUp()
	c.backUp()
	_, err := c.db.Backup(t.Context(), chainURL, waybill.BackupOptions{Full: true})
	require.NoError(t, err)
	var freed atomic.Bool
	c.blobs.SetFault(func(_ context.Context, call blobtest.Call) error {
		if call.Op == blobtest.OpDelete && strings.HasSuffix(call.Name, ".pack") {
			freed.Store(true)
		}
		if (call.Op == blobtest.OpPut || call.Op == blobtest.OpPutIfAbsent) && !call.Applied && !freed.Load() {
			return api.Errorf(api.Code_DISK_FULL, "no room")
		}
		return nil
	})
	_, err = c.db.Backup(t.Context(), chainURL, waybill.BackupOptions{})
	require.ErrorIs(t, err, waybill.ErrDiskFull)

	_, err = c.db.SetBackupSchedule(t.Context(), waybill.BackupSchedule{URL: chainURL, Every: time.Second, FullEvery: time.Hour, Keep: time.Nanosecond})
	require.NoError(t, err)
	c.eventually("a link after the expiry", func() bool { return c.catalog().Has(chain.ID{Chain: 2, Link: 1}) })
	require.Nil(t, c.catalog().Find(1))
	c.requireLatest()
}

func TestSpellingsOfOneURLAreOneSchedule(t *testing.T) {
	t.Parallel()
	// This opener ignores the endpoint, so here all names of servers are one server's.
	c := start(t, 1, s3test.Start(t))
	urls := func() (all []string) {
		schedules, err := c.db.BackupSchedules(t.Context())
		require.NoError(t, err)
		for _, s := range schedules {
			all = append(all, s.URL)
		}
		return all
	}
	for _, url := range []string{
		"s3://test/chain?endpoint=http://127.0.0.1:80", "s3://test/chain?endpoint=http://LocalHost&region=us-east-1", "s3://test/chain?endpoint=http://127.0.0.2:80",
	} {
		_, err := c.db.SetBackupSchedule(t.Context(), waybill.BackupSchedule{URL: url, Every: time.Hour, FullEvery: time.Hour})
		require.NoError(t, err)
		require.Equal(t, []string{url}, urls())
		c.eventually("one backup", func() bool {
			_, notes := c.health()
			return strings.Count(notes, "The backup at") == 1 && !strings.Contains(notes, "is running")
		})
	}
	c.schedule(waybill.BackupSchedule{Every: time.Hour, FullEvery: time.Hour})
	removed, err := c.db.RemoveBackupSchedule(t.Context(), "s3://test/chain/?endpoint=http://127.0.0.1:80")
	require.NoError(t, err)
	require.True(t, removed)
	require.Empty(t, urls())
}

func TestBackupThatOutlastsItsSchedulesNameLeavesNoSecondHold(t *testing.T) {
	t.Parallel()
	c := start(t, 1, s3test.Start(t))
	schedule := func(host string) {
		url := "s3://test/chain?endpoint=http://" + host
		_, err := c.db.SetBackupSchedule(t.Context(), waybill.BackupSchedule{URL: url, Every: time.Hour, FullEvery: time.Hour})
		require.NoError(t, err)
	}
	publishing, renamed := make(chan struct{}), make(chan struct{})
	var first sync.Once
	c.blobs.SetFault(func(_ context.Context, call blobtest.Call) error {
		if call.Name == (chain.ID{Chain: 1}).ManifestName() && call.Op == blobtest.OpPutIfAbsent {
			first.Do(func() { close(publishing); <-renamed })
		}
		return nil
	})
	schedule("127.0.0.1")
	<-publishing
	schedule("127.0.0.2")
	close(renamed)
	c.eventually("one backup, under the new name", func() bool {
		_, notes := c.health()
		return strings.Count(notes, "The backup at") == 1 && !strings.Contains(notes, "127.0.0.1") && !strings.Contains(notes, "is running")
	})
}

func TestVerifyGoesOnWithWhatHasReplacedTheLinksThatItBeganWith(t *testing.T) {
	c, _ := longChain(t, time.Nanosecond)
	paused := blobtest.NewFaulty(c.blobs.Open)
	var compacted sync.Once
	paused.SetFault(func(_ context.Context, call blobtest.Call) (err error) {
		if call.Op == blobtest.OpGetRange {
			compacted.Do(func() { _, err = c.db.CompactBackup(t.Context(), chainURL) })
		}
		return err
	})
	store, err := paused.Open(t.Context(), chainURL)
	require.NoError(t, err)
	report, err := archive.Verify(t.Context(), store)
	require.NoError(t, err)
	require.Equal(t, 3, report.Links)
}
