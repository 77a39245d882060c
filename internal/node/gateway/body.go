package gateway

import (
	"bytes"
	"cmp"
	"io"
	"net/http"
	"time"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/base/admission"
	"github.com/tallowmere/waybill/internal/client/apijson"
)

// admitBody waits until the node has room for an HTTP request's body, before that is read.
func (h *holding) admitBody(w http.ResponseWriter, r *http.Request) error {
	body := &steadyBody{ReadCloser: r.Body, conn: http.NewResponseController(w)}
	size, expected := r.ContentLength, r.ContentLength
	if r.Body = body; size < 0 {
		// Its length is not known, so unless it ends soon it may be the longest.
		head, _ := io.ReadAll(io.LimitReader(body, smallBytes+1)) // an error comes again
		if r.Body, size = io.NopCloser(io.MultiReader(bytes.NewReader(head), body)), int64(len(head)); size > smallBytes {
			size, expected = maxBodyBytes, api.MaxTxnBytes
		}
	}
	if size <= smallBytes {
		return nil
	}
	if err := h.takeBytes(r.Context(), copies*min(size, maxBodyBytes)); err != nil {
		return err
	}
	body.transfer = h.budget.Receiving(int(expected), func() { _ = body.conn.SetReadDeadline(time.Now()) })
	h.body = body
	return nil
}

// readTxn decodes a transaction once there is room for its rows. A large body has room for one piece by its bytes.
// A small one has none, so it is taken to have a row for each comma.
func (h *holding) readTxn(r *http.Request) (*api.TxnRequest, error) {
	head, _ := io.ReadAll(io.LimitReader(r.Body, smallBytes+1)) // an error comes again
	body := io.MultiReader(bytes.NewReader(head), r.Body)
	if len(head) > smallBytes {
		return apijson.ReadAdmittedTxn(body, func(rows int) error { return h.takeRows(r.Context(), rows) })
	}
	if err := h.takeRows(r.Context(), bytes.Count(head, []byte(","))); err != nil {
		return nil, err
	}
	return apijson.ReadTxn(body)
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

// answer replies with what holds room until it has been written, unless release is nil.
func (s *service) answer(w http.ResponseWriter, status int, body apijson.Object, release func()) {
	if release != nil {
		defer release()
		w = watchedWriter{w, s.budget}
	}
	reply(w, status, body)
}

// watchedWriter judges a caller's pace only once the answer has been encoded.
type watchedWriter struct {
	http.ResponseWriter
	budget *admission.Controller
}

func (w watchedWriter) Write(p []byte) (written int, err error) {
	transfer := w.budget.Answering(len(p), func() { _ = http.NewResponseController(w.ResponseWriter).SetWriteDeadline(time.Now()) })
	defer transfer.End()
	for written < len(p) && err == nil {
		var n int
		n, err = w.ResponseWriter.Write(p[written:min(written+messageBytes, len(p))])
		written, err = written+n, cmp.Or(err, transfer.Moved(n))
	}
	return written, err
}
