package rig

import (
	"io"
	"os"

	"github.com/kestrel-odds/homeward/client"
)

// ConsoleAddress returns the console of the cluster's last node, a witness, which
// outlives either region. The address signs its reader in only if out is a terminal:
// anything else may be a log.
func ConsoleAddress(cluster client.Cluster, out io.Writer) string {
	address := cluster.Nodes[len(cluster.Nodes)-1].URL + "/"
	if file, ok := out.(*os.File); ok {
		if info, err := file.Stat(); err == nil && info.Mode()&os.ModeCharDevice != 0 {
			return address + "#token=" + cluster.Token
		}
	}
	return address
}
