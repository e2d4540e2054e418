package archive

import (
	"bytes"
	"context"
	"crypto/md5"
	"errors"
	"fmt"
	"io"
	"net/url"
	"path"
	"strings"
	"time"

	"github.com/kestrel-odds/homeward/internal/storage/files"
)

// Store holds files under names with slashes. Every call returns once its context has ended.
type Store interface {
	// List returns what is directly in a folder, and sorts after a name. A folder that does not exist is empty.
	// With an error it may return the first of them.
	List(ctx context.Context, folder, after string) ([]Object, error)
	// Read returns size bytes, or fewer if the file ends first. If there is no such file, the error wraps fs.ErrNotExist.
	Read(ctx context.Context, name string, offset, size int64) ([]byte, error)
	// Write makes a file, durably, whole or not at all.
	Write(ctx context.Context, name string, content Content) error
}

// Content is a file on its way to a store. It may be too large for memory.
type Content struct {
	io.Reader
	Size int64
	MD5  [md5.Size]byte // The one checksum that every S3 server knows. A bucket with Object Lock takes no upload without one.
}

// Bytes returns the Content of a file that is in memory.
func Bytes(b []byte) Content { return Content{bytes.NewReader(b), int64(len(b)), md5.Sum(b)} }

// Object is a file or a folder in a listing.
type Object struct {
	Name     string // Within its folder.
	Size     int64
	IsFolder bool
}

// Address is a store's URL, once it has been checked.
type Address struct{ url url.URL }

// ParseAddress reads a URL. Its error never quotes it, since somebody may have put a secret there.
func ParseAddress(text string) (Address, error) {
	u, err := url.Parse(text)
	switch {
	case err != nil, u.Scheme != "file" && u.Scheme != "s3":
		return Address{}, errors.New("a store's URL is file:///FOLDER or s3://BUCKET/FOLDER")
	case u.User != nil:
		return Address{}, errors.New("a store's URL must hold no key: " + whereKeysGo)
	case u.Fragment != "":
		return Address{}, errors.New("write a # in a store's URL as %23")
	case strings.Contains(u.Path, "://"): // An endpoint that passed for a folder would send the ledger to Amazon.
		return Address{}, errors.New("a store's folder has another URL in it: put ? before the first option, and a comma between two regions' stores")
	case u.Scheme == "s3":
		err = checkS3(u)
	case u.Host != "" || u.RawQuery != "" || !path.IsAbs(u.Path):
		err = errors.New("a folder's URL has three slashes and no options, as in file:///mnt/archive")
	}
	if err != nil {
		return Address{}, err
	}
	return Address{url.URL{Scheme: u.Scheme, Host: u.Host, Path: path.Clean("/" + u.Path), RawQuery: u.RawQuery}}, nil
}

func (a Address) String() string { return a.url.String() }

// Open does no I/O. No two processes that write to a store may have the same writer's name.
func (a Address) Open(writer string) (Store, error) {
	if a.url.Scheme == "file" {
		return timed{NewFolder(files.OS, a.url.Path, writer)}, nil
	}
	bucket, err := openS3(&a.url)
	return timed{bucket}, err
}

// OpenToRead is for a Library, which makes many calls at once and limits their time itself.
func (a Address) OpenToRead() (Store, error) {
	if a.url.Scheme == "file" {
		const threads = 64 // That a dead file server can hold.
		return &folder{fs: files.OS, root: a.url.Path, busy: make(chan struct{}, threads)}, nil
	}
	return openS3(&a.url)
}

// Folder returns the store's path, if it is a folder.
func (a Address) Folder() (string, bool) { return a.url.Path, a.url.Scheme == "file" }

// A call may take callTime, and as long as its bytes would at slowestBytesPerSecond.
const callTime, slowestBytesPerSecond = 30 * time.Second, 512 << 10

// timed gives up on a store that hangs.
type timed struct{ Store }

func within[T any](ctx context.Context, bytes int64, call func(context.Context) (T, error)) (T, error) {
	limit := callTime + time.Duration(bytes/slowestBytesPerSecond)*time.Second
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	result, err := call(ctx)
	if errors.Is(err, context.DeadlineExceeded) {
		err = fmt.Errorf("the store did not answer within %v: %w", limit, err)
	}
	return result, err
}

func (t timed) List(ctx context.Context, folder, after string) ([]Object, error) {
	const longestListing = 16 << 20
	return within(ctx, longestListing, func(ctx context.Context) ([]Object, error) { return t.Store.List(ctx, folder, after) })
}

func (t timed) Read(ctx context.Context, name string, offset, size int64) ([]byte, error) {
	return within(ctx, size, func(ctx context.Context) ([]byte, error) { return t.Store.Read(ctx, name, offset, size) })
}

func (t timed) Write(ctx context.Context, name string, content Content) error {
	_, err := within(ctx, content.Size, func(ctx context.Context) (any, error) { return nil, t.Store.Write(ctx, name, content) })
	return err
}
