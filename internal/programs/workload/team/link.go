package team

import (
	"context"
	"encoding/gob"
	"fmt"
	"net"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
)

// greeting opens a link. Frames follow, in both directions.
type greeting struct{ Index, Size int }

// pieceBytes bounds the copy that each link's encoder makes of what member 0 sends to all.
const pieceBytes = 256 << 10

// frame has the sizes of values, whose bytes follow in pieces. The last one has instead the reason for leaving,
// which is empty after success.
type frame struct {
	Sizes   []int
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

// send passes the same values to the far ends of some links.
func send(links []*link, values ...[]byte) error {
	var f frame
	for _, value := range values {
		f.Sizes = append(f.Sizes, len(value))
	}
	joined := slices.Concat(values...)
	var sending errgroup.Group
	for _, l := range links {
		sending.Go(func() error {
			err := l.out.Encode(f)
			for piece := range slices.Chunk(joined, pieceBytes) {
				if err == nil {
					err = l.out.Encode(piece)
				}
			}
			return err
		})
	}
	return sending.Wait()
}

func (l *link) read() (f frame, values [][]byte, err error) {
	err = l.in.Decode(&f)
	var rest []byte
	for _, size := range f.Sizes {
		for err == nil && len(rest) < size {
			var piece []byte
			err = l.in.Decode(&piece)
			rest = append(rest, piece...)
		}
		if err != nil {
			break
		}
		values, rest = append(values, rest[:size]), rest[size:]
	}
	return f, values, err
}

// receive reads ahead, so that a member learns of another's failure while it is busy.
func (l *link) receive(ctx context.Context, fail func(error)) {
	defer close(l.arrived)
	for {
		f, values, err := l.read()
		switch {
		case err != nil:
			fail(fmt.Errorf("client %d is gone: %w", l.member, err))
			return
		case f.Failure != "":
			fail(fmt.Errorf("client %d: %s", l.member, f.Failure))
			return
		case values == nil:
			return
		}
		select {
		case l.arrived <- values:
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
