# Two hosts keep a dead relay beside a lossy direct path

Found by an independent model-run test of the network. With 5% loss between two hosts and their relay killed, a guest waited for as long as the loss lasted.

A probe is built to fail at that loss, and a trial without a winner kept the current route. Probes now report how far they got. If the current route carried nothing,
neither on its probe nor lately on a link, the route that got furthest replaces it. That also covers a cut direct path beside a lossy relay.
Always falling back on the direct path was rejected, because it would leave a lossy relay for a cut path. The cost is a reconnection.

Tests: `a_dead_relay_is_left_for_a_lossy_direct_path`, `a_lossy_relay_replaces_a_cut_path_but_not_a_lossy_one`, and the case `paths.dead_relay_beside_lossy_path`.
The simulator's probes report no progress, so it does not exercise this rule.
