package feed_test

import (
	"context"
	"fmt"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/network/socket"
	"github.com/tallowmere/waybill/internal/node/server/servertest"
)

// promptly is far below the minute after which a wait reads again unasked, so only a watch can meet it.
const promptly = 20 * time.Second

type waited struct {
	row waybill.Row
	err error
}

// waitFor begins a wait, and returns once that has had the time to set its watch.
func (c *cluster) waitFor(key []byte, after waybill.Timestamp) <-chan waited {
	done := make(chan waited, 1)
	go func() {
		row, err := c.db.Wait(c.ctx, key, after)
		done <- waited{row, err}
	}()
	c.stillWaits(done)
	return done
}

func (c *cluster) stillWaits(done <-chan waited) {
	select {
	case got := <-done:
		c.t.Fatalf("the wait has ended with %+v", got)
	case <-time.After(300 * time.Millisecond):
	}
}

func (c *cluster) outcome(done <-chan waited) waited {
	select {
	case got := <-done:
		return got
	case <-time.After(promptly):
		c.t.Fatal("the wait goes on")
		return waited{}
	}
}

func (c *cluster) gets(done <-chan waited, want waybill.Row) {
	c.t.Helper()
	require.Equal(c.t, waited{row: want}, c.outcome(done))
}

func (c *cluster) holderOf(key []byte) int {
	for r, err := range c.db.Ranges(c.ctx, waybill.Prefix(string(key))) {
		require.NoError(c.t, err)
		return r.Leaseholder - 1
	}
	panic("no range")
}

func TestWaitGivesEachVersionInTurn(t *testing.T) {
	t.Parallel()
	c := start(t, 1)
	c.split(3)
	done := c.waitFor(key(1), c.began)
	c.put(append(key(1), 0), "a neighbour")
	c.stillWaits(done)
	want := []waybill.Row{c.put(key(1), "first")}
	c.gets(done, want[0])

	done = c.waitFor(key(1), want[0].Timestamp)
	want = append(want, waybill.Row{Key: key(1), Deleted: true, Timestamp: must(c.db.Delete(c.ctx, key(1)))})
	require.True(t, c.outcome(done).row.Deleted)

	done = c.waitFor(key(1), want[1].Timestamp)
	across := must(c.db.Exec(c.ctx, waybill.NewTxn().Put(key(0), []byte("anchor")).Put(key(1), []byte("part")).Add(key(2), 1)))
	want = append(want, waybill.Row{Key: key(1), Value: []byte("part"), Timestamp: across.Timestamp})
	c.gets(done, want[2])

	for i := range 5 { // These outgrow a page.
		want = append(want, c.put(key(1), strings.Repeat(fmt.Sprint(i), 100<<10)))
	}
	after := c.began
	for _, version := range want {
		got := must(c.db.Wait(c.ctx, key(1), after))
		require.Equal(t, version.Timestamp, got.Timestamp)
		require.Equal(t, string(version.Value), string(got.Value))
		after = got.Timestamp
	}

	brief, cancel := context.WithTimeout(c.ctx, time.Second)
	defer cancel()
	_, err := c.db.Wait(brief, key(1), after)
	require.ErrorIs(t, err, context.DeadlineExceeded)
	_, err = c.db.Wait(c.ctx, key(1), 0)
	require.ErrorIs(t, err, waybill.ErrInvalid)
	_, err = c.db.Wait(c.ctx, nil, after)
	require.ErrorIs(t, err, waybill.ErrInvalid)
	_, err = c.db.Wait(c.ctx, key(1), after+waybill.Timestamp(time.Hour))
	require.ErrorIs(t, err, waybill.ErrNotCovered)

	done = c.waitFor(key(1), after)
	c.db.Close()
	require.Error(t, c.outcome(done).err)
}

func TestWaitSeesAnImportAtItsCommitOrNever(t *testing.T) {
	t.Parallel()
	c := start(t, 1)
	done := c.waitFor(key(1), c.began)
	require.NoError(t, c.db.AbortImport(c.ctx, c.hold(key(1), "aborted")))
	job := c.hold(key(1), "committed")
	c.stillWaits(done)
	imported := waybill.Row{Key: key(1), Value: []byte("committed"), Timestamp: must(c.db.CommitImport(c.ctx, job)), Import: job}
	c.gets(done, imported)
}

func TestWaitFollowsItsKey(t *testing.T) {
	t.Parallel()
	c := start(t, 3)
	last := c.put(key(1), "first")
	for _, step := range []struct {
		name string
		move func()
	}{
		{"split", func() { c.split(2) }},
		{"lease", func() { c.GiveLeases((c.holderOf(key(1))+1)%3, keys.User(key(1))) }},
		{"merge", func() { require.NoError(t, c.db.Merge(c.ctx, key(0))) }},
		{"failover", func() { c.Crash(c.holderOf(key(1))) }},
	} {
		done := c.waitFor(key(1), last.Timestamp)
		step.move()
		c.stillWaits(done)
		last = c.put(key(1), step.name)
		c.gets(done, last)
	}
}

