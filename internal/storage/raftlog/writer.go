package raftlog

import (
	"fmt"
	"slices"
	"time"
)

// run is the log's goroutine. It alone writes frames. After a failure the log still takes writes and can be read, as
// on a disk that hangs, so that Raft meets nothing that it would panic at while the node stops.
func (l *Log) run() {
	if err := l.writeUntilClosed(); err != nil {
		l.err = fmt.Errorf("writing the log in %s: %w", l.opts.Dir, err)
	}
	l.mu.Lock()
	closed := l.closed
	l.mu.Unlock()
	close(l.stopped)
	if !closed {
		l.opts.Fatal(l.err)
	}
}

func (l *Log) writeUntilClosed() error {
	var due []waiter
	for {
		select {
		case <-l.wake:
			if err := l.drain(&due); err != nil {
				return err
			}
		case <-l.closing:
			// A last, empty frame lets recovery tell damage to the one before it from a torn write.
			l.mu.Lock()
			l.tail.current = nil
			l.tail.asked = l.tail.open(l.opts.SegmentBytes).position
			l.mu.Unlock()
			return l.drain(&due)
		}
	}
}

// drain syncs frames and runs callbacks until there is nothing left to do.
func (l *Log) drain(due *[]waiter) error {
	for {
		l.mu.Lock()
		n := 0
		for n < len(l.waiters) && l.waiters[n].position <= l.synced.Load() {
			n++
		}
		*due = append((*due)[:0], l.waiters[:n]...)
		l.waiters = slices.Delete(l.waiters, 0, n)
		var f *frame
		if n == 0 {
			f = l.tail.take()
		}
		l.mu.Unlock()

		for _, w := range *due {
			if w.step == nil {
				w.done()
			} else if err := w.step(); err != nil {
				return err
			}
		}
		clear(*due)
		if f != nil {
			if err := l.commit(f); err != nil {
				return err
			}
		} else if n == 0 {
			return nil
		}
	}
}

// SetSole says whether some entries will be on no other disk. Each frame with entries then takes a second sync, after which
// damage to it cannot pass for a torn write.
func (l *Log) SetSole(sole bool) { l.sole.Store(sole) }

// prove puts a frame's proof in the file's next block, where damage to the frame spares it. A frame without entries needs one
// only if it has entered a block, and so overwritten the last.
func (l *Log) prove(f *frame) error {
	const blockBytes = 4 << 10
	s := l.active()
	nextBlock := func(address uint64) uint64 { return s.address + (address-s.address+blockBytes-1)/blockBytes*blockBytes }
	if !l.sole.Load() || !f.hasEntries && f.end() <= nextBlock(f.address) {
		return nil
	}
	proof := f.proof(l.disk.salt)
	proof.address = nextBlock(proof.address)
	return l.disk.append(s, proof)
}

// commit makes one frame durable.
func (l *Log) commit(f *frame) error {
	began := time.Now()
	if s := l.active(); f.beginsSegment || f.address-s.address+s.sideFileBytes >= uint64(l.opts.SegmentBytes) {
		if err := l.roll(f.position, f.address); err != nil {
			return err
		}
	}
	sideFileBytes, err := l.disk.awaitSideFiles(f)
	if err != nil {
		return err
	}
	l.active().sideFileBytes += sideFileBytes
	f.fillHeader(l.disk.salt)
	if err := l.disk.append(l.active(), f); err != nil {
		return err
	}
	if err := l.prove(f); err != nil {
		return err
	}
	now := time.Now()
	l.lastSync.Store(int64(now.Sub(began)))
	l.mu.Lock()
	l.tail.retire(now, l.opts.CacheBytes)
	l.synced.Store(f.position)
	l.mu.Unlock()
	return nil
}

func (l *Log) active() *segment { return l.segments[len(l.segments)-1] }

// roll begins a new segment, whose first frame will have the given position and address.
func (l *Log) roll(position, address uint64) error {
	s, err := l.disk.createSegment(position, address)
	if err != nil {
		return err
	}
	l.mu.Lock()
	l.segments = append(l.segments, s)
	l.mu.Unlock()
	return l.disk.writeManifest(l.segments)
}

// releaseSegments stops using the n oldest segments.
func (l *Log) releaseSegments(n int) {
	l.mu.Lock()
	released := l.segments[:n]
	l.segments = l.segments[n:]
	l.mu.Unlock()
	for _, s := range released {
		s.release()
	}
}
