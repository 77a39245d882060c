// Package api holds Waybill's public gRPC services and their error type.
package api

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// Limits on what one request may hold.
const (
	MaxKeyBytes   = 4 << 10
	MaxValueBytes = 1 << 20
	MaxTxnBytes   = 16 << 20
	// MaxTxnRows counts a transaction's writes, conditions, gets and reads.
	MaxTxnRows = 1 << 20
)

// CheckTxnRows refuses a transaction of more than MaxTxnRows.
func CheckTxnRows(rows int) error {
	if rows > MaxTxnRows {
		return Errorf(Code_INVALID, "the transaction is over the limit of %d writes, conditions and reads; split it, or use an import", MaxTxnRows)
	}
	return nil
}

// Errorf returns an error with the given code.
func Errorf(code Code, format string, args ...any) *Error {
	return &Error{Code: code, Message: fmt.Sprintf(format, args...)}
}

func (e *Error) Error() string { return e.Message }

// Is makes errors with the same code equal for errors.Is.
func (e *Error) Is(target error) bool {
	other, ok := target.(*Error)
	return ok && other.Code == e.Code
}

// Name returns the code as users see it, such as "not_covered".
func (c Code) Name() string { return strings.ToLower(c.String()) }

// HasCode reports whether err is a failure with the given code.
func HasCode(err error, code Code) bool { return err != nil && AsError(err).Code == code }

// AsError classifies a non-nil error, whether it arose here or came over gRPC. The message keeps
// whatever context was wrapped around it.
func AsError(err error) *Error {
	if e, ok := errors.AsType[*Error](err); ok {
		return &Error{Code: e.Code, Message: err.Error(), Windows: e.Windows}
	}
	if errors.Is(err, context.Canceled) || errors.Is(err, context.DeadlineExceeded) {
		return &Error{Code: Code_UNAVAILABLE, Message: err.Error()}
	}
	s := status.Convert(err)
	for _, detail := range s.Details() {
		if e, ok := detail.(*Error); ok {
			return e
		}
	}
	if s.Code() == codes.Unimplemented && lackedByEarlierNodes(s.Message()) {
		return &Error{Code: Code_REFUSED, Message: "the node runs an earlier release, so start every node with this one first: " + s.Message()}
	}
	switch s.Code() {
	case codes.DeadlineExceeded, codes.Canceled:
		return &Error{Code: Code_UNAVAILABLE, Message: "no answer came in time"}
	case codes.Unavailable:
		return &Error{Code: Code_UNAVAILABLE, Message: s.Message()}
	default:
		return &Error{Code: Code_INTERNAL, Message: s.Message()}
	}
}

// lackedByEarlierNodes tells a node's "unimplemented" from another program's, which lacks the services that every release has.
func lackedByEarlierNodes(message string) bool {
	added := []string{"waybill.v1.Callers", "waybill.v1.Exports", "waybill.v1.Indexes", "waybill.wire.Lookups"}
	return strings.HasPrefix(message, "unknown method") || slices.Contains(added, strings.TrimPrefix(message, "unknown service "))
}

var grpcCodes = map[Code]codes.Code{
	Code_INTERNAL:          codes.Internal,
	Code_INVALID:           codes.InvalidArgument,
	Code_NOT_FOUND:         codes.NotFound,
	Code_CONDITION_FAILED:  codes.FailedPrecondition,
	Code_CONFLICT:          codes.Aborted,
	Code_NOT_COVERED:       codes.OutOfRange,
	Code_OUTCOME_UNKNOWN:   codes.Unknown,
	Code_UNAVAILABLE:       codes.Unavailable,
	Code_OVERLOADED:        codes.ResourceExhausted,
	Code_DISK_FULL:         codes.ResourceExhausted,
	Code_SPAN_BUSY:         codes.FailedPrecondition,
	Code_ALREADY_EXISTS:    codes.AlreadyExists,
	Code_ABORTED:           codes.Aborted,
	Code_TOO_OLD:           codes.OutOfRange,
	Code_ID_REUSED:         codes.AlreadyExists,
	Code_DAMAGED:           codes.DataLoss,
	Code_PERMISSION_DENIED: codes.PermissionDenied,
	Code_REFUSED:           codes.FailedPrecondition,
	Code_READ_ONLY:         codes.FailedPrecondition,
}

// Portable returns the error as it is sent. Messages quote users' keys, and protobuf strings must be UTF-8.
func (e *Error) Portable() *Error {
	return &Error{Code: e.Code, Message: shorten(strings.ToValidUTF8(e.Message, "\uFFFD")), Windows: e.Windows}
}

// GRPCStatus lets a handler return the error as it is.
func (e *Error) GRPCStatus() *status.Status {
	detail := e.Portable()
	plain := status.New(grpcCodes[e.Code], detail.Message)
	detailed, err := plain.WithDetails(detail)
	if err != nil {
		return plain
	}
	return detailed
}

// shorten cuts the middle out of a long message. A status carries it three times, once escaped, in trailers
// of which most gRPC libraries take 8 KiB. Beyond that the caller would not even get the code.
func shorten(message string) string {
	const kept = 500
	if len(message) <= 2*kept {
		return message
	}
	return strings.ToValidUTF8(message[:kept]+" ... "+message[len(message)-kept:], "")
}
