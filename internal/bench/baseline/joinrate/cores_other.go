//go:build !linux

package joinrate

import "errors"

func listPermittedCores() ([]string, error) { return nil, errors.New("the comparison needs Linux") }
