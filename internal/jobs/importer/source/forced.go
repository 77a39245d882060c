package source

import "context"

type forcedKey struct{}

// Force makes a revert under the context run as an import, however small. Tests need that where every limit is tiny.
func Force(ctx context.Context) context.Context { return context.WithValue(ctx, forcedKey{}, true) }

// Forced reports whether a context comes from [Force].
func Forced(ctx context.Context) bool { return ctx.Value(forcedKey{}) != nil }
