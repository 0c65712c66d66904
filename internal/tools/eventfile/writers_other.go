//go:build !linux

package eventfile

import "os"

func isOpenForWriting(*os.File) (isOpen, known bool) { return false, false }
