package credentials

import (
	"context"
	"crypto/x509"
	"log/slog"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

const (
	// reloadEvery is how often the files are read. Comparing their text works on
	// any file system, and through the links that secret stores swap.
	reloadEvery = time.Second
	// A warning is logged once a day, from this long before a certificate expires.
	warnBefore, warnEvery = 30 * 24 * time.Hour, 24 * time.Hour
)

// inUse finds each certificate that must not expire, by its label in the metric.
var inUse = map[string]func(*set) *x509.Certificate{
	"node": func(s *set) *x509.Certificate { return s.node.Leaf },
	"api":  func(s *set) *x509.Certificate { return s.api.Leaf },
	"ca":   func(s *set) *x509.Certificate { return s.issuer },
}

// Register adds the metrics of the certificates that are in use.
func (f *Folder) Register(metrics prometheus.Registerer) {
	gauge := func(name, help string, labels prometheus.Labels, value func(*set) int64) {
		promauto.With(metrics).NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help, ConstLabels: labels},
			func() float64 { return float64(value(f.current.Load())) })
	}
	for label, find := range inUse {
		gauge("homeward_certificate_expiry_timestamp_seconds", "When a certificate that this node uses runs out: its own, its client port's, or their authority's.",
			prometheus.Labels{"certificate": label}, func(s *set) int64 { return find(s).NotAfter.Unix() })
	}
	gauge("homeward_certificate_authorities", "Authorities that this node trusts: two while one replaces the other.",
		nil, func(s *set) int64 { return int64(len(s.authorities)) })
}

// Watch reloads the folder's files until ctx ends.
func (f *Folder) Watch(ctx context.Context, log *slog.Logger) {
	var lastError string
	var warned time.Time
	for ticks := time.Tick(reloadEvery); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		}
		lastError = f.reloadAndLog(log, lastError)
		if time.Since(warned) >= warnEvery {
			f.warnOfExpiry(log)
			warned = time.Now()
		}
	}
}

// reloadAndLog returns what is wrong with the files, and logs it if it differs from lastError.
func (f *Folder) reloadAndLog(log *slog.Logger, lastError string) string {
	changed, err := f.Reload()
	if err != nil {
		if err.Error() != lastError {
			log.Warn("keeping the credentials in use, because the files are no good; the node could not start with them", "dir", f.dir, "error", err)
		}
		return err.Error()
	}
	if s := f.current.Load(); changed {
		log.Info("took up new credentials", "expires", s.node.Leaf.NotAfter.Format(time.DateOnly), "authorities", len(s.authorities))
	}
	return ""
}

func (f *Folder) warnOfExpiry(log *slog.Logger) {
	for label, find := range inUse {
		if start := find(f.current.Load()).NotBefore; time.Now().Before(start) {
			log.Warn("a certificate's dates have yet to begin: this machine's clock is slow, or else clients will refuse it", "certificate", label, "begins", start)
		}
		if end := find(f.current.Load()).NotAfter; time.Until(end) < warnBefore {
			log.Warn("a certificate is about to run out: see homeward certificate --help", "certificate", label, "expires", end)
		}
	}
}
