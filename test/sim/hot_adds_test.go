package sim

import (
	"errors"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/waybill"
)

// addingRate has 32 callers count their commits in a hot key and, if one is named, a counter. It returns their commits a second.
func (s stage) addingRate(handles []*waybill.DB, read func(*waybill.Tx, []byte) ([]byte, error), hot, counter string) float64 {
	const length = 500 * time.Millisecond
	counted := []string{hot}
	if counter != "" {
		counted = append(counted, counter)
	}
	for _, key := range counted {
		_, err := s.db.Put(s.within(patience), []byte(key), []byte("0"))
		require.NoError(s.t, err)
	}
	var callers errgroup.Group
	var commits atomic.Int64
	began := time.Now()
	for i := range 32 {
		callers.Go(func() (err error) {
			for ; err == nil && time.Since(began) < length; commits.Add(1) {
				_, err = handles[i%len(handles)].Update(s.within(patience), func(tx *waybill.Tx) error {
					value, err := read(tx, []byte(hot))
					if err == nil && counter != "" {
						err = tx.Add([]byte(counter), 1)
					}
					n, _ := strconv.Atoi(string(value))
					return errors.Join(err, tx.Put([]byte(hot), []byte(strconv.Itoa(n+1))))
				})
			}
			return err
		})
	}
	require.NoError(s.t, callers.Wait())
	rate := float64(commits.Load()) / time.Since(began).Seconds()
	for _, key := range counted {
		value, err := s.db.Get(s.within(patience), []byte(key))
		require.NoError(s.t, err)
		require.Equal(s.t, strconv.FormatInt(commits.Load(), 10), string(value), key)
	}
	return rate
}

// X8: a hot key's turn holds no replication, though its transactions also add.
func TestHotKeyKeepsItsRateWhenItsTransactionsAdd(t *testing.T) {
	onStage(t, 3, func(s stage) {
		keys := numbered(2)
		s.spread(keys...)
		handles, hot := s.handles(8), keys[0]
		for _, c := range []struct {
			name    string
			handles int
			read    func(*waybill.Tx, []byte) ([]byte, error)
			// share is of the rate without an add. Callers of one handle are bound by a commit's time, to which a part adds.
			share float64
		}{
			{"one handle", 1, (*waybill.Tx).GetForUpdate, 0.25},
			{"eight handles", 8, (*waybill.Tx).GetForUpdate, 0.5},
			{"eight handles, plain Get", 8, (*waybill.Tx).Get, 0.5},
		} {
			plain := s.addingRate(handles[:c.handles], c.read, hot, "")
			near := s.addingRate(handles[:c.handles], c.read, hot, hot+"/total")
			far := s.addingRate(handles[:c.handles], c.read, hot, keys[1])
			s.t.Logf("%s: %.0f commits/s with no add, %.0f with one in its range, %.0f with one in another", c.name, plain, near, far)
			assert.Greater(s.t, min(near, far), c.share*plain, c.name)
		}
	})
}
