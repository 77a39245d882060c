// Package eventlog records operators' orders, jobs, refusals of access and nodes' faults in one of the cluster's own tables.
//
// Nothing waits for that table. A node keeps its events in memory until it can store them, and logs each at once.
// It keeps those of orders on its disk too.
package eventlog

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/pace"
)

// The kinds of events.
const (
	Order   = "order"
	Job     = "job"
	Refusal = "refusal"
	Node    = "node"
)

const (
	maxMessageBytes = 1 << 10
	// maxQueued bounds the events that wait for the table.
	maxQueued = 1000
	// Of a run of like events the first burst are stored. The others are counted, over periods that double while the run lasts.
	burst                      = 5
	firstPeriod, longestPeriod = time.Minute, time.Hour
	// Beyond maxRuns, all further ones of a kind count as one.
	maxRuns = 128
)

// Log is one node's events. It is safe for concurrent use.
type Log struct {
	now    func() hlc.Timestamp
	logger *slog.Logger
	wake   chan struct{}
	// unsaved is signalled when the orders that are not in the table may have changed.
	unsaved chan struct{}

	mu      sync.Mutex
	last    hlc.Timestamp
	queue   []*api.ClusterEvent
	dropped int
	runs    map[like]*run
	// emptied is nil unless somebody waits for the queue to be stored.
	emptied chan struct{}
	// begun has the orders under way. saved is closed once those, and the queued ones, have next been saved.
	begun []*api.ClusterEvent
	saved chan struct{}
}

// like is what the events of a run have in common.
type like struct{ kind, author, cause string }

type run struct {
	began           time.Time
	period          time.Duration
	stored, counted int
	last            string
}

// New returns a log that stores nothing until it runs.
func New(now func() hlc.Timestamp, logger *slog.Logger) *Log {
	return &Log{now: now, logger: logger, wake: make(chan struct{}, 1), unsaved: make(chan struct{}, 1), saved: make(chan struct{}), runs: map[like]*run{}}
}

// Note records an event.
func (l *Log) Note(kind, author, message string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.add(kind, author, message)
}

// Count is Note for what may come in floods (W5). Events are alike if they agree in all but the message.
func (l *Log) Count(kind, author, cause, message string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	key := like{kind, author, cause}
	if l.runs[key] == nil && len(l.runs) >= maxRuns {
		key = like{kind: kind}
	}
	r := l.runs[key]
	if r == nil {
		r = &run{began: time.Now(), period: firstPeriod}
		l.runs[key] = r
	}
	if r.stored < burst {
		r.stored++
		l.add(kind, author, message)
	} else {
		r.counted, r.last = r.counted+1, message
	}
}

// endPeriods records the counts that are due or, if asked, all. It reports whether any run goes on.
func (l *Log) endPeriods(all bool) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	for key, r := range l.runs {
		switch lasted := time.Since(r.began); {
		case lasted < r.period && !all:
		case r.counted == 0:
			delete(l.runs, key)
		default:
			l.add(key.kind, key.author, fmt.Sprintf("%d more in %s, the last: %s", r.counted, lasted.Round(time.Second), r.last))
			r.began, r.period, r.counted = time.Now(), min(2*r.period, longestPeriod), 0
		}
	}
	return len(l.runs) > 0
}

func (l *Log) newEvent(kind, author, message string) *api.ClusterEvent {
	if len(message) > maxMessageBytes {
		message = message[:maxMessageBytes] + "…"
	}
	l.last = max(l.now(), l.last+1)
	return &api.ClusterEvent{Timestamp: l.last, Kind: kind, Author: author, Message: strings.ToValidUTF8(message, "\uFFFD")}
}

func (l *Log) add(kind, author, message string) {
	e := l.newEvent(kind, author, message)
	// Jobs and faults are in the node's log already.
	if kind == Order || kind == Refusal {
		l.logger.Info(kind, "author", author, "message", e.Message)
	}
	if len(l.queue) >= maxQueued {
		victim := max(slices.IndexFunc(l.queue, func(e *api.ClusterEvent) bool { return e.Kind != Order }), 0)
		l.queue, l.dropped = slices.Delete(l.queue, victim, victim+1), l.dropped+1
	}
	l.queue = append(l.queue, e)
	pace.Signal(l.wake)
}

// Await returns once no event waits to be stored, or ctx ends.
func (l *Log) Await(ctx context.Context) {
	l.mu.Lock()
	if len(l.queue) > 0 && l.emptied == nil {
		l.emptied = make(chan struct{})
	}
	emptied := l.emptied
	l.mu.Unlock()
	if emptied != nil {
		select {
		case <-emptied:
		case <-ctx.Done():
		}
	}
}
