package gateway

import (
	"context"
	"net/http"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/client/apijson"
	"github.com/tallowmere/waybill/internal/client/route"
)

// timedHeader says that the caller traces the request. The times go in the answer's body, since a beat may take its headers.
const timedHeader = "Waybill-Timed"

func timedRequest(r *http.Request) *http.Request {
	if r.Header.Get(timedHeader) == "" {
		return r
	}
	return r.WithContext(route.WithTimes(r.Context()))
}

func withTimes(ctx context.Context, body apijson.Object) apijson.Object {
	if times := route.TimesOf(ctx).Take(); times != nil {
		return body.With("times", times)
	}
	return body
}

func timedCall(ctx context.Context, call *api.Call) context.Context {
	if !call.Timed {
		return ctx
	}
	return route.WithTimes(ctx)
}

// addTimes gives an answer the times since the last one under ctx.
func addTimes(ctx context.Context, answer *api.Answer) *api.Answer {
	if answer != nil {
		answer.Times = route.TimesOf(ctx).Take()
	}
	return answer
}
