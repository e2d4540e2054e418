package archive

import (
	"bytes"
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/url"
	"path"
	"strings"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/minio/minio-go/v7/pkg/s3utils"
)

// bucket is a store in S3, or in a server that speaks its protocol.
type bucket struct {
	client       *minio.Client
	name, prefix string
}

func checkS3(u *url.URL) error {
	if err := s3utils.CheckValidBucketNameStrict(u.Host); err != nil {
		return fmt.Errorf("%w: write s3://BUCKET/FOLDER, and name any server but Amazon's with ?endpoint=https://HOST:PORT", err)
	}
	options, err := url.ParseQuery(u.RawQuery)
	if err != nil {
		return errors.New("the options of an s3 URL are NAME=VALUE, with & between them")
	}
	for name, values := range options {
		switch {
		case name != "endpoint" && name != "region" && name != "credentials":
			return fmt.Errorf("an s3 URL has no option %q: use endpoint, region or credentials", name)
		case len(values) > 1:
			return fmt.Errorf("an s3 URL gives %s twice: keep one", name)
		case name != "endpoint" && strings.Contains(values[0], "://"):
			return fmt.Errorf("%s has a URL in it: put & between two options", name)
		}
	}
	if options.Has("credentials") && !path.IsAbs(options.Get("credentials")) {
		return errors.New("credentials must be a file's whole path, such as /etc/homeward/s3.keys")
	}
	_, err = openS3(u)
	return err
}

func endpointOf(options url.Values) (*url.URL, error) {
	if !options.Has("endpoint") {
		return &url.URL{Scheme: "https", Host: "s3.amazonaws.com"}, nil
	}
	text := strings.TrimSuffix(options.Get("endpoint"), "/")
	if u, err := url.Parse(text); err == nil && u.Host != "" && (text == "https://"+u.Host || text == "http://"+u.Host) {
		return u, nil
	}
	return nil, errors.New("endpoint must be a server's URL with no path, such as https://s3.north.example:9000")
}

func openS3(u *url.URL) (*bucket, error) {
	options := u.Query()
	endpoint, err := endpointOf(options)
	if err != nil {
		return nil, err
	}
	client, err := minio.New(endpoint.Host, &minio.Options{
		Creds: credentials.New(keys{options.Get("credentials")}), Secure: endpoint.Scheme == "https", Region: options.Get("region"), MaxRetries: 3,
	})
	return &bucket{client, u.Host, u.Path}, err
}

func (b *bucket) key(name string) string { return strings.TrimPrefix(path.Join(b.prefix, name), "/") }

func (b *bucket) List(ctx context.Context, folder, after string) (list []Object, _ error) {
	options := minio.ListObjectsOptions{Prefix: strings.TrimPrefix(b.key(folder)+"/", "/")}
	if after != "" {
		options.StartAfter = options.Prefix + after
	}
	for o := range b.client.ListObjectsIter(ctx, b.name, options) {
		if o.Err != nil {
			return list, o.Err
		}
		list = append(list, Object{path.Base(o.Key), o.Size, strings.HasSuffix(o.Key, "/")})
	}
	return list, ctx.Err() // A listing that is cut short just ends.
}

func (b *bucket) Read(ctx context.Context, name string, offset, size int64) ([]byte, error) {
	var options minio.GetObjectOptions
	if err := options.SetRange(offset, offset+size-1); err != nil {
		return nil, err
	}
	body, info, _, err := minio.Core{Client: b.client}.GetObject(ctx, b.name, b.key(name), options)
	switch code := minio.ToErrorResponse(err).Code; {
	case code == minio.NoSuchKey:
		return nil, fmt.Errorf("%s: %w", name, fs.ErrNotExist)
	case code == minio.InvalidRange:
		return nil, nil
	case err != nil:
		return nil, err
	}
	defer body.Close()
	content := bytes.NewBuffer(make([]byte, 0, min(size, info.Size)+bytes.MinRead)) // The size of an answer in chunks is -1.
	_, err = content.ReadFrom(io.LimitReader(body, size))
	return content.Bytes(), err
}

// Write sends one request. An upload in parts that was cut short would leave parts which only a deletion could free.
func (b *bucket) Write(ctx context.Context, name string, content Content) error {
	sum := base64.StdEncoding.EncodeToString(content.MD5[:])
	_, err := minio.Core{Client: b.client}.PutObject(ctx, b.name, b.key(name), content.Reader, content.Size, sum, "", minio.PutObjectOptions{})
	return err
}
