package server

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"
)

func TestEveryPublicMethodHasARule(t *testing.T) {
	protoregistry.GlobalFiles.RangeFilesByPackage("waybill.v1", func(file protoreflect.FileDescriptor) bool {
		for i := range file.Services().Len() {
			service := file.Services().Get(i)
			for j := range service.Methods().Len() {
				method := fmt.Sprintf("/%s/%s", service.FullName(), service.Methods().Get(j).Name())
				_, listed := rules[method]
				assert.True(t, listed, "add %s to rules.go", method)
			}
		}
		return true
	})
}
