//go:build !unix

package auth

import "os"

func lock(*os.File) {}
