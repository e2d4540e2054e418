package lookup

import (
	"context"
	"errors"
	"net"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

func TestOnlyTheFirstLookupIsWaitedFor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		answers := [][]string{{"10.0.0.1"}, nil, {"10.0.0.2"}, nil}
		names := New(func(context.Context, string) (answer []string, err error) {
			time.Sleep(5 * time.Second)
			if answer, answers = answers[0], answers[1:]; answer == nil {
				err = errors.New("no name server answers")
			}
			return answer, err
		})
		impatient, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if _, err := names.Find(impatient, "north"); err == nil {
			t.Fatal("a name was found before its lookup ended")
		}
		// The lookup that was given up counts, a failure forgets nothing, and a host that moves is followed.
		for _, want := range []string{"10.0.0.1", "10.0.0.1", "10.0.0.2"} {
			time.Sleep(6 * time.Second)
			began := time.Now()
			if got, err := names.Find(t.Context(), "north"); !slices.Equal(got, []string{want}) || time.Since(began) > 0 {
				t.Errorf("got %v, %v after %v, want %s at once", got, err, time.Since(began), want)
			}
		}
		time.Sleep(6 * time.Second)
	})
}

func TestAnAddressThatIsSilentOrRefusesDoesNotHideTheNext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		good, _ := net.Pipe()
		dial := func(ctx context.Context, address string) (net.Conn, error) {
			switch address {
			case "good":
				return good, nil
			case "silent":
				<-ctx.Done()
			}
			return nil, errors.New(address)
		}
		if conn, err := firstToConnect(t.Context(), []string{"silent", "refuses", "good"}, dial); conn != good {
			t.Errorf("got %v, %v", conn, err)
		}
		if _, err := firstToConnect(t.Context(), []string{"refuses", "unreachable"}, dial); err == nil || err.Error() != "refuses" {
			t.Errorf("got %v, want the first error", err)
		}
	})
}
