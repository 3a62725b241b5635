package tcptuning

import (
	"errors"
	"io/fs"
	"os"
	"strconv"
	"strings"
)

const (
	burstSettingPath = "/proc/sys/net/ipv4/tcp_tso_rtt_log"
	// The kernel adds 64 KiB to a burst of 1 ms, and halves that addition for each 2^setting µs of the round trip.
	// The default thus adds nothing beyond 3 ms, and largeBurstSetting adds 16 KiB up to 98 ms.
	defaultBurstSetting, largeBurstSetting = 9, 15
)

func readBurstSetting() (int, error) {
	text, err := os.ReadFile(burstSettingPath)
	if err != nil {
		return 0, err
	}
	return strconv.Atoi(strings.TrimSpace(string(text)))
}

// AllowLargeBursts raises the kernel's limit for the bytes that it sends at one pacing timer, for the whole network namespace.
// No socket option can raise that limit, but a sender can stay below it (journal/whole-core.md).
// It keeps an operator's own setting, and does nothing before Linux 5.18. restore is never nil.
func AllowLargeBursts() (restore func() error, err error) {
	writeSetting := func(setting int) error { return os.WriteFile(burstSettingPath, []byte(strconv.Itoa(setting)), 0) }
	setting, err := readBurstSetting()
	if err == nil && setting == defaultBurstSetting {
		if err = writeSetting(largeBurstSetting); err == nil {
			return func() error { return writeSetting(defaultBurstSetting) }, nil
		}
	} else if errors.Is(err, fs.ErrNotExist) {
		err = nil
	}
	return func() error { return nil }, err
}

// HasDefaultBursts reports whether the kernel is known to keep its bursts short by itself.
func HasDefaultBursts() bool {
	setting, err := readBurstSetting()
	return err == nil && setting <= defaultBurstSetting
}
