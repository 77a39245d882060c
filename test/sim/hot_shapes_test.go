package sim

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/internal/client/route"
)

// change reads a key for update, and writes it.
func change(tx *waybill.Tx, key string) error {
	if _, err := tx.GetForUpdate([]byte(key)); err != nil && !errors.Is(err, waybill.ErrNotFound) {
		return err
	}
	return tx.Put([]byte(key), number())
}

// updates counts the commits of 32 callers in a short while, once they have learnt what is contended. Each call has a number of its own.
func (s stage) updates(handles []*waybill.DB, fn func(tx *waybill.Tx, call int) error) int64 {
	callers := s.crowd(32, func(ctx context.Context, caller int) error {
		call := rand.Int()
		_, err := handles[caller%len(handles)].Update(ctx, func(tx *waybill.Tx) error { return fn(tx, call) })
		assert.NoError(s.t, err)
		return err
	})
	defer callers.disperse()
	time.Sleep(500 * time.Millisecond)
	return callers.during(500 * time.Millisecond)
}

// X8: a hot key's turn holds no replication, whatever single keys its transactions read and add to beside it.
func TestHotKeyKeepsItsRateInCompany(t *testing.T) {
	onStage(t, 3, func(s stage) {
		keys, handles := numbered(3), s.handles(4)
		s.spread(keys...)
		setting := func(tx *waybill.Tx) error {
			_, err := tx.Get([]byte(keys[1]))
			return err
		}
		assert.NoError(s.t, s.put(keys[1]))
		cold := func(tx *waybill.Tx, call int) error { return change(tx, fmt.Sprint(keys[1], "/", call)) }
		add := func(tx *waybill.Tx) error { return tx.Add([]byte(keys[2]), 1) }
		var transfers int64
		for i, shape := range []struct {
			name string
			run  func(tx *waybill.Tx, hot string, call int) error
		}{
			{"a transfer", func(tx *waybill.Tx, hot string, call int) error { return errors.Join(change(tx, hot), cold(tx, call)) }},
			{"a transfer that adds", func(tx *waybill.Tx, hot string, call int) error {
				return errors.Join(change(tx, hot), cold(tx, call), add(tx))
			}},
			{"a setting first", func(tx *waybill.Tx, hot string, _ int) error { return errors.Join(setting(tx), change(tx, hot)) }},
			{"a setting last", func(tx *waybill.Tx, hot string, _ int) error { return errors.Join(change(tx, hot), setting(tx)) }},
			{"one in two adds", func(tx *waybill.Tx, hot string, call int) error {
				if err := change(tx, hot); err != nil || call%2 == 0 {
					return err
				}
				return add(tx)
			}},
		} {
			commits := s.updates(handles, func(tx *waybill.Tx, call int) error { return shape.run(tx, fmt.Sprint(keys[0], "/", i), call) })
			if i == 0 {
				transfers = commits
			}
			s.t.Logf("%s: %d commits", shape.name, commits)
			assert.Greater(s.t, commits, transfers*2/3, shape.name)
		}
	})
}

// A hot key's lock comes back from its holder directly, so a relay adds nothing to a turn.
func TestRelaysDoNotLengthenAHotKeysTurn(t *testing.T) {
	onStage(t, 3, func(s stage) {
		s.spread("hot")
		fn := func(tx *waybill.Tx, _ int) error { return change(tx, "hot") }
		direct, open := s.updates(s.handles(16), fn), s.open
		s.open = func(ctx context.Context) (*waybill.DB, error) { return open(route.AlwaysRelay(ctx)) }
		relayed := s.updates(s.handles(16), fn)
		s.t.Logf("%d commits directly, and %d with relays", direct, relayed)
		assert.Greater(s.t, relayed, direct*7/8)
	})
}
