package sim

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
)

// Ranges with two of their three replicas away refuse all requests, and the others go on, also through a client that
// keeps calling both.
func TestRangesWithAMajorityFailOverBesideThoseWithout(t *testing.T) {
	onStage(t, 5, func(s stage) {
		keys := numbered(240)
		for _, key := range keys {
			require.NoError(s.t, s.db.Split(s.within(patience), []byte(key)))
		}
		time.Sleep(30 * time.Second)
		var served []bool
		for r, err := range s.db.Ranges(s.within(patience), waybill.Span{From: []byte(keys[0])}) {
			require.NoError(s.t, err)
			served = append(served, slices.Contains(r.Replicas, 1) && slices.Contains(r.Replicas, 2))
		}
		var running sync.WaitGroup
		var mu sync.Mutex
		var longest time.Duration
		calls := 0
		callers := s.crowd(1, func(context.Context, int) error {
			i := calls % len(keys)
			calls++
			running.Go(func() {
				began := time.Now()
				_ = s.put(keys[i]) // One that fails has taken too long.
				mu.Lock()
				defer mu.Unlock()
				if served[i] {
					longest = max(longest, time.Since(began))
				}
			})
			time.Sleep(10 * time.Millisecond)
			return nil
		})
		time.Sleep(3 * time.Second)
		s.node(5).crash()
		s.node(4).crash()
		time.Sleep(12 * time.Second)
		s.node(3).crash()
		time.Sleep(8 * time.Second)
		callers.disperse()
		running.Wait()
		s.t.Log(longest, len(slices.DeleteFunc(served, func(is bool) bool { return !is })))
		assert.Less(s.t, longest, 3*time.Second)
	})
}

// loseSomeRanges crashes two of five nodes. It returns a key in each of two ranges that go on, and in one that does not.
func (s stage) loseSomeRanges() (anchor, served, lost string) {
	others, lost := s.rangesToLose()
	s.loseTwoNodes()
	return others[0], others[1], lost
}

// rangesToLose returns a key in each range that will outlive loseTwoNodes, and in one that will not.
func (s stage) rangesToLose() (others []string, lost string) {
	keys := numbered(40)
	for _, key := range keys {
		require.NoError(s.t, s.db.Split(s.within(patience), []byte(key)))
	}
	time.Sleep(30 * time.Second)
	for _, key := range keys {
		if replicas := s.rangeOf(key).Replicas; slices.Contains(replicas, 4) && slices.Contains(replicas, 5) {
			lost = key
		} else {
			others = append(others, key)
		}
	}
	require.NotEmpty(s.t, lost)
	return others, lost
}

func (s stage) loseTwoNodes() {
	s.node(4).crash()
	s.node(5).crash()
	time.Sleep(5 * time.Second)
}

// longestGetBeside returns the longest that a key takes to read in 30 s, while callers each try to commit a transaction.
func (s stage) longestGetBeside(key string, callers int, txn func(caller int) *waybill.Txn) time.Duration {
	require.NoError(s.t, s.put(key))
	ctx := s.within(30 * time.Second)
	doomed := s.crowd(callers, func(_ context.Context, caller int) error {
		_, err := s.db.Exec(ctx, txn(caller))
		assert.Error(s.t, err)
		return err
	})
	reader := s.crowd(1, func(ctx context.Context, _ int) error {
		time.Sleep(20 * time.Millisecond)
		_, err := s.db.Get(ctx, []byte(key))
		assert.NoError(s.t, err)
		return err
	})
	<-ctx.Done()
	doomed.disperse()
	reader.disperse()
	longest := time.Duration(reader.longest.Load())
	s.t.Log(longest)
	return longest
}

// X2: more time does not help an attempt that waits for a range with no holder.
func TestTransactionThatWaitsForALostRangeKeepsNoKeysElsewhere(t *testing.T) {
	onStage(t, 5, func(s stage) {
		anchor, served, lost := s.loseSomeRanges()
		require.Less(s.t, s.longestGetBeside(served, 1, func(int) *waybill.Txn {
			return waybill.NewTxn().Put([]byte(anchor), nil).Put([]byte(served), nil).Put([]byte(lost), nil)
		}), 3*time.Second)
	})
}

