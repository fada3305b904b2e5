# Under TLS, a disconnect dropped earlier replies

An independent model-run test of the clients found it: 32 of 450 reads before `nbd_shutdown` failed with ENOTCONN.

The node closed the socket once its kernel had the last reply. The client's close_notify then caused a reset, which destroys undelivered data.
The node now sends its own close_notify, and reads until the client has closed, for at most 10 s.

The regression case `connections.tls_replies_before_disconnect` shows it. A TLS connection stays for one more round trip.
