# A peer's frame could allocate 640 MiB

**Found by** a model-run review of the wire.

A decoded list is larger than its encoding, and any peer could send 32 MiB. A peer without a host's certificate may now send 1 MiB.
The test fills every list of every golden frame with its smallest elements, and counts the allocations. The worst took 37 times the frame's size, so a frontend's frame takes under 40 MiB.

**Left.** A host's frame can still take 1.2 GiB. A host's certificate can also alter any replica.

**Test.** `decoding_allocates_a_bounded_multiple_of_the_frame` in `qvol-transport`.