// X12: the part that it would wait for is younger, and cannot be decided.
func TestTransactionBehindAPartWithALostAnchorKeepsNoKeysElsewhere(t *testing.T) {
	onStage(t, 5, func(s stage) {
		served, lost := s.rangesToLose()
		served = slices.DeleteFunc(served, func(key string) bool { return s.rangeOf(key).Leaseholder > 3 })
		anchor, free, behind := served[0], served[1], served[2]
		ctx, cancel := context.WithCancel(s.within(2 * time.Minute))
		var running sync.WaitGroup
		defer running.Wait()
		defer cancel()
		crashed := make(chan struct{})
		running.Go(func() {
			_, err := s.db.Update(ctx, func(tx *waybill.Tx) error {
				_, _ = tx.Get([]byte(anchor))
				<-crashed
				return errors.Join(tx.Put([]byte(anchor), nil), tx.Put([]byte(free), nil), tx.Put([]byte(behind), nil))
			})
			assert.Error(s.t, err, "no part was left in its way")
		})
		time.Sleep(time.Second)
		// The younger one comes just after the crash, to a holder that can still prepare it but not decide it.
		for placed := false; !placed; { // Balance may answer a move with one to a node that is about to crash.
			require.NoError(s.t, s.db.TransferLease(ctx, []byte(lost), slices.Min(s.rangeOf(lost).Replicas)))
			if r := s.rangeOf(behind); r.Leaseholder > 3 {
				require.NoError(s.t, s.db.TransferLease(ctx, []byte(behind), slices.Min(r.Replicas)))
			}
			time.Sleep(100 * time.Millisecond)
			require.NoError(s.t, errors.Join(s.put(lost), s.put(behind)))
			placed = s.rangeOf(lost).Leaseholder <= 3 && s.rangeOf(behind).Leaseholder <= 3
		}
		running.Go(func() {
			time.Sleep(10 * time.Millisecond)
			_, _ = s.db.Exec(ctx, waybill.NewTxn().Put([]byte(lost), nil).Put([]byte(behind), nil))
		})
		s.loseTwoNodes()
		close(crashed)
		require.Less(s.t, s.longestGetBeside(free, 0, nil), 3*time.Second)
	})
}

// X10: they would grow old, and then take the keys from each other ahead of every other writer.
func TestUpdatesThatWriteALostRangeStarveNoWritersElsewhere(t *testing.T) {
	onStage(t, 5, func(s stage) {
		first, second, lost := s.loseSomeRanges()
		handles := s.handles(16)
		for name, read := range map[string]func(*waybill.Tx){
			"get": func(tx *waybill.Tx) { _, _ = tx.Get([]byte(first)) },
			"scan": func(tx *waybill.Tx) {
				for _, err := range tx.Scan(waybill.Prefix([]byte(first))) {
					_ = err
				}
			},
			"two locks": func(tx *waybill.Tx) {
				_, _ = tx.GetForUpdate([]byte(second))
				_, _ = tx.GetForUpdate([]byte(first))
				_ = tx.Put([]byte(second), nil)
			},
		} {
			ctx := s.within(25 * time.Second)
			doomed := s.crowd(len(handles), func(_ context.Context, caller int) error {
				ctx, cancel := context.WithTimeout(ctx, 10*time.Second)
				defer cancel()
				_, err := handles[caller].Update(ctx, func(tx *waybill.Tx) error {
					read(tx)
					return errors.Join(tx.Put([]byte(first), nil), tx.Put([]byte(lost), nil))
				})
				assert.Error(s.t, err)
				return err
			})
			writer := s.crowd(1, func(ctx context.Context, _ int) error {
				time.Sleep(100 * time.Millisecond)
				_, err := s.db.Put(ctx, []byte(first), nil)
				assert.NoError(s.t, err)
				return err
			})
			<-ctx.Done()
			doomed.disperse()
			writer.disperse()
			s.t.Log(name, time.Duration(writer.longest.Load()), writer.succeeded.Load())
			assert.Greater(s.t, writer.succeeded.Load(), int64(100), "of at most 250, beside %s", name)
		}
	})
}

// P10: together they are larger than a node's budget, and the reader shares their stream.
func TestTransactionsThatWaitForALostRangeKeepNoRoomFromOthers(t *testing.T) {
	onStage(t, 5, func(s stage) {
		s.limits.Admission.Bytes = 8 << 20
		s.powerCut()
		require.NoError(s.t, s.awaitHealth())
		anchor, _, lost := s.loseSomeRanges()
		require.Less(s.t, s.longestGetBeside(anchor, 50, func(caller int) *waybill.Txn {
			return waybill.NewTxn().Put(fmt.Append(nil, anchor, "/", caller), nil).Put(fmt.Append(nil, lost, "/", caller), make([]byte, 64<<10))
		}), 5*time.Second)
	})
}
