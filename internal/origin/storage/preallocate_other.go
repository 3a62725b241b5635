//go:build !linux

package storage

import "errors"

func preallocateFile(string, int64) error { return errors.ErrUnsupported }
