package gateway

import (
	"context"
	"errors"
	"io"
	"net/http"
	"time"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/admission"
	"github.com/tallowmere/waybill/internal/base/pace"
	"github.com/tallowmere/waybill/internal/base/probe"
	"github.com/tallowmere/waybill/internal/client/apijson"
	"github.com/tallowmere/waybill/internal/network/account"
)

const (
	// waitMargin is the time that a wait leaves for its last read and its answer.
	waitMargin = time.Second
	// longestBatchedWait bounds what a wait holds after its caller has given it up, which the batched stream cannot say.
	longestBatchedWait = time.Minute
	// waitBeatEvery is long, since each of thousands of waits over HTTP has a connection of its own.
	waitBeatEvery = 3 * time.Second
	// A wait that reads for longer than waitReadTime is taken to wait for its range, and loses its place.
	waitReadTime = time.Second
)

var probeLargeVersion = probe.New("wait_dropped_large_version")

// placesOfWaits returns a place for each scan's pages that the budget could hold. A wait reads one page, so all take half as much.
func placesOfWaits(budget *admission.Controller) *pace.Places {
	places := pace.NewPlaces(max(int(budget.Limit().Bytes/pagesBytes), 1), waitReadTime)
	return &places
}

func (s *service) Wait(ctx context.Context, req *api.WaitRequest) (*api.WaitResponse, error) {
	return holdingOf(ctx).wait(ctx, req)
}

// wait holds nothing of the node's budget. Its connection's account bounds how many there are, and has room for a large version before that is kept.
func (h *holding) wait(ctx context.Context, req *api.WaitRequest) (*api.WaitResponse, error) {
	h.release()
	ctx, cancel := withDeadline(ctx)
	defer cancel()
	deadline, _ := ctx.Deadline()
	waiting, stop := context.WithDeadline(ctx, deadline.Add(-waitMargin))
	defer stop()
	resp := &api.WaitResponse{}
	try := func(room uint32) error {
		version, err := h.waits.Wait(ctx, h.db, req, waiting.Done())
		if size := len(version.GetValue()); size > int(room) {
			probeLargeVersion.Hit()
			return wire.WantsRoom(size) // It is dropped, and read again once there is room.
		}
		resp.Version = version.CloneVT() // It must not keep its page in memory.
		return err
	}
	err := try(account.SmallAnswer)
	if _, short := errors.AsType[wire.WantsRoom](err); short {
		err = h.answerRoom(ctx).MakeRoom(ctx, err, try)
	}
	if err != nil {
		return nil, err
	}
	return resp, nil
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
