// Package convert turns the API's messages into valid requests, and answers back into messages.
// Its codecs refuse, before decoding it, a message that would cost far more than its size.
package convert
