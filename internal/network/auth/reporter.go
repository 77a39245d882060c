package auth

import (
	"context"
	"crypto/tls"
	"errors"

	"github.com/tallowmere/waybill/api"
)

// A Reporter is told of each refusal.
type Reporter func(refused Caller, reason error)

type reporterKey struct{}

// WithReporter returns a context whose refusals go to a reporter, unless that is nil.
func WithReporter(ctx context.Context, w Reporter) context.Context {
	if w == nil {
		return ctx
	}
	return context.WithValue(ctx, reporterKey{}, w)
}

// Report tells the context's reporter, if err is a refusal of access. It returns err.
func Report(ctx context.Context, err error) error {
	if err != nil && api.HasCode(err, api.Code_PERMISSION_DENIED) {
		if w, ok := ctx.Value(reporterKey{}).(Reporter); ok {
			w(CallerOf(ctx), err)
		}
	}
	return err
}

// Handshake tells the reporter, if there is one, of a handshake that failed for the caller's certificate.
func (w Reporter) Handshake(err error) {
	if refused, ok := errors.AsType[*RefusedError](err); ok && w != nil {
		w(refused.Caller, refused.Reason)
	} else if bad, ok := errors.AsType[*tls.CertificateVerificationError](err); ok && w != nil && len(bad.UnverifiedCertificates) > 0 {
		// Anyone could have made that certificate, so its name is no author.
		w(Caller{}, denied("a certificate that claims the name %q is not valid: %v", holderOf(bad.UnverifiedCertificates[0]).Name, bad.Err))
	}
}
