package archive

import (
	"context"

	"github.com/tallowmere/waybill/api/chainpb"
	"github.com/tallowmere/waybill/internal/backups/blob"
	"github.com/tallowmere/waybill/internal/backups/chain"
)

// promotionName lies among the pins, which are all that a standby may be allowed to write.
const promotionName = chain.PinsPrefix + "promoted"

// NotePromotion tells the backup's own cluster of a promotion that has left no fence, if the storage takes it within a moment.
func NotePromotion(ctx context.Context, store blob.Store, p *chainpb.Promotion) {
	_ = optionalWrites{store}.Put(ctx, promotionName, chain.Encode(p))
}

// LastPromotion returns what [NotePromotion] last left, or nil if that cannot be read.
func LastPromotion(ctx context.Context, store blob.Store) *chainpb.Promotion {
	p := &chainpb.Promotion{}
	if file, _ := get(ctx, store, promotionName); file == nil || chain.Decode(file, p) != nil {
		return nil
	}
	return p
}
