package broadcasttest

import (
	"crypto/sha256"
	"encoding/base64"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"strings"

	"github.com/google/renameio/v2"
)

// LicencePath follows Options.KeyURL in the URL of the Clear Key licence server.
const LicencePath = "/licence"

// identityTag is a key tag of Shaka Packager, whose URI holds the key ID.
var identityTag = regexp.MustCompile(`(?m)^(#EXT-X-KEY:.*URI=")data:text/plain;base64,([^"]+)(".*KEYFORMAT=")identity"$`)

func newKeyID(name string) []byte {
	digest := sha256.Sum256([]byte(name))
	return digest[:16]
}

// deriveKey works byte by byte, because Shaka Packager rotates a key and its ID by rotating their bytes.
func deriveKey(keyID []byte) (key []byte) {
	for _, value := range keyID {
		key = append(key, ^value)
	}
	return key
}

// writeKeyInfo gives ffmpeg the key of a period.
func (o *Options) writeKeyInfo(period int) error {
	name := fmt.Sprint(period, ".key")
	return errors.Join(os.WriteFile(filepath.Join(o.Directory, name), deriveKey(newKeyID(name)), 0o600),
		renameio.WriteFile(filepath.Join(o.Directory, "key.info"), fmt.Appendf(nil, "%s/keys/%x\n%s\n", o.KeyURL, newKeyID(name), name), 0o600))
}

// listEncryptionFlags gives the video and each language keys of their own.
func (o *Options) listEncryptionFlags() []string {
	var keys []string
	for _, label := range []string{"video", "en", "es"} {
		keys = append(keys, fmt.Sprintf("label=%s:key_id=%x:key=%x", label, newKeyID(label), deriveKey(newKeyID(label))))
	}
	scheme := o.Method
	if scheme == SampleAES {
		scheme = CBCS
	}
	return strings.Fields(fmt.Sprintf("--enable_raw_key_encryption --keys %s --protection_scheme %s --clear_lead %v --crypto_period_duration %v",
		strings.Join(keys, ","), scheme, o.ClearLead.Seconds(), KeyPeriod.Seconds()))
}

// signalClearKey completes a playlist of Shaka Packager, which has no key tag for Clear Key and no key URI that rotates.
// MPEG-TS gets the key's URI. fMP4 gets the key format that hls.js needs; Shaka Player reads the pssh boxes.
func (o *Options) signalClearKey(filePath string, body []byte) []byte {
	if path.Ext(filePath) != ".m3u8" {
		return body
	}
	return identityTag.ReplaceAllFunc(body, func(tag []byte) []byte {
		fields := identityTag.FindSubmatch(tag)
		keyID, _ := base64.StdEncoding.DecodeString(string(fields[2])) // A wrong ID fails the playback.
		if o.Method == SampleAES {
			return fmt.Appendf(nil, `%s%s/keys/%x%sidentity"`, fields[1], o.KeyURL, keyID, fields[3])
		}
		return []byte(strings.Replace(string(tag), "identity", "org.w3.clearkey", 1))
	})
}

// HandleKeyRequest serves any key, and any Clear Key licence, to any origin.
func HandleKeyRequest(writer http.ResponseWriter, request *http.Request) {
	writer.Header().Set("Access-Control-Allow-Origin", "*")
	writer.Header().Set("Access-Control-Allow-Headers", "*")
	writer.Header().Set("Timing-Allow-Origin", "*")
	if keyID, err := hex.DecodeString(path.Base(request.URL.Path)); err == nil || request.Method != http.MethodPost {
		_, _ = writer.Write(deriveKey(keyID))
		return
	}
	var asked struct {
		KeyIDs []string `json:"kids"`
	}
	if err := json.NewDecoder(request.Body).Decode(&asked); err != nil {
		http.Error(writer, err.Error(), http.StatusBadRequest)
		return
	}
	var keys []map[string]string
	for _, encodedID := range asked.KeyIDs {
		keyID, _ := base64.RawURLEncoding.DecodeString(encodedID) // A wrong ID fails the playback.
		keys = append(keys, map[string]string{"kty": "oct", "kid": encodedID, "k": base64.RawURLEncoding.EncodeToString(deriveKey(keyID))})
	}
	_ = json.NewEncoder(writer).Encode(map[string]any{"keys": keys})
}
