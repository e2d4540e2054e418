# Credits from the server

2027-01-08. This stands. It replaces [the rule by expected wait](overload.md).

- **Decision:** a write needs a credit before it joins any queue. A node has as many as it answers in its horizon, and tells each stream its share.
