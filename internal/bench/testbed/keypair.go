package testbed

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
)

// EncodeKeyPair returns the key and the chain of certificate in one PEM file, as nginx and HAProxy read it.
func EncodeKeyPair(certificate *tls.Certificate) ([]byte, error) {
	key, err := x509.MarshalPKCS8PrivateKey(certificate.PrivateKey)
	if err != nil {
		return nil, err
	}
	keyPair := pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key})
	for _, encoded := range certificate.Certificate {
		keyPair = append(keyPair, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: encoded})...)
	}
	return keyPair, nil
}
