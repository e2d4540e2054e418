# One Go program writes the release

2027-01-05. This stands.

- **Decision:** `make release` runs a small module of its own, on nfpm and go-containerregistry. The package never starts or restarts a node.
- **The number:** six files of 9 to 11 MB, in 40 s on a large machine. Two builds of one commit had the same checksums.
- **Price:** the package is not fit for Debian's own archive, and the image has no shell.

## The problem
A review that used Homeward as a new customer would found nothing to install. The only way in was a checkout and Go, and the systemd unit had never been run by systemd.

## Options
Only the last was built.

| Option | Why not |
| --- | --- |
| GoReleaser | It does all this, but builds images with a container engine or for a registry, and is far more to fetch than the two libraries that we need |
| `dpkg-deb` and a Dockerfile | They need more than Go and make, and an engine usually needs root |
| The two libraries as tools in the server's `go.mod` | Their requirements would become the server's |
| **A module of its own, of 450 lines** | |

**The package restarts nothing,** against Debian's habit. An unattended upgrade reaches every host within minutes, and two nodes down at once can stop a shard.
For the same reason a purge keeps the ledger.

**The archive is laid out as a checkout is after `make build`,** so the README needs one set of commands. A test takes them from the README in the archive, and runs them as
`nobody` with only `curl`, `sed` and `sleep` on the path.

**git's own version would sort wrongly.** `v1.2.0-3-gabc` reads as a pre-release, so dpkg would take a later commit for an older one. It is `1.2.0+3.gabc` instead.

## What we ran
All by hand, at `9da4a12`, following [the page](../docs/installing.md). CI repeats only the first, and opens the other files without running them.

| | Result |
| --- | --- |
| The first bet, from the archive | The same record through both regions |
| The package, under systemd 252 in a `systemd-nspawn` container of a minimal Debian 12 | Five units with the whole confinement took a bet. `apt-get install` of a second version, and then `node restart --all`, upgraded them in 23 s with the same process ids. A purge stopped them, and kept their data |
| The image, under Podman 4.3 with runc | Three read-only containers, as user 65532 with no capabilities, took a bet. `node restart` works in one, and `podman stop` hands over the shards |
| arm64 | Only `--version`, under QEMU |

**Not run:** crun, whose version 1.8 does not support that machine's hybrid cgroups; Docker; a rootless engine; a machine that itself boots with systemd; a real arm64 machine.
Podman's default limit on open files was above that machine's, so we gave it `--ulimit`.

Lintian objects to the static program, to the missing Debian changelog and manual page, to the form of the copyright file, and to a script that calls `systemctl`. We left those.

## Decide again if
- releases are published: they should then be signed, and the two images joined under one name;
- somebody needs an RPM, which nfpm writes from the same description.
