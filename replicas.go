package waybill

import (
	"context"
	"math"

	"github.com/tallowmere/waybill/api"
)

// SpanReplicas is how many replicas some keys are to have.
type SpanReplicas struct {
	Span     Span
	Replicas int
}

// Replicas lists how many replicas all keys are to have, in key order.
func (db *DB) Replicas(ctx context.Context) (spans []SpanReplicas, err error) {
	err = db.command(ctx, func(ctx context.Context, admin api.AdminClient) error {
		resp, err := admin.ListReplicas(ctx, &api.ListReplicasRequest{})
		for _, s := range resp.GetSpans() {
			spans = append(spans, SpanReplicas{Span{s.From, s.To}, int(s.Replicas)})
		}
		return err
	})
	return spans, err
}

// SetReplicas gives some keys three replicas or five. It returns before they have them: [DB.Status] is healthy once they do.
// Five survive the loss of any two nodes, and are refused in a cluster of fewer than five.
func (db *DB) SetReplicas(ctx context.Context, s Span, replicas int) error {
	asked := &api.SpanReplicas{From: s.From, To: s.To, Replicas: uint32(min(max(replicas, 0), math.MaxInt32))}
	return db.amend(ctx, func(ctx context.Context, admin api.AdminClient, next uint64) error {
		_, err := admin.SetReplicas(ctx, &api.SetReplicasRequest{Span: asked, NextRevision: next})
		return err
	})
}
