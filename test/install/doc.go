// Package install tests the ways in which Waybill leaves its repository. It needs git, tar and the
// module proxy:
//
//	go test -tags install ./test/install
package install
