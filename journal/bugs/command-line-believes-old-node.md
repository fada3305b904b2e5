# The command line believed a node of an earlier release

**Found by** a model-run reading of the operator's tools, and then shown on real processes.

**Symptom.** With the first seed on 0.1.0, `status` called a healthy volume unknown. Before any restart, `ok-to-stop` approved the rolling upgrade that the changelog rules out.

**Cause.** The client took the first node that answered. Earlier builds all call themselves 0.1.0, and none says its version in the API.

**Fix.** `GET /v1/node` has the header `qvol-wire-version`. The client skips a node without its own version, and says so if no other answers.

**Test.** `upgrades.command_line_beside_old_seed`, which failed before.

**Cost.** Between the package's installation and the restart, no command works. `volume uri`, `show` and `delete` already failed then.
