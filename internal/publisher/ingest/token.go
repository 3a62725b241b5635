package ingest

import (
	"bytes"
	"crypto/rand"
	"crypto/subtle"
	"errors"
	"fmt"
	"net/http"
	"os"
	"strings"

	"github.com/google/renameio/v2"
)

// minTokenLength keeps a token out of reach of online guessing.
const minTokenLength = 16

// LoadOrCreateToken returns the token in the file at path. It first creates a random one if there is no file.
func LoadOrCreateToken(path string) (string, error) {
	data, err := os.ReadFile(path)
	if errors.Is(err, os.ErrNotExist) {
		data = []byte(rand.Text() + "\n")
		err = renameio.WriteFile(path, data, 0o600)
	}
	if err != nil {
		return "", err
	}
	token := string(bytes.TrimSpace(bytes.TrimPrefix(data, byteOrderMark)))
	if len(token) < minTokenLength {
		return "", fmt.Errorf("token in %s must have at least %d characters, got %d", path, minTokenLength, len(token))
	}
	return token, nil
}

// hasToken reports whether request has expected in its path, as a bearer token, or as the password of Basic authentication.
func hasToken(request *http.Request, expected string) bool {
	token := request.PathValue("token")
	if scheme, credential, _ := strings.Cut(request.Header.Get("Authorization"), " "); token == "" && strings.EqualFold(scheme, "Bearer") {
		token = strings.TrimSpace(credential)
	}
	if _, password, isBasic := request.BasicAuth(); token == "" && isBasic {
		token = password
	}
	return subtle.ConstantTimeCompare([]byte(token), []byte(expected)) == 1
}

// selectRefusalStatus returns the status for a request without the right token. DASH-IF's Live Media Ingest tells an encoder by 403 to renew its credentials.
func selectRefusalStatus(request *http.Request) int {
	if strings.Contains(request.Pattern, "/ingest/") && (request.PathValue("token") != "" || request.Header.Get("Authorization") != "") {
		return http.StatusForbidden
	}
	return http.StatusUnauthorized
}
