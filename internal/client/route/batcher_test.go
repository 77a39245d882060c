package route

import (
	"io"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/internal/base/pace"
	"github.com/tallowmere/waybill/internal/client/route/table"
	"github.com/tallowmere/waybill/test/bubble"
)

func TestWhichCallersLeaveGaps(t *testing.T) {
	const ms = time.Millisecond
	// In each period the calls come together, at some time into it. Their number varies by less than spread.
	for name, c := range map[string]struct {
		asked, period, at time.Duration
		calls, spread     int
		writes, wanted    bool
	}{
		"reads that timers begin":            {asked: 3 * ms, period: 3 * ms, at: 3 * ms / 2, calls: 40, spread: 5, wanted: true},
		"writes at the same times":           {asked: 3 * ms, period: 3 * ms, at: 3 * ms / 2, calls: 40, spread: 5, writes: true},
		"reads that follow their answers":    {asked: 3 * ms, period: 3 * ms, at: ms / 5, calls: 40, spread: 5},
		"too few reads to share a packet":    {asked: 3 * ms, period: 30 * ms, at: ms, calls: 1, spread: 1},
		"very many reads, unasked":           {period: 2 * ms, at: ms, calls: busyFlush, spread: 5, wanted: true},
		"as many callers that wait, unasked": {period: 2 * ms, at: ms, calls: busyFlush, spread: 1},
		"fewer reads, unasked":               {period: 2 * ms, at: ms, calls: 40, spread: 5},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				s := unattendedSession(t, io.Discard)
				r := s.link.router
				s.link.session.Store(s)
				(*r.links.Load())[1] = s.link
				s.gap.Store(int64(c.asked))
				r.batcher.pacer.Phase = 0
				time.Sleep(time.Until(time.Now().Truncate(c.period).Add(c.period))) // Gaps end at such times.
				defer time.Sleep(2 * c.period)                                      // for the last one
				period := func(i int) {
					time.Sleep(c.at)
					s.mu.Lock()
					s.failSent(reply{}, func(*waiter) bool { return true })
					s.mu.Unlock()
					for range c.calls + i%c.spread {
						w := r.waiters.Get().(*waiter)
						w.setGet([]byte("k"), 0, 0, table.Hint{})
						w.reads = !c.writes
						s.enqueue(w)
					}
					time.Sleep(c.period - c.at)
					synctest.Wait()
				}
				for s.callers.calls.Load() < sampleCalls {
					period(0)
				}
				go r.batcher.run(t.Context())
				kept := true
				for i := 0; i < 100 && kept; i++ {
					period(i)
					kept = r.batcher.steady.Load()
				}
				require.Equal(t, c.wanted, kept)
			})
		})
	}
}

func TestOnlyARouterThatSendsCrowdsKeepsItsGapsApart(t *testing.T) {
	const gap, phase = 4 * time.Millisecond, 1300 * time.Microsecond
	for callsPerGap, wanted := range map[float64]time.Duration{5: 0, 20: phase} {
		bubble.Test(t, func(t *testing.T) {
			var sentAt atomic.Int64
			s := unattendedSession(t, packetClock{&sentAt})
			r := s.link.router
			s.link.session.Store(s)
			(*r.links.Load())[1] = s.link
			s.gap.Store(int64(gap))
			r.batcher.pacer.Phase = phase
			go r.batcher.run(t.Context())
			defer time.Sleep(2 * gap)
			random := rand.New(rand.NewPCG(1, 2))
			for range int(40 * callsPerGap) {
				time.Sleep(time.Duration(random.ExpFloat64() * float64(gap) / callsPerGap))
				w := r.waiters.Get().(*waiter)
				w.setGet([]byte("k"), 0, 0, table.Hint{})
				s.enqueue(w)
			}
			synctest.Wait()
			last := time.Unix(0, sentAt.Load())
			require.Equal(t, wanted, last.Sub(last.Truncate(gap)))
		})
	}
}

