package certs

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"
)

const (
	day           = 24 * time.Hour
	authorityLife = 20 * 365 * day
	// machineLife is within the 825 days that Apple's systems accept.
	machineLife = 2 * 365 * day
	renewWithin = 90 * day
	// backdate allows for clocks that are behind.
	backdate = day
)

// Issue gives each machine a certificate for its own name and its other names,
// unless it has a good one that is not due for renewal. It founds the authority
// if dir has none, renews those of other machines in dir too, and returns the machines whose files are new.
func Issue(dir string, machines map[string][]string, now time.Time) (issued []string, err error) {
	ca, err := authority(dir, now)
	if err != nil {
		return nil, err
	}
	all, err := machinesIn(dir, ca.Leaf)
	if err != nil {
		return nil, err
	}
	all = slices.AppendSeq(all, maps.Keys(machines))
	slices.Sort(all)
	for _, machine := range slices.Compact(all) {
		if machine == authorityName || machine == publicName || machine != filepath.Base(machine) {
			return issued, fmt.Errorf("a machine cannot be called %q: use its full name or its address", machine)
		}
		names := append([]string{machine}, machines[machine]...)
		if old, err := loadPair(dir, machine); err == nil {
			lacks := func(name string) bool { return old.Leaf.VerifyHostname(name) != nil }
			if !slices.ContainsFunc(names, lacks) && old.Leaf.CheckSignatureFrom(ca.Leaf) == nil && old.Leaf.NotAfter.Sub(now) > renewWithin {
				continue
			}
			// Clients may rely on names that were asked for earlier.
			names = append(names, old.Leaf.DNSNames...)
			for _, ip := range old.Leaf.IPAddresses {
				names = append(names, ip.String())
			}
		}
		if err := sign(dir, machine, machineTemplate(names, now), &ca); err != nil {
			return issued, err
		}
		issued = append(issued, machine)
	}
	return issued, nil
}

// machinesIn returns those that have a certificate of the authority's in dir.
func machinesIn(dir string, ca *x509.Certificate) (machines []string, err error) {
	files, err := os.ReadDir(dir)
	for _, file := range files {
		name, isCertificate := strings.CutSuffix(file.Name(), ".crt")
		if !isCertificate || name == authorityName || name == publicName {
			continue
		}
		if pair, err := loadPair(dir, name); err == nil && pair.Leaf.CheckSignatureFrom(ca) == nil {
			machines = append(machines, name)
		}
	}
	return machines, err
}

// authority never replaces a ca.crt, which would shut out every running node.
func authority(dir string, now time.Time) (tls.Certificate, error) {
	if _, err := os.Stat(CAPath(dir)); errors.Is(err, fs.ErrNotExist) {
		if err := os.MkdirAll(dir, 0o700); err != nil {
			return tls.Certificate{}, err
		}
		if err := sign(dir, authorityName, &x509.Certificate{
			Subject:   pkix.Name{CommonName: "Shardlog authority " + rand.Text()[:8]},
			NotBefore: now.Add(-backdate), NotAfter: now.Add(authorityLife),
			KeyUsage: x509.KeyUsageCertSign, IsCA: true, BasicConstraintsValid: true, MaxPathLenZero: true,
		}, nil); err != nil {
			return tls.Certificate{}, err
		}
	}
	ca, err := loadPair(dir, authorityName)
	if err != nil {
		return ca, fmt.Errorf("certificates can be made only where the authority's key is kept: %w", err)
	}
	return ca, nil
}

func machineTemplate(names []string, now time.Time) *x509.Certificate {
	c := &x509.Certificate{
		Subject:   pkix.Name{CommonName: names[0]},
		NotBefore: now.Add(-backdate), NotAfter: now.Add(machineLife),
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
	}
	for _, name := range slices.Compact(slices.Sorted(slices.Values(names))) {
		if ip := net.ParseIP(name); ip != nil {
			c.IPAddresses = append(c.IPAddresses, ip)
		} else {
			c.DNSNames = append(c.DNSNames, name)
		}
	}
	return c
}

// sign writes a new key and its certificate, which signs itself if ca is nil.
// The certificate goes last, so a run that is cut short is done over by the next.
func sign(dir, name string, template *x509.Certificate, ca *tls.Certificate) error {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return err
	}
	if ca == nil {
		ca = &tls.Certificate{Leaf: template, PrivateKey: key}
	}
	certDER, err := x509.CreateCertificate(rand.Reader, template, ca.Leaf, key.Public(), ca.PrivateKey)
	if err != nil {
		return err
	}
	keyDER, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return err
	}
	if err := writePEM(filepath.Join(dir, name+".key"), "PRIVATE KEY", keyDER, 0o600); err != nil {
		return err
	}
	return writePEM(filepath.Join(dir, name+".crt"), "CERTIFICATE", certDER, 0o644)
}

func writePEM(path, kind string, der []byte, mode fs.FileMode) error {
	f, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, mode)
	if err != nil {
		return err
	}
	return errors.Join(pem.Encode(f, &pem.Block{Type: kind, Bytes: der}), f.Sync(), f.Close())
}
