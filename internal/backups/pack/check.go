package pack

import (
	"context"

	"github.com/tallowmere/waybill/api/chainpb"
)

// CheckBlocks fetches blocks, about batchBytes at a time, and compares them with their hashes.
func CheckBlocks(ctx context.Context, src Source, refs []*chainpb.Ref, batchBytes int) error {
	var memory []byte
	for len(refs) > 0 {
		n := 0
		for size := 0; n < len(refs) && size < batchBytes; n++ {
			size += int(refs[n].Size)
		}
		b, err := newBatch(refs[:n])
		if err != nil {
			return err
		}
		b.memory = memory
		if err := b.fetch(ctx, src); err != nil {
			return err
		}
		for _, one := range b.blocks {
			if err := check(one.ref, b.held(one)); err != nil {
				return err
			}
		}
		memory, refs = b.memory, refs[n:]
	}
	return nil
}
