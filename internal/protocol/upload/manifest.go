package upload

import (
	"encoding/binary"
	"encoding/json"
	"fmt"
	"io"
)

// maxManifestLength fits MaxEntryCount entries.
const maxManifestLength = MaxEntryCount * (MaxEncodedEntryLength + maxAddedLength)

// MaxEncodedEntryLength exceeds the JSON of a valid Entry without its Known.
const MaxEncodedEntryLength = 448 << 10

// EncodeManifest returns the start of an upload's body: a 4-byte big-endian
// length and entries as JSON. The segments follow in the order of ListSegments.
func EncodeManifest(entries []Entry) ([]byte, error) {
	document, err := json.Marshal(entries)
	if err != nil {
		return nil, fmt.Errorf("encode manifest: %w", err)
	}
	return append(binary.BigEndian.AppendUint32(nil, uint32(len(document))), document...), nil
}

// ReadManifest reads and validates a manifest, and leaves body at the first segment.
func ReadManifest(body io.Reader) ([]Entry, error) {
	var length uint32
	if err := binary.Read(body, binary.BigEndian, &length); err != nil {
		return nil, fmt.Errorf("read manifest length: %w", err)
	}
	if length > maxManifestLength {
		return nil, fmt.Errorf("manifest must have at most %d bytes, got %d", maxManifestLength, length)
	}
	document := make([]byte, length)
	if _, err := io.ReadFull(body, document); err != nil {
		return nil, fmt.Errorf("read manifest of %d bytes: %w", length, err)
	}
	var entries []Entry
	if err := json.Unmarshal(document, &entries); err != nil {
		return nil, fmt.Errorf("decode manifest: %w", err)
	}
	if len(entries) == 0 || len(entries) > MaxEntryCount {
		return nil, fmt.Errorf("manifest must have 1 to %d entries, got %d", MaxEntryCount, len(entries))
	}
	for index := range entries {
		// Only the commands of a stored log may reserve gaps.
		entries[index].Reservation = Reservation{}
		if err := entries[index].Validate(); err != nil {
			return nil, fmt.Errorf("manifest entry %d: %w", index, err)
		}
	}
	return entries, nil
}