type packetClock struct{ last *atomic.Int64 }

func (c packetClock) Write(p []byte) (int, error) {
	c.last.Store(time.Now().UnixNano())
	return len(p), nil
}

func TestOnlyIndependentCallersAreHeldForACrowd(t *testing.T) {
	// The node answers all that it has once in each readTime.
	const callers, readTime = 16, 100 * time.Microsecond
	start := func(t *testing.T) (call func(), s *session, sent *atomic.Int64) {
		sent = &atomic.Int64{}
		s = unattendedSession(t, packetCounter{sent})
		r := s.link.router
		s.link.session.Store(s)
		(*r.links.Load())[1] = s.link
		go r.batcher.run(t.Context())
		go func() {
			for pace.Sleep(t.Context(), readTime) {
				s.mu.Lock()
				s.failSent(reply{}, func(*waiter) bool { return true })
				s.mu.Unlock()
			}
		}()
		return func() {
			w := r.waiters.Get().(*waiter)
			w.setGet([]byte("k"), 0, 0, table.Hint{})
			s.enqueue(w)
			<-w.ended
		}, s, sent
	}
	t.Run("callers that wait", func(t *testing.T) {
		bubble.Test(t, func(t *testing.T) {
			call, s, _ := start(t)
			defer time.Sleep(wideHold)
			var waited time.Duration
			// They come all together, and then fewer of them, as when some are in a commit.
			for round, timed, settled := 0, 0, time.Now().Add(300*time.Millisecond); timed < 50; round++ {
				began := time.Now()
				var calls sync.WaitGroup
				for range callers - round%2*3 {
					calls.Go(call)
				}
				calls.Wait()
				if began.After(settled) {
					waited, timed = max(waited, time.Since(began)), timed+1
				}
			}
			require.LessOrEqual(t, waited, 2*readTime)

			own := 0
			for range 2 * (ownSends + 1) {
				before := s.link.router.batcher.lastAdded.Load()
				call()
				if s.link.router.batcher.lastAdded.Load() == before {
					own++
				}
			}
			require.Equal(t, 2*ownSends, own, "so few callers send their own calls")
		})
	})
	t.Run("callers that wait, and fill each batch", func(t *testing.T) {
		bubble.Test(t, func(t *testing.T) {
			call, _, _ := start(t)
			defer time.Sleep(wideHold)
			// One call in sixteen is followed by a pause, as long as a commit would take. Held, all would wait for that.
			const pause, settling, timed = time.Millisecond, 500 * time.Millisecond, 200 * time.Millisecond
			var calls sync.WaitGroup
			var count atomic.Int64
			began := time.Now()
			for caller := range callers {
				calls.Go(func() {
					for i := caller; time.Since(began) < settling+timed; i++ {
						call()
						if i%callers == 0 {
							time.Sleep(pause)
						}
						if time.Since(began) > settling {
							count.Add(1)
						}
					}
				})
			}
			calls.Wait()
			unheld := callers * timed / (readTime + pause/callers)
			require.Greater(t, count.Load(), int64(unheld*3/4))
		})
	})
	t.Run("independent callers", func(t *testing.T) {
		bubble.Test(t, func(t *testing.T) {
			call, _, sent := start(t)
			defer time.Sleep(wideHold)
			const count = 50_000 // over half a second, of which a trial without holds takes 16 ms
			var calls sync.WaitGroup
			random := rand.New(rand.NewPCG(1, 2))
			for range count {
				calls.Go(call)
				time.Sleep(time.Duration(random.ExpFloat64() * float64(readTime) / 10))
			}
			calls.Wait()
			require.Less(t, sent.Load(), int64(count/pace.Crowd))
		})
	})
}

type packetCounter struct{ count *atomic.Int64 }

func (c packetCounter) Write(p []byte) (int, error) {
	c.count.Add(1)
	return len(p), nil
}
