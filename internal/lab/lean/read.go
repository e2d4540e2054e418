package lean

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

const (
	// receiveWindow is the connection's, and each stream's. It is topped up whenever half has been used.
	receiveWindow = 64 << 20
	// maxAnswerBytes is far above the largest page or batch.
	maxAnswerBytes = 16 << 20
	frameHeader    = 9
)

// reader is the part of a conn that reads.
type reader struct {
	partial []byte       // The start of a frame.
	frame   bytes.Reader // The whole one that the framer is to read.
	decoder *hpack.Decoder
	filling *exchange // Gets the headers that are being decoded. Nil if it has gone.
	ending  bool      // Those headers end their stream.
	used    uint32    // Of the connection's window.
	settled bool      // The node's settings have come.
}

func (c *conn) greet() {
	c.decoder = hpack.NewDecoder(firstTableBytes, c.takeField)
	c.framer.SetMaxReadFrameSize(maxFrameBytes)
	c.framer.SetReuseFrames()
	c.out.WriteString(http2.ClientPreface)
	_ = c.framer.WriteSettings(http2.Setting{ID: http2.SettingEnablePush}, http2.Setting{ID: http2.SettingInitialWindowSize, Val: receiveWindow})
	_ = c.framer.WriteWindowUpdate(0, receiveWindow-firstWindow)
}

// read takes what has arrived, up to readBytes.
func (c *conn) read() {
	buffer := c.sender.conns.buffer
	c.wire.mayRead = readBytes
	for more := true; more && c.wire != nil; {
		kept := copy(buffer, c.partial)
		n, err := c.wire.read(buffer[kept:])
		more = n > 0 && c.wire.tls != nil // TLS gives one record at a time, and may hold others that epoll cannot see.
		if n > 0 {
			// The clock is read after the bytes, since an answer may be timed late, and never early.
			c.node.heard(c.sender.readClock())
			c.heardAt = c.sender.now
			err = errors.Join(c.takeFrames(buffer[:kept+n]), err)
		}
		if err != nil {
			c.fail(err)
		}
	}
	c.admit() // A frame may have made room.
}

func (c *conn) takeFrames(b []byte) error {
	for len(b) >= frameHeader {
		length := int(b[0])<<16 | int(b[1])<<8 | int(b[2])
		if length > maxFrameBytes {
			return http2.ErrFrameTooLarge
		}
		if len(b) < frameHeader+length {
			break
		}
		if err := c.takeFrame(b[:frameHeader+length]); err != nil {
			return err
		}
		b = b[frameHeader+length:]
	}
	c.partial = append(c.partial[:0], b...)
	return nil
}

// takeFrame reads the frames of a usual answer where they lie, and leaves any other to the framer.
func (c *conn) takeFrame(b []byte) error {
	kind, flags, id := http2.FrameType(b[3]), http2.Flags(b[4]), binary.BigEndian.Uint32(b[5:])
	var x *exchange // Nil if it has been given up.
	if id%2 == 1 {
		x = c.open.get(uint64(id / 2))
	}
	switch ends := flags.Has(http2.FlagDataEndStream); {
	case kind == http2.FrameData && flags&^http2.FlagDataEndStream == 0:
		return c.takeData(x, b[frameHeader:], len(b)-frameHeader, ends)
	case kind == http2.FrameHeaders && flags&^http2.FlagHeadersEndStream == http2.FlagHeadersEndHeaders:
		c.ending = ends
		return c.takeHeaders(x, b[frameHeader:], true)
	}
	c.frame.Reset(b)
	frame, err := c.framer.ReadFrame()
	if err != nil {
		return err
	}
	switch f := frame.(type) {
	case *http2.HeadersFrame:
		c.ending = f.StreamEnded()
		return c.takeHeaders(x, f.HeaderBlockFragment(), f.HeadersEnded())
	case *http2.ContinuationFrame:
		return c.takeHeaders(x, f.HeaderBlockFragment(), f.HeadersEnded())
	case *http2.DataFrame:
		return c.takeData(x, f.Data(), int(f.Length), f.StreamEnded())
	case *http2.RSTStreamFrame:
		if x != nil {
			c.end(x, http2.StreamError{StreamID: f.StreamID, Code: f.ErrCode})
		}
	case *http2.WindowUpdateFrame:
		if f.StreamID == 0 {
			c.window += int(f.Increment)
		} else if x != nil {
			x.window += int(f.Increment)
		}
	case *http2.SettingsFrame:
		if !f.IsAck() {
			return c.takeSettings(f)
		}
	case *http2.PingFrame:
		if !f.IsAck() {
			_ = c.framer.WritePing(true, f.Data)
			c.wrote()
		}
	case *http2.GoAwayFrame:
		c.retire(f.LastStreamID, fmt.Errorf("the node is closing the connection: %v", f.ErrCode))
	}
	return nil
}

func (c *conn) takeHeaders(x *exchange, fragment []byte, last bool) error {
	c.filling = x
	if _, err := c.decoder.Write(fragment); err != nil || !last {
		return err
	}
	if err := c.decoder.Close(); err != nil {
		return err
	}
	if c.ending && x != nil {
		c.end(x, nil)
	}
	return nil
}

func (c *conn) takeField(field hpack.HeaderField) {
	if c.filling == nil {
		return
	}
	switch field.Name {
	case ":status":
		c.filling.status = field.Value
	case "grpc-status":
		c.filling.grpcStatus = field.Value
	case pushbackHeader:
		c.filling.pushback = field.Value
	case "grpc-message":
		c.filling.grpcMessage = field.Value
	}
}

// takeData takes the length that counts against the windows, which includes any padding.
func (c *conn) takeData(x *exchange, data []byte, length int, ends bool) error {
	c.topUp(0, &c.used, uint32(length))
	if x == nil {
		return nil
	}
	c.topUp(x.id, &x.used, uint32(length))
	if x.body = append(x.body, data...); len(x.body) > maxAnswerBytes {
		return errors.New("the node sent an answer that is larger than any can be")
	}
	if err := x.owner.received(); err != nil {
		return err
	}
	if ends {
		c.end(x, nil)
	}
	return nil
}

func (c *conn) topUp(id uint32, used *uint32, more uint32) {
	if *used += more; *used >= receiveWindow/2 {
		_ = c.framer.WriteWindowUpdate(id, *used)
		c.wrote()
		*used = 0
	}
}

func (c *conn) takeSettings(f *http2.SettingsFrame) error {
	if !c.settled {
		c.settled, c.maxStreams = true, math.MaxUint32
	}
	_ = c.framer.WriteSettingsAck()
	c.wrote()
	return f.ForeachSetting(func(s http2.Setting) error {
		switch s.ID {
		case http2.SettingMaxConcurrentStreams:
			c.maxStreams = s.Val
		case http2.SettingInitialWindowSize:
			for x := range c.exchanges {
				x.window += int(s.Val) - c.streamWindow
			}
			c.streamWindow = int(s.Val)
		case http2.SettingHeaderTableSize:
			c.encoder.SetMaxDynamicTableSizeLimit(s.Val)
			c.blockOf = ""
		}
		return s.Valid()
	})
}
