package sim

import (
	"context"
	"errors"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
)

// crowd is callers that each make one call after another.
type crowd struct {
	succeeded atomic.Int64
	// longest is how long the slowest call has taken.
	longest atomic.Int64
	// disperse lets the calls under way end, and waits for them.
	disperse func()
}

func (s stage) crowd(callers int, call func(ctx context.Context, caller int) error) *crowd {
	var running sync.WaitGroup
	var over atomic.Bool
	c := &crowd{disperse: func() { over.Store(true); running.Wait() }}
	for caller := range callers {
		running.Go(func() {
			for !over.Load() {
				ctx, cancel := context.WithTimeout(context.Background(), patience/2)
				began := time.Now()
				if call(ctx, caller) == nil {
					c.succeeded.Add(1)
				} else {
					time.Sleep(time.Millisecond) // A call that is shed takes no time, which would stop the clock.
				}
				cancel()
				for took, most := int64(time.Since(began)), c.longest.Load(); took > most && !c.longest.CompareAndSwap(most, took); {
					most = c.longest.Load()
				}
			}
		})
	}
	return c
}

// during returns how many calls succeed in the time from now.
func (c *crowd) during(d time.Duration) int64 {
	before := c.succeeded.Load()
	time.Sleep(d)
	return c.succeeded.Load() - before
}

// handles opens clients, each of which stands for a process.
func (s stage) handles(n int) (handles []*waybill.DB) {
	for range n {
		db, err := s.open(s.within(patience))
		require.NoError(s.t, err)
		handles, s.clients = append(handles, db), append(s.clients, db)
	}
	return handles
}

// rewrite locks a key, thinks, and writes it and some others. It returns how often it ran.
func rewrite(ctx context.Context, db *waybill.DB, key string, think time.Duration, others ...string) (runs int, err error) {
	_, err = db.Update(ctx, func(tx *waybill.Tx) error {
		runs++
		if _, err := tx.GetForUpdate([]byte(key)); err != nil && !errors.Is(err, waybill.ErrNotFound) {
			return err
		}
		time.Sleep(think)
		var err error
		for _, written := range append([]string{key}, others...) {
			err = tx.Put([]byte(written), number())
		}
		return err
	})
	return runs, err
}

var lastNumber atomic.Int64

// number returns a value that no key has had, and to which a counter can add.
func number() []byte { return strconv.AppendInt(nil, lastNumber.Add(1_000_000), 10) }

// spread begins a range at each key, and gives them to the first node, the second, and so on.
func (s stage) spread(keys ...string) {
	for _, key := range keys {
		require.NoError(s.t, s.db.Split(s.within(patience), []byte(key)))
	}
	for i, key := range keys {
		require.NoError(s.t, s.db.TransferLease(s.within(patience), []byte(key), i%len(s.machines)+1))
	}
}
