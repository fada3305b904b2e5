# A write that a broken control link has lost waits 500 ms

Found by a model's reading of [the change](../restart-storm.md) that sends an overloaded host's light data over the control link for its first 20 s.

**Cause.** Controllers and frontends repeat their requests when a *data* link breaks, and those messages had none.

**Fix.** A link remembers the data links for which it has stood in. When it breaks, it reports those that have no connection as broken too.

**Cost.** A member may be skipped for 0.5 s although nothing was in flight, as after any broken data link.

**Test.** `broken_control_link_reports_the_data_link_whose_messages_it_carried`, in `qvol-transport`.
