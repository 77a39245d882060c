package gateway

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"strconv"
	"strings"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/base/admission"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/client/apijson"
	"github.com/tallowmere/waybill/internal/client/kv"
	"github.com/tallowmere/waybill/internal/network/auth"
)

// maxBodyBytes is as much of a body as is ever read.
const maxBodyBytes = apijson.MaxRequestBytes

// Handler returns the handler of the paths under /v1/. Any of local's fields may be nil.
func Handler(db *kv.DB, budget *admission.Controller, local Local) http.Handler {
	s := newService(db, budget, local)
	mux := http.NewServeMux()
	mux.Handle("/v1/get", s.beating(s.post((*holding).httpGet, maxBodyBytes)))
	mux.Handle("/v1/count", s.beating(s.post((*holding).httpCount, briefBytes)))
	mux.Handle("/v1/fingerprint", s.beating(s.post((*holding).httpFingerprint, briefBytes)))
	mux.Handle("/v1/history", s.beating(s.post((*holding).httpHistory, briefBytes)))
	mux.Handle("/v1/wait", s.beatingEvery(waitBeatEvery, s.post((*holding).httpWait, briefBytes)))
	mux.Handle("/v1/scan", s.beating(s.post((*holding).httpScan, briefBytes)))
	mux.Handle("/v1/lookup", s.beating(s.post((*holding).httpLookup, maxBodyBytes)))
	mux.Handle("/v1/changes", s.post((*holding).httpChanges, briefBytes))
	mux.Handle("/v1/txn", s.beating(s.post((*holding).httpTxn, maxBodyBytes)))
	mux.Handle("/v1/lock", s.beating(s.post((*holding).httpLock, maxBodyBytes)))
	mux.Handle("/v1/txn/status", s.beating(s.post((*holding).httpTxnStatus, briefBytes)))
	mux.Handle("/v1/now", s.beating(s.post((*holding).httpNow, briefBytes)))
	mux.HandleFunc("/", func(w http.ResponseWriter, r *http.Request) {
		// Not not_found, which a client would take for an absent key.
		reply(w, http.StatusBadRequest, apijson.Error(api.Errorf(api.Code_INVALID,
			"there is no %.80q; use /v1/get, /v1/scan, /v1/lookup, /v1/count, /v1/fingerprint, /v1/history, /v1/wait, /v1/changes, "+
				"/v1/txn, /v1/lock, /v1/txn/status or /v1/now", r.URL.Path)))
	})
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Waybill-Stamps", "1") // A node before protocol 7 refuses a request that has one.
		mux.ServeHTTP(w, timedRequest(r))
	})
}

// A handler writes nothing if it fails.
type handler func(*holding, http.ResponseWriter, *http.Request) error

// post serves a call that reads at most so many bytes.
func (s *service) post(handle handler, most int64) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if r.Method != http.MethodPost {
			w.Header().Set("Allow", http.MethodPost)
			reply(w, http.StatusMethodNotAllowed, apijson.Error(api.Errorf(api.Code_INVALID, "send the request as JSON by POST")))
			return
		}
		// A browser sends Origin with every POST, so a caller without it is a program, and may use any name.
		var err error
		if r.Header.Get("Origin") != "" {
			err = auth.CheckOrigin(r, "")
		}
		if err == nil {
			err = s.serveAdmitted(w, r, handle, most)
		}
		if err != nil {
			status, refusal := HTTPStatus(err), apijson.Error(err)
			// Many callers read no answer until they have sent all, and would see only a broken connection.
			_, _ = io.CopyN(io.Discard, r.Body, maxBodyBytes)
			reply(w, status, refusal)
		}
	}
}

func (s *service) serveAdmitted(w http.ResponseWriter, r *http.Request, handle handler, most int64) error {
	h := holding{service: s}
	defer h.release()
	defer h.releaseRoom()
	s.budget.AwaitCollector(callCost)
	if r.URL.RawQuery != "" {
		return api.Errorf(api.Code_INVALID, "the URL has a query; put all fields in the JSON of the body")
	}
	if err := checkIDSpace(r); err != nil {
		return err
	}
	if err := h.admitBody(w, r, most); err != nil {
		return err
	}
	err := handle(&h, w, r)
	if err != nil && h.body != nil && h.body.err == admission.ErrTooSlow { //nolint:errorlint // A parser has reworded it.
		return h.body.err
	}
	return err
}

func setJSON(header http.Header) {
	header.Set("Content-Type", "application/json")
	header.Set("X-Content-Type-Options", "nosniff")
}

func reply(w http.ResponseWriter, status int, body apijson.Object) {
	setJSON(w.Header())
	w.WriteHeader(status)
	_ = apijson.Write(w, body) // It fails only if the client has gone.
}

// HTTPStatus is the status with which the JSON API answers an error.
func HTTPStatus(err error) int {
	switch api.AsError(err).Code {
	case api.Code_INVALID, api.Code_NOT_COVERED:
		return http.StatusBadRequest
	case api.Code_PERMISSION_DENIED:
		return http.StatusForbidden
	case api.Code_NOT_FOUND:
		return http.StatusNotFound
	case api.Code_CONDITION_FAILED:
		return http.StatusPreconditionFailed
	case api.Code_CONFLICT, api.Code_ABORTED, api.Code_ID_REUSED, api.Code_SPAN_BUSY, api.Code_ALREADY_EXISTS, api.Code_REFUSED, api.Code_READ_ONLY:
		return http.StatusConflict
	case api.Code_TOO_OLD:
		return http.StatusGone
	case api.Code_OVERLOADED:
		return http.StatusTooManyRequests
	case api.Code_UNAVAILABLE:
		return http.StatusServiceUnavailable
	case api.Code_OUTCOME_UNKNOWN:
		return http.StatusGatewayTimeout
	case api.Code_DISK_FULL:
		return http.StatusInsufficientStorage
	default:
		return http.StatusInternalServerError
	}
}

