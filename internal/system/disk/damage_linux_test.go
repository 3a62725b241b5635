package disk

import (
	"os"
	"testing"

	"golang.org/x/sys/unix"
)

func TestOnlyPermanentErrorsAreDamage(t *testing.T) {
	for errno, expected := range map[unix.Errno]bool{
		unix.ENOENT: true, unix.EIO: true, unix.EBADMSG: true, unix.EUCLEAN: true, unix.EMFILE: false, unix.EACCES: false, unix.ENOMEM: false,
	} {
		if actual := IsDamaged(&os.PathError{Op: "open", Path: "file", Err: errno}); actual != expected {
			t.Errorf("IsDamaged(%v) = %t, expected %t", errno, actual, expected)
		}
	}
}
