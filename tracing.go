package waybill

import (
	"context"
	"errors"
	"iter"
	"strings"

	"go.opentelemetry.io/otel/attribute"
	"go.opentelemetry.io/otel/codes"
	"go.opentelemetry.io/otel/trace"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/client/route"
)

const tracerName = "github.com/tallowmere/waybill"

// traced reports whether a call needs a span: its context has one that records, and that is not the call's own.
func traced(ctx context.Context) bool {
	return trace.SpanFromContext(ctx).IsRecording() && route.TimesOf(ctx) == nil
}

// startSpan takes the tracer from the caller's span, so that there is nothing to set up.
func startSpan(ctx context.Context, operation string) context.Context {
	ctx, _ = trace.SpanFromContext(ctx).TracerProvider().Tracer(tracerName).Start(ctx, "waybill "+operation, trace.WithSpanKind(trace.SpanKindClient),
		trace.WithAttributes(attribute.String("db.system.name", "waybill"), attribute.String("db.operation.name", operation)))
	return route.WithTimes(ctx)
}

// endSpan gives an error's code and not its message, which may have keys in it.
func endSpan(ctx context.Context, err error) {
	span := trace.SpanFromContext(ctx)
	for name, millis := range route.TimesOf(ctx).Take() {
		span.SetAttributes(attribute.Float64(name, millis))
	}
	if err != nil && !errors.Is(err, ErrNotFound) {
		code := "_OTHER" // OpenTelemetry's word, here for an error of the caller's own.
		if known, ok := errors.AsType[*api.Error](err); ok {
			code = strings.ToLower(known.Code.String())
		}
		span.SetAttributes(attribute.String("error.type", code))
		span.SetStatus(codes.Error, code)
	}
	span.End()
}

// inSpan runs a call within a span.
//
//go:noinline
func inSpan[Result any](ctx context.Context, operation string, call func(context.Context) (Result, error)) (_ Result, err error) {
	ctx = startSpan(ctx, operation)
	defer func() { endSpan(ctx, err) }()
	return call(ctx)
}

// tracedGet keeps its closure out of the frame of a get, which must fit a new goroutine's stack.
//
//go:noinline
func (db *DB) tracedGet(ctx context.Context, key []byte) ([]byte, error) {
	return inSpan(ctx, "get", func(ctx context.Context) ([]byte, error) { return db.Get(ctx, key) })
}

// rowsInSpan has a span for each loop over the rows.
func rowsInSpan(ctx context.Context, operation string, rows func(context.Context) iter.Seq2[Row, error]) iter.Seq2[Row, error] {
	return func(yield func(Row, error) bool) {
		var last error
		ctx := startSpan(ctx, operation)
		defer func() { endSpan(ctx, last) }()
		rows(ctx)(func(row Row, err error) bool {
			last = err
			return yield(row, err)
		})
	}
}

func (s Snapshot) tracedScan(ctx context.Context, span Span, opts []ScanOption) iter.Seq2[Row, error] {
	return rowsInSpan(ctx, "scan", func(ctx context.Context) iter.Seq2[Row, error] { return s.Scan(ctx, span, opts...) })
}

func (s Snapshot) tracedHistory(ctx context.Context, key []byte) iter.Seq2[Row, error] {
	return rowsInSpan(ctx, "history", func(ctx context.Context) iter.Seq2[Row, error] { return s.History(ctx, key) })
}

func (s Snapshot) tracedLookup(ctx context.Context, q Query, opts []ScanOption) iter.Seq2[Row, error] {
	return rowsInSpan(ctx, "lookup", func(ctx context.Context) iter.Seq2[Row, error] { return s.Lookup(ctx, q, opts...) })
}
