package survey

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/api/homeward/v1/homewardv1connect"
)

// NoteBackup says that a backup has been saved. It tells every node that answers, since each forgets
// at a restart. It fails only if none has heard.
func (s Surveyor) NoteBackup(ctx context.Context, began time.Time) error {
	found, err := s.Take(ctx)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, s.Timeout)
	defer cancel()
	answering := found.where((*Node).Answered)
	problems := make([]error, len(answering))
	var wg sync.WaitGroup
	for i, n := range answering {
		wg.Go(func() {
			service := homewardv1connect.NewBackupServiceClient(s.HTTPClient(n), n.URL)
			if _, err := service.NoteBackup(ctx, request(&pb.NoteBackupRequest{Age: durationpb.New(time.Since(began))})); err != nil {
				problems[i] = fmt.Errorf("%s: %s", n.Name, s.explain(err))
			}
		})
	}
	wg.Wait()
	if slices.Contains(problems, nil) {
		return nil
	}
	return errors.Join(problems...)
}
