package gateway

import (
	"context"
	"maps"
	"net/http"
	"sync"
	"time"

	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/client/route"
	"github.com/tallowmere/waybill/internal/node/serving"
)

const (
	// beatEvery is how often a node with nothing to say shows that it is there.
	beatEvery = 400 * time.Millisecond
	// beatsHeader says that the caller waits while the node beats, and so wants a call back that the node cannot pass on.
	// Over HTTP only such a caller gets beats, since they take the answer's status.
	beatsHeader = "Waybill-Beats"
	// A trial read may take trialTime, and counts for as long.
	trialTime = 2 * time.Second
)

// cutOff reports whether another node is likely to serve a caller better. Half of the members may be silent because they are
// long dead, with their replicas replaced. The node can then still read.
func (s *service) cutOff() bool {
	s.counting.Do(func() {
		node := s.db.Router().Node()
		if node == nil {
			return
		}
		stores, heard := node.Members.Stores(), 0
		for _, store := range stores {
			if store == node.Self || node.Members.Live(store) {
				heard++
			}
		}
		var facts serving.Facts
		if s.facts != nil {
			facts = s.facts()
		}
		facts.Stranded = 2*heard <= len(stores) && !s.stillReads()
		s.isCutOff.Store(facts.May(serving.KeepClients) != nil)
	})
	return s.isCutOff.Load()
}

// stillReads reports how the last trial read has gone, and begins the next.
func (s *service) stillReads() bool {
	if !s.trying.Swap(true) {
		go func() {
			defer s.trying.Store(false)
			ctx, cancel := context.WithTimeout(context.Background(), trialTime)
			defer cancel()
			if _, _, err := s.db.Read(ctx, keys.System("trial", nil), 0); err == nil {
				s.readAt.Store(new(time.Now()))
			}
		}()
	}
	at := s.readAt.Load()
	return at != nil && time.Since(*at) < trialTime
}

// beatingWriter sends spaces until its answer begins, so that its caller can tell a request that is slow to arrive, or
// waits its turn, from a node that is lost.
type beatingWriter struct {
	http.ResponseWriter
	// header is the handler's, since a beat may be sending the real one.
	header http.Header
	// every is the time between the beats after the first.
	every time.Duration

	mu             sync.Mutex
	timer          *time.Timer
	beaten, halted bool
}

func (s *service) beating(next http.HandlerFunc) http.HandlerFunc {
	return s.beatingEvery(beatEvery, next)
}

func (s *service) beatingEvery(every time.Duration, next http.HandlerFunc) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get(beatsHeader) == "" {
			next(w, r)
			return
		}
		b := &beatingWriter{ResponseWriter: w, header: http.Header{}, every: every}
		b.mu.Lock()
		b.timer = time.AfterFunc(beatEvery, func() { b.beat(s.cutOff()) })
		b.mu.Unlock()
		defer r.Body.Close() // In full duplex, the server leaves the rest of the body to the handler.
		defer b.halt()
		next(b, r.WithContext(route.Impatient(r.Context()))) // Only a copy may change while a beat looks at the request.
	}
}

func (b *beatingWriter) beat(skip bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.halted {
		return
	}
	defer b.timer.Reset(b.every)
	if skip {
		return
	}
	conn := http.NewResponseController(b.ResponseWriter)
	if !b.beaten {
		b.beaten = true
		_ = conn.EnableFullDuplex() // It fails only without a connection.
		setJSON(b.ResponseWriter.Header())
	}
	writePulse(b.ResponseWriter)
	_ = conn.Flush() // It fails only if the caller has gone.
}

// halt ends the beats, and reports whether there was one.
func (b *beatingWriter) halt() bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.halted = true
	b.timer.Stop()
	return b.beaten
}

// beginAnswer sends the status of a success, and reports false if a beat has already gone out without the handler's headers.
func beginAnswer(w http.ResponseWriter) (withHeaders bool) {
	w.WriteHeader(http.StatusOK)
	b, beats := w.(*beatingWriter)
	return !beats || !b.halt()
}

func (b *beatingWriter) Header() http.Header { return b.header }

// WriteHeader must come before any Write.
func (b *beatingWriter) WriteHeader(status int) {
	if beaten := b.halt(); !beaten {
		maps.Copy(b.ResponseWriter.Header(), b.header)
		b.ResponseWriter.WriteHeader(status)
	}
}

// Unwrap is for http.ResponseController.
func (b *beatingWriter) Unwrap() http.ResponseWriter { return b.ResponseWriter }