func (h *holding) httpGet(w http.ResponseWriter, r *http.Request) error {
	req, err := readRows(h, r, apijson.ReadGet)
	if err != nil {
		return err
	}
	ctx := withHeaders(r)
	resp, err := h.get(markPresentTime(ctx), req, h.readerFor(ctx))
	if err != nil {
		return err
	}
	status, body := http.StatusOK, apijson.Object{}
	switch {
	case resp.Row == nil:
		rows := make([]apijson.Object, len(resp.Rows))
		for i, row := range resp.Rows {
			rows[i] = apijson.Found(row)
		}
		body = body.With("rows", rows)
	case resp.Row.Absent:
		status, body = http.StatusNotFound, apijson.Error(kv.NotFound(keys.User(req.Key)))
	default:
		body = apijson.Found(resp.Row)
	}
	h.answer(w, r, status, body.Time("read_timestamp", resp.ReadTimestamp).Stamp(resp.Stamp))
	return nil
}

func (h *holding) httpCount(w http.ResponseWriter, r *http.Request) error {
	req, err := readBrief(h, r, apijson.ReadCount)
	if err != nil {
		return err
	}
	resp, err := h.Count(r.Context(), req)
	if err == nil {
		reply(w, http.StatusOK, withTimes(r.Context(), apijson.Object{}.With("rows", resp.Rows)))
	}
	return err
}

// httpScan streams a row a line. The last line is {"done":true} or, since the status has been sent
// by then, an error.
func (h *holding) httpScan(w http.ResponseWriter, r *http.Request) error {
	req, err := readBrief(h, r, apijson.ReadScan)
	if err != nil {
		return err
	}
	conn, started := http.NewResponseController(w), false
	err = h.scan(withHeaders(r), req, func(resp *api.ScanResponse) error {
		if !started {
			started = true
			w.Header().Set("Content-Type", "application/x-ndjson")
			w.Header().Set("X-Content-Type-Options", "nosniff")
			w.Header().Set("Waybill-Read-Timestamp", strconv.FormatUint(resp.ReadTimestamp, 10))
			w.Header().Set("Waybill-Stamp", resp.Stamp)
			if !beginAnswer(w) {
				_ = apijson.Write(w, apijson.Object{}.Time("read_timestamp", resp.ReadTimestamp).Stamp(resp.Stamp)) // The next write reports a failure.
			}
		} else if len(resp.Rows) == 0 && resp.Cursor == "" {
			writePulse(w)
		}
		var lines bytes.Buffer
		for _, row := range resp.Rows {
			_ = apijson.Write(&lines, apijson.Row(row.Key, row.Value)) // a buffer takes all
		}
		if resp.Cursor != "" {
			_ = apijson.Write(&lines, apijson.Cursor(resp.Cursor))
		}
		if _, err := lines.WriteTo(w); err != nil {
			return err
		}
		return conn.Flush()
	})
	if !started {
		return err
	}
	endStream(r.Context(), w, err)
	return nil
}

func endStream(ctx context.Context, w http.ResponseWriter, err error) {
	last := apijson.Object{}.With("done", true)
	if err != nil {
		last = apijson.Error(err)
	}
	_ = apijson.Write(w, withTimes(ctx, last))
}

func (h *holding) httpTxn(w http.ResponseWriter, r *http.Request) error {
	req, err := readRows(h, r, apijson.ReadAdmittedTxn)
	if err != nil {
		return err
	}
	resp, err := h.txn(withHeaders(r), req)
	if err == nil {
		h.answer(w, r, http.StatusOK, apijson.TxnResult(resp))
	}
	return err
}

func (h *holding) httpLock(w http.ResponseWriter, r *http.Request) error {
	req, err := readRows(h, r, apijson.ReadLock)
	if err != nil {
		return err
	}
	resp, err := h.lock(withHeaders(r), req)
	if err == nil {
		h.answer(w, r, http.StatusOK, apijson.Locked(resp))
	}
	return err
}

func (h *holding) httpTxnStatus(w http.ResponseWriter, r *http.Request) error {
	req, err := readBrief(h, r, apijson.ReadTxnStatus)
	if err != nil {
		return err
	}
	resp, err := h.TxnStatus(r.Context(), req)
	if err == nil {
		outcome := apijson.Outcome(strings.ToLower(resp.State.String()), resp.Timestamp)
		if resp.KnownSince != 0 {
			outcome = outcome.Time("known_since", resp.KnownSince)
		}
		reply(w, http.StatusOK, outcome)
	}
	return err
}

func (h *holding) httpNow(w http.ResponseWriter, r *http.Request) error {
	h.release() // It reads no body.
	resp, err := h.Now(r.Context(), &api.NowRequest{})
	if err == nil {
		reply(w, http.StatusOK, apijson.Object{}.Time("timestamp", resp.Timestamp).Stamp(resp.Stamp))
	}
	return err
}
