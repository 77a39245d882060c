package protocol

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"
)

// orderFields returns every field that an order's request can hold, at any depth.
func orderFields() map[protoreflect.FullName]bool {
	found := map[protoreflect.FullName]bool{}
	var visit func(protoreflect.MessageDescriptor)
	visit = func(m protoreflect.MessageDescriptor) {
		for i := range m.Fields().Len() {
			if f := m.Fields().Get(i); !found[f.FullName()] {
				if found[f.FullName()] = true; f.Message() != nil {
					visit(f.Message())
				}
			}
		}
	}
	for file := range protoregistry.GlobalFiles.RangeFiles {
		for i := range file.Services().Len() {
			service := file.Services().Get(i)
			for j := range service.Methods().Len() {
				if method := service.Methods().Get(j); IsOrder(fmt.Sprint("/", service.FullName(), "/", method.Name())) {
					visit(method.Input())
				}
			}
		}
	}
	return found
}

func TestEachNewFieldOfARequestSaysWhichVersionItNeeds(t *testing.T) {
	text, err := os.ReadFile("testdata/released_fields.txt")
	require.NoError(t, err)
	released, all := strings.Fields(string(text)), orderFields()
	require.Contains(t, all, protoreflect.FullName("waybill.v1.ImportSpec.Input.streamed"))
	for name := range all {
		_, listed := requestFields[name]
		assert.True(t, listed || slices.Contains(released, string(name)), "requestFields lacks %s", name)
	}
	for name := range requestFields {
		assert.True(t, all[name], "no request has %s", name)
	}
}
