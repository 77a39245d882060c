package pack

import (
	"context"

	"github.com/tallowmere/waybill/api/chainpb"
)

// CheckBlocks fetches blocks, about batchBytes at a time, and compares them with their hashes.
func CheckBlocks(ctx context.Context, src Source, refs []*chainpb.Ref, batchBytes int) error {
	var batch []*block
	size := 0
	for i, ref := range refs {
		batch, size = append(batch, &block{ref: ref}), size+int(ref.Size)
		if size >= batchBytes || i == len(refs)-1 {
			if err := fetchAll(ctx, src, batch); err != nil {
				return err
			}
			batch, size = nil, 0
		}
	}
	return nil
}
