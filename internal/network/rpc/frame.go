package rpc

import (
	"slices"
	"sync"
)

const (
	// A frame starts with its payload's length, as a big-endian uint32. If failureBit is set in that,
	// the payload is the api.Error with which the stream ends.
	headerBytes = 4
	failureBit  = 1 << 31

	maxPooledBytes = 8 << 20
)

// Message is a protobuf message with vtprotobuf's methods, which need no reflection.
type Message interface {
	SizeVT() int
	MarshalToSizedBufferVT([]byte) (int, error)
	UnmarshalVT([]byte) error
}

// Frame is one message of a Stream, being encoded.
type Frame struct {
	// Bytes may only be appended to.
	Bytes []byte
}

var frames = sync.Pool{New: func() any { return &Frame{Bytes: make([]byte, 0, 1<<10)} }}

// NewFrame returns an empty frame.
func NewFrame() *Frame {
	f := frames.Get().(*Frame)
	f.Bytes = f.Bytes[:headerBytes]
	return f
}

// Release gives back a frame that will not be sent.
func (f *Frame) Release() {
	if cap(f.Bytes) <= maxPooledBytes {
		frames.Put(f)
	}
}

// Size returns the length of the payload so far.
func (f *Frame) Size() int { return len(f.Bytes) - headerBytes }

// Payload returns what has been appended.
func (f *Frame) Payload() []byte { return f.Bytes[headerBytes:] }

// Append adds a message's fields. size must be its SizeVT.
func (f *Frame) Append(m Message, size int) {
	_, _ = m.MarshalToSizedBufferVT(f.extend(size)) // fails only for messages without generated code
}

func (f *Frame) extend(size int) (added []byte) {
	end := len(f.Bytes)
	f.Bytes = slices.Grow(f.Bytes, size)[:end+size]
	return f.Bytes[end:]
}
