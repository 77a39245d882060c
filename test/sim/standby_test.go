package sim

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/internal/backups/blob/blobtest"
	"github.com/tallowmere/waybill/internal/base/pace"
	"github.com/tallowmere/waybill/internal/base/probe"
)

const standbyURL = "s3://backups/standby"

var everything = waybill.Span{}

// siteReporter tells a second cluster's lines from the first one's.
type siteReporter struct{ Reporter }

func (r siteReporter) Logf(format string, args ...any) { r.Reporter.Logf("standby "+format, args...) }

// secondSite returns an empty cluster that shares only the blob server with s. Its own way there can fail apart.
func (s stage) secondSite(d dice) stage {
	w := newWorld(d.fork(), siteReporter{s.reporter}, slog.LevelError)
	w.bare, w.wildClocks, w.network.latency = true, false, time.Millisecond
	w.blobs = &blobtest.Memory{Faulty: blobtest.NewFaulty(s.blobs.Open)}
	w.blobs.SetFault(w.beforeBlob)
	require.NoError(s.t, w.found(d.fork()))
	site := stage{world: w, t: s.t, db: w.clients[0]}
	site.set("history", "default")
	require.NoError(s.t, w.awaitHealth())
	return site
}

func (s stage) follow() {
	_, err := s.db.StartStandby(s.within(patience), standbyURL)
	require.NoError(s.t, err)
}

func (s stage) link(o waybill.BackupOptions) waybill.Link {
	link, err := s.db.Backup(s.within(patience), standbyURL, o)
	require.NoError(s.t, err)
	return link
}

func (s stage) awaitStandby(wanted func(waybill.StandbyStatus) bool) (status waybill.StandbyStatus) {
	s.t.Helper()
	require.NoError(s.t, await(func() (err error) {
		status, err = s.db.Standby(s.within(patience))
		if err == nil && !wanted(status) {
			err = fmt.Errorf("the standby stays at %+v", status)
		}
		return err
	}))
	return status
}

// awaitApplied also waits for the time to become the present.
func (s stage) awaitApplied(at waybill.Timestamp) {
	s.t.Helper()
	s.awaitStandby(func(status waybill.StandbyStatus) bool { return status.Applied >= at })
	time.Sleep(time.Second)
}

// fingerprint is that of all keys at a time or, if that is zero, at present.
func (s stage) fingerprint(at waybill.Timestamp) waybill.Fingerprint {
	s.t.Helper()
	read := s.db.AsOf(at).Fingerprint
	if at == 0 {
		read = s.db.Fingerprint
	}
	sum, err := read(s.within(patience), everything)
	require.NoError(s.t, err)
	return sum
}

// versions lists, in order, those of a period.
func (s stage) versions(since, until waybill.Timestamp) (all []string) {
	s.t.Helper()
	for e, err := range s.db.Changes(s.within(patience), everything, since, until) {
		require.NoError(s.t, err)
		if e.Resolved == 0 {
			all = append(all, describeVersion(e.Row))
		}
	}
	slices.Sort(all)
	return all
}

func describeVersion(v waybill.Row) string {
	return fmt.Sprintf("%q %d %q %v", v.Key, v.Timestamp, v.Value, v.Deleted)
}

// requireTookOver checks a promoted standby against the primary, and that it takes writes.
func (s stage) requireTookOver(primary stage, at waybill.Timestamp) {
	s.t.Helper()
	require.Equal(s.t, primary.fingerprint(at), s.fingerprint(0))
	require.Empty(s.t, s.versions(at, 0))
	require.NoError(s.t, s.put("after the promotion"))
}

// standbyWatcher reads a standby for as long as it is one, and notes what it saw.
type standbyWatcher struct {
	site   stage
	states map[waybill.Timestamp][]string
	// fed is what a feed gave after since, up to resolved.
	fed             []string
	since, resolved waybill.Timestamp
}

func rowsOf(scan func(func(waybill.Row, error) bool)) (rows []string, _ error) {
	for row, err := range scan {
		if err != nil {
			return nil, err
		}
		rows = append(rows, describeVersion(row))
	}
	return rows, nil
}

