package tlsserver

import (
	"bytes"
	"cmp"
	"crypto/tls"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
)

// refreshInterval keeps a burst of connections from reading the same files.
const refreshInterval = time.Second

// ReadPEMFile removes a byte-order mark, after which encoding/pem would skip the first block.
func ReadPEMFile(path string) ([]byte, error) {
	data, err := os.ReadFile(path)
	return bytes.TrimPrefix(data, []byte("\ufeff")), err
}

// certificateFiles follows the renewals of a certificate.
type certificateFiles struct {
	certificatePath, keyPath string
	logger                   *slog.Logger
	refresh                  rate.Sometimes
	// content is that of both files at the last read.
	content []byte
	current atomic.Pointer[tls.Certificate]
}

// FollowFiles returns a tls.Config.GetCertificate for two PEM files. New connections get a renewed
// certificate within refreshInterval. While the files are invalid, the previous one stays in use.
func FollowFiles(certificatePath, keyPath string, logger *slog.Logger) (func(*tls.ClientHelloInfo) (*tls.Certificate, error), error) {
	files := &certificateFiles{certificatePath: certificatePath, keyPath: keyPath, logger: logger, refresh: rate.Sometimes{Interval: refreshInterval}}
	return files.getCertificate, files.loadChanges()
}

func (f *certificateFiles) getCertificate(*tls.ClientHelloInfo) (*tls.Certificate, error) {
	f.refresh.Do(func() {
		if err := f.loadChanges(); err != nil {
			f.logger.Warn("the previous TLS certificate stays in use", "error", err)
		}
	})
	return f.current.Load(), nil
}

func (f *certificateFiles) loadChanges() error {
	certificatePEM, certificateErr := ReadPEMFile(f.certificatePath)
	keyPEM, keyErr := ReadPEMFile(f.keyPath)
	content, isFirst := slices.Concat(certificatePEM, keyPEM), f.current.Load() == nil
	if !isFirst && bytes.Equal(content, f.content) {
		return nil
	}
	f.content = content
	certificate, err := tls.X509KeyPair(certificatePEM, keyPEM)
	if err := cmp.Or(certificateErr, keyErr, err); err != nil {
		return err
	}
	chain, err := NewChain(&certificate, nil)
	if err != nil {
		return err
	}
	// An encoder may verify nothing, so an invalid chain does not prevent the start.
	validityErr := chain.CheckValidity(time.Now())
	if validityErr != nil && !isFirst {
		f.content = nil // The chain may become valid.
		return fmt.Errorf("%s %w", f.certificatePath, validityErr)
	}
	if err := cmp.Or(validityErr, chain.CheckIssuer()); err != nil {
		f.logger.Warn("clients may refuse the TLS certificate", "error", fmt.Errorf("%s %w", f.certificatePath, err))
	}
	f.current.Store(&certificate)
	return nil
}
