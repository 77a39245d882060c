package rpc

import (
	"bufio"
	"context"
	"encoding/binary"
	"io"
	"net"
	"sync/atomic"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/network/account"
	"github.com/tallowmere/waybill/internal/network/auth"
	"github.com/tallowmere/waybill/internal/network/reactor"
)

// Kind says what a stream carries.
type Kind byte

// The kinds of stream, whose messages are in package wire.
const (
	ClientRequests Kind = 'c' // RequestBatch and ResponseBatch, for client operations on users' keys
	NodeRequests   Kind = 'n' // the same, for any operation
	PeerMessages   Kind = 'm' // PeerBatch and Ack
	PeerSnapshot   Kind = 's' // the same, for one copy of a range
	PeerFetch      Kind = 'f' // the same for the hello, and then each Fetch and its answer
)

// A stream starts with streamMagic, which no HTTP/2 connection does, and then a byte each for the opener's
// newest protocol version, the kind, and its oldest version.
const (
	streamMagic  = "WB"
	prefaceBytes = len(streamMagic) + 2
)

// readBytes is kept for every stream, even an idle one. Larger frames borrow a buffer.
const readBytes = 16 << 10

// Stream carries frames both ways on a connection of its own. Unlike a gRPC stream it has no goroutines:
// its callers write to and read from the socket themselves. One goroutine may send while another
// receives. Every error is an *api.Error, and ends the stream.
type Stream struct {
	ctx     context.Context
	cancel  context.CancelFunc
	conn    net.Conn
	socket  *reactor.Conn    // at the bottom of conn
	account *account.Account // only in a server
	source  progressReader
	in      *bufio.Reader
	large   *Frame      // holds the last frame, if that did not fit in's buffer
	heard   atomic.Bool // since the server last looked
	// newest is the opener's newest protocol version, in a server.
	newest uint32
}

// OpenerSpeaks reports, in a server, whether the stream's opener has a protocol version.
func (s *Stream) OpenerSpeaks(version uint32) bool { return s.newest >= version }

// newStream returns a stream over conn that closes raw, the connection below any TLS, when it ends.
func newStream(ctx context.Context, conn, raw net.Conn) *Stream {
	s := &Stream{conn: conn, source: progressReader{Reader: conn}}
	s.in = bufio.NewReaderSize(&s.source, readBytes)
	s.ctx, s.cancel = context.WithCancel(ctx)
	context.AfterFunc(s.ctx, func() { _ = raw.Close() })
	return s
}

// OpenStream connects to HOST:PORT. The stream ends with ctx, if it is not closed before.
func OpenStream(ctx context.Context, addr string, kind Kind, o Options) (*Stream, error) {
	raw, err := o.dial(ctx, addr)
	if err != nil {
		return nil, broken(err)
	}
	socket := reactor.NewConn(raw)
	raw = socket
	if o.TLS != nil {
		raw = auth.NewConn(raw)
	}
	conn, _, err := o.credentials().ClientHandshake(ctx, addr, raw)
	if err != nil {
		_ = raw.Close()
		return nil, broken(err)
	}
	s := newStream(ctx, conn, raw)
	s.socket = socket
	versions := o.Protocol.OrOwn()
	if _, err := conn.Write(append([]byte(streamMagic), byte(versions.Newest), byte(kind), byte(versions.Oldest))); err != nil {
		return nil, s.fail(err)
	}
	return s, nil
}

func broken(err error) error {
	return api.Errorf(api.Code_UNAVAILABLE, "the connection failed: %v", err)
}

func (s *Stream) fail(err error) error {
	s.cancel()
	return broken(err)
}

// Context ends with the stream. In a server it names the peer, as a gRPC handler's does.
func (s *Stream) Context() context.Context { return s.ctx }

// Close ends the stream, and any Send or Recv that waits.
func (s *Stream) Close() { s.cancel() }

// SendFrame writes a frame, which the caller must not use again.
func (s *Stream) SendFrame(f *Frame) error { return s.write(f, 0) }

// Send writes a message, and does not keep it.
func (s *Stream) Send(m Message) error { return s.write(frameOf(m), 0) }

func frameOf(m Message) *Frame {
	f := NewFrame()
	f.Append(m, m.SizeVT())
	return f
}

func (s *Stream) write(f *Frame, flags uint32) error {
	defer f.Release()
	size := f.Size()
	if size > MaxMessageBytes {
		return s.fail(tooLarge(size))
	}
	binary.BigEndian.PutUint32(f.Bytes, uint32(size)|flags)
	if _, err := s.conn.Write(f.Bytes); err != nil {
		return s.fail(err)
	}
	return nil
}

func tooLarge(size int) error {
	return api.Errorf(api.Code_INVALID, "a frame of %d bytes is over the limit of %d", size, MaxMessageBytes)
}

// RecvFrame returns the next frame's payload, which is good until the next call. If the other end's
// handler has failed, it returns that error.
func (s *Stream) RecvFrame() ([]byte, error) {
	header, err := s.read(headerBytes)
	if err != nil {
		return nil, s.fail(err)
	}
	word := binary.BigEndian.Uint32(header)
	if word&failureBit != 0 && word&^failureBit > UnreadBytes {
		return nil, s.fail(overLimit(int(word&^failureBit), UnreadBytes))
	}
	payload, err := s.read(int(word &^ failureBit))
	if err != nil {
		return nil, s.fail(err)
	}
	s.heard.Store(true)
	if word&failureBit == 0 {
		return payload, nil
	}
	failure := &api.Error{}
	if err := failure.UnmarshalVT(payload); err != nil {
		return nil, s.fail(err)
	}
	s.cancel()
	return nil, failure
}

func (s *Stream) releaseLarge() {
	if s.large != nil {
		s.large.Release()
		s.large = nil
	}
}

func (s *Stream) read(size int) ([]byte, error) {
	s.releaseLarge()
	if size > MaxMessageBytes {
		return nil, tooLarge(size)
	}
	if size <= s.in.Size() {
		data, err := s.in.Peek(size)
		_, _ = s.in.Discard(len(data))
		return data, err
	}
	s.large = NewFrame()
	data := s.large.extend(size)
	_, err := io.ReadFull(s.in, data)
	return data, err
}

// Buffered returns how much more has already come in.
func (s *Stream) Buffered() int { return s.in.Buffered() }

// Recv decodes the next frame into an empty message.
func (s *Stream) Recv(m Message) error {
	payload, err := s.RecvFrame()
	if err != nil {
		return err
	}
	if err := m.UnmarshalVT(payload); err != nil {
		return s.fail(err)
	}
	return nil
}
