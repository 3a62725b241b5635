package secrets

import (
	"fmt"
	"strings"

	"github.com/bolero-sports/spillway/internal/transport/tlsserver"
)

// The operator writes these files, and gives their contents to the overflow CDN. A CDN with a name has its own: cdn-NAME-signing.key and cdn-NAME-pull.key.
const (
	CDNSigningKeyFileName = "cdn-signing.key"
	CDNPullKeyFileName    = "cdn-pull.key"
)

const minCDNKeyLength = 20

// ReadCDNKey returns the text of one of those files, without surrounding white space.
func (d Directory) ReadCDNKey(cdnName, fileName string) (string, error) {
	if cdnName != "" {
		fileName = strings.Replace(fileName, "-", "-"+cdnName+"-", 1)
	}
	data, err := tlsserver.ReadPEMFile(d.getPath(fileName))
	key := strings.TrimSpace(string(data))
	if err == nil && len(key) < minCDNKeyLength {
		err = fmt.Errorf("%s must have at least %d characters, got %d", d.getPath(fileName), minCDNKeyLength, len(key))
	}
	return key, err
}
