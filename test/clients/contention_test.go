//go:build clients

package clients

import (
	"strconv"
	"sync"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

// keepBusy writes a key without a pause, until the scene ends.
func (s *stage) keepBusy(name string) {
	var writers sync.WaitGroup
	s.Cleanup(writers.Wait)
	for range 2 {
		writers.Go(func() {
			for s.Context().Err() == nil {
				_, _ = s.cluster.db.Put(s.Context(), s.key(name), []byte("busy"))
			}
		})
	}
	require.Eventually(s, func() bool { return s.stored(name) != nil }, patient, time.Millisecond)
}

// rewrite requires the commit of a transaction that makes a read, works for a time, and writes the key a.
// First, so many short runs are made to lose, after which its locks last longer.
func (s *stage) rewrite(lost int, work time.Duration, read ...any) {
	at, err := s.transact("update", func(r *run) error {
		lost--
		if lost >= 0 {
			if _, err := r.read("get", s.key("a")); err != nil {
				return err
			}
			s.store("a", nil)
			return r.Put(s.key("a"), nil)
		}
		if _, err := r.ask(read...); err != nil {
			return err
		}
		time.Sleep(work)
		return r.Put(s.key("a"), marked)
	})
	require.NoError(s, err)
	require.Contains(s, s.versions("a"), at)
}

// Bug 188: a transaction that takes far longer than its key stays unwritten.
func busyKey(s *stage) {
	s.keepBusy("a")
	s.rewrite(0, 30*time.Millisecond, "get", s.key("a"))
	s.rewrite(0, 30*time.Millisecond, "lock", s.key("a"))
}

// Bug 218: a run outlasts the call that took its lock, and the 3.2 s that a lock can last unless it is renewed.
func longRun(s *stage) {
	s.client = s.driver.open(s.T, s.distant(2*time.Second), 3*patient, time.Second, "") // It takes four runs.
	s.keepBusy("a")
	s.rewrite(0, 3500*time.Millisecond, "lock", s.key("a"))
}

// Bug 243: so many keys that a busy one's lock would end while the later ones are being locked, unless it is renewed meanwhile.
func manyLocks(s *stage) {
	s.client = s.driver.open(s.T, s.distant(patient), 3*patient, patient, "")
	read := []any{"get", s.key("a"), s.key("z")}
	for _, name := range []string{"b", "far"} {
		for i := range 1000 {
			read = append(read, s.key(name+strconv.Itoa(i)))
		}
	}
	s.keepBusy("a")
	s.keepBusy("z")
	lost := 0
	if s.driver.http {
		lost = 5 // Its whole runs take 8 s each.
	}
	s.rewrite(lost, time.Second, read...)
}

// Bugs 231 and 245: a key's queue is longer than the first node is given.
func longQueue(s *stage) {
	const updates = 20
	s.store("n", []byte("0"))
	var all errgroup.Group
	for range updates {
		all.Go(func() error {
			_, err := s.transact("update", func(r *run) error {
				value, err := r.GetForUpdate(s.key("n"))
				if err != nil {
					return err
				}
				time.Sleep(100 * time.Millisecond)
				return r.Put(s.key("n"), strconv.AppendUint(nil, number(string(value))+1, 10))
			})
			return err
		})
	}
	s.ok("add", "-", s.key("n"), s.key("a"), marked)
	require.NoError(s, all.Wait())
	require.Equal(s, strconv.Itoa(updates+1), string(s.stored("n")))
}
