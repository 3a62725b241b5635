package clientmap

import (
	"bufio"
	"fmt"
	"net/netip"
	"os"
	"strings"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/bolero-sports/spillway/internal/config"
)

// loadPrefixes returns a table whose values are one more than the indexes of regions.
func loadPrefixes(regions []config.Region) (*prefixTable, error) {
	table := new(prefixTable)
	for index, region := range regions {
		for _, prefix := range region.ClientPrefixes {
			table.addPrefix(prefix, uint32(index+1))
		}
		if region.ClientPrefixFile == "" {
			continue
		}
		if err := readPrefixFile(region.ClientPrefixFile, table, uint32(index+1)); err != nil {
			return nil, fmt.Errorf("client_prefix_file of region %s: %w", region.Name, err)
		}
	}
	if found := table.buildIndex(); found != nil {
		return nil, fmt.Errorf("client prefix %v must be in one region only, but is in %s and %s", found.prefix, regions[found.values[0]-1].Name, regions[found.values[1]-1].Name)
	}
	return table, nil
}

// readPrefixFile adds the prefix of each line to table. A # begins a comment.
func readPrefixFile(path string, table *prefixTable, value uint32) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	lines, lineNumber, initialCount := bufio.NewScanner(transform.NewReader(file, unicode.BOMOverride(transform.Nop))), 1, table.countPrefixes()
	for ; lines.Scan(); lineNumber++ {
		if strings.Contains(strings.TrimSpace(lines.Text()), "\r") {
			return fmt.Errorf("%s: line %d has a carriage return without a line feed; save the file with LF or CRLF line ends", path, lineNumber)
		}
		text, _, _ := strings.Cut(lines.Text(), "#")
		if text = strings.TrimSpace(text); text == "" {
			continue
		}
		prefix, err := netip.ParsePrefix(text)
		if err != nil || prefix.Addr().Is4In6() {
			return fmt.Errorf("%s: line %d must be one IPv4 or IPv6 prefix such as 192.0.2.0/24, got %.60q", path, lineNumber, text)
		}
		if table.addPrefix(prefix, value); table.countPrefixes() > MaxPrefixCount {
			return fmt.Errorf("%s: line %d exceeds the limit of %d prefixes in all regions", path, lineNumber, MaxPrefixCount)
		}
	}
	if err := lines.Err(); err != nil {
		return fmt.Errorf("%s: line %d: %w", path, lineNumber, err)
	}
	if table.countPrefixes() == initialCount { // A failed export must not take all viewers from a region.
		return fmt.Errorf("%s has no prefix", path)
	}
	return nil
}
