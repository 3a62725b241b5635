package clientmap

import (
	"encoding/binary"
	"runtime"

	"github.com/cespare/xxhash/v2"

	"github.com/bolero-sports/spillway/internal/config"
)

// GetDigest identifies the prefixes of m, whatever the order and comments of their files, and the bytes of its databases. It is 0 for a nil Map.
func (m *Map) GetDigest() config.Digest {
	if m == nil {
		return 0
	}
	digest := m.prefixDigest
	for _, source := range m.databases {
		digest += source.fileDigest
	}
	return config.Digest(digest)
}

// ComputeDigest returns the GetDigest of a Map of deployment, without decoding the databases.
func ComputeDigest(deployment *config.Config) (config.Digest, error) {
	prefixes, err := loadPrefixes(deployment.Regions)
	if err != nil {
		return 0, err
	}
	m := &Map{prefixDigest: prefixes.computeDigest()}
	for _, path := range deployment.GeoIP.Databases {
		data, err := readDatabaseFile(path)
		if err != nil {
			return 0, err
		}
		m.databases = append(m.databases, &database{fileDigest: xxhash.Sum64(data)})
	}
	return m.GetDigest(), nil
}

func (t *prefixTable) computeDigest() uint64 {
	hash := xxhash.New()
	t.ipv4.writeEntries(hash)
	t.ipv6.writeEntries(hash)
	return hash.Sum64()
}

func (t *familyTable[Key]) writeEntries(hash *xxhash.Digest) {
	var buffer []byte
	for _, current := range t.entries {
		buffer = binary.BigEndian.AppendUint32(append(buffer[:0], byte(current.getLength())), current.value)
		for index := range len(current.address) {
			buffer = binary.BigEndian.AppendUint32(buffer, current.address[index])
		}
		_, _ = hash.Write(buffer) // It never fails.
	}
	runtime.KeepAlive(t)
}
