# `qvol attach` serves nothing while every seed is down

Found by an independent model-run test of the clients. Without `[hosts]` tables, a new frontend knew only the seeds.

It now also dials `--node` and the node of its host certificate, and takes the hosts from a catalog that either has cached on its machine. A frontend with neither still needs a seed.

Test: the case `membership.frontend_without_seeds`.