// read takes snapshots of the present, which a transaction finds range by range.
func (w *standbyWatcher) read(ctx context.Context) {
	for pace.Sleep(ctx, 300*time.Millisecond) {
		var rows []string
		ctx, cancel := context.WithTimeout(ctx, 3*time.Second)
		at, err := w.site.clients[1].View(ctx, func(tx *waybill.Tx) (err error) {
			rows, err = rowsOf(tx.Scan(everything))
			return err
		})
		cancel()
		if err == nil {
			if before, seen := w.states[at]; seen && !slices.Equal(before, rows) {
				w.site.fail("the state at %d has changed", at)
			}
			w.states[at] = rows
		}
	}
}

// feed stops at the first error, which a lost disk may cause.
func (w *standbyWatcher) feed(ctx context.Context) {
	var unresolved []string
	for e, err := range w.site.clients[1].Follow(ctx, everything, w.since) {
		switch {
		case err != nil:
			w.site.logf("the feed ends: %v", err)
		case e.Resolved == 0:
			unresolved = append(unresolved, describeVersion(e.Row))
		default:
			w.fed, w.resolved, unresolved = append(w.fed, unresolved...), e.Resolved, nil
		}
	}
}

// N2, S1 to S6, B10. The workload has aborted and held imports, purges and restores. Other seeds: -stage-seed.
func TestStandbyShowsOnlyThePrimarysStatesUnderFaults(t *testing.T) {
	d := newDice(*stageSeed + 1<<32)
	onPreparedStage(t, 3, func(s stage) { s.limits, s.wildClocks = tinyLimits(d), false }, func(primary stage) {
		site := primary.secondSite(d)
		defer site.close()
		primary.fillRows("from before the standby")
		first := primary.link(waybill.BackupOptions{}).End
		site.ownLink() // An operator tries the new cluster's storage.
		site.follow()
		site.awaitApplied(first)
		_, err := primary.db.SetBackupSchedule(primary.within(patience), waybill.BackupSchedule{URL: standbyURL, Every: time.Second, FullEvery: 5 * time.Second})
		require.NoError(t, err)

		var working, watching, faults sync.WaitGroup
		work, stopWork := context.WithCancel(context.Background())
		watch, stopWatching := context.WithCancel(work)
		defer func() { stopWork(); working.Wait(); watching.Wait(); faults.Wait() }()
		watcher := &standbyWatcher{site: site, states: map[waybill.Timestamp][]string{}, since: first, resolved: first}
		working.Go(func() { primary.load.Run(work) })
		watching.Go(func() { watcher.read(watch) })
		watching.Go(func() { watcher.feed(watch) })
		site.lastKey.Store(new(prefix + "m"))
		for _, s := range []stage{primary, site} {
			own := d.fork()
			faults.Go(func() { s.injectFaults(own) })
		}
		faults.Wait()
		require.NoError(t, primary.awaitHealth())
		require.NoError(t, site.awaitHealth())
		site.awaitApplied(waybill.At(time.Now()))
		stopWatching()
		watching.Wait()

		// The promotion has faults of its own, and comes while links do.
		own := d.fork()
		faults.Go(func() {
			site.injectFaults(own)
			assert.NoError(t, site.awaitHealth()) // Ranges may wait until an empty disk's node is abandoned (P9).
		})
		time.Sleep(between(d, time.Second, 4*time.Second))
		var at waybill.Timestamp
		options := waybill.PromoteOptions{Mode: waybill.Drill, AsApplied: d.oneIn(2)}
		require.NoError(t, await(func() (err error) {
			at, err = site.db.PromoteStandby(site.within(patience), options)
			return err
		}))
		stopWork()
		working.Wait()
		faults.Wait()
		require.NoError(t, primary.awaitHealth())
		require.NoError(t, site.awaitHealth())

		require.Greater(t, len(watcher.states), 1)
		for at, rows := range watcher.states {
			want, err := rowsOf(primary.db.AsOf(at).Scan(primary.within(patience), everything))
			require.NoError(t, err)
			require.Equal(t, want, rows, "at %d", at)
		}
		slices.Sort(watcher.fed)
		require.Equal(t, primary.versions(first, watcher.resolved), watcher.fed)
		history := primary.versions(first, at)
		require.Equal(t, history, site.versions(first, at))
		site.requireTookOver(primary, at)
		third := primary.secondSite(d)
		defer third.close()
		site.requireOwnBackupRestores(third)
		site.compareReplicas()
		counts := probe.Counts()
		for name := range counts {
			if !strings.HasPrefix(name, "standby") {
				delete(counts, name)
			}
		}
		t.Logf("compared %d states and %d versions; %v", len(watcher.states), len(history), counts)
	})
}
