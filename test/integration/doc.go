// Package integration tries Homeward beside the real programs that it is meant
// to work with, one folder for each, and has the stories of funds. Run it with `make test-integration`.
//
// It is a module of its own, so that `make test` needs only Go, and the server's
// go.mod lists no browser driver. Each test starts the programs that it needs, and
// fails saying what to install if one is missing. On Debian, all of them are:
//
//	apt-get install postgresql chromium prometheus nodejs npm systemd haproxy nginx python3-grpcio python3-pyflakes \
//		git checkstyle $(cat sdk/java/debian-packages)
//	micromamba create -p /opt/minio -c conda-forge minio-server
//
// What the folders share is in test/harness.
package integration
