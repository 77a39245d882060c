package cli

import (
	"bytes"
	"fmt"
	"io"
	"sync"
	"time"
)

const (
	// logWait is how long a line is waited for, so that a log that is being read has all that came before a crash.
	logWait = 250 * time.Millisecond
	// logBacklog is how many bytes are kept for a log that is not being read.
	logBacklog = 1 << 20
)

// logQueue keeps a log whose reader has stalled from stopping whoever logs. It drops and counts the lines that it has no room for.
type logQueue struct {
	to io.Writer
	// lossFormat makes the line that gives that count.
	lossFormat string

	mu      sync.Mutex
	waiting bytes.Buffer
	dropped int
	writing bool
}

func newLogQueue(to io.Writer, lossFormat string) *logQueue {
	return &logQueue{to: to, lossFormat: lossFormat + "\n"}
}

// Write takes one line.
func (q *logQueue) Write(line []byte) (int, error) {
	q.mu.Lock()
	if q.waiting.Len() < logBacklog {
		q.waiting.Write(line)
	} else {
		q.dropped++
	}
	behind := q.writing
	q.writing = true
	q.mu.Unlock()
	if !behind {
		written := make(chan struct{})
		go q.drain(written)
		select {
		case <-written:
		case <-time.After(logWait):
		}
	}
	return len(line), nil
}

func (q *logQueue) drain(done chan<- struct{}) {
	defer close(done)
	for lines := q.take(); len(lines) > 0; lines = q.take() {
		_, _ = q.to.Write(lines) // There is nowhere else to report to.
	}
}

func (q *logQueue) take() []byte {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.dropped > 0 {
		fmt.Fprintf(&q.waiting, q.lossFormat, q.dropped)
	}
	lines := q.waiting.Bytes()
	q.waiting, q.dropped, q.writing = bytes.Buffer{}, 0, len(lines) > 0
	return lines
}
