# Tenants

Any client certificate listed and overwrote every volume. [The manual](../docs/tenants.md) has today's rules. Nothing here was measured: the choices come from reading.

## A name or an id

A name in the certificate would revive old certificates when it is created again. So certificates, configs, locations and images hold a random id, and the policy keeps
deleted ids. A counter was rejected: after a lost policy it gives the next tenant the first one's volumes for certain. A random id does so once in a million pairs.

## The peer port

A tenant controls its `qvol attach`, and its messages reach a controller directly or through a relay. The controller may run in another `qvol attach`.

| Option | Why not |
|---|---|
| A table of connected frontends in each gateway | A relayed message has no connection, and messages outlive connections |
| A tenant field that the first host stamps | It adds a field to every I/O message, and each new kind must remember it |
| A check at the session's start only | Each later message kind must then prove that it needs a session |
| **The tenant in the frontend's id** | Chosen. The transport derives that id from the certificate, and each session's address has it |

A check is one comparison, with no state. The price is 32 bits of instance for a tenant's frontends, where two of 600 collide in one tenant of 24,000, and a new id for
one in 2,048 existing frontends. A running guest keeps its writer role then, which names its process and not its frontend.
Input and output each have one list of allowed kinds. Filtering only the output of a catalog page would leak the name that starts the next page,
and the digests would never match, so the host builds the tenant's catalog first. That scans all names for each request.

## The admin API

A list of method and route in one middleware refuses whatever is new. For a route with a volume, it resolves the name, checks the tenant, and adds the id to the request.
Without the id, a delete and a create could pass the name to another tenant between the check and the handler.

A snapshot's id is chosen by its caller, and an image's id was its XXH3 hash with the volume's id. A tenant could have computed a collision with a shared image, so the hash is now SHA-256.

## Quotas

A counter in the store would be exact, but generated names and resizes must work without the store, and each restore would need a recount. A survey for each request needs no
repair. It costs a round trip to every host, and a second while one is down. A lock for each tenant and node removes the race within a node. It is held by a task of its own,
because a client that disconnects cancels its handler, while the create goes on. A first version ignored names that the tenant had, for `--if-not-exists`; a concurrent delete then
admitted any size.

That lock let requests to `N` nodes take the rest of a quota `N` times, so it now extends to a key in the store, while that answers. The holder rewrites the key every 2 s, and a waiter
takes it after 10 s at one revision. Forwarding each request to one node was rejected: the nodes would have to agree on which, and the admin API trusts no host to name a caller.

A snapshot counts at its full size. Its `written_bytes` would be fairer, but is unknown when the snapshot is admitted, and while its controller does not answer.

## An independent review

A model-run review found two faults. The listener without certificates listed every tenant's volume names, in its search, its problems and its metrics' labels.
Omitting those volumes would have silenced their alerts for anyone who scrapes that listener, and renaming them before the diagnosis would have hidden conflicts of names. So the finished report gets their ids.

And a create and `tenant delete` could both succeed. The quota's lock covers only tenants with a quota, and taking it for all would serialize every tenant's creates.
Now each side acts first and checks afterwards: the deletion sets the quota to 0 and surveys again, and a create that ends under that quota deletes its volumes.
