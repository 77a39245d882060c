package rpc

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"net"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/network/socket"
)

// SharedStream is the opener's end of a Stream that any goroutine may send on, one at a time, or take frames in from. Neither waits.
type SharedStream struct {
	*Stream
	Socket *socket.Conn
	// partial is a frame that is too large for the stream's buffer, and missing is its end, which has yet to come.
	partial *Frame
	missing []byte
	// failing says that the frame is the error with which the other end ends the stream.
	failing bool
}

// OpenShared is OpenStream for such a stream.
func OpenShared(ctx context.Context, addr string, kind Kind, o Options) (_ *SharedStream, err error) {
	s, wrapping := &SharedStream{}, o
	wrapping.Dial = func(ctx context.Context, addr string) (net.Conn, error) {
		conn, err := o.dial(ctx, addr)
		if err != nil {
			return nil, err
		}
		s.Socket = socket.New(conn)
		return s.Socket, nil
	}
	if s.Stream, err = OpenStream(ctx, addr, kind, wrapping); err != nil {
		return nil, err
	}
	return s, nil
}

// Receive gives handle all further frames, one at a time, until the stream ends or handle fails. handle may also run within Socket.Poll.
func (s *SharedStream) Receive(handle func(payload []byte) error) error {
	defer s.Close()
	err := s.Socket.Serve(func() error {
		for {
			payload, err := s.next()
			if err != nil {
				return err
			}
			if err := handle(payload); err != nil {
				return err
			}
		}
	})
	if failure, ok := errors.AsType[*api.Error](err); ok {
		return failure
	}
	return broken(err)
}

// next is RecvFrame, except that it can go on where a read has found nothing.
func (s *SharedStream) next() ([]byte, error) {
	if len(s.missing) > 0 {
		return s.finishPartial()
	}
	if s.partial != nil {
		s.partial.Release()
		s.partial, s.missing = nil, nil
	}
	header, err := s.in.Peek(headerBytes)
	if err != nil {
		return nil, err
	}
	word := binary.BigEndian.Uint32(header)
	size := int(word &^ failureBit)
	s.failing = word&failureBit != 0
	switch {
	case size > MaxMessageBytes:
		return nil, tooLarge(size)
	case s.failing && size > UnreadBytes:
		return nil, overLimit(size, UnreadBytes)
	case headerBytes+size > s.in.Size():
		_, _ = s.in.Discard(headerBytes)
		s.partial = NewFrame()
		s.missing = s.partial.extend(size)
		return s.finishPartial()
	}
	frame, err := s.in.Peek(headerBytes + size)
	if err != nil {
		return nil, err
	}
	_, _ = s.in.Discard(len(frame))
	return s.open(frame[headerBytes:])
}

func (s *SharedStream) finishPartial() ([]byte, error) {
	n, err := io.ReadFull(s.in, s.missing)
	if s.missing = s.missing[n:]; err != nil {
		return nil, err
	}
	return s.open(s.partial.Payload())
}

func (s *SharedStream) open(payload []byte) ([]byte, error) {
	if !s.failing {
		return payload, nil
	}
	failure := &api.Error{}
	return nil, cmp.Or[error](failure.UnmarshalVT(payload), failure)
}
