package gateway

import (
	"context"
	"net/http"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/client/apijson"
	"github.com/tallowmere/waybill/internal/client/feed"
	"github.com/tallowmere/waybill/internal/network/account"
)

// This file has the reads that an audit needs: a key's history, and a span's fingerprint.

func (s *service) History(ctx context.Context, req *api.HistoryRequest) (*api.HistoryResponse, error) {
	return holdingOf(ctx).history(ctx, req)
}

func (h *holding) history(ctx context.Context, req *api.HistoryRequest) (*api.HistoryResponse, error) {
	if req.After != 0 && req.AsOf == 0 {
		return nil, api.Errorf(api.Code_INVALID, "a further page of a history needs the first page's read timestamp")
	}
	return bounded(ctx, h.service, func(ctx context.Context) (*api.HistoryResponse, error) {
		if err := h.takePage(ctx, false); err != nil {
			return nil, err
		}
		var page *wire.Response
		stamp, err := h.stamping(ctx, req.Stamp, req.AsOf, func(ctx context.Context) (err error) {
			page, err = h.db.HistoryPage(ctx, keys.User(req.Key), &wire.History{Timestamp: req.AsOf, Below: req.After})
			return err
		})
		if err != nil {
			return nil, err
		}
		resp := &api.HistoryResponse{ReadTimestamp: page.Timestamp, Stamp: stamp, Next: page.ResumeBelow}
		for _, row := range page.Rows {
			resp.Versions = append(resp.Versions, feed.VersionOf(row))
		}
		return resp, h.awaitRoomFor(ctx, resp.SizeVT())
	})
}

// awaitRoomFor charges a large answer to its connection.
func (h *holding) awaitRoomFor(ctx context.Context, size int) error {
	if size <= account.SmallAnswer {
		return nil
	}
	return h.answerRoom(ctx).Wait(ctx, heldCopies*size)
}

func (h *holding) httpHistory(w http.ResponseWriter, r *http.Request) error {
	req, err := readBrief(h, r, apijson.ReadHistory)
	if err != nil {
		return err
	}
	resp, err := h.history(r.Context(), req)
	if err == nil {
		h.answer(w, r, http.StatusOK, apijson.History(resp))
	}
	return err
}

// Fingerprint has no default deadline but that of each page, as Count.
func (s *service) Fingerprint(ctx context.Context, req *api.CountRequest) (*api.FingerprintResponse, error) {
	resp, _, err := holdingOf(ctx).fingerprint(ctx, req)
	return resp, err
}

func (h *holding) fingerprint(ctx context.Context, req *api.CountRequest) (resp *api.FingerprintResponse, stamp string, err error) {
	if err := h.takePages(ctx, true); err != nil {
		return nil, "", err
	}
	stamp, err = h.stamping(ctx, req.Stamp, req.AsOf, func(ctx context.Context) error {
		return h.admit(func() error {
			sum, err := h.db.Fingerprint(ctx, taggedSpan(req.Span), req.AsOf)
			resp = &api.FingerprintResponse{Rows: sum.Rows, Fingerprint: sum.String()}
			return err
		})
	})
	return resp, stamp, err
}

func (h *holding) httpFingerprint(w http.ResponseWriter, r *http.Request) error {
	req, err := readBrief(h, r, apijson.ReadCount)
	if err != nil {
		return err
	}
	resp, _, err := h.fingerprint(r.Context(), req)
	if err == nil {
		reply(w, http.StatusOK, apijson.Object{}.With("rows", resp.Rows).With("fingerprint", resp.Fingerprint))
	}
	return err
}
