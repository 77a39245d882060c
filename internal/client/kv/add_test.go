package kv_test

import (
	"errors"
	"fmt"
	"math"
	"strconv"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/waybill"
)

func (f *fixture) update(fn func(*waybill.Tx) error) error {
	_, err := f.Update(f.ctx, fn)
	return err
}

func TestTransactionSeesItsOwnAdds(t *testing.T) {
	f := start(t, 1, []string{"m"})
	f.put("get", "10", "many", "20", "read", "30", "scan", "40", "twice", "50", "zap", "60")
	require.NoError(t, f.update(func(tx *waybill.Tx) error {
		require.Equal(t, "30", f.text(tx.GetForUpdate([]byte("read"))))
		err := errors.Join(tx.Put([]byte("put"), []byte("7")), tx.Delete([]byte("zap")))
		for _, key := range byteKeys("absent", "get", "many", "put", "read", "scan", "twice", "twice", "zap") {
			err = errors.Join(err, tx.Add(key, -1))
		}
		require.Equal(t, "9", f.text(tx.Get([]byte("get"))))
		rows, failure := tx.GetMany(byteKeys("many"))
		require.Equal(t, "19", f.text(rows[0].Value, failure))
		require.Equal(t, []string{"scan=39"}, f.all(tx.Scan(waybill.Prefix("s"))))
		return err
	}))
	require.Equal(t, []string{"absent=-1", "get=9", "many=19", "put=6", "read=29", "scan=39", "twice=48", "zap=-1"}, f.all(f.Scan(f.ctx, waybill.Span{})))
}

func TestBadAddFailsTheWholeTransaction(t *testing.T) {
	f := start(t, 1, []string{"m"})
	most := strconv.Itoa(math.MaxInt64)
	f.put("full", most, "text", "ten")
	for key, deltas := range map[string][]int64{"full": {1}, "text": {1}, "absent": {math.MaxInt64, 1}} {
		for _, beside := range []string{"a", "z"} {
			require.ErrorIs(t, f.update(func(tx *waybill.Tx) error {
				for _, delta := range deltas {
					_ = tx.Add([]byte(key), delta)
				}
				_ = tx.Put([]byte(beside), nil)
				return nil
			}), waybill.ErrInvalid, key)
		}
	}
	require.Equal(t, []string{"full=" + most, "text=ten"}, f.all(f.Scan(f.ctx, waybill.Span{})))
}

// X13: of adds that come at once, exactly those commit for which the counter has room.
func TestAddsAtOnceStopAtTheOverflow(t *testing.T) {
	f := start(t, 3, []string{"m"})
	const callers, room = 32, 5
	f.put("total", strconv.Itoa(math.MaxInt64-room))
	var group errgroup.Group
	for i := range callers {
		group.Go(func() error {
			return f.update(func(tx *waybill.Tx) error {
				return errors.Join(tx.Put(fmt.Append(nil, "a", i), nil), tx.Add([]byte("total"), 1))
			})
		})
	}
	require.ErrorIs(t, group.Wait(), waybill.ErrInvalid)
	require.Len(t, f.all(f.Scan(f.ctx, waybill.Prefix("a"))), room)
	require.Equal(t, strconv.Itoa(math.MaxInt64), f.text(f.Get(f.ctx, []byte("total"))))
}

// X13: each add leaves one version, one above the last, whatever its anchor and while leases move.
func TestSharedCountersCountEveryAdd(t *testing.T) {
	f := start(t, 3, []string{"m", "t"})
	const callers, each = 24, 20
	var group errgroup.Group
	var runs atomic.Int64
	for i := range callers {
		group.Go(func() (err error) {
			for n := 0; n < each && err == nil; n++ {
				err = f.update(func(tx *waybill.Tx) error {
					runs.Add(1)
					return errors.Join(tx.Add([]byte("n"), 1), tx.Put(fmt.Appendf(nil, "%c%d", "aoz"[i%3], i), nil), tx.Add([]byte("total"), 1))
				})
				if i == 0 && n%4 == 0 {
					_ = f.MoveLease(f.ctx, []byte([]string{"n", "total"}[n/4%2]))
				}
			}
			return err
		})
	}
	require.NoError(t, group.Wait())
	require.Less(t, runs.Load(), int64(callers*each*5/4))
	for _, key := range byteKeys("n", "total") {
		want := int64(callers * each)
		for version, err := range f.History(f.ctx, key) {
			require.NoError(t, err)
			require.Equal(t, want, mustInt(version.Value))
			want--
		}
		require.Zero(t, want)
	}
}
