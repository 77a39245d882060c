package team

import (
	"context"
	"encoding/gob"
	"fmt"
	"net"
	"time"
)

// greeting opens a link. Frames follow, in both directions.
type greeting struct{ Index, Size int }

// frame has values or, as the last one, the reason for leaving, which is empty after success.
type frame struct {
	Values  [][]byte
	Failure string
}

// link is a connection between member 0 and another.
type link struct {
	member  int // at the far end
	conn    net.Conn
	in      *gob.Decoder
	out     *gob.Encoder
	arrived chan [][]byte
}

func newLink(conn net.Conn) *link {
	return &link{conn: conn, in: gob.NewDecoder(conn), out: gob.NewEncoder(conn), arrived: make(chan [][]byte, 1)}
}

func (l *link) greeting() (g greeting, err error) {
	defer time.AfterFunc(greetLimit, func() { l.conn.Close() }).Stop()
	err = l.in.Decode(&g)
	return g, err
}

// receive reads ahead, so that a member learns of another's failure while it is busy.
func (l *link) receive(ctx context.Context, fail func(error)) {
	defer close(l.arrived)
	for {
		var f frame
		switch err := l.in.Decode(&f); {
		case err != nil:
			fail(fmt.Errorf("client %d is gone: %w", l.member, err))
			return
		case f.Failure != "":
			fail(fmt.Errorf("client %d: %s", l.member, f.Failure))
			return
		case f.Values == nil:
			return
		}
		select {
		case l.arrived <- f.Values:
		case <-ctx.Done():
			return
		}
	}
}

func (l *link) next(ctx context.Context) ([][]byte, error) {
	select {
	case values, ok := <-l.arrived:
		if ok {
			return values, nil
		}
	case <-ctx.Done():
	}
	if ctx.Err() != nil {
		return nil, context.Cause(ctx)
	}
	return nil, fmt.Errorf("client %d has finished early", l.member)
}

func (l *link) close(err error) {
	var last frame
	if err != nil {
		last.Failure = err.Error()
	}
	_ = l.conn.SetWriteDeadline(time.Now().Add(greetLimit))
	_ = l.out.Encode(last) // without it, the far end takes this member for gone
	l.conn.Close()
}
