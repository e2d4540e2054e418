package lean

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"math"
	"net"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"github.com/kestrel-odds/homeward/internal/lab/stock"
)

const (
	// maxAnswerBytes is each stream's window, which is never topped up. It is far above the largest page.
	maxAnswerBytes = 16 << 20
	// receiveWindow is the connection's. It is topped up whenever half has been used.
	receiveWindow = 64 << 20
	readBuffer    = 32 << 10
)

// reader is the state of the goroutine that reads a connection.
type reader struct {
	*conn
	decoder *hpack.Decoder
	filling *answer // Gets the headers that are being decoded. Nil if their call has gone.
	ending  bool    // Those headers end their stream.
	used    uint32  // Of receiveWindow.
}

// serve makes the connection, and reads it until it fails or ctx ends.
func (c *conn) serve(ctx context.Context) error {
	socket, err := c.stub.connect(ctx)
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { socket.Close() })
	c.greet(socket)
	r := &reader{conn: c}
	r.decoder = hpack.NewDecoder(firstTableBytes, r.takeField)
	framer := http2.NewFramer(nil, bufio.NewReaderSize(socket, readBuffer))
	framer.SetMaxReadFrameSize(maxFrameBytes)
	framer.SetReuseFrames()
	for {
		frame, err := framer.ReadFrame()
		if err == nil {
			err = r.take(frame)
		}
		if err != nil {
			return err
		}
	}
}

func (c *conn) greet(socket net.Conn) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.socket = socket
	c.pending.WriteString(http2.ClientPreface)
	_ = c.framer.WriteSettings(http2.Setting{ID: http2.SettingEnablePush}, http2.Setting{ID: http2.SettingInitialWindowSize, Val: maxAnswerBytes})
	_ = c.framer.WriteWindowUpdate(0, receiveWindow-firstWindow)
	c.flush()
}

func (r *reader) take(frame http2.Frame) error {
	r.mu.Lock()
	defer r.unlock()
	defer r.admit() // The frame may make room, or call for a reply.
	r.frames++
	switch f := frame.(type) {
	case *http2.HeadersFrame:
		r.ending = f.StreamEnded()
		return r.takeHeaders(f.StreamID, f.HeaderBlockFragment(), f.HeadersEnded())
	case *http2.ContinuationFrame:
		return r.takeHeaders(f.StreamID, f.HeaderBlockFragment(), f.HeadersEnded())
	case *http2.DataFrame:
		return r.takeData(f)
	case *http2.RSTStreamFrame:
		r.end(f.StreamID, http2.StreamError{StreamID: f.StreamID, Code: f.ErrCode})
	case *http2.WindowUpdateFrame:
		if f.StreamID == 0 { // A stream has sent all that it will.
			r.window += int(f.Increment)
		}
	case *http2.SettingsFrame:
		if !f.IsAck() {
			return r.takeSettings(f)
		}
	case *http2.PingFrame:
		if !f.IsAck() {
			_ = r.framer.WritePing(true, f.Data)
		}
	case *http2.GoAwayFrame:
		r.retire(f.LastStreamID, fmt.Errorf("the node is closing the connection: %v", f.ErrCode))
	}
	return nil
}

func (r *reader) takeHeaders(id uint32, fragment []byte, last bool) error {
	r.filling = nil
	if s := r.streams[id]; s != nil {
		r.filling = &s.answer
	}
	if _, err := r.decoder.Write(fragment); err != nil || !last {
		return err
	}
	if err := r.decoder.Close(); err != nil {
		return err
	}
	if r.ending {
		r.end(id, nil)
	}
	return nil
}

func (r *reader) takeField(field hpack.HeaderField) {
	if r.filling == nil {
		return
	}
	switch field.Name {
	case ":status":
		r.filling.status = field.Value
	case "grpc-status":
		r.filling.grpcStatus = field.Value
	case stock.PushbackHeader:
		r.filling.pushback = field.Value
	case "grpc-message":
		r.filling.grpcMessage = field.Value
	}
}

func (r *reader) takeData(f *http2.DataFrame) error {
	if r.used += f.Length; r.used >= receiveWindow/2 {
		_ = r.framer.WriteWindowUpdate(0, r.used)
		r.used = 0
	}
	if s := r.streams[f.StreamID]; s != nil {
		if s.body = append(s.body, f.Data()...); len(s.body) > maxAnswerBytes {
			return errors.New("the node sent more than a stream's window")
		}
	}
	if f.StreamEnded() {
		r.end(f.StreamID, nil)
	}
	return nil
}

func (r *reader) takeSettings(f *http2.SettingsFrame) error {
	if first := r.frames == 1; first {
		r.maxStreams = math.MaxUint32
	}
	_ = r.framer.WriteSettingsAck()
	return f.ForeachSetting(func(s http2.Setting) error {
		switch s.ID {
		case http2.SettingMaxConcurrentStreams:
			r.maxStreams = s.Val
		case http2.SettingInitialWindowSize:
			r.streamWindow = int(s.Val)
		case http2.SettingHeaderTableSize:
			r.encoder.SetMaxDynamicTableSizeLimit(s.Val)
			r.blockOf = ""
		}
		return s.Valid()
	})
}
