package mvcc

import (
	"bytes"
	"sync"
	"sync/atomic"

	"github.com/tallowmere/waybill/internal/base/pace"
	"github.com/tallowmere/waybill/internal/base/rows"
	"github.com/tallowmere/waybill/internal/base/span"
	"github.com/tallowmere/waybill/internal/storage/lsm"
)

// deletions searches around one in every so many deleted keys as they are written, so that even the first scan
// behind them is quick, on any replica. The tree keeps where the long spans start, for the same after a restart. Those
// are only samples too, so they may be out of date.
type deletions struct {
	count   atomic.Uint64
	mu      sync.Mutex
	samples [][]byte
	running bool
	done    sync.WaitGroup
	closing atomic.Bool
	// remembered is the block of keys that the tree has. Only the running search uses it.
	remembered []byte
}

const (
	deletionsPerSample = 256
	maxSamples         = 4096
	// A search pins the tree for movesPerStep at a time.
	movesPerStep = 4 * deletionsPerSample
	// The tree keeps the starts of spans that have at least fewestRemembered keys, in up to rememberedBytes.
	fewestRemembered, rememberedBytes = 4 * deletionsPerSample, 64 << 10
)

var deadHint = []byte{hintSpace, 'd'}

// sample counts a deletion, and reports whether to search around it.
func (d *deletions) sample() bool { return d.count.Add(1)%deletionsPerSample == 0 }

// searchAround keeps the keys, and returns at once.
func (e *Engine) searchAround(keys ...[]byte) {
	d := &e.deletions
	d.mu.Lock()
	defer d.mu.Unlock()
	d.samples = append(d.samples, keys[:min(len(keys), maxSamples-len(d.samples))]...)
	if !d.running && len(d.samples) > 0 {
		d.running = true
		d.done.Go(e.searchSamples)
	}
}

func (e *Engine) searchSamples() {
	var breaks pace.Breaks
	for d := &e.deletions; ; e.rememberDeadSpans() {
		d.mu.Lock()
		samples := d.samples
		d.samples, d.running = nil, len(samples) > 0
		d.mu.Unlock()
		if len(samples) == 0 {
			return
		}
		for _, key := range samples {
			if _, known := e.dead.around(key, false, latest); !known {
				e.searchFrom(key, true, &breaks)
				e.searchFrom(key, false, &breaks)
			}
		}
	}
}

// searchFrom goes one way for as long as it finds dead keys. A read will meet any error.
func (e *Engine) searchFrom(key []byte, reverse bool, breaks *pace.Breaks) {
	rest := beyond(span.Span{Start: []byte{0}, End: []byte{0xff, 0xff}}, span.Key(key), reverse, true)
	for !e.deletions.closing.Load() {
		var moves int
		var err error
		rest, moves, err = e.searchDead(rest, reverse, sight{at: latest}, movesPerStep)
		if err != nil || moves < movesPerStep {
			return
		}
		breaks.Did(moves)
	}
}

// rememberDeadSpans writes where the long spans start, if that has changed.
func (e *Engine) rememberDeadSpans() {
	d := &e.deletions
	starts := e.dead.starts()
	// A search that was cut short has not found again all that is remembered.
	if bytes.Equal(starts, d.remembered) || d.closing.Load() {
		return
	}
	var b lsm.Batch
	b.Set(deadHint, 0, starts)
	e.db.Note(&b)
	d.remembered = starts
}

// recallDeadSpans starts to search where the last process knew of long spans. A read will meet any error.
func (e *Engine) recallDeadSpans() {
	view := e.db.Pin()
	defer view.Close()
	e.deletions.remembered, _ = valueAt(view, deadHint)
	var keys [][]byte
	for start, err := range rows.All(e.deletions.remembered) {
		if err == nil {
			keys = append(keys, start.Key)
		}
	}
	e.searchAround(keys...)
}

// starts returns a block with the first key of each long stretch of spans that touch.
func (d *deadSpans) starts() (block []byte) {
	d.mu.RLock()
	defer d.mu.RUnlock()
	for i := 0; i < len(d.spans) && len(block) < rememberedBytes; {
		start, keys := d.spans[i].Start, 0
		for touches := true; touches; i++ {
			keys += d.spans[i].keys
			touches = i+1 < len(d.spans) && bytes.Equal(d.spans[i].End, d.spans[i+1].Start)
		}
		if keys >= fewestRemembered {
			block = rows.Append(block, rows.Entry{Key: start})
		}
	}
	return block
}
