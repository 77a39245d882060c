package rpc

import (
	"fmt"

	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/proto"
)

// Encoded is a message that its sender has already encoded. SendMsg takes it in place of the message,
// and keeps it.
type Encoded []byte

// generated is a message with vtprotobuf's methods, which need no reflection.
type generated interface {
	SizeVT() int
	MarshalToSizedBufferVT([]byte) (int, error)
	UnmarshalVT([]byte) error
}

type codec struct{}

func (codec) Name() string { return "proto" }

func (codec) Marshal(v any) (mem.BufferSlice, error) {
	switch m := v.(type) {
	case Encoded:
		return mem.BufferSlice{mem.SliceBuffer(m)}, nil
	case generated:
		data := make([]byte, m.SizeVT())
		_, err := m.MarshalToSizedBufferVT(data)
		return mem.BufferSlice{mem.SliceBuffer(data)}, err
	case proto.Message:
		data, err := proto.Marshal(m)
		return mem.BufferSlice{mem.SliceBuffer(data)}, err
	default:
		return nil, fmt.Errorf("cannot encode a %T", v)
	}
}

func (codec) Unmarshal(data mem.BufferSlice, v any) error {
	whole := data.MaterializeToBuffer(mem.DefaultBufferPool())
	defer whole.Free()
	switch m := v.(type) {
	case generated:
		return m.UnmarshalVT(whole.ReadOnlyData())
	case proto.Message:
		return proto.Unmarshal(whole.ReadOnlyData(), m)
	default:
		return fmt.Errorf("cannot decode into a %T", v)
	}
}
