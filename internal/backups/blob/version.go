package blob

import (
	"cmp"
	"context"
	"errors"
	"strings"
)

var errOtherVersion = errors.New("it changed while it was read")

type versionKey struct{}

// OneVersion returns a context for reading one object in pieces, one after another. [Store.GetRange] then fails with REFUSED if
// a server gives a piece of another version than was listed or, if none was, than it gave first.
func OneVersion(ctx context.Context, listed Object) context.Context {
	return context.WithValue(ctx, versionKey{}, new(bareTag(listed.Version)))
}

func checkVersion(ctx context.Context, etag string) error {
	want, pinned := ctx.Value(versionKey{}).(*string)
	if !pinned || etag == "" {
		return nil
	}
	if *want = cmp.Or(*want, bareTag(etag)); *want != bareTag(etag) {
		return errOtherVersion
	}
	return nil
}

// bareTag drops the quotes, and the mark that a proxy may add.
func bareTag(etag string) string { return strings.Trim(strings.TrimPrefix(etag, "W/"), `"`) }
