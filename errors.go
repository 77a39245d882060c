package waybill

import "github.com/tallowmere/waybill/api"

// Error is the type of the package's errors, for [errors.As]. With [ErrNotCovered], its Windows are
// the times that are covered.
type Error = api.Error

// The kinds of failure, for [errors.Is]. After any of them but ErrOutcomeUnknown and ErrTooOld, the
// call applied nothing.
var (
	ErrInvalid          error = api.Errorf(api.Code_INVALID, "the request is malformed or past a limit")
	ErrNotFound         error = api.Errorf(api.Code_NOT_FOUND, "not found")
	ErrConditionFailed  error = api.Errorf(api.Code_CONDITION_FAILED, "a condition was not met")
	ErrConflict         error = api.Errorf(api.Code_CONFLICT, "what the transaction read has changed")
	ErrNotCovered       error = api.Errorf(api.Code_NOT_COVERED, "the time is not covered")
	ErrOutcomeUnknown   error = api.Errorf(api.Code_OUTCOME_UNKNOWN, "the write may or may not have been applied")
	ErrUnavailable      error = api.Errorf(api.Code_UNAVAILABLE, "no answer could be had in time")
	ErrOverloaded       error = api.Errorf(api.Code_OVERLOADED, "the cluster is overloaded")
	ErrDiskFull         error = api.Errorf(api.Code_DISK_FULL, "a disk is nearly full")
	ErrSpanBusy         error = api.Errorf(api.Code_SPAN_BUSY, "a restore holds the span")
	ErrAlreadyExists    error = api.Errorf(api.Code_ALREADY_EXISTS, "already exists")
	ErrAborted          error = api.Errorf(api.Code_ABORTED, "the work was given up")
	ErrTooOld           error = api.Errorf(api.Code_TOO_OLD, "the transaction's outcome is no longer kept")
	ErrIDReused         error = api.Errorf(api.Code_ID_REUSED, "the transaction ID was used for other content")
	ErrDamaged          error = api.Errorf(api.Code_DAMAGED, "stored data failed a check")
	ErrPermissionDenied error = api.Errorf(api.Code_PERMISSION_DENIED, "permission denied")
	ErrRefused          error = api.Errorf(api.Code_REFUSED, "the cluster's state does not allow the request")
	ErrReadOnly         error = api.Errorf(api.Code_READ_ONLY, "the cluster is a standby, or has been stopped for one")
)

// Limits on keys, values and transactions. Anything larger fails at once with [ErrInvalid].
const (
	MaxKeyBytes   = api.MaxKeyBytes
	MaxValueBytes = api.MaxValueBytes
	MaxTxnBytes   = api.MaxTxnBytes
	// MaxTxnRows counts a transaction's writes, conditions, gets and reads.
	MaxTxnRows = api.MaxTxnRows
)
