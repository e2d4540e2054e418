# Rests: fewer turns while CPU is short

2027-01-08. This stands.

- **Decision:** a busy node whose loop has to wait for a core takes turns only on the beat, and then on every other beat.
- **The number:** at `big-day --scale 0.4` the nodes took 5.4 cores between bursts on 16 busy ones, where they had taken 12.6 on 32 idle ones.
- **Price:** while it rests for two beats, the median bet waits about 35 ms longer.
