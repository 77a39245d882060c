package kv_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/internal/base/fingerprint"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/network/socket"
	"github.com/tallowmere/waybill/internal/node/server"
)

func TestReadsOfThePresentAndThePast(t *testing.T) {
	f := start(t, 1, []string{"m"})
	a, z := []byte("a"), []byte("z")
	first := f.put("a", "1", "z", "")
	second := f.put("a", "2")
	deleted, err := f.Delete(f.ctx, a)
	require.NoError(t, err)

	_, err = f.Get(f.ctx, a)
	require.ErrorIs(t, err, waybill.ErrNotFound)
	require.Empty(t, f.text(f.Get(f.ctx, z)), "an empty value is a value")
	row, err := f.AsOf(second-1).GetRow(f.ctx, a)
	require.NoError(t, err)
	require.Equal(t, waybill.Row{Key: a, Value: []byte("1"), Timestamp: first}, row)
	require.Equal(t, []string{"a=2", "z="}, f.all(f.AsOf(second).Scan(f.ctx, waybill.Span{})))
	require.Empty(t, f.all(f.Scan(f.ctx, waybill.Between("z", "z"))))

	rows, err := f.GetMany(f.ctx, [][]byte{z, a, []byte("never"), z})
	require.NoError(t, err)
	require.Equal(t, []bool{false, true, true, false}, []bool{rows[0].Deleted, rows[1].Deleted, rows[2].Deleted, rows[3].Deleted})

	var history []waybill.Timestamp
	for row, err := range f.History(f.ctx, a) {
		require.NoError(t, err)
		require.Equal(t, row.Timestamp == deleted, row.Deleted)
		history = append(history, row.Timestamp)
	}
	require.Equal(t, []waybill.Timestamp{deleted, second, first}, history)
}

func TestTimeThatIsNotCoveredNeverGivesEmptyRows(t *testing.T) {
	f := start(t, 1, nil)
	for _, at := range []time.Time{{}, time.Now().Add(-time.Hour), time.Now().Add(time.Hour)} {
		past := f.AsOf(waybill.At(at))
		_, getErr := past.Get(f.ctx, []byte("a"))
		_, sumErr := past.Fingerprint(f.ctx, waybill.Span{})
		_, revertErr := f.Revert(f.ctx, waybill.Span{}, waybill.At(at))
		for _, err := range []error{
			getErr, sumErr, revertErr, scanError(past.Scan(f.ctx, waybill.Span{})),
			scanError(past.Scan(f.ctx, waybill.Between("a", "a"))), scanError(past.History(f.ctx, []byte("a"))),
		} {
			require.ErrorIs(t, err, waybill.ErrNotCovered)
			var detail *waybill.Error
			require.ErrorAs(t, err, &detail)
			require.NotEmpty(t, detail.Windows)
		}
	}
}

// P4, R5: a scan gives each row of its snapshot once, while ranges split and rows change under it.
func TestScanResumesByKey(t *testing.T) {
	f := start(t, 1, []string{"k10"}, tinyPages)
	for round, reverse := range []bool{false, true} {
		var want, got []string
		for i := range 30 {
			want = append(want, fmt.Sprintf("k%02d", i))
			f.put(want[i], "old")
		}
		var opts []waybill.ScanOption
		if reverse {
			opts = append(opts, waybill.Reverse())
			slices.Reverse(want)
		}
		for row, err := range f.Scan(f.ctx, waybill.Prefix("k"), opts...) {
			require.NoError(t, err)
			require.Equal(t, "old", string(row.Value))
			if got = append(got, string(row.Key)); len(got)%7 == 1 && len(got) < 20 {
				ahead := want[len(got)+8+round]
				require.NoError(t, f.Split(f.ctx, []byte(ahead)))
				f.put(ahead, "new")
			}
		}
		require.Equal(t, want, got)
	}
}

func TestLongHistoryIsPaged(t *testing.T) {
	f := start(t, 1, nil, tinyPages)
	var want, got []waybill.Timestamp
	for range 12 {
		want = append(want, f.put("a", strings.Repeat("x", 30)))
	}
	for row, err := range f.History(f.ctx, []byte("a")) {
		require.NoError(t, err)
		got = slices.Insert(got, 0, row.Timestamp)
	}
	require.Equal(t, want, got)
}

