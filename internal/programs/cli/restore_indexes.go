package cli

import (
	"fmt"
	"strings"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/client/apijson"
)

// withIndexes adds what became of a backup's indexes to a restore's result, and returns it as further lines of text too.
func withIndexes(result apijson.Object, indexes []waybill.RestoredIndex) (apijson.Object, string) {
	if len(indexes) == 0 {
		return result, ""
	}
	var lines strings.Builder
	var objects []apijson.Object
	for _, x := range indexes {
		object := apijson.Object{}.With("name", x.Name).Bytes("prefix", x.Prefix).With("fields", x.Fields)
		fmt.Fprintf(&lines, "\nthe index %s of %s on %s ", x.Name, keys.Quote(x.Prefix), strings.Join(x.Fields, ","))
		if x.Err == nil {
			lines.WriteString("is whole")
			objects = append(objects, object.With("state", "whole"))
			continue
		}
		reason := api.AsError(x.Err).Message
		lines.WriteString("is NOT restored: " + reason)
		objects = append(objects, object.With("state", "missing").With("reason", reason))
	}
	return result.With("indexes", objects), lines.String()
}
