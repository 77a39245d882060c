//go:build tools

package waybill

// One of Pebble's dependencies asks for a genproto from before that module was split. In a go.work, its packages then clash
// with the ones that gRPC needs. This import, which is never built, makes `go mod tidy` keep the later version in go.mod.
import _ "google.golang.org/genproto/protobuf/ptype"
