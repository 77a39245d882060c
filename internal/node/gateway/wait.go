package gateway

import (
	"context"
	"io"
	"net/http"
	"time"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/client/apijson"
)

const (
	// waitMargin is the time that a wait leaves for its last read and its answer.
	waitMargin = time.Second
	// longestBatchedWait bounds what a wait holds after its caller has given it up, which the batched stream cannot say.
	longestBatchedWait = time.Minute
	// waitBeatEvery is long, since each of thousands of waits over HTTP has a connection of its own.
	waitBeatEvery = 3 * time.Second
)

func (s *service) Wait(ctx context.Context, req *api.WaitRequest) (*api.WaitResponse, error) {
	return holdingOf(ctx).wait(ctx, req)
}

// wait holds nothing of the node's budget. Its connection's account bounds how many there are.
func (h *holding) wait(ctx context.Context, req *api.WaitRequest) (*api.WaitResponse, error) {
	h.release()
	ctx, cancel := withDeadline(ctx)
	defer cancel()
	deadline, _ := ctx.Deadline()
	waiting, stop := context.WithDeadline(ctx, deadline.Add(-waitMargin))
	defer stop()
	version, err := h.waits.Wait(ctx, h.db, req, waiting.Done())
	if err != nil {
		return nil, err
	}
	resp := &api.WaitResponse{Version: version}
	return resp, h.awaitRoomFor(ctx, resp.SizeVT())
}

func (h *holding) httpWait(w http.ResponseWriter, r *http.Request) error {
	var timeout time.Duration
	req, err := readBrief(h, r, func(body io.Reader) (req *api.WaitRequest, err error) {
		req, timeout, err = apijson.ReadWait(body)
		return req, err
	})
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(r.Context(), timeout+waitMargin)
	defer cancel()
	resp, err := h.wait(ctx, req)
	if err == nil {
		h.answer(w, r, http.StatusOK, apijson.Waited(resp))
	}
	return err
}
