package ledger

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	readSkew       = 0.99
	writeSkew      = 0.8
	hotSetLifetime = 30 * time.Second
	keptFindings   = 20
	newestVersion  = ^uint64(0)
)

// Mix gives the share of each request. The rest are tracks.
type Mix struct {
	Name                     string
	Timeline, Post, HandOver float64
	// HeadersOnly leaves out the first events and the index, which no request of the mix reads.
	HeadersOnly bool
}

// Mixes returns the mixes of the main job, the default first.
func Mixes() []Mix {
	return []Mix{
		{Name: "ledger", Timeline: 0.04, Post: 0.055, HandOver: 0.015},
		{Name: "simple", Post: 0.07, HeadersOnly: true},
	}
}

// Config describes a run's data.
type Config struct {
	// NeverWaits starts each request with a go statement, even for a [Starter], so that an overload shows as refusals.
	NeverWaits bool
	// Prefix starts every key. It ends with a slash, and the store holds nothing under it.
	Prefix    string
	Seed      uint64
	Shipments uint32
	Mix       Mix
	// Ranges is how many pieces [Ledger.SplitKeys] cuts the data into.
	Ranges int
	Share  Share
	// Purgers is how many transactions [Ledger.Purge] has under way. Zero means one.
	Purgers int
}

// Ledger is one run. Its methods are safe for concurrent use, except where they say otherwise.
type Ledger struct {
	data
	config        Config
	store         Store
	clients       []Store
	firstEvents   uint32
	reads, writes *zipf
	started       time.Time
	runs          atomic.Uint64

	// Imports land among the shipments in [importFrom, importTo).
	importFrom, importTo uint32
	// Audits cover the blocks in [narrowFrom, narrowTo), or everything if both are zero.
	narrowFrom, narrowTo uint32

	share    Share
	block    uint32 // how many shipments in a row belong to one share
	record   record
	mail     *mail // nil in a lone process
	attempts atomic.Uint64
	imported atomic.Uint64 // when the import committed; zero if it has not

	mu         sync.Mutex
	violations int
	findings   []string
	unsettled  []unsettled
	settled    int
}

// unsettled is an attempt whose outcome was unknown when its request ended.
type unsettled struct {
	shipment uint32
	offer    offer
	outcome  *Unknown
}

// New returns a ledger with nothing loaded yet.
func New(store Store, config Config) *Ledger {
	l := &Ledger{
		data:    data{prefix: config.Prefix, seed: config.Seed},
		config:  config,
		store:   store,
		clients: []Store{store},
		reads:   newZipf(config.Shipments, readSkew),
		writes:  newZipf(config.Shipments, writeSkew),
		started: time.Now(),
	}
	l.deal()
	if !config.Mix.HeadersOnly {
		l.firstEvents = timelineEvents
	}
	if config.Ranges > l.indexRanges() {
		l.importFrom, l.importTo = l.importBand()
	}
	return l
}

// SendThrough has each request of later traffic go through any one of the clients, so that all of them
// share the hot keys. No traffic may be running.
func (l *Ledger) SendThrough(clients ...Store) { l.clients = clients }

// Violations returns how many answers were wrong, and describes the first few.
func (l *Ledger) Violations() (count int, findings []string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.violations, slices.Clone(l.findings)
}

// Violatef records a wrong answer.
func (l *Ledger) Violatef(format string, args ...any) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.violations++
	if len(l.findings) < keptFindings {
		l.findings = append(l.findings, fmt.Sprintf(format, args...))
	}
}

// judge records err, if there is one, as a wrong answer about a shipment.
func (l *Ledger) judge(request string, shipment uint32, err error) {
	if err != nil {
		l.Violatef("%s of %s: %v", request, l.shipmentKey(nil, shipment), err)
	}
}

// Settle learns the outcome of every commit that ended unknown, and returns how many there have
// been. Call it when traffic has stopped, before an audit.
func (l *Ledger) Settle(ctx context.Context) (int, error) {
	for ; l.settled < len(l.unsettled); l.settled++ {
		u := l.unsettled[l.settled]
		committed, timestamp, err := u.outcome.Settle(ctx)
		if err != nil {
			return 0, fmt.Errorf("settle a commit to shipment %d: %w", u.shipment, err)
		}
		l.conclude(u.shipment, u.offer, committed, timestamp)
	}
	return l.settled, nil
}

// RestartHotSet starts the hot set's clock anew. The shares of a run call it together, before any traffic.
func (l *Ledger) RestartHotSet() { l.started = time.Now() }

// shipment returns the shipment that has a rank of popularity at a time.
func (l *Ledger) shipment(rank uint32, at time.Time) uint32 {
	hotSet := uint64(at.Sub(l.started) / hotSetLifetime)
	return scramble(rank, l.config.Shipments, mix(l.seed+golden*(hotSet+1)))
}

// HotKey returns the header key of the shipment that now has a rank of popularity, from 0.
func (l *Ledger) HotKey(rank uint32) []byte {
	return l.key(nil, stamp{kind: kindHeader, shipment: l.shipment(rank%l.config.Shipments, time.Now())})
}
