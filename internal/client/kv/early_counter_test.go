package kv_test

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/waybill"
)

// inEitherRange runs a test with a counter in the range of the hot key "a", and with one in another.
func inEitherRange(t *testing.T, test func(f *fixture, counter string)) {
	f := start(t, 3, []string{"k"})
	test(f, "counter")
	test(f, "total")
}

// crowd has 16 callers, of two handles, each run a function so many times. The function notes what no run may see.
func (f *fixture) crowd(times int, run func(caller int, tx *waybill.Tx, wrong func(string, ...any)) error) {
	var callers errgroup.Group
	handles := []*waybill.DB{f.DB, f.connect()}
	for i := range 16 {
		callers.Go(func() (seen error) {
			for n := 0; n < times && seen == nil; n++ {
				_, err := handles[i%2].Update(f.ctx, func(tx *waybill.Tx) error {
					return run(i, tx, func(format string, args ...any) { seen = fmt.Errorf(format, args...) })
				})
				if err != nil && !errors.Is(err, waybill.ErrInvalid) {
					return err
				}
			}
			return seen
		})
	}
	require.NoError(f.t, callers.Wait())
}

// countTo has a crowd count in "a" and in a counter, which has no room for "a" to pass a limit.
func (f *fixture) countTo(limit int, counter string) {
	f.crowd(10, func(_ int, tx *waybill.Tx, wrong func(string, ...any)) error {
		value, err := tx.GetForUpdate([]byte("a"))
		n, _ := strconv.Atoi(string(value))
		if n > limit {
			wrong("a run saw %d, past %d", n, limit)
		}
		return errors.Join(err, tx.Put([]byte("a"), []byte(strconv.Itoa(n+1))), tx.Add([]byte(counter), 1))
	})
	require.Equal(f.t, strconv.Itoa(limit), f.text(f.Get(f.ctx, []byte("a"))))
}

// X8: that the last add succeeded does not show that there is room for the next.
func TestNoRunSeesACountPastAFullCounter(t *testing.T) {
	inEitherRange(t, func(f *fixture, counter string) {
		f.put("a", "0", counter, strconv.Itoa(math.MaxInt64-40))
		f.countTo(40, counter)
	})
}

// X8: a commit says nothing of its counter to a run that begins after it is durable.
func TestNoRunAssumesACounterThatWasSpoiltBeforeItsChain(t *testing.T) {
	inEitherRange(t, func(f *fixture, counter string) {
		f.put("a", "0", counter, "0")
		f.countTo(160, counter)
		f.put(counter, "no number")
		f.countTo(160, counter)
	})
}

// X8: the chain's adds to one counter say nothing of another.
func TestNoRunAssumesAnotherCounter(t *testing.T) {
	inEitherRange(t, func(f *fixture, counter string) {
		f.put("a", "fine", counter, "0", counter+"2", "no number")
		f.crowd(20, func(caller int, tx *waybill.Tx, wrong func(string, ...any)) error {
			value, err := tx.GetForUpdate([]byte("a"))
			if string(value) == "never" {
				wrong("a run saw %q", value)
			}
			if caller < 4 {
				return errors.Join(err, tx.Put([]byte("a"), []byte("never")), tx.Add([]byte(counter), 1), tx.Add([]byte(counter+"2"), 1))
			}
			return errors.Join(err, tx.Put([]byte("a"), []byte("fine")), tx.Add([]byte(counter), 1))
		})
	})
}

// X8: one caller closes and opens a counter, and says in "state" at which count it closed. No add succeeds while it is closed.
func TestRunsThatReadMoreAssumeNoCounter(t *testing.T) {
	inEitherRange(t, func(f *fixture, counter string) {
		f.put("a", "0", counter, "0", "state", "open")
		f.crowd(40, func(caller int, tx *waybill.Tx, wrong func(string, ...any)) error {
			state, read := []byte("open"), tx.GetForUpdate
			var err error
			if caller < 6 {
				read = tx.Get
				if state, err = tx.Get([]byte("state")); err != nil {
					return err
				}
			}
			value, err := read([]byte("a"))
			if err != nil {
				return err
			}
			n, _ := strconv.Atoi(string(value))
			open := string(state) == "open"
			if n < 0 || !open && string(state) != string(value) {
				wrong("a run saw %s beside the state %s", value, state)
			}
			switch {
			case caller == 0 && open:
				time.Sleep(time.Millisecond)
				return errors.Join(tx.Put([]byte("state"), value), tx.Put([]byte(counter), []byte("closed")))
			case caller == 0:
				return errors.Join(tx.Put([]byte("state"), []byte("open")), tx.Put([]byte(counter), []byte("0")))
			case !open:
				n = -2
			}
			return errors.Join(tx.Put([]byte("a"), []byte(strconv.Itoa(n+1))), tx.Add([]byte(counter), 1))
		})
	})
}

// X8: a counter is closed and opened together with "state", by a caller that stays away from the hot key. So the chain may go on
// meanwhile. An add by a run that has found it closed succeeds in no state.
func TestNoRunSeesAnAddToAClosedCounter(t *testing.T) {
	inEitherRange(t, func(f *fixture, counter string) {
		f.put("a", "fine", counter, "0", "state", "open")
		f.crowd(150, func(caller int, tx *waybill.Tx, wrong func(string, ...any)) error {
			if caller == 0 {
				time.Sleep(rand.N(5 * time.Millisecond))
				if rand.N(2) == 0 {
					return errors.Join(tx.Put([]byte("state"), []byte("open")), tx.Put([]byte(counter), []byte("0")))
				}
				return errors.Join(tx.Put([]byte("state"), []byte("closed")), tx.Put([]byte(counter), []byte("closed")))
			}
			var state []byte
			var err error
			if caller < 4 {
				if state, err = tx.Get([]byte("state")); err != nil {
					return err
				}
			}
			value, err := tx.GetForUpdate([]byte("a"))
			if string(value) == "never" {
				wrong("a run saw %q", value)
			}
			switch {
			case string(state) == "closed":
				return errors.Join(err, tx.Put([]byte("a"), []byte("never")), tx.Add([]byte(counter), 1))
			case rand.N(20) == 0:
				err = errors.Join(err, tx.Add([]byte(counter), 1))
			}
			return errors.Join(err, tx.Put([]byte("a"), []byte("fine")), tx.Put(fmt.Append(nil, "z", caller), nil))
		})
	})
}
