package waybill

import (
	"context"
	"errors"
	"io"

	"google.golang.org/grpc"

	"github.com/tallowmere/waybill/api"
)

// ClusterEvent is an operator's order, a job's start or end, a refusal of access, or a node's fault.
type ClusterEvent struct {
	Timestamp Timestamp `json:"timestamp"`
	// Kind is "order", "job", "refusal" or "node".
	Kind string `json:"kind"`
	// Author is the name in the caller's certificate, if there was one.
	Author  string `json:"author"`
	Message string `json:"message"`
	// Node recorded it.
	Node int `json:"node"`
}

// Events returns the events after a time, oldest first. The cluster keeps them for 90 days.
func (db *DB) Events(ctx context.Context, since Timestamp) (events []ClusterEvent, err error) {
	err = db.callAnyNode(ctx, func(ctx context.Context, conn grpc.ClientConnInterface) error {
		events = nil
		stream, err := api.NewDiagnosticsClient(conn).ListEvents(ctx, &api.ListEventsRequest{Since: uint64(since)})
		for err == nil {
			var e *api.ClusterEvent
			e, err = stream.Recv()
			if err == nil {
				events = append(events, ClusterEvent{Timestamp(e.Timestamp), e.Kind, e.Author, e.Message, int(e.Node)})
			}
		}
		if errors.Is(err, io.EOF) {
			return nil
		}
		return err
	})
	return events, err
}

// Events returns the events after a time that the backup holds, oldest first. If a manifest is lost or spoilt, it returns
// those that can be read, and [ErrDamaged].
func (a *Archive) Events(since Timestamp) (events []ClusterEvent, _ error) {
	all, missing := a.catalog.Events()
	for _, e := range all {
		if Timestamp(e.Timestamp) > since {
			events = append(events, ClusterEvent{Timestamp(e.Timestamp), e.Kind, e.Author, e.Message, int(e.Node)})
		}
	}
	return events, missing
}
