package dev

import (
	"bytes"
	"context"
	"io"
	"time"
)

// Lagging returns a reader that gives each piece of r some time after it came, as a long cable does. It ends with ctx,
// after which the caller must close r.
func Lagging(ctx context.Context, r io.Reader, lag time.Duration) io.Reader {
	if lag <= 0 {
		return r
	}
	type piece struct {
		data []byte
		due  time.Time
	}
	pieces := make(chan piece, 256)
	go func() {
		defer close(pieces)
		buffer := make([]byte, 128<<10)
		for err := error(nil); err == nil; {
			var n int
			n, err = r.Read(buffer)
			pieces <- piece{bytes.Clone(buffer[:n]), time.Now().Add(lag)}
		}
	}()
	out, in := io.Pipe()
	context.AfterFunc(ctx, func() { in.Close() })
	go func() {
		defer in.Close()
		for p := range pieces {
			time.Sleep(time.Until(p.due))
			_, _ = in.Write(p.data) // It fails only once ctx has ended.
		}
	}()
	return out
}
