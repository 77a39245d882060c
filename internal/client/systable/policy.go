package systable

import "github.com/tallowmere/waybill/internal/base/keys"

// PolicyKey returns the key of the row that has the cluster's settings and version.
func PolicyKey() []byte { return keys.System("policy", []byte("current")) }
