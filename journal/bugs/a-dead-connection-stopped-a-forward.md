# One dead connection stopped an HTTPS forward

**Found by** a tester (a model), with `dead_connection_stops_an_https_forward`, which is the test. An urgent letter had not come after 200 s. (FW3, FW8)

**Cause.** Under HTTP/2 a timeout ends only the stream, so each retry went into the same dead connection.

**Fix.** Forwards speak HTTP/1.1, where a timeout closes the connection. The letter then came after 60 s.

**Not taken.** A ping can wait behind a large body on a slow uplink, and would cut off every try. Closing idle connections misses one that a bulletin's retry is using.

**Cost.** A server that speaks only HTTP/2 is not reached.
