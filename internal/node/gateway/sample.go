package gateway

import (
	"context"
	"errors"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/waybill/internal/base/span"
	"github.com/tallowmere/waybill/internal/network/auth"
)

// Sampler keeps the lists of the busiest keys and callers.
type Sampler interface {
	// Pick chooses at most one of n requests, and says how many it stands for.
	Pick(n int) (index, weight int)
	CountCall(caller string, weight int, reads, writes [][]byte)
	// CountHeld is told of each call that waits for its caller's rate or share.
	CountHeld(caller string, wait time.Duration)
}

// sampledKeys bounds the keys that are counted of one request.
const sampledKeys = 16

var errEnoughKeys = errors.New("enough keys")

func (s *service) sample(ctx context.Context, req proto.Message) {
	if s.sampler == nil {
		return
	}
	_, weight := s.sampler.Pick(1)
	if weight == 0 {
		return
	}
	var reads, writes [][]byte
	_ = visitKeys(req.ProtoReflect(), func(needed auth.Role, reach span.Span) error {
		if needed == auth.Write {
			writes = append(writes, reach.Start)
		} else {
			reads = append(reads, reach.Start)
		}
		if len(reads)+len(writes) == sampledKeys {
			return errEnoughKeys
		}
		return nil
	})
	s.sampler.CountCall(auth.LabelOf(ctx), weight, reads, writes)
}
