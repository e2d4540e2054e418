//go:build !linux

package drill

import (
	"errors"
	"os"
)

func dropFromCache(*os.File) error {
	return errors.New("only Linux can drop one file from the page cache")
}