// S11: only a version's own timestamp shows which history it is from.
func TestWaitPassesAStopOfAllNodesOnlyAfterAVersion(t *testing.T) {
	t.Parallel()
	c := start(t, 1)
	old := c.put(key(1), "old")
	stamped := must(c.db.Now(c.ctx))
	afterVersion, afterStamped, afterBare := c.waitFor(key(1), old.Timestamp), c.waitFor(key(1), stamped), c.waitFor(key(1), stamped+1)
	c.Stop(0)
	c.Restart(0)
	require.ErrorIs(t, c.outcome(afterStamped).err, waybill.ErrNotCovered)
	require.ErrorIs(t, c.outcome(afterBare).err, waybill.ErrNotCovered)
	c.stillWaits(afterVersion)
	next := c.put(key(1), "next")
	c.gets(afterVersion, next)
	c.put(key(1), "later")
	require.Equal(t, next, must(c.db.Wait(c.ctx, key(1), old.Timestamp)))
	require.Equal(t, next, must(c.db.Wait(c.ctx, key(1), stamped, waybill.WaitOptions{Unproven: true})))
}

func TestWaitFollowsARowThatIsOlderThanTheHistory(t *testing.T) {
	t.Parallel()
	c := start(t, 1)
	collected, old := c.put(key(1), "collected"), c.put(key(1), "old")
	must(c.db.SetSetting(c.ctx, "history", "2s"))
	require.Eventually(t, func() bool {
		_, err := c.db.AsOf(old.Timestamp).Get(c.ctx, key(1))
		return err != nil
	}, servertest.Patience, time.Second)
	_, err := c.db.Wait(c.ctx, key(1), collected.Timestamp)
	require.ErrorIs(t, err, waybill.ErrNotCovered)
	done := c.waitFor(key(1), old.Timestamp)
	c.gets(done, c.put(key(1), "next"))
}

// P4: waits that follow each other give a key's whole history, while its writes race with them and with its lease.
func TestWaitsMissNothingWhileLeasesMove(t *testing.T) {
	t.Parallel()
	c := start(t, 3)
	c.split(2)
	const versions = 120
	got, want := make(chan waited, versions), make([]waybill.Row, versions)
	go func() {
		for i, after := 0, c.began; i < versions; i++ {
			row, err := c.db.Wait(c.ctx, key(1), after)
			after = row.Timestamp
			got <- waited{row, err}
		}
	}()
	for i := range want {
		if i%10 == 0 {
			c.GiveLeases(i/10%3, keys.User(key(1)))
		}
		txn := waybill.NewTxn().Put(key(1), fmt.Append(nil, i))
		if i%3 == 0 {
			txn.Put(key(0), nil)
		}
		want[i] = waybill.Row{Key: key(1), Value: fmt.Append(nil, i), Timestamp: must(c.db.Exec(c.ctx, txn)).Timestamp}
		if i%2 == 1 { // A later write would make up for a watch that has missed this one.
			c.gets(got, want[i-1])
			c.gets(got, want[i])
			time.Sleep(time.Duration(i%7) * time.Millisecond)
		}
	}
}

// lateConn passes on all that it receives late.
type lateConn struct{ net.Conn }

func (c lateConn) Read(p []byte) (int, error) {
	defer time.Sleep(50 * time.Millisecond)
	return c.Conn.Read(p)
}

// Bug 3122. The timeouts end during each of the wait's first reads.
func TestWaitGivesAVersionThatCameJustBeforeItsTimeout(t *testing.T) {
	t.Parallel()
	c := start(t, 1)
	far := must(waybill.Open(c.ctx, c.Endpoints(), waybill.WithDialer(func(ctx context.Context, address string) (net.Conn, error) {
		conn, err := socket.Dial(ctx, address)
		return lateConn{conn}, err
	})))
	defer far.Close()
	const ahead = 20 * time.Millisecond
	last := c.put(key(1), "first")
	for timeout := ahead; timeout < 20*ahead; timeout += ahead {
		done, after, began := make(chan waited, 1), last.Timestamp, time.Now()
		go func() {
			row, err := far.Wait(c.ctx, key(1), after, waybill.WaitOptions{Timeout: timeout})
			done <- waited{row, err}
		}()
		time.Sleep(timeout - ahead)
		last = c.put(key(1), timeout.String())
		require.Less(t, time.Since(began), timeout)
		c.gets(done, last)
	}
}
