package devdir

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/kestrel-odds/homeward/api/input"
	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/ops/bootstrap"
)

// Keyring is the cluster file in which an operator keeps tokens.
//
// Each generation has a first token, of which the cluster keeps only the hash. So the token must be on disk before any node
// saves the generation. But the old one must stay until that has happened, since it may not. So the new token is first held
// in a file beside the cluster file, and adopted afterwards. A command that is cut short between the two loses neither.
type Keyring struct{ File string }

// KeyringOf returns that of a folder which init or dev made.
func KeyringOf(dir string) Keyring { return Keyring{filepath.Join(dir, ReadyFile)} }

const heldPrefix = "token-of-generation-"

func (k Keyring) heldPath(generation string) string {
	return filepath.Join(filepath.Dir(k.File), heldPrefix+generation)
}

// Hold saves the token of a generation that may be about to begin.
func (k Keyring) Hold(generation, token string) error {
	return bootstrap.SaveSecret(k.heldPath(generation), token)
}

// Held returns the tokens that are held, by generation. It passes over what it cannot read, as another user's.
func (k Keyring) Held() map[string]string {
	held := make(map[string]string)
	files, _ := os.ReadDir(filepath.Dir(k.File))
	for _, file := range files {
		var token string
		if generation, ok := strings.CutPrefix(file.Name(), heldPrefix); ok {
			if text, err := input.ReadFile(k.heldPath(generation)); err == nil && json.Unmarshal(text, &token) == nil {
				held[generation] = token
			}
		}
	}
	return held
}

// Adopt makes a generation's token the file's own. The first that it replaces is init's, which stays as the operator's token.
func (k Keyring) Adopt(ctx context.Context, generation string) error {
	return k.replace(ctx, generation, true)
}

// Renew is Adopt for a cluster that has had a generation's token. It never takes that for init's, even if the operator's file is missing.
func (k Keyring) Renew(ctx context.Context, generation string) error {
	return k.replace(ctx, generation, false)
}

func (k Keyring) replace(ctx context.Context, generation string, mayHaveInits bool) error {
	return k.edit(ctx, func(cluster *client.Cluster) error {
		token, ok := k.Held()[generation]
		if !ok {
			return fmt.Errorf("%s has no token of generation %s", filepath.Dir(k.File), generation)
		}
		if cluster.Token == token {
			return nil
		}
		if mayHaveInits && cluster.OperatorToken == "" {
			cluster.OperatorToken = cluster.Token
		} else if err := k.retire(*cluster); err != nil {
			return err
		}
		cluster.Token = token
		return nil
	})
}

// formerFile lists the tokens that Adopt has replaced, newest first. A disk of an earlier generation may be all
// that is left one day. If a salvage began that one, it lets the operator's token do nothing but look.
const (
	formerFile = "former-tokens.json"
	maxFormer  = 16
)

// Former returns those tokens. Like Held, it passes over a file that it cannot read.
func (k Keyring) Former() (tokens []string) {
	if text, err := input.ReadFile(filepath.Join(filepath.Dir(k.File), formerFile)); err != nil || json.Unmarshal(text, &tokens) != nil {
		return nil
	}
	return tokens
}

func (k Keyring) retire(cluster client.Cluster) error {
	tokens := slices.Compact(append([]string{cluster.Token}, k.Former()...))
	return bootstrap.SaveSecret(filepath.Join(filepath.Dir(k.File), formerFile), tokens[:min(len(tokens), maxFormer)])
}

// Finish is a command's last step. Until then the token stays held, which tells the next run to finish this one.
func (k Keyring) Finish(generation string) error {
	if err := os.Remove(k.heldPath(generation)); !errors.Is(err, os.ErrNotExist) {
		return err
	}
	return nil
}

// TracesBeside names the files that hold tokens of other generations than one. It reads none, so it also names another user's.
func (k Keyring) TracesBeside(generation string) (names []string, _ error) {
	files, err := os.ReadDir(filepath.Dir(k.File))
	for _, file := range files {
		// A name with an extension is that of a save which was cut short, before any node could have its generation.
		held, isHeld := strings.CutPrefix(file.Name(), heldPrefix)
		if isHeld && held != generation && filepath.Ext(held) == "" || file.Name() == formerFile {
			names = append(names, file.Name())
		}
	}
	return names, err
}
