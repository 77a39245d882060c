// Package browser tests the console in Chromium, which it finds on the PATH or in $CHROMIUM:
//
//	go test -tags browser ./test/browser
package browser
