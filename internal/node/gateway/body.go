package gateway

import (
	"bytes"
	"cmp"
	"context"
	"io"
	"net/http"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/base/admission"
	"github.com/tallowmere/waybill/internal/client/apijson"
	"github.com/tallowmere/waybill/internal/network/auth"
)

// briefBytes is enough for a span's two keys with every byte escaped.
const briefBytes = 64 << 10

// A body fails if nothing of it comes for stallLimit.
const stallLimit = 10 * time.Second

var errNotBrief = api.Errorf(api.Code_INVALID, "the request is over the limit of %d bytes of JSON; the limit is 4 KiB for a key", briefBytes)

// admitBody waits until the node has room for an HTTP request's body, before that is read. No more than most will be.
func (h *holding) admitBody(w http.ResponseWriter, r *http.Request, most int64) error {
	body := &steadyBody{ReadCloser: r.Body, conn: http.NewResponseController(w)}
	size, expected := r.ContentLength, r.ContentLength
	if r.Body = body; size < 0 {
		// Its length is not known, so unless it ends soon it may be the longest.
		head, _ := io.ReadAll(io.LimitReader(body, smallBytes+1)) // an error comes again
		if r.Body, size = io.NopCloser(io.MultiReader(bytes.NewReader(head), body)), int64(len(head)); size > smallBytes {
			size, expected = most, min(most, api.MaxTxnBytes)
		}
	}
	if size <= smallBytes {
		return nil
	}
	if err := h.takeBytes(r.Context(), copies*min(size, most)); err != nil {
		return err
	}
	body.transfer = h.budget.Receiving(int(expected), func() { _ = body.conn.SetReadDeadline(time.Now()) })
	h.body = body
	return nil
}

// readRows decodes a request once there is room for its rows. A large body has room for one piece by its bytes.
// A small one has none, so it is first taken to have a row for each comma.
func readRows[T proto.Message](h *holding, r *http.Request, decode func(io.Reader, func(rows int) error) (T, error)) (none T, _ error) {
	read := func(body io.Reader, admit func(rows int) error) (T, error) {
		req, err := decode(body, admit)
		return inRemit(h, r, req, err)
	}
	head, _ := io.ReadAll(io.LimitReader(r.Body, smallBytes+1)) // an error comes again
	if len(head) > smallBytes {
		return read(io.MultiReader(bytes.NewReader(head), r.Body), func(rows int) error { return h.takeRows(r.Context(), rows) })
	}
	for taken := bytes.Count(head, []byte(",")); ; {
		if err := h.takeRows(r.Context(), taken); err != nil {
			return none, err
		}
		found := 0
		req, err := read(io.MultiReader(bytes.NewReader(head), r.Body), func(rows int) error { found = rows; return nil })
		if err != nil || found <= taken || h.budget.RowsCost(found).Rows == 0 {
			return req, err
		}
		h.release() // What lookups have read has no commas. The request waits for all its rows at once, undecoded.
		taken = found
	}
}

// readBrief decodes a request that has no lists, and gives back its room, since a stream may go on for ever.
func readBrief[T proto.Message](h *holding, r *http.Request, read func(io.Reader) (T, error)) (none T, _ error) {
	defer h.release()
	body := &io.LimitedReader{R: r.Body, N: briefBytes + 1}
	req, err := read(body)
	if body.N == 0 {
		return none, errNotBrief
	}
	return inRemit(h, r, req, err)
}

// inRemit takes what a decoder returned.
func inRemit[T proto.Message](h *holding, r *http.Request, req T, err error) (T, error) {
	if err == nil {
		err = h.inspect(r.Context(), auth.CallerOf(r.Context()), req)
	}
	return req, err
}

// steadyBody fails if its sender stalls or, once it holds budget, is slow while others wait.
type steadyBody struct {
	io.ReadCloser
	conn     *http.ResponseController
	transfer *admission.Transfer
	err      error
}

func (b *steadyBody) Read(p []byte) (n int, err error) {
	if b.err == nil {
		_ = b.conn.SetReadDeadline(time.Now().Add(stallLimit)) // fails only without a connection
		n, b.err = b.ReadCloser.Read(p)
		if b.transfer != nil {
			b.err = cmp.Or(b.transfer.Moved(n), b.err)
		}
		if b.err != nil {
			b.end()
		}
		if b.err == nil || b.err == io.EOF { //nolint:errorlint // as io.Reader has it
			_ = b.conn.SetReadDeadline(time.Time{})
		}
	}
	return n, b.err
}

func (b *steadyBody) end() {
	if b.transfer != nil {
		b.transfer.End()
	}
}

// answer replies, and moves what the request holds from the node's budget to the connection's account meanwhile.
func (h *holding) answer(w http.ResponseWriter, r *http.Request, status int, body apijson.Object) {
	reply(chargedWriter{w, r.Context(), h}, status, withTimes(r.Context(), body))
}

// chargedWriter takes an answer in one write, once that has been encoded.
type chargedWriter struct {
	http.ResponseWriter
	ctx     context.Context
	holding *holding
}

func (w chargedWriter) Write(p []byte) (int, error) {
	w.holding.answerRoom(w.ctx).Send(heldCopies * len(p))
	w.holding.release()
	return w.ResponseWriter.Write(p)
}
