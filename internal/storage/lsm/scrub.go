package lsm

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"time"

	"github.com/tallowmere/waybill/internal/base/pace"
	"github.com/tallowmere/waybill/internal/base/statefile"
)

// The scrubber finds the damage that no read has met. It goes through the slices by their first keys, so a pass gets on
// however compactions move them.

const (
	scrubName    = "SCRUB"
	scrubVersion = 1
	// A pass is paced to take this share of its period, which leaves room for downtime and growth.
	scrubShare = 0.75
	// leastScrubRate, in bytes a second, lets a small store finish early and rest.
	leastScrubRate = 1 << 20
	// scrubSaveEvery bounds the work that a restart repeats.
	scrubSaveEvery = 10 * time.Minute
	// scrubPoll is how soon a resting scrubber notices that its period has changed, or that damage is over.
	scrubPoll = 5 * time.Second
)

// ScrubProgress says how far the scrubber has come.
type ScrubProgress struct {
	// Began is the start of the latest pass, and Finished the end of the latest whole one. Both are at first when the scrubber first ran.
	Began, Finished time.Time
	// The pass has come to the slice of this table that starts at Key. Table is zero between passes.
	Key   []byte
	Table uint64
	// Done is the share of the tree's bytes that lie before it.
	Done float64
}

// Scrubbed returns the progress of Scrub.
func (db *DB) Scrubbed() ScrubProgress { return *cmp.Or(db.scrubbed.Load(), &ScrubProgress{}) }

// Scrub reads every block once in each period, until ctx ends. It goes on where the last call left off, also after a restart.
func (db *DB) Scrub(ctx context.Context, period func() time.Duration) {
	var p ScrubProgress
	// The file only saves work, so it may be missing or damaged, and writing it may fail.
	save := func() time.Time {
		if content, err := json.Marshal(p); err == nil {
			_ = statefile.Write(db.opts.FS, db.path(scrubName), scrubVersion, content)
		}
		return time.Now()
	}
	if content, err := statefile.Read(db.opts.FS, db.path(scrubName), scrubVersion); err != nil || json.Unmarshal(content, &p) != nil {
		p = ScrubProgress{Began: time.Now(), Finished: time.Now()}
		if db.state.Load().fileBytes > db.opts.BufferBytes {
			p.Began = time.Time{} // Nobody knows when these were last read.
		}
		save()
	}
	for saved := time.Now(); ctx.Err() == nil; {
		db.scrubbed.Store(new(p))
		resting := p.Table == 0 && time.Since(p.Began).Abs() < period()
		advanced := false
		if !resting && db.Damage() == nil {
			advanced = db.scrubNext(ctx, &p, period)
		}
		if !advanced {
			pace.Sleep(ctx, pace.Coarse(scrubPoll))
		} else if p.Table == 0 || time.Since(saved) >= scrubSaveEvery {
			saved = save()
		}
	}
}

// scrubNext reports whether it has moved p past another slice, which was sound, or has ended the pass.
func (db *DB) scrubNext(ctx context.Context, p *ScrubProgress, period func() time.Duration) bool {
	// A view would keep all tables from being removed while this one is slowly read.
	t := db.state.Load().tree
	next, done := t.sliceAfter(p.Key, p.Table)
	if p.Table == 0 {
		p.Began, p.Table = time.Now(), 1
	}
	if next == nil {
		*p = ScrubProgress{Began: p.Began, Finished: time.Now(), Done: 1}
		return true
	}
	findings, err := next.file.Verify(next.Span, func(bytes int64) error {
		rate := max(float64(t.fileBytes)/(scrubShare*period().Seconds()), leastScrubRate)
		return pace.Wait(ctx, time.Duration(float64(bytes)/rate*float64(time.Second)))
	})
	if err != nil {
		return false
	}
	if findings.First != nil && len((losses{next.file: {next.Span}}).in(db.state.Load().tree)) > 0 {
		findings.First.Found = time.Now()
		next.file.Note(findings.First)
		return false
	}
	p.Key, p.Table, p.Done = next.Start, next.file.number, done
	return true
}

// sliceAfter returns the next slice by start and then by table, or nil, and the share of all bytes that come before it.
func (t *tree) sliceAfter(key []byte, number uint64) (next *slice, done float64) {
	order := func(s *slice, key []byte, number uint64) int {
		return cmp.Or(bytes.Compare(s.Start, key), cmp.Compare(s.file.number, number))
	}
	var before, all int64
	for _, r := range t.runs {
		all += r.bytes
		for i := range r.slices {
			if s := &r.slices[i]; order(s, key, number) <= 0 {
				before += s.bytes
			} else if next == nil || order(s, next.Start, next.file.number) < 0 {
				next = s
			} else {
				break
			}
		}
	}
	return next, float64(before) / float64(max(all, 1))
}
