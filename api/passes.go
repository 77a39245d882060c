package api

// Passes reports whether a failure of this kind ends by itself, so that the same call may succeed if it is simply repeated later.
// A caller that can also outlast other kinds, as by starting afresh after a conflict, adds those.
func (c Code) Passes() bool {
	switch c {
	case Code_UNAVAILABLE, Code_OVERLOADED:
		return true
	case Code_INTERNAL, Code_INVALID, Code_NOT_FOUND, Code_CONDITION_FAILED, Code_CONFLICT, Code_NOT_COVERED, Code_OUTCOME_UNKNOWN,
		Code_DISK_FULL, Code_SPAN_BUSY, Code_ALREADY_EXISTS, Code_ABORTED, Code_TOO_OLD, Code_ID_REUSED, Code_DAMAGED,
		Code_PERMISSION_DENIED, Code_REFUSED, Code_READ_ONLY:
	}
	return false // A code of a later release is reported, and not waited out.
}
