package rpc

import (
	"encoding/binary"
	"errors"
	"net"

	"github.com/tallowmere/waybill/internal/network/reactor"
)

// adoptable is a listener whose connections a reactor can adopt.
type adoptable struct{ net.Listener }

func (l adoptable) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return reactor.NewConn(conn), nil
}

// Join gives the stream's socket to a reactor. Nobody may be sending or receiving.
func (s *Stream) Join(r *reactor.Reactor) { r.Adopt(s.socket) }

// Lend has the stream's reactor give each small frame's payload to take, which must not wait, and must not keep it. It returns once take
// has reported false, or the caller must receive what comes next: a large frame, or the stream's end.
func (s *Stream) Lend(class reactor.Class, take func(payload []byte) (more bool)) {
	s.releaseLarge()
	s.socket.Lend(class, func() bool {
		for {
			frame, err := s.in.Peek(headerBytes)
			if err == nil {
				size := binary.BigEndian.Uint32(frame)
				if size > readBytes-headerBytes {
					return false
				}
				frame, err = s.in.Peek(headerBytes + int(size))
			}
			if err != nil {
				return errors.Is(err, reactor.ErrEmpty)
			}
			_, _ = s.in.Discard(len(frame))
			s.heard.Store(true)
			if !take(frame[headerBytes:]) {
				return false
			}
		}
	})
}

// Offer is SendFrame that does not wait. Unless the frame has gone whole, some goroutine must Drain the stream.
func (s *Stream) Offer(f *Frame) (whole bool, err error) {
	whole = s.socket.Offer(func() { err = s.write(f, 0) })
	return whole, err
}

// Drain sends what is left of the frames that were offered. It counts as sending.
func (s *Stream) Drain() error {
	if err := s.socket.Drain(); err != nil {
		return s.fail(err)
	}
	return nil
}
