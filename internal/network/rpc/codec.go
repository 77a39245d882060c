package rpc

import (
	"fmt"

	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/proto"
)

type codec struct{}

func (codec) Name() string { return "proto" }

func (codec) Marshal(v any) (mem.BufferSlice, error) {
	switch m := v.(type) {
	case Message:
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
	case interface{ UnmarshalVT([]byte) error }:
		return m.UnmarshalVT(whole.ReadOnlyData())
	case proto.Message:
		return proto.Unmarshal(whole.ReadOnlyData(), m)
	default:
		return fmt.Errorf("cannot decode into a %T", v)
	}
}
