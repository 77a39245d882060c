package feed_test

import (
	"bytes"
	"context"
	"fmt"
	"iter"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/probe"
	"github.com/tallowmere/waybill/internal/client/feed"
	"github.com/tallowmere/waybill/internal/node/server/servertest"
)

type cluster struct {
	*servertest.Cluster
	t     *testing.T
	ctx   context.Context
	db    *waybill.DB
	began waybill.Timestamp
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func start(t *testing.T, nodes int) *cluster {
	ctx, cancel := context.WithTimeout(t.Context(), 2*servertest.Patience)
	t.Cleanup(cancel)
	c := &cluster{Cluster: servertest.Start(t, nodes), t: t, ctx: ctx}
	c.db = must(waybill.Open(ctx, c.Endpoints()))
	t.Cleanup(func() { c.db.Close() })
	c.began = must(c.db.Now(ctx))
	return c
}

func key(i int) []byte { return fmt.Appendf(nil, "k%03d", i) }

func (c *cluster) put(key []byte, value string) waybill.Row {
	return waybill.Row{Key: key, Value: []byte(value), Timestamp: must(c.db.Put(c.ctx, key, []byte(value)))}
}

func (c *cluster) split(n int) {
	var points [][]byte
	for i := range n {
		points = append(points, key(i))
	}
	require.NoError(c.t, c.db.Split(c.ctx, points...))
}

func (c *cluster) hold(key []byte, value string) waybill.JobID {
	return must(c.db.ImportRows(c.ctx, func(yield func(waybill.Row, error) bool) { yield(waybill.Row{Key: key, Value: []byte(value)}, nil) },
		waybill.ImportOptions{Hold: true, OnExisting: waybill.ReplaceExisting})).Job
}

// until reads a feed up to the first resolved time that is at or after another.
func (c *cluster) until(next func() (waybill.Event, error, bool), at waybill.Timestamp) (versions []waybill.Row, resolved waybill.Timestamp) {
	for resolved < at {
		event, err, more := next()
		require.NoError(c.t, err)
		require.True(c.t, more)
		if event.Resolved != 0 {
			resolved = event.Resolved
		} else {
			require.Greater(c.t, event.Timestamp, resolved)
			versions = append(versions, event.Row)
		}
	}
	return versions, resolved
}

func (c *cluster) pull(events iter.Seq2[waybill.Event, error]) func() (waybill.Event, error, bool) {
	next, stop := iter.Pull2(events)
	c.t.Cleanup(stop)
	return next
}

func (c *cluster) changes(since, until waybill.Timestamp) []waybill.Row {
	versions, _ := c.until(c.pull(c.db.Changes(c.ctx, waybill.Span{}, since, until)), max(until, 1))
	return versions
}

func TestImportsComeAtTheirCommitOrNever(t *testing.T) {
	t.Parallel()
	c := start(t, 1)
	c.split(4)
	aborted, committed := c.hold(key(1), "aborted"), c.hold(key(2), "committed")
	feed := c.pull(c.db.Follow(c.ctx, waybill.Span{}, c.began))
	beneath := c.put(key(2), "beneath")
	got, _ := c.until(feed, beneath.Timestamp)
	require.Equal(t, []waybill.Row{beneath}, got)

	require.NoError(t, c.db.AbortImport(c.ctx, aborted))
	imported := waybill.Row{Key: key(2), Value: []byte("committed"), Timestamp: must(c.db.CommitImport(c.ctx, committed)), Import: committed}
	got, _ = c.until(feed, imported.Timestamp)
	require.Equal(t, []waybill.Row{imported}, got)

	// Nothing is written to this range after its row is staged.
	alone := waybill.Row{Key: key(3), Value: []byte("alone"), Import: c.hold(key(3), "alone")}
	c.until(feed, must(c.db.Now(c.ctx)))
	alone.Timestamp = must(c.db.CommitImport(c.ctx, alone.Import))
	got, _ = c.until(feed, alone.Timestamp)
	require.Equal(t, []waybill.Row{alone}, got)

	deleted := waybill.Row{Key: key(2), Value: []byte{}, Deleted: true, Timestamp: must(c.db.Delete(c.ctx, key(2)))}
	require.Equal(t, []waybill.Row{beneath, imported, deleted, alone}, c.changes(c.began, 0))
	require.Equal(t, []waybill.Row{imported}, c.changes(beneath.Timestamp, imported.Timestamp))
	var writers []waybill.JobID
	for row, err := range c.db.History(c.ctx, key(2)) {
		require.NoError(t, err)
		writers = append(writers, row.Import)
	}
	require.Equal(t, []waybill.JobID{0, committed, 0}, writers)
}

func TestKeyWithMoreVersionsThanAPageComesOldestFirst(t *testing.T) {
	t.Parallel()
	c := start(t, 1)
	want := []waybill.Row{c.put(key(0), "before")}
	for i := range 40 {
		want = append(want, c.put(key(1), strings.Repeat(fmt.Sprint(i%10), 1+i*i*200)))
	}
	want = append(want, c.put(key(2), "after"))
	require.True(t, fmt.Sprint(want) == fmt.Sprint(c.changes(c.began, 0)))
}

func TestOnlyThePresentIsNamedAsTheEndOfAResumedFeed(t *testing.T) {
	t.Parallel()
	c := start(t, 1)
	c.split(3)
	c.put(key(0), "given")
	c.put(key(1), "in the cursor's period")
	read := func(o feed.Options) (cursors []string, named []uint64, end uint64) {
		o.Span = keys.Users
		for batch, err := range feed.Read(feed.WithCursorAfterEachPage(c.ctx), c.KV(0), o) {
			require.NoError(t, err)
			if batch.Cursor != "" {
				cursors, end = append(cursors, batch.Cursor), batch.Resolved
			}
			if batch.Resolving != 0 {
				named = append(named, batch.Resolving)
			}
		}
		return cursors, named, end
	}
	cursors, _, _ := read(feed.Options{Since: uint64(c.began)})
	c.put(key(2), "later")
	_, named, end := read(feed.Options{Cursor: cursors[0]})
	require.Equal(t, []uint64{end}, named)
}

func TestTimesThatAreNotCoveredAreRefused(t *testing.T) {
	t.Parallel()
	c := start(t, 1)
	hour := waybill.Timestamp(time.Hour)
	for want, feeds := range map[error][]iter.Seq2[waybill.Event, error]{
		waybill.ErrNotCovered: {
			c.db.Changes(c.ctx, waybill.Span{}, c.began-hour, 0), c.db.Follow(c.ctx, waybill.Span{}, c.began-hour),
			c.db.Changes(c.ctx, waybill.Span{}, c.began+hour, 0), c.db.Follow(c.ctx, waybill.Span{}, c.began+hour),
			c.db.Changes(c.ctx, waybill.Span{}, c.began, c.began+hour),
		},
		waybill.ErrInvalid: {c.db.Changes(c.ctx, waybill.Span{}, 0, 0), c.db.Changes(c.ctx, waybill.Span{}, c.began, c.began-1)},
	} {
		for i, feed := range feeds {
			_, err, _ := c.pull(feed)()
			require.ErrorIs(t, err, want, i)
		}
	}
}

// F1.
func TestFollowerLosesNothingWhileRangesMoveAndANodeDies(t *testing.T) {
	t.Parallel()
	c := start(t, 3)
	c.split(12)
	var want []waybill.Row
	var writer sync.WaitGroup
	writer.Go(func() {
		for i := range 200 {
			want = append(want, c.put(key(i*7%24), fmt.Sprint(i)))
			switch {
			case i == 120:
				c.Crash(0)
			case i < 100 && i%10 == 0:
				_ = c.db.Split(c.ctx, key(12+i/10))
				_ = c.db.Merge(c.ctx, key(i/10))
			case i < 100:
				_ = c.db.TransferLease(c.ctx, key(i%24), 1+i%3)
			}
			time.Sleep(10 * time.Millisecond)
		}
		c.put([]byte("last"), "")
	})
	got := map[string][]waybill.Row{}
	for since, ended := c.began, false; !ended; {
		// Each consumer stops after a few periods, and the next resumes.
		versions, resolved := c.until(c.pull(c.db.Follow(c.ctx, waybill.Span{}, since)), since+waybill.Timestamp(1200*time.Millisecond))
		for _, v := range versions {
			got[string(v.Key)] = append(got[string(v.Key)], v)
			ended = ended || bytes.Equal(v.Key, []byte("last"))
		}
		since = resolved
	}
	writer.Wait()
	byKey := map[string][]waybill.Row{"last": got["last"]}
	for _, row := range want {
		byKey[string(row.Key)] = append(byKey[string(row.Key)], row)
	}
	require.Equal(t, byKey, got)
}

// The counter is the process's, so this test runs alone.
func TestIdleRangesGetNoRequests(t *testing.T) {
	const ranges, periods = 100, 4
	c := start(t, 3)
	c.split(ranges)
	time.Sleep(time.Second)
	feed := c.pull(c.db.Follow(c.ctx, waybill.Span{}, 0))
	c.until(feed, 1)
	before := probe.Counts()["export_skipped_idle_range"]
	for i := range periods {
		written := c.put(key(i*20), "v")
		got, _ := c.until(feed, written.Timestamp)
		require.Equal(t, []waybill.Row{written}, got)
	}
	require.Less(t, probe.Counts()["export_skipped_idle_range"]-before, uint64(ranges))
}
