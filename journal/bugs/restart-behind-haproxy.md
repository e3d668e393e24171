---
topic: Wrong answers
---

# A planned restart behind HAProxy doubled adds, and failed requests

*2027-01-10. Status: fixed.*

**Found by** black-box testing by a model, from public reports about other systems.

**How it showed.** With the example's settings, two restarts doubled 4 to 12 adds on eight redis-py connections. New HTTP connections failed too. With TLS, the example reached no node at all.

**Cause.** A stopping node closed its health port at once. HAProxy cut its sessions while the node kept back the last byte of each reply, and until then sent it new connections.

**Fix.** A node that has been checked in the last minute answers 404 once it stops, and keeps that port open until its clients are answered. Its ports take connections for 0.7 s more, and HTTP answers say `connection: close`. The example has `disable-on-404`, `redispatch`, and checks over TLS. A 503 would not do: HAProxy cuts sessions for that, as it must for a side that is cut off.

A second tester read 6 MB of replies at 1 MB/s. They lay in HAProxy's kernel when the node exited, and every such pipeline was cut. Nothing shows the node that, so a connection now waits for its peer's close for as long as its replies would take at 2 Mbit/s.
Waiting for every close would make each stop take ten seconds, since an idle pool closes nothing.

**Test.** `a_planned_restart_behind_haproxy_cuts_off_no_reply`, `a_stopping_node_answers_checks_while_a_balancer_may_hold_its_replies`

**Cost.** Behind a balancer a stop takes 0.4 s longer. Those who copied the example must copy the new lines.
