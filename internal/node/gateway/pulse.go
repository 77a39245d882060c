package gateway

import (
	"io"
	"time"
)

const pulseEvery = time.Second

// pulse paces the empty messages by which a stream shows that it is getting on, while it passes versions that its
// caller cannot see. Otherwise the caller would take the node for dead, and begin the same work at another.
type pulse struct{ last time.Time }

func newPulse() pulse { return pulse{time.Now()} }

// sends reports whether a message is worth sending.
func (p *pulse) sends(empty bool) bool {
	now := time.Now()
	if empty && now.Sub(p.last) < pulseEvery {
		return false
	}
	p.last = now
	return true
}

// writePulse is an empty message over HTTP: a space, which JSON allows before the next line's object.
func writePulse(w io.Writer) { _, _ = io.WriteString(w, " ") }
