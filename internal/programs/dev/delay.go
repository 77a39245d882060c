package dev

import (
	"bytes"
	"io"
	"time"
)

// chunksInFlight is as many as a delay of some milliseconds needs. More wait, as they would for a full window.
const chunksInFlight = 32

type chunk struct {
	data []byte
	due  time.Time
}

// delayLine passes each write on after a delay. Writes overlap, so it adds latency and takes no throughput.
type delayLine struct {
	delay  time.Duration
	chunks chan chunk
	// ended is closed once nothing more is passed on.
	ended chan struct{}
}

// Delayed returns a writer that is late by a delay. flush ends it, and waits for what is on its way.
func Delayed(to io.Writer, delay time.Duration) (_ io.Writer, flush func()) {
	if delay == 0 {
		return to, func() {}
	}
	l := &delayLine{delay: delay, chunks: make(chan chunk, chunksInFlight), ended: make(chan struct{})}
	go func() {
		defer close(l.ended)
		for c := range l.chunks {
			time.Sleep(time.Until(c.due))
			if _, err := to.Write(c.data); err != nil {
				return
			}
		}
	}()
	return l, func() {
		close(l.chunks)
		<-l.ended
	}
}

func (l *delayLine) Write(data []byte) (int, error) {
	select {
	case l.chunks <- chunk{bytes.Clone(data), time.Now().Add(l.delay)}:
		return len(data), nil
	case <-l.ended:
		return 0, io.ErrClosedPipe
	}
}
