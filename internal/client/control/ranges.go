package control

import (
	"context"
	"errors"
	"io"

	"github.com/tallowmere/waybill/api"
)

// ListRanges yields the ranges that overlap [from, to), each once, though the list may pass from node to node.
func (c Client) ListRanges(ctx context.Context, from, to []byte, onlyUnavailable bool, yield func(*api.Range) bool) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	req := &api.ListRangesRequest{From: from, To: to, OnlyUnavailable: onlyUnavailable}
	req.WithSystem = onlyUnavailable && len(from)+len(to) == 0
	// Another node would list the cluster's own ranges from their start.
	listed := map[[2]string]bool{}
	list := func(admin api.AdminClient) error {
		stream, err := admin.ListRanges(ctx, req)
		if err != nil {
			return err
		}
		for {
			r, err := stream.Recv()
			if err != nil {
				return err
			}
			place := [2]string{r.System, string(r.From)}
			switch {
			case listed[place]:
			case !yield(r) || r.System == "" && len(r.To) == 0:
				return nil
			case r.System != "":
				listed[place] = true
			default:
				req.From, req.WithSystem = r.To, false // Another node can go on from here.
			}
		}
	}
	err := c.Administer(ctx, list)
	if req.WithSystem && errors.Is(err, &api.Error{Code: api.Code_REFUSED}) {
		req.WithSystem = false // A node of the last release knows no such field, and lists only users' ranges.
		err = c.Administer(ctx, list)
	}
	if errors.Is(err, io.EOF) {
		return nil
	}
	return err
}

// CheckRange tries a second node, in case the first was the trouble. Each waits a while for an absent replica.
func (c Client) CheckRange(ctx context.Context, req *api.CheckRangesRequest) (*api.CheckRangesResponse, error) {
	round := c.Router.Round()
	for last := false; ; last = true {
		conn, err := round.NextWatched(ctx)
		if err != nil {
			return nil, err
		}
		resp, err := api.NewChecksClient(conn).CheckRanges(ctx, req)
		if last || !api.HasCode(err, api.Code_UNAVAILABLE) {
			return resp, err
		}
	}
}
