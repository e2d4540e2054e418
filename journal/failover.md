# A failover inside the 400 ms

**Stands.** A new owner sends its first batch with its grant, which saves one round trip of three. The figures are still being taken.
