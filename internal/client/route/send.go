package route

import (
	"sync/atomic"
	"time"

	"github.com/tallowmere/waybill/internal/network/rpc"
)

// In a busy program the router's goroutines queue behind all its callers, and Go looks at sockets only every 10 ms. So a caller
// takes in answers if nobody has for pollAfter, and sends a queue that has waited for sendAfter, which is longer than any flush is held.
const (
	pollAfter = 2 * time.Millisecond
	sendAfter = wideHold + time.Millisecond
	// Only one in so many does, or a program with many handles would make two system calls for each call just when it is behind.
	callersPerHelp = 32
)

// sender lets any goroutine write a session's batches. One that finds another at it leaves its work to that one.
type sender struct {
	// asked counts the requests to send that have yet to be met. Whoever raises it from zero sends, and has the rest to itself.
	asked                   atomic.Int32
	spareUrgent, spareQueue []*waiter
	frames                  []*rpc.Frame
}

// flush sends the queue. The caller holds none of the session's locks.
func (s *session) flush() {
	s.ripe.Store(true)
	s.send()
}

// flushSoon is flush for a caller that may hold any lock.
func (s *session) flushSoon() {
	s.ripe.Store(true)
	s.sendSoon()
}

// send writes the urgent requests, and the queue if it is ripe. It never waits for the network.
func (s *session) send() {
	if asked := s.sender.asked.Add(1); asked == 1 {
		s.sendAsked()
	}
}

func (s *session) sendSoon() {
	if asked := s.sender.asked.Add(1); asked == 1 {
		go s.sendAsked()
	}
}

// sendAsked leaves requests in their queues while the connection is full, where they are known not to have been sent.
func (s *session) sendAsked() {
	met := s.sender.asked.Load()
	if !s.stream.Socket.Congested() {
		s.write(&s.urgent, &s.sender.spareUrgent)
		if ripe := s.ripe.Swap(false); ripe {
			s.queuedAt.Store(0)
			s.write(&s.queue, &s.sender.spareQueue)
		}
	}
	// The caller has work of its own, and must not be kept sending for others.
	if left := s.sender.asked.Add(-met); left > 0 {
		go s.sendAsked()
	}
}

func (s *session) write(queue, spare *[]*waiter) {
	*spare, s.sender.frames = s.takeBatches(queue, *spare, s.sender.frames[:0])
	for _, f := range s.sender.frames {
		_ = s.stream.SendFrame(f) // A failure ends the stream, and with it the session.
	}
	clear(s.sender.frames)
}

// help has a client's caller do what the router's goroutines are late for.
func (s *session) help(now time.Duration) {
	if queued := s.queuedAt.Load(); queued != 0 && now-time.Duration(queued) > sendAfter {
		s.flush()
	}
	if now-time.Duration(s.polledAt.Load()) > pollAfter {
		s.polledAt.Store(int64(now))
		s.stream.Socket.Poll()
	}
}
