# `handover --to` chose the wrong client

A second independent model-run test of the clients found both forms. Run as the runbook advised for a waiting guest, the command unfenced another guest on that node,
which then overwrote newer data. And if the node's guest wrote only after 2 s, a client of another node had the role by then.

A sole fenced client was preferred even over a waiting one. Otherwise the node got only a reservation of 2 s, in the controller's memory.

The command now refuses if the node has a fenced client beside another guest, a waiting write or the writer. The node's only guest becomes the writer at once.
Status and the runbook advise `--client`, and a fenced client no longer hides a stalled request.

The scenario `a_handover_to_a_node_chooses_its_only_guest_and_does_not_guess` shows both. A node with no guest, or with several, still gets only the reservation.
