package credentials

import (
	"crypto"
	"crypto/rand"
	"crypto/sha256"
	"crypto/x509"
)

// Sign signs a text with the node's key, and returns the certificate by which to check that.
func (f *Folder) Sign(text []byte) (signature, certificate []byte, err error) {
	own := f.current.Load().node
	digest := sha256.Sum256(text)
	signature, err = own.PrivateKey.(crypto.Signer).Sign(rand.Reader, digest[:], crypto.SHA256)
	return signature, own.Certificate[0], err
}

// Verify checks that a text was signed by the node with some name, under an authority that this one trusts.
func (f *Folder) Verify(name string, text, signature, certificate []byte) error {
	signer, err := x509.ParseCertificate(certificate)
	if err != nil {
		return err
	}
	if _, err := signer.Verify(x509.VerifyOptions{Roots: f.current.Load().pool, DNSName: name}); err != nil {
		return err
	}
	return signer.CheckSignature(x509.ECDSAWithSHA256, text, signature)
}
