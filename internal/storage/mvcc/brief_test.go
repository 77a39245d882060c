package mvcc

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"runtime"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/internal/base/rows"
	"github.com/tallowmere/waybill/internal/base/span"
)

const briefRows = 3000

func briefKey(i int) []byte { return fmt.Appendf(nil, "row%06d", i) }

// briefStore has two runs and a buffer, each with newer versions of fewer keys, and a cache of versions that holds nothing.
func briefStore(t *testing.T, fs vfs.FS, dir string) *Engine {
	e, err := Open(Options{FS: fs, Dir: dir, CacheBytes: 1 << 20})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, e.Close()) })
	for ts := uint64(1); ts <= 3; ts++ {
		require.NoError(t, e.Flush())
		b := e.NewBatch()
		for i := 0; i < briefRows; i += int(ts) {
			b.Put(briefKey(i), ts, bytes.Repeat(fmt.Append(nil, i, ts), 10))
		}
		require.NoError(t, b.Commit())
	}
	return e
}

// readBriefly checks that brief reads of each key either decline or agree with full ones, and counts those that answered.
func readBriefly(t *testing.T, e *Engine, around func(brief func())) (answered int) {
	for i := range briefRows {
		e.newest.forget(span.Key(briefKey(i)))
		var peeked []byte
		var page ScanPage
		var scanErr error
		keys, o := span.Span{Start: briefKey(0), End: briefKey(i + 1)}, ScanOptions{At: 3, Limit: 3, Reverse: true, Brief: true}
		around(func() {
			if v, ok := e.Peek(briefKey(i), nil, 3, nil); ok {
				peeked = v.Value
			}
			page, scanErr = e.Scan(keys, o)
			changed, err := e.Reads(true).Changed(span.Prefix(briefKey(i)), 2, 3, nil)
			require.True(t, errors.Is(err, ErrWouldWait) || err == nil && changed == (i%3 == 0))
		})
		o.Brief = false
		want, err := e.Scan(keys, o)
		require.NoError(t, err)
		if peeked != nil {
			require.Equal(t, want.Rows[0].Value, peeked)
			answered++
		}
		if scanErr == nil {
			require.Equal(t, want, page)
			answered++
		} else {
			require.ErrorIs(t, scanErr, ErrWouldWait)
		}
	}
	return answered
}

func TestBriefReadsNeverWaitForTheDisk(t *testing.T) {
	var calls atomic.Int64
	e := briefStore(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpOpen || op.Kind == errorfs.OpFileReadAt {
			calls.Add(1)
		}
		return nil
	})), "store")
	answered := readBriefly(t, e, func(brief func()) {
		before := calls.Load()
		brief()
		require.Equal(t, before, calls.Load())
	})
	require.Equal(t, briefRows/3, answered, "the gets of the rows in the buffer")
}

func TestBriefReadsUseTheSystemsCache(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux has a read that refuses to wait")
	}
	e := briefStore(t, vfs.Default, t.TempDir())
	for range 2 {
		if readBriefly(t, e, func(brief func()) { brief() }) == 2*briefRows {
			return
		}
	}
	t.Fatal("some reads declined, though all files were open and cached")
}

func TestPeekThatMissesTheCacheAllocatesNothing(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux has a read that refuses to wait")
	}
	e := briefStore(t, vfs.Default, t.TempDir())
	key, buffer := briefKey(1), make([]byte, 0, 100)
	_, err := e.Get(key, 3, nil)
	require.NoError(t, err)
	least := math.Inf(1)
	for range 20 { // Under the race detector, pools drop some of what they are given.
		least = min(least, testing.AllocsPerRun(1, func() {
			e.newest.wrote(rows.Entry{Key: key, Timestamp: 9, Deleted: true})
			if _, ok := e.Peek(key, buffer, 3, nil); !ok {
				t.Fatal("declined")
			}
		}))
	}
	require.Zero(t, least)
}

func TestBriefReadsLeaveLargeWork(t *testing.T) {
	e := briefStore(t, vfs.NewMem(), "store")
	b := e.NewBatch()
	b.Put([]byte("z large"), 4, make([]byte, briefValueBytes+1))
	for i := range 2 * briefScanned {
		b.Put(append([]byte("y"), briefKey(i)...), 4, nil)
	}
	require.NoError(t, b.Commit())
	_, ok := e.Peek([]byte("z large"), nil, 4, nil)
	require.False(t, ok)
	for _, prefix := range []string{"y", "z"} {
		_, err := e.Scan(span.Prefix([]byte(prefix)), ScanOptions{At: 4, Brief: true})
		require.ErrorIs(t, err, ErrWouldWait)
	}
}
