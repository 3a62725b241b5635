package disk

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

// errUnclean is Linux's EUCLEAN, which package unix does not define for other systems.
const errUnclean = unix.Errno(117)

// IsDamaged reports whether err means that a file is absent or corrupt, so that a retry cannot read it.
// Linux file systems report a failed metadata checksum as EBADMSG, and inconsistent metadata as EUCLEAN.
func IsDamaged(err error) bool {
	return errors.Is(err, os.ErrNotExist) || errors.Is(err, unix.EIO) || errors.Is(err, unix.EBADMSG) || errors.Is(err, errUnclean)
}
