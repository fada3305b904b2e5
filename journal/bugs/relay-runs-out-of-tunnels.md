# About 65 frontends use up a relay

Found by an independent model-run review of the documented limits. Each frontend takes about four tunnels, and all had 256 together, so the others never connected.

The limit is now an eighth of the descriptor limit, at most 32,768, of which frontends get half. Once the tunnels hold 128 MiB, each reads only 2 KiB at once, so their
memory stays near the former 256 MiB. At the minimum of 4,096 descriptors the old limit remains.

Tests: `relay_has_room_for_300_tunnels_of_frontends`, and the case `paths.many_frontends_behind_one_relay`.
