package gateway

import (
	"crypto/tls"
	"fmt"
	"net"

	"github.com/kestrel-odds/homeward/internal/config"
	"github.com/kestrel-odds/homeward/internal/credentials"
	"github.com/kestrel-odds/homeward/internal/socket"
)

// Listen opens a node's client port. Every call carries a token, so only a port
// that no other machine can reach may go without TLS.
func Listen(n config.Node, folder *credentials.Folder) (net.Listener, error) {
	listener, err := socket.Listen(n.APIListen)
	if err != nil {
		return nil, err
	}
	if n.ServesTLS() {
		settings := folder.ForClients()
		settings.NextProtos = []string{"h2", "http/1.1"}
		return tls.NewListener(listener, settings), nil
	}
	// The socket is asked, since a name in api_listen could stand for anything.
	if !listener.Addr().(*net.TCPAddr).IP.IsLoopback() {
		_ = listener.Close()
		return nil, fmt.Errorf("%s would take tokens in plain HTTP on %s, and only loopback may go without TLS: "+
			"begin its url with https://, or set its api_listen to 127.0.0.1", n.ID, n.APIListen)
	}
	return listener, nil
}