// P5, T2: every kind of read sees a commit that a holder with a faster clock has just acknowledged.
func TestReadsAcrossRangesAreFresh(t *testing.T) {
	var distant atomic.Bool
	f := start(t, 3, []string{"m"}, func(c *server.Config) {
		first, self := c.Join[0], c.Listener.Addr().String()
		ahead := time.Duration(slices.Index(c.Join, self)) * hlc.MaxOffset / 4
		c.Wall = func() time.Time { return time.Now().Add(ahead) }
		// Replicating a commit raises a node's clock, so the slowest node must hear of it late.
		c.Dial = func(ctx context.Context, addr string) (net.Conn, error) {
			conn, err := socket.Dial(ctx, addr)
			if err != nil || addr != first {
				return conn, err
			}
			return distantConn{conn, &distant}, nil
		}
	})
	slow, fast := []byte("a"), []byte("z")
	f.put("a", "0")
	// The balancer leaves a lease alone only if it was moved by hand, so each goes by way of node 2.
	require.Eventually(t, func() bool {
		return errors.Join(f.TransferLease(f.ctx, slow, 2), f.TransferLease(f.ctx, slow, 1),
			f.TransferLease(f.ctx, fast, 2), f.TransferLease(f.ctx, fast, 3)) == nil
	}, patience, 50*time.Millisecond)
	distant.Store(true)

	inView := func(read func(*waybill.Tx) []string) (rows []string) {
		_, err := f.View(f.ctx, func(tx *waybill.Tx) error {
			rows = read(tx)
			return nil
		})
		require.NoError(t, err)
		return rows
	}
	reads := map[string]func() []string{
		"scan":         func() []string { return f.all(f.Scan(f.ctx, waybill.Span{})) },
		"limited scan": func() []string { return f.all(f.Scan(f.ctx, waybill.Span{}, waybill.Limit(2))) },
		"scan in view": func() []string {
			return inView(func(tx *waybill.Tx) []string { return f.all(tx.Scan(waybill.Span{})) })
		},
		"gets in view": func() []string {
			return inView(func(tx *waybill.Tx) []string {
				return []string{"a=" + f.text(tx.Get(slow)), "z=" + f.text(tx.Get(fast))}
			})
		},
		"get many": func() []string {
			rows, err := f.GetMany(f.ctx, [][]byte{slow, fast})
			require.NoError(t, err)
			return []string{"a=" + string(rows[0].Value), "z=" + string(rows[1].Value)}
		},
		"as of now": func() []string {
			now, err := f.Now(f.ctx)
			require.NoError(t, err)
			return f.all(f.AsOf(now).Scan(f.ctx, waybill.Span{}))
		},
	}
	for name, read := range reads {
		for i := range 5 {
			value := name + strconv.Itoa(i)
			f.put("z", value)
			require.Equal(t, []string{"a=0", "z=" + value}, read())
		}
	}
}

func TestFingerprintIgnoresRangesAndHistory(t *testing.T) {
	f := start(t, 1, nil)
	var want fingerprint.Sum
	f.put("k3", "overwritten", "other", "outside")
	for i := range 9 {
		key := "k" + strconv.Itoa(i)
		want.Add([]byte(key), []byte("v"))
		f.put(key, "v")
	}
	for _, split := range []string{"a", "k2", "k55"} {
		require.NoError(t, f.Split(f.ctx, []byte(split)))
		got, err := f.Fingerprint(f.ctx, waybill.Prefix("k"))
		require.NoError(t, err)
		require.Equal(t, waybill.Fingerprint{Rows: 9, Sum: want.String()}, got)
	}
}

func TestRevert(t *testing.T) {
	f := start(t, 1, []string{"k3"})
	then := f.put("k1", "same", "k2", "old", "k4", "gone", "z", "outside")
	before := f.put("k0", "added", "k2", "new", "k5", "added", "z", "stays")
	_, err := f.Delete(f.ctx, []byte("k4"))
	require.NoError(t, err)

	preview, err := f.PreviewRevert(f.ctx, waybill.Prefix("k"), then)
	require.NoError(t, err)
	require.Equal(t, waybill.Reverted{Puts: 2, Deletes: 2}, preview)
	done, err := f.Revert(f.ctx, waybill.Prefix("k"), then)
	require.NoError(t, err)
	require.Equal(t, waybill.Reverted{Puts: 2, Deletes: 2, Timestamp: done.Timestamp}, done)
	require.Equal(t, []string{"k1=same", "k2=old", "k4=gone", "z=stays"}, f.all(f.Scan(f.ctx, waybill.Span{})))
	require.Equal(t, "new", f.text(f.AsOf(before).Get(f.ctx, []byte("k2"))), "history stays")
}

func TestLargeRevertHasOneTimestamp(t *testing.T) {
	f := start(t, 1, nil)
	var then waybill.Timestamp
	drop := waybill.NewTxn()
	for i := range 5 {
		then = f.put(strconv.Itoa(i), string(bytes.Repeat([]byte{byte(i)}, waybill.MaxValueBytes)))
		drop.Delete([]byte(strconv.Itoa(i)))
	}
	_, err := f.Exec(f.ctx, drop)
	require.NoError(t, err)

	done, err := f.Revert(f.ctx, waybill.Span{}, then)
	require.NoError(t, err)
	first, err := f.GetRow(f.ctx, []byte("0"))
	require.NoError(t, err)
	require.Equal(t, first.Timestamp, done.Timestamp)
	want, err := f.AsOf(then).Fingerprint(f.ctx, waybill.Span{})
	require.NoError(t, err)
	got, err := f.Fingerprint(f.ctx, waybill.Span{})
	require.NoError(t, err)
	require.Equal(t, want, got)
}
