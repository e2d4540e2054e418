package segment

import (
	"errors"
	"fmt"
	"syscall"

	"github.com/kestrel-odds/homeward/internal/storage/files"
)

// ErrDamaged reports stored bytes that are missing or are not what was written.
var ErrDamaged = errors.New("the disk is damaged")

// Damaged returns an error that wraps ErrDamaged.
func Damaged(format string, args ...any) error {
	return fmt.Errorf("%w: "+format, append([]any{ErrDamaged}, args...)...)
}

// Classify treats a failed read as damage, unless the error is about the system rather
// than the data, such as a lack of permission or of file descriptors.
func Classify(err error) error {
	var errno syscall.Errno
	if errors.As(err, &errno) && errno != syscall.ENOENT && !files.Unreadable(err) {
		return err
	}
	return Damaged("%w", err)
}
