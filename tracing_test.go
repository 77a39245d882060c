package waybill

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/otel/codes"
	sdk "go.opentelemetry.io/otel/sdk/trace"
	"go.opentelemetry.io/otel/sdk/trace/tracetest"
	"go.opentelemetry.io/otel/trace"
)

func TestCallsGetSpansWithTheNodesTimes(t *testing.T) {
	plain, _, db := startSmall(t, 1)
	recorder := tracetest.NewSpanRecorder()
	ctx, parent := sdk.NewTracerProvider(sdk.WithSpanProcessor(recorder)).Tracer("test").Start(plain, "program")
	key := []byte("secret")

	_, err := db.Put(plain, key, []byte("0"))
	require.NoError(t, err)
	require.Empty(t, recorder.Started()[1:])

	_, err = db.Put(ctx, key, []byte("1"))
	require.NoError(t, err)
	value, err := db.Get(ctx, key)
	require.NoError(t, err)
	require.Equal(t, "1", string(value))
	_, err = db.GetRow(ctx, []byte("absent"))
	require.ErrorIs(t, err, ErrNotFound)
	_, err = db.Update(ctx, func(tx *Tx) error {
		if _, err := tx.GetForUpdate(key); err != nil {
			return err
		}
		return tx.Put(key, []byte("2"))
	})
	require.NoError(t, err)
	for row, err := range db.Scan(ctx, Prefix("s")) {
		require.NoError(t, err)
		require.Equal(t, "2", string(row.Value))
		break
	}
	_, err = db.Exec(ctx, NewTxn().IfAbsent(key).Put(key, nil))
	require.ErrorIs(t, err, ErrConditionFailed)

	var names []string
	for _, span := range recorder.Ended() {
		names = append(names, span.Name())
		require.Equal(t, parent.SpanContext(), span.Parent())
		require.Equal(t, trace.SpanKindClient, span.SpanKind())
		attributes := map[string]any{}
		for _, a := range span.Attributes() {
			attributes[string(a.Key)] = a.Value.AsInterface()
		}
		require.Contains(t, attributes, "waybill.queue_ms", span.Name())
		written := attributes["waybill.disk_ms"].(float64) + attributes["waybill.replication_ms"].(float64)
		require.Equal(t, span.Name() == "waybill put" || span.Name() == "waybill update", written > 0, span.Name())
		if span.Name() == "waybill txn" {
			require.Equal(t, sdk.Status{Code: codes.Error, Description: "condition_failed"}, span.Status())
		} else {
			require.Equal(t, codes.Unset, span.Status().Code)
		}
	}
	require.Equal(t, []string{"waybill put", "waybill get", "waybill get", "waybill update", "waybill scan", "waybill txn"}, names)
}

func TestLookingForATracerAllocatesNothing(t *testing.T) {
	unsampled, _ := sdk.NewTracerProvider(sdk.WithSampler(sdk.NeverSample())).Tracer("test").Start(t.Context(), "program")
	for _, ctx := range []context.Context{t.Context(), unsampled} {
		require.False(t, traced(ctx))
		require.Zero(t, testing.AllocsPerRun(100, func() { traced(ctx) }))
	}
}
