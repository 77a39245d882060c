package rpc

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/mem"

	"github.com/tallowmere/waybill/api"
)

const (
	// UnreadBytes is as much of a gRPC request as a server takes in before its handler reads it.
	UnreadBytes = 64 << 10
	// pieceBytes is how much of a larger one the caller may send at a time.
	pieceBytes = 256 << 10
)

// messageReader is the part of gRPC's own stream that can tell a message's size without reading the message.
type messageReader interface {
	ReadMessageHeader(header []byte) error
	Read(n int) (mem.BufferSlice, error)
}

// Unread is a gRPC request whose sender is waiting to send the rest.
type Unread struct {
	Size   int
	stream messageReader
}

// NextRequest reads the size of a handler's request. It takes the place of gRPC's own reading and decoding.
func NextRequest(ctx context.Context) (Unread, error) {
	stream, ok := grpc.ServerTransportStreamFromContext(ctx).(messageReader)
	if !ok {
		return Unread{}, api.Errorf(api.Code_INTERNAL, "this program was built with gRPC %s, which cannot tell a request's size; use the version in go.mod", grpc.Version)
	}
	var header [5]byte // whether it is compressed, and its size
	if err := stream.ReadMessageHeader(header[:]); errors.Is(err, io.EOF) {
		return Unread{}, errNoRequest
	} else if err != nil {
		return Unread{}, unreadable(err)
	}
	size := binary.BigEndian.Uint32(header[1:])
	switch {
	case header[0] != 0:
		return Unread{}, api.Errorf(api.Code_INVALID, "the request is compressed; send it plain")
	case size > MaxMessageBytes:
		return Unread{}, overLimit(int(size), MaxMessageBytes)
	}
	return Unread{int(size), stream}, nil
}

// Read returns the request, or fails once a piece of it has taken longer than patience, or ctx has ended. It tells moved of each.
func (u Unread) Read(ctx context.Context, patience time.Duration, moved func(bytes int)) ([]byte, error) {
	data := make([]byte, u.Size)
	for rest := data; len(rest) > 0; rest = rest[min(len(rest), pieceBytes):] {
		piece, done := rest[:min(len(rest), pieceBytes)], make(chan error, 1)
		go func() { done <- u.fill(piece) }() // It ends with the call at the latest.
		select {
		case err := <-done:
			if err != nil {
				return nil, err
			}
			moved(len(piece))
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		case <-time.After(patience):
			return nil, api.Errorf(api.Code_UNAVAILABLE, "the rest of the request has not come for %v", patience)
		}
	}
	return data, nil
}

// ReadSmall is Read with endless patience.
func (u Unread) ReadSmall() ([]byte, error) {
	got, err := u.stream.Read(u.Size)
	if err != nil {
		return nil, unreadable(err)
	}
	defer got.Free()
	pieces := make([][]byte, len(got))
	for i, piece := range got {
		pieces[i] = piece.ReadOnlyData()
	}
	return bytes.Join(pieces, nil), nil // Unlike make, that does not clear the memory first.
}

func (u Unread) fill(piece []byte) error {
	got, err := u.stream.Read(len(piece))
	if err != nil {
		return unreadable(err)
	}
	got.CopyTo(piece)
	got.Free()
	return nil
}

// unreadable blames the request only if it ends early. Any other failure is its call's or its connection's.
func unreadable(err error) error {
	if !errors.Is(err, io.EOF) && !errors.Is(err, io.ErrUnexpectedEOF) {
		return api.Errorf(api.Code_UNAVAILABLE, "reading the request: %v", err)
	}
	return api.Errorf(api.Code_INVALID, "reading the request: %v", err)
}

func overLimit(size, limit int) error {
	return api.Errorf(api.Code_INVALID, "the request has %d bytes, over the limit of %d", size, limit)
}

var errNoRequest = unreadable(io.EOF)

// NoMoreRequests reports whether NextRequest has failed because the caller has ended its side of a stream.
func NoMoreRequests(err error) bool {
	return err == errNoRequest //nolint:errorlint // Errors of one code are alike to errors.Is.
}
