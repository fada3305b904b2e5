# A peer's frame could allocate 640 MiB

**Found by** a model-run review of the wire.

A decoded list takes about 40 times its encoding, and any peer could send 32 MiB. So the worst frame took 1.2 GiB.

The test of the fix found worse: `imbl` reserves whatever length a map claims, so a short frame of any peer could ask for any amount.

**Fix.** A peer without a host's certificate may send only 1 MiB. The decoders of frames and of status pages also count each list element, map entry and box, and fail above 64 MiB. They pass on a claimed length of at most 1,024.
A limit on the number of encoded values was the alternative, but any that admits the largest catalog page still allows hundreds of MiB.

**Cost.** One addition and comparison for each decoded element.

**Test.** `decoding_allocates_a_bounded_multiple_of_the_frame` in `qvol-transport` fills every list of every golden frame with its smallest elements, and counts the allocations.
It repeats the worst at 32 MiB, under a cap of 160 MiB.
