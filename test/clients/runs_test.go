//go:build clients

package clients

import (
	"errors"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/stretchr/testify/require"
)

// This file has the scenes in which a program's own doings meet a run of its transaction.

// once is an update whose function must not run again.
func (s *stage) once(body func(*run) error) error {
	runs := 0
	_, err := s.transact("update", func(r *run) error {
		runs++
		require.Equal(s, 1, runs, "the function ran again")
		return body(r)
	})
	return err
}

func (s *stage) requireNoRows() {
	s.Helper()
	for row, err := range s.cluster.db.Scan(s.Context(), s.span()) {
		require.NoError(s, err)
		require.Fail(s, "a write was applied", "%s", row.Key)
	}
}

func (s *stage) requireCancelled(err error) {
	s.Helper()
	f, ok := errors.AsType[*failure](err)
	require.True(s, ok && f.message == cancellation, "the cancellation did not come out: %v", err)
}

// holdMarked keeps marked requests in the proxy until the scene ends. seen is closed at the first.
func (s *stage) holdMarked() (seen <-chan struct{}) {
	arrived := make(chan struct{})
	arrive := sync.OnceFunc(func() { close(arrived) })
	s.net.setFilter(func(_ *link, request bool, data []byte) bool {
		if request && isMarked(data) {
			arrive()
			<-s.Context().Done()
		}
		return true
	})
	return arrived
}

// markedKey is a key by which a proxy knows a read. In base64, the mark must begin at a multiple of three bytes.
func (s *stage) markedKey() []byte { return s.key("xxx"[len(s.prefix)%3:] + string(marked)) }

// Bug 1312.
func caughtFailure(s *stage) {
	for _, call := range [][]any{{"bad", "put"}, {"bad", "get"}, {"bad", "scan"}, {"get", make([]byte, 5000)}} {
		err := s.once(func(r *run) error {
			_ = r.Put(s.key("a"), marked)
			got, err := r.ask(append([]any{"try"}, call...)...)
			require.Equal(s, []string{"caught"}, got)
			return err
		})
		require.Equal(s, "invalid", codeOf(err), call[:1])
	}
	s.requireNoRows()
}

// Bug 1306.
func manyThreads(s *stage) {
	const workers, rows = 16, 1000
	_, err := s.transact("update", func(r *run) error {
		r.say("fan", s.key("a"), workers, rows)
		_, err := r.read("get", s.key("b"))
		return err
	})
	require.NoError(s, err)
	require.Equal(s, []string{strconv.Itoa(workers * rows)}, s.ok("count", s.key("")))
}

// The function returns while another thread or task is in a read, after which that would write.
func strayCall(s *stage) {
	s.hurry() // The Go client waits for the read to end.
	seen := s.holdMarked()
	err := s.once(func(r *run) error {
		_ = r.Put(s.key("a"), nil)
		r.say("stray", s.markedKey())
		<-seen
		return nil
	})
	require.Equal(s, "invalid", codeOf(err), err)
	s.requireNoRows()
}

// Bug 1305.
func cancelledRead(s *stage) {
	seen := s.holdMarked()
	s.requireCancelled(s.once(func(r *run) error {
		go func() {
			<-seen
			r.say("cancel")
		}()
		_ = r.Put(s.key("a"), nil)
		_, err := r.read("get", s.markedKey())
		return err
	}))
	s.requireNoRows()
}

// Bug 1305.
func cancelledCommit(s *stage) {
	var sent atomic.Bool
	s.net.setFilter(func(_ *link, request bool, data []byte) bool {
		if request && isMarked(data) {
			sent.Store(true)
		}
		return request || !sent.Load()
	})
	s.requireCancelled(s.once(func(r *run) error {
		go func() {
			for s.Context().Err() == nil && s.stored("a") == nil {
				time.Sleep(time.Millisecond)
			}
			r.say("cancel")
		}()
		return r.Put(s.key("a"), marked)
	}))
	require.Len(s, s.versions("a"), 1)
}

// Bug 1380.
func lateFunction(s *stage) {
	s.hurry()
	var sent atomic.Bool
	s.net.setFilter(func(_ *link, request bool, data []byte) bool {
		if request && isMarked(data) {
			sent.Store(true)
		}
		return true
	})
	err := s.once(func(r *run) error {
		time.Sleep(impatient)
		return r.Put(s.key("a"), marked)
	})
	require.Equal(s, "unavailable", codeOf(err), err)
	require.False(s, sent.Load())
	s.requireNoRows()
}

