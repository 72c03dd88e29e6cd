package agent

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"log/slog"
	"net"
	"os"
	"sync/atomic"
	"time"

	"github.com/jinhae-cloud/volease/internal/node/keyring"
)

// TLSFiles names the PEM files of a TCP listener.
type TLSFiles struct {
	Certificate string
	Key         string
	// ClientCA holds the authorities whose client certificates are accepted.
	ClientCA string
}

func (f TLSFiles) loadConfig() (*tls.Config, error) {
	certificate, err := tls.LoadX509KeyPair(f.Certificate, f.Key)
	if err != nil {
		return nil, fmt.Errorf("load certificate %s and key %s: %w", f.Certificate, f.Key, err)
	}
	authorityPEM, err := os.ReadFile(f.ClientCA)
	if err != nil {
		return nil, err
	}
	authorities := x509.NewCertPool()
	if !authorities.AppendCertsFromPEM(authorityPEM) {
		return nil, fmt.Errorf("client CA file %s has no PEM certificate", f.ClientCA)
	}
	return &tls.Config{
		Certificates: []tls.Certificate{certificate},
		ClientAuth:   tls.RequireAndVerifyClientCert,
		ClientCAs:    authorities,
		MinVersion:   tls.VersionTLS12,
		NextProtos:   []string{"h2", "http/1.1"},
	}, nil
}

// TLSListener is a TCP listener that requires mutual TLS.
type TLSListener struct {
	net.Listener
	files  TLSFiles
	config atomic.Pointer[tls.Config]
}

// ListenTLS loads files, and listens on address.
func ListenTLS(address string, files TLSFiles) (*TLSListener, error) {
	config, err := files.loadConfig()
	if err != nil {
		return nil, err
	}
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return nil, err
	}
	l := &TLSListener{files: files}
	l.config.Store(config)
	l.Listener = tls.NewListener(listener, &tls.Config{
		GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) { return l.config.Load(), nil },
	})
	return l, nil
}

// ReloadFiles applies the files to new connections until ctx ends. No handshake reads them, so a blocked disk delays no client.
func (l *TLSListener) ReloadFiles(ctx context.Context, logger *slog.Logger) {
	for previousMessage := ""; ; {
		select {
		case <-ctx.Done():
			return
		case <-time.After(keyring.PollInterval):
		}
		if config, err := l.files.loadConfig(); err == nil {
			l.config.Store(config)
			previousMessage = ""
		} else if err.Error() != previousMessage {
			logger.Warn("keeping the previous TLS files", "error", err)
			previousMessage = err.Error()
		}
	}
}
