# A node kept the wall clock of its start

**Found by** an independent model-run test of the clients, with a clock that was corrected a second after the nodes started.

**Symptoms.** Every later snapshot was dated an hour early, and status showed no wrong clock. Of two volumes with one name, the older kept its plain connections, and the newer lost them.

**Cause.** The gateway and the catalog's agent added the uptime to the time of their start, and only the status followed a step. The creation times alone decided which volume's connections fail.

**Fix.** Snapshots, events, intents and creation times follow the wall clock. A plain connection also fails if the store has given the name to another volume, whatever their creation times.

**Cost.** If the clock and the store disagree, the plain connections of both volumes fail. With a wrong clock, the older volume's last until the store returns.

**Tests.** The cases of `wrong_clocks`.