func thrownError(s *stage) {
	require.Equal(s, "thrown", codeOf(s.once(func(r *run) error {
		_ = r.Put(s.key("a"), marked)
		_, err := r.read("get", s.key("z"))
		return errors.Join(err, errThrow)
	})))
	s.requireNoRows()
}

// conflict changes what the first run has read. The run learns of that at a read, whose error it catches, or at its commit.
func conflict(atRead bool) func(*stage) {
	return func(s *stage) {
		change := sync.OnceFunc(func() {
			s.store("a", marked)
			s.store("z", marked)
		})
		at, err := s.transact("update", func(r *run) error {
			value, err := r.read("get", s.key("a"))
			change()
			var got []string
			if err == nil && atRead {
				_ = r.Put(s.key("b"), nil)
				got, err = r.ask("try", "lock", s.key("z"))
			}
			if err != nil || slices.Contains(got, "caught") {
				return err
			}
			return r.Put(s.key("b"), value)
		})
		require.NoError(s, err)
		require.Equal(s, []uint64{at}, s.versions("b"))
		require.Equal(s, marked, s.stored("b"))
	}
}

func lostRead(s *stage) {
	var lost atomic.Bool
	s.net.setFilter(func(l *link, request bool, data []byte) bool {
		if !request || !isMarked(data) || lost.Swap(true) {
			return true
		}
		l.cut()
		return false
	})
	at, err := s.transact("update", func(r *run) error {
		_ = r.Put(s.key("a"), nil)
		_, err := r.ask("try", "get", s.markedKey())
		return err
	})
	require.NoError(s, err)
	require.True(s, lost.Load())
	require.Equal(s, []uint64{at}, s.versions("a"))
}

func refusedCommit(s *stage) {
	require.Equal(s, "invalid", codeOf(s.once(func(r *run) error {
		return errors.Join(r.Put(s.key("a"), nil), r.Put(s.key("z"), make([]byte, 1<<20+1)))
	})))
	s.requireNoRows()
}

// The answer is lost, and no node can be reached until the time is up.
func lastingDoubt(s *stage) {
	patientOne := s.client
	s.hurry()
	var sent atomic.Bool
	s.net.setFilter(func(_ *link, request bool, data []byte) bool {
		return !sent.Load() && (!request || !isMarked(data) || !sent.Swap(true))
	})
	err := s.once(func(r *run) error { return r.Put(s.key("a"), marked) })
	require.Equal(s, "outcome_unknown", codeOf(err), err)
	require.Eventually(s, func() bool { return s.stored("a") != nil }, patient, time.Millisecond)
	s.net.heal()
	s.net.cutAll()
	unknown, _ := errors.AsType[*failure](err)
	s.client = patientOne
	require.Equal(s, []uint64{number(s.ok("status", unknown.txnID)[1])}, s.versions("a"))
}

// Bug 1545: only a key's last value counts towards the limit on a transaction.
func rewrittenKey(s *stage) {
	_, err := s.transact("update", func(r *run) error {
		for range 50 {
			_ = r.Put(s.key("a"), make([]byte, 1<<20))
		}
		return r.Put(s.key("a"), marked)
	})
	require.NoError(s, err)
	require.Equal(s, marked, s.stored("a"))
}

// Bug 4221: an add that cannot follow a put fails the transaction, though a later write would hide it.
func overwrittenAdd(s *stage) {
	if s.driver.http {
		s.Skip("its transactions have no add")
	}
	addTo := func(counter string) error {
		return s.once(func(r *run) error {
			r.say("put", s.key("n"), []byte(counter))
			r.say("adds", s.key("n"), 2)
			return r.Put(s.key("n"), []byte("5"))
		})
	}
	for _, counter := range []string{"text", "1_000", "7\n", "9223372036854775806", "-9223372036854775809"} {
		require.Equal(s, "invalid", codeOf(addTo(counter)), counter)
	}
	s.requireNoRows()
	for _, counter := range []string{"0", "+7", "0009223372036854775805", "-9223372036854775808"} {
		require.NoError(s, addTo(counter), counter)
	}
}

// Bug 1762: a key's adds count as one write.
func manyAdds(s *stage) {
	if s.driver.http {
		s.Skip("its transactions have no add")
	}
	name := strings.Repeat("n", 4000)
	require.NoError(s, s.once(func(r *run) error {
		r.say("adds", s.key(name), 15000)
		return nil
	}))
	require.Equal(s, "15000", string(s.stored(name)))
}
