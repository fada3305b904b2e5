# With over 32 frontends on one limited volume, some reads starve

Open. A second independent model-run test of the clients found it: reads waited 28 to 40 s behind a backlog of 6.4 s.

By reading, the limiter drops requests beyond 8,192. A dropped one is repeated after 500 ms, while each new one is sent at once and takes the free slot.

Nothing was tried. What is left to try is that a frontend starts no new read for 1 s after one was dropped, unless that one is answered.
The regression case `overload.many_readers_of_limited_volume` shows it.
