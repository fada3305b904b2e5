# Model checking the real state machines

## Problem

Random schedules rarely hit a takeover in the middle of a joint step. An abstract model would not check
the code, so the search in `qvol-core/src/model_check` steps the real candidate, controller and replica.

## What was tried

| Version | Result |
|---|---|
| Hash the whole controller | Did not finish: 70,000 controller states for two writes, nearly all of them timers, reports and send windows |
| Hash only what decides a commit or a membership step | 2,000 controller states, but 30,000 states a second |
| Also compute each actor's transition once, and intern its states | About 160,000 to 500,000 states a second. Kept |
| stateright | Not tried. It hashes and clones whole states, and the gain above comes from not doing that |

## Results

No invariant failed: one write per committed index, every acknowledged write valid in the newest history
and on every quorum of the newest committed config, and no diverged replica.

| Bounds | States | In the test suite |
|---|---|---|
| Two epochs, one write each | 107,538 | yes |
| Three competing epochs, one write | 1,477,612 | yes |
| A move, one write | 1,011,151 | yes |
| Two epochs, two writes and one | 16,987,566 | with `--ignored` |
| A move that may be aborted | 4,916,569 | with `--ignored` |
| A move, a crash at any point, and a successor | 9,127,557 | with `--ignored` |
| A move with a concurrent successor | stopped after 320 million, **not exhaustive** | no |

## With a replica in doubt

One host may lose everything since the initial state, at any time. No invariant failed. If that replica goes on voting,
the search finds a lost write, and a test in the suite requires that.

| Bounds | States | In the test suite |
|---|---|---|
| Two epochs, one write each | 207,096 | yes |
| A move, with the outgoing voter in doubt | 1,354,700 | yes |
| Three competing epochs, one write | 2,880,278 | `scripts/check-models` |
| A move, a crash and a successor, with the outgoing voter in doubt | 16,919,658 | the same |
| The same, with a remaining voter in doubt | 20,444,956 | the same |

The learner and the first voter were not searched as the host in doubt: one search over all four hosts would take about an hour.

## Can it fail?

Each rule was broken once in a scratch copy, against the three searches of the test suite.

| Break | Caught |
|---|---|
| One replica is a quorum | yes |
| The takeover skips the first uncommitted entry | yes |
| A replica accepts a lower epoch | yes |
| A replica keeps entries that the history invalidates | yes |
| The joint barrier is 0 | yes |
| The joint quorum ignores the next voters | **no**: it needs a second write while joint. Four simulator scenarios catch it |
